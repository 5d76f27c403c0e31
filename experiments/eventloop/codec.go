package main

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/protobuf/encoding/protowire"
)

var errMalformed = errors.New("malformed BatchCommands request")

// fieldReader iterates over the varint and length-delimited fields of a message.
type fieldReader struct {
	rest   []byte
	number protowire.Number
	// data is nil for a varint.
	data  []byte
	value uint64
	// isMalformed is shared with the readers of nested messages.
	isMalformed *bool
}

func (r *fieldReader) readField() bool {
	if len(r.rest) == 0 {
		return false
	}
	number, wireType, tagLength := protowire.ConsumeTag(r.rest)
	length := -1
	if r.number, r.data, r.value = number, nil, 0; tagLength > 0 && wireType == protowire.VarintType {
		r.value, length = protowire.ConsumeVarint(r.rest[tagLength:])
	} else if tagLength > 0 && wireType == protowire.BytesType {
		r.data, length = protowire.ConsumeBytes(r.rest[tagLength:])
	}
	if length < 0 {
		*r.isMalformed = true
		return false
	}
	r.rest = r.rest[tagLength+length:]
	return true
}

func (r *fieldReader) openNested() fieldReader {
	return fieldReader{rest: r.data, isMalformed: r.isMalformed}
}

// appendVarints appends the elements of a repeated field, packed or not.
func appendVarints[T ~uint64 | ~int32](values []T, r *fieldReader) []T {
	if r.data == nil {
		return append(values, T(r.value))
	}
	for data := r.data; len(data) > 0; {
		value, length := protowire.ConsumeVarint(data)
		if length < 0 {
			*r.isMalformed = true
			break
		}
		values, data = append(values, T(value)), data[length:]
	}
	return values
}

// decodedRequests is the pooled memory of the six frequent requests.
type decodedRequests struct {
	// data is the copy of a request whose keys no lock or record retains.
	data      []byte
	epoch     metapb.RegionEpoch
	peer      metapb.Peer
	get       kvrpcpb.GetRequest
	scan      kvrpcpb.ScanRequest
	batchGet  kvrpcpb.BatchGetRequest
	prewrite  kvrpcpb.PrewriteRequest
	commit    kvrpcpb.CommitRequest
	lock      kvrpcpb.PessimisticLockRequest
	mutations []*kvrpcpb.Mutation
}

// decodeMessage appends the commands of a BatchCommandsRequest to w.decoded. They do not alias data.
func (w *worker) decodeMessage(data []byte) error {
	w.decoded, w.ids, w.isMalformed = w.decoded[:0], w.ids[:0], false
	if !w.server.config.poolsRequests {
		return w.decodeWithGeneratedCode(data)
	}
	for r := (fieldReader{rest: data, isMalformed: &w.isMalformed}); r.readField(); {
		if r.number == 2 {
			w.ids = appendVarints(w.ids, &r)
		} else if union := r.openNested(); r.number == 1 && union.readField() {
			c := newCommand()
			w.decoded, c.kind = append(w.decoded, c), int(union.number)
			if !c.decodePooled(union.openNested()) {
				var request tikvpb.BatchCommandsRequest_Request
				if err := errors.Join(request.Unmarshal(r.data), c.adoptRequest(&request)); err != nil {
					return err
				}
			}
		}
	}
	if w.isMalformed {
		return errMalformed
	}
	return nil
}

func (w *worker) decodeWithGeneratedCode(data []byte) error {
	var batch tikvpb.BatchCommandsRequest
	err := batch.Unmarshal(data)
	for _, request := range batch.Requests {
		c := newCommand()
		w.decoded, err = append(w.decoded, c), errors.Join(err, c.adoptRequest(request))
	}
	w.ids = append(w.ids, batch.RequestIds...)
	return err
}

func (c *command) adoptRequest(request *tikvpb.BatchCommandsRequest_Request) error {
	switch union := request.Cmd.(type) {
	case *tikvpb.BatchCommandsRequest_Request_Get:
		c.kind, c.request, c.readTS = kindGet, union.Get, union.Get.Version
	case *tikvpb.BatchCommandsRequest_Request_Scan:
		c.kind, c.request, c.readTS = kindScan, union.Scan, union.Scan.Version
	case *tikvpb.BatchCommandsRequest_Request_BatchGet:
		c.kind, c.request, c.readTS = kindBatchGet, union.BatchGet, union.BatchGet.Version
	case *tikvpb.BatchCommandsRequest_Request_Prewrite:
		c.kind, c.request = kindPrewrite, union.Prewrite
	case *tikvpb.BatchCommandsRequest_Request_Commit:
		c.kind, c.request = kindCommit, union.Commit
	case *tikvpb.BatchCommandsRequest_Request_PessimisticLock:
		c.kind, c.request = kindPessimisticLock, union.PessimisticLock
	case *tikvpb.BatchCommandsRequest_Request_BatchRollback:
		c.kind, c.request = kindBatchRollback, union.BatchRollback
	case *tikvpb.BatchCommandsRequest_Request_ResolveLock:
		c.kind, c.request = kindResolveLock, union.ResolveLock
	case *tikvpb.BatchCommandsRequest_Request_PessimisticRollback:
		c.kind, c.request = kindPessimisticRollback, union.PessimisticRollback
	case *tikvpb.BatchCommandsRequest_Request_CheckTxnStatus:
		c.kind, c.request = kindCheckTxnStatus, union.CheckTxnStatus
	case *tikvpb.BatchCommandsRequest_Request_TxnHeartBeat:
		c.kind, c.request = kindHeartBeat, union.TxnHeartBeat
	case *tikvpb.BatchCommandsRequest_Request_CheckSecondaryLocks:
		c.kind, c.request = kindCheckSecondaryLocks, union.CheckSecondaryLocks
	default:
		return fmt.Errorf("%w: command %T", errors.ErrUnsupported, union)
	}
	if context := c.request.(interface{ GetContext() *kvrpcpb.Context }).GetContext(); context != nil {
		c.context = *context
	}
	return nil
}

// decodePooled decodes the fields that the rules use, and returns false for an infrequent kind.
// It allocates only what a lock retains: one copy of the request, and the list of secondary keys.
func (c *command) decodePooled(r fieldReader) bool {
	if c.decoded == nil {
		c.decoded = new(decodedRequests)
	}
	d := c.decoded
	if c.kind == kindPrewrite || c.kind == kindPessimisticLock {
		r.rest = bytes.Clone(r.rest)
	} else {
		d.data = append(d.data[:0], r.rest...)
		r.rest = d.data
	}
	var decodeField func(*decodedRequests, fieldReader)
	switch c.kind {
	case kindGet:
		d.get = kvrpcpb.GetRequest{Context: &c.context}
		c.request, decodeField = &d.get, (*decodedRequests).decodeGetField
	case kindScan:
		d.scan = kvrpcpb.ScanRequest{Context: &c.context}
		c.request, decodeField = &d.scan, (*decodedRequests).decodeScanField
	case kindBatchGet:
		d.batchGet = kvrpcpb.BatchGetRequest{Context: &c.context, Keys: d.batchGet.Keys[:0]}
		c.request, decodeField = &d.batchGet, (*decodedRequests).decodeBatchGetField
	case kindCommit:
		d.commit = kvrpcpb.CommitRequest{Context: &c.context, Keys: d.commit.Keys[:0]}
		c.request, decodeField = &d.commit, (*decodedRequests).decodeCommitField
	case kindPrewrite:
		d.prewrite = kvrpcpb.PrewriteRequest{Context: &c.context, PessimisticActions: d.prewrite.PessimisticActions[:0]}
		c.request, decodeField = &d.prewrite, (*decodedRequests).decodePrewriteField
	case kindPessimisticLock:
		d.lock = kvrpcpb.PessimisticLockRequest{Context: &c.context}
		c.request, decodeField = &d.lock, (*decodedRequests).decodeLockField
	default:
		return false
	}
	for r.readField() {
		if r.number == 1 {
			c.decodeContext(r.openNested())
		} else {
			decodeField(d, r)
		}
	}
	if !c.isWrite() {
		c.readTS = c.request.(interface{ GetVersion() uint64 }).GetVersion()
	}
	return true
}

func (c *command) decodeContext(r fieldReader) {
	context, d := &c.context, c.decoded
	for r.readField() {
		switch r.number {
		case 1:
			context.RegionId = r.value
		case 2:
			d.epoch, context.RegionEpoch = metapb.RegionEpoch{}, &d.epoch
			decodeVarintPair(r.openNested(), &d.epoch.ConfVer, &d.epoch.Version)
		case 3:
			d.peer, context.Peer = metapb.Peer{}, &d.peer
			decodeVarintPair(r.openNested(), &d.peer.Id, &d.peer.StoreId)
		case 7:
			context.IsolationLevel = kvrpcpb.IsolationLevel(r.value)
		case 13:
			context.ResolvedLocks = appendVarints(context.ResolvedLocks, &r)
		case 20:
			context.IsRetryRequest = r.value != 0
		case 22:
			context.CommittedLocks = appendVarints(context.CommittedLocks, &r)
		case 25:
			context.TxnSource = r.value
		}
	}
}

// decodeVarintPair decodes fields 1 and 2.
func decodeVarintPair(r fieldReader, first, second *uint64) {
	for r.readField() {
		switch r.number {
		case 1:
			*first = r.value
		case 2:
			*second = r.value
		}
	}
}

func (d *decodedRequests) decodeGetField(r fieldReader) {
	switch request := &d.get; r.number {
	case 2:
		request.Key = r.data
	case 3:
		request.Version = r.value
	case 4:
		request.NeedCommitTs = r.value != 0
	}
}

func (d *decodedRequests) decodeBatchGetField(r fieldReader) {
	switch request := &d.batchGet; r.number {
	case 2:
		request.Keys = append(request.Keys, r.data)
	case 3:
		request.Version = r.value
	case 4:
		request.NeedCommitTs = r.value != 0
	}
}

func (d *decodedRequests) decodeScanField(r fieldReader) {
	switch request := &d.scan; r.number {
	case 2:
		request.StartKey = r.data
	case 3:
		request.Limit = uint32(r.value)
	case 4:
		request.Version = r.value
	case 5:
		request.KeyOnly = r.value != 0
	case 6:
		request.Reverse = r.value != 0
	case 7:
		request.EndKey = r.data
	case 8:
		request.SampleStep = uint32(r.value)
	}
}

func (d *decodedRequests) decodeCommitField(r fieldReader) {
	switch request := &d.commit; r.number {
	case 2:
		request.StartVersion = r.value
	case 3:
		request.Keys = append(request.Keys, r.data)
	case 4:
		request.CommitVersion = r.value
	}
}

// appendMutation decodes the mutation that follows the first count, and returns all of them.
func (d *decodedRequests) appendMutation(count int, r fieldReader) []*kvrpcpb.Mutation {
	if count == len(d.mutations) {
		d.mutations = append(d.mutations, new(kvrpcpb.Mutation))
	}
	mutation := d.mutations[count]
	for *mutation = (kvrpcpb.Mutation{}); r.readField(); {
		switch r.number {
		case 1:
			mutation.Op = kvrpcpb.Op(r.value)
		case 2:
			mutation.Key = r.data
		case 3:
			mutation.Value = r.data
		case 4:
			mutation.Assertion = kvrpcpb.Assertion(r.value)
		}
	}
	return d.mutations[:count+1]
}

func (d *decodedRequests) decodePrewriteField(r fieldReader) {
	switch request := &d.prewrite; r.number {
	case 2:
		request.Mutations = d.appendMutation(len(request.Mutations), r.openNested())
	case 3:
		request.PrimaryLock = r.data
	case 4:
		request.StartVersion = r.value
	case 5:
		request.LockTtl = r.value
	case 6:
		request.SkipConstraintCheck = r.value != 0
	case 7:
		request.PessimisticActions = appendVarints(request.PessimisticActions, &r)
	case 8:
		request.TxnSize = r.value
	case 9:
		request.ForUpdateTs = r.value
	case 10:
		request.MinCommitTs = r.value
	case 11:
		request.UseAsyncCommit = r.value != 0
	case 12:
		if request.Secondaries == nil {
			request.Secondaries = make([][]byte, 0, 4)
		}
		request.Secondaries = append(request.Secondaries, r.data)
	case 13:
		request.TryOnePc = r.value != 0
	case 14:
		request.MaxCommitTs = r.value
	case 15:
		request.AssertionLevel = kvrpcpb.AssertionLevel(r.value)
	case 16:
		var index, forUpdateTS uint64
		decodeVarintPair(r.openNested(), &index, &forUpdateTS)
		request.ForUpdateTsConstraints = append(request.ForUpdateTsConstraints,
			&kvrpcpb.PrewriteRequest_ForUpdateTSConstraint{Index: uint32(index), ExpectedForUpdateTs: forUpdateTS})
	}
}

func (d *decodedRequests) decodeLockField(r fieldReader) {
	switch request := &d.lock; r.number {
	case 2:
		request.Mutations = d.appendMutation(len(request.Mutations), r.openNested())
	case 3:
		request.PrimaryLock = r.data
	case 4:
		request.StartVersion = r.value
	case 5:
		request.LockTtl = r.value
	case 6:
		request.ForUpdateTs = r.value
	case 7:
		request.IsFirstLock = r.value != 0
	case 8:
		request.WaitTimeout = int64(r.value)
	case 10:
		request.ReturnValues = r.value != 0
	case 11:
		request.MinCommitTs = r.value
	case 12:
		request.CheckExistence = r.value != 0
	case 13:
		request.LockOnlyIfExists = r.value != 0
	case 14:
		request.WakeUpMode = kvrpcpb.PessimisticLockWakeUpMode(r.value)
	}
}

// executionDetails is the exec_details_v2 that TiKV adds to the frequent responses. A worker has one.
type executionDetails struct {
	details kvrpcpb.ExecDetailsV2
	scan    kvrpcpb.ScanDetailV2
	write   kvrpcpb.WriteDetail
	time    kvrpcpb.TimeDetail
	timeV2  kvrpcpb.TimeDetailV2
}

func (d *executionDetails) attachTo(c *command, elapsed time.Duration) {
	d.time.TotalRpcWallTimeNs, d.timeV2.TotalRpcWallTimeNs = uint64(elapsed), uint64(elapsed)
	d.scan.ProcessedVersions, d.scan.ProcessedVersionsSize, d.scan.TotalVersions = c.statistics.VersionCount, c.statistics.RowBytes, c.statistics.SeekCount
	if d.details = (kvrpcpb.ExecDetailsV2{ScanDetailV2: &d.scan, TimeDetail: &d.time, TimeDetailV2: &d.timeV2}); c.isWrite() {
		d.details.WriteDetail = &d.write
	}
	switch response := c.response.(type) {
	case *kvrpcpb.GetResponse:
		response.ExecDetailsV2 = &d.details
	case *kvrpcpb.BatchGetResponse:
		response.ExecDetailsV2 = &d.details
	case *kvrpcpb.PessimisticLockResponse:
		response.ExecDetailsV2 = &d.details
	case *kvrpcpb.PrewriteResponse:
		response.ExecDetailsV2 = &d.details
	case *kvrpcpb.CommitResponse:
		response.ExecDetailsV2 = &d.details
	}
}

// appendResponse appends a BatchCommandsResponse with the reply of c. A concatenation of them is one too.
func appendResponse(buffer []byte, c *command) ([]byte, error) {
	size, number := c.response.Size(), protowire.Number(c.kind)
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, 2, protowire.VarintType), c.id)
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, 1, protowire.BytesType), uint64(protowire.SizeTag(number)+protowire.SizeBytes(size)))
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(size))
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	_, err := c.response.MarshalToSizedBuffer(buffer)
	return buffer, err
}
