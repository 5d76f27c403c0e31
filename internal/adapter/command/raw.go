package command

import (
	"cmp"
	"context"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/admission"
	"github.com/parvane/kvbridge/internal/adapter/engine"
	"github.com/parvane/kvbridge/internal/adapter/engine/writelog"
	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

var rawKeyspaces = map[string]mvcc.Keyspace{
	"": mvcc.Raw, "default": mvcc.Raw, "lock": mvcc.RawLockFamily, "write": mvcc.RawWriteFamily,
}

func findRawKeyspace(columnFamily string) (mvcc.Keyspace, error) {
	if keyspace, found := rawKeyspaces[columnFamily]; found {
		return keyspace, nil
	}
	return mvcc.Raw, txn.NewInvalidColumnFamilyError(columnFamily)
}

// computeRawLoadKey returns the LookupOptions.Key that counts toward the load on the first of keys.
func computeRawLoadKey(keys ...[]byte) []byte {
	return mvcc.ComputeRawSplitKey(newKeyLookup(keys...).Key)
}

// readRaw reports an unknown column family only after the region check.
func (s *Service) readRaw(ctx context.Context, name string, request *kvrpcpb.Context, columnFamily string, loadKey []byte, rule func(*txn.Reader) error) error {
	if err := txn.CheckAPIVersion(request, name); err != nil {
		return err
	}
	keyspace, familyErr := findRawKeyspace(columnFamily)
	return s.rawWrites.runRead(ctx, request.GetRegionId(), func(isExclusive bool) error {
		options := engine.ReadOptions{Keyspace: keyspace, Timestamp: mvcc.RawTimestamp, KeepMaxTS: true, Atomic: true, NoRetry: !isExclusive}
		return s.read(ctx, readCommand{context: request, lookup: newKeyLookup(loadKey), options: options}, func(reader *txn.Reader) error {
			if familyErr != nil {
				return familyErr
			}
			return rule(reader)
		})
	})
}

// RawGet reads one raw key.
func (s *Service) RawGet(ctx context.Context, request *kvrpcpb.RawGetRequest) (*kvrpcpb.RawGetResponse, error) {
	response := &kvrpcpb.RawGetResponse{}
	err := s.readRaw(ctx, "raw_get", request.Context, request.Cf, computeRawLoadKey(request.Key), func(reader *txn.Reader) error {
		pair, found, err := txn.RawGet(reader, request.Key)
		response.Value, response.NotFound = pair.Value, !found
		return err
	})
	if err != nil {
		response = &kvrpcpb.RawGetResponse{}
		response.RegionError, response.Error, err = splitErrorText(err)
	}
	return response, err
}

// RawGetKeyTTL fails, because API V1 stores no expiry times.
func (s *Service) RawGetKeyTTL(ctx context.Context, request *kvrpcpb.RawGetKeyTTLRequest) (*kvrpcpb.RawGetKeyTTLResponse, error) {
	regionError, text, err := splitErrorText(s.readRaw(ctx, "raw_get_key_ttl", request.Context, request.Cf, nil, func(*txn.Reader) error {
		return txn.NewTTLNotEnabledError()
	}))
	return &kvrpcpb.RawGetKeyTTLResponse{RegionError: regionError, Error: text}, err
}

// RawBatchGet reads several raw keys.
func (s *Service) RawBatchGet(ctx context.Context, request *kvrpcpb.RawBatchGetRequest) (*kvrpcpb.RawBatchGetResponse, error) {
	response := &kvrpcpb.RawBatchGetResponse{}
	err := s.readRaw(ctx, "raw_batch_get", request.Context, request.Cf, computeRawLoadKey(request.Keys...), func(reader *txn.Reader) (err error) {
		response.Pairs, err = txn.RawBatchGet(reader, request.Keys)
		return err
	})
	response.Pairs = selectPairs(response.Pairs, err)
	response.RegionError, _, err = txn.SplitError(err)
	return response, err
}

// RawScan reads a range of raw keys.
func (s *Service) RawScan(ctx context.Context, request *kvrpcpb.RawScanRequest) (*kvrpcpb.RawScanResponse, error) {
	response := &kvrpcpb.RawScanResponse{}
	ranges := []*kvrpcpb.KeyRange{{StartKey: request.StartKey, EndKey: request.EndKey}}
	options := txn.ScanOptions{Reverse: request.Reverse, KeyOnly: request.KeyOnly, ExpectedRowCount: int(request.Limit)}
	err := s.readRaw(ctx, "raw_scan", request.Context, request.Cf, computeRawLoadKey(request.StartKey), func(reader *txn.Reader) (err error) {
		response.Kvs, err = txn.RawScan(reader, ranges, options)
		return err
	})
	response.Kvs = selectPairs(response.Kvs, err)
	response.RegionError, _, err = txn.SplitError(err)
	return response, err
}

// RawBatchScan reads several ranges of raw keys.
func (s *Service) RawBatchScan(ctx context.Context, request *kvrpcpb.RawBatchScanRequest) (*kvrpcpb.RawBatchScanResponse, error) {
	response := &kvrpcpb.RawBatchScanResponse{}
	options := txn.ScanOptions{Reverse: request.Reverse, KeyOnly: request.KeyOnly, ExpectedRowCount: int(request.EachLimit)}
	var loadKey []byte
	if len(request.Ranges) > 0 {
		loadKey = computeRawLoadKey(request.Ranges[0].GetStartKey())
	}
	err := s.readRaw(ctx, "raw_batch_scan", request.Context, request.Cf, loadKey, func(reader *txn.Reader) error {
		ranges, err := txn.CompleteRawRanges(request.Ranges, request.Reverse)
		if err == nil {
			response.Kvs, err = txn.RawScan(reader, ranges, options)
		}
		return err
	})
	response.Kvs = selectPairs(response.Kvs, err)
	response.RegionError, _, err = txn.SplitError(err)
	return response, err
}

// RawChecksum sums ranges of the default column family.
func (s *Service) RawChecksum(ctx context.Context, request *kvrpcpb.RawChecksumRequest) (response *kvrpcpb.RawChecksumResponse, err error) {
	err = s.readRaw(ctx, "raw_checksum", request.Context, "", nil, func(reader *txn.Reader) (err error) {
		response, err = txn.RawChecksum(reader, request.Ranges)
		return err
	})
	if err != nil {
		response = &kvrpcpb.RawChecksumResponse{}
		response.RegionError, response.Error, err = splitErrorText(err)
	}
	return response, err
}

// RawCoprocessor answers as a TiKV without plugins does.
func (s *Service) RawCoprocessor(context.Context, *kvrpcpb.RawCoprocessorRequest) (*kvrpcpb.RawCoprocessorResponse, error) {
	return &kvrpcpb.RawCoprocessorResponse{Error: "Coprocessor plugin is disabled!"}, nil
}

// rawWriteCommand describes a raw write to Service.writeRaw.
type rawWriteCommand struct {
	txn.RawWrite
	name   string
	hasTTL bool
	// droppedKeys are validated but not written.
	droppedKeys [][]byte
	// condition, if set, decides under the latches whether to write.
	condition func(mvcc.Writer, *txn.Region) (bool, error)
}

func (c *rawWriteCommand) validate() (mvcc.Keyspace, error) {
	name := c.name
	if c.IsAtomic && c.condition == nil {
		name = "raw_atomic_store"
	}
	if err := txn.CheckAPIVersion(c.Context, name); err != nil {
		return 0, err
	}
	keyspace, familyErr := findRawKeyspace(c.ColumnFamily)
	var sizeErr, contentErr error
	if !c.IsAtomic {
		sizeErr = cmp.Or(checkRawKeySizes(c.Keys...), checkRawKeySizes(c.droppedKeys...))
	}
	if c.hasTTL {
		contentErr = txn.NewTTLNotEnabledError()
	} else if len(c.Keys) == 0 {
		contentErr = txn.NewInvalidRequestError("an empty request")
	} else {
		contentErr = c.RefuseTransactionalRecords()
	}
	if name == "raw_put" || name == "raw_delete" {
		return keyspace, cmp.Or(sizeErr, contentErr, familyErr)
	}
	return keyspace, cmp.Or(familyErr, sizeErr, contentErr)
}

func checkRawKeySizes(keys ...[]byte) error {
	for _, key := range keys {
		if len(key) > maxKeyBytes {
			return txn.NewKeyTooLargeError(len(key), maxKeyBytes)
		}
	}
	return nil
}

func (s *Service) writeRaw(ctx context.Context, command rawWriteCommand) error {
	keyspace, err := command.validate()
	if err == nil {
		err = s.checkKeysFitEntry(ctx, command.Context, keyspace, command.Keys)
	}
	if err != nil {
		return err
	}
	command.MaxEntryBytes = s.config.MaxEntryBytes
	valueBytes := admission.ComputeRequestBytes(command.Values, 0)
	permit, err := s.admission.Admit(ctx, admission.Command{Class: admission.Write, Keys: command.Keys, ValueBytes: valueBytes})
	if err != nil {
		return err
	}
	defer permit.Release()
	ctx = scheduler.WithoutCancel(ctx)
	lookup := ownership.LookupOptions{
		Key: computeRawLoadKey(command.Keys...), WriteBytes: admission.ComputeRequestBytes(command.Keys, valueBytes), WriteKeyCount: len(command.Keys), IsBlindWrite: !command.IsAtomic,
	}
	return s.runInRegion(ctx, command.Context, lookup, func(owned *ownership.Region) error {
		region := viewRegion(owned, keyspace)
		options := engine.WriteOptions{Keyspace: keyspace, Keys: region.SelectKeys(command.Keys), Stage: writelog.Starting}
		if command.condition == nil && lookup.WriteBytes > command.MaxEntryBytes {
			// Apply refuses this size before it uses a key, so the stored forms of long keys need no memory.
			options.Keys = nil
		}
		var hasWritten bool
		err := s.rawWrites.runWrite(ctx, owned.ID, func() error {
			write, err := owned.Range.BeginWrite(ctx, options)
			if err != nil {
				return err
			}
			defer write.Discard()
			err = write.Prepare(func(writer mvcc.Writer) error {
				if command.condition != nil {
					if isMet, err := command.condition(writer, &region); err != nil || !isMet {
						return err
					}
				}
				return command.Apply(writer, &region)
			})
			if err != nil {
				return err
			}
			write.Commit(nil, false)
			hasWritten = write.DependsOnCommit()
			return write.Wait()
		})
		if err != nil || hasWritten {
			return err
		}
		return owned.Range.Engine().ConfirmFence(ctx)
	})
}

// RawPut writes one raw key.
func (s *Service) RawPut(ctx context.Context, request *kvrpcpb.RawPutRequest) (*kvrpcpb.RawPutResponse, error) {
	regionError, text, err := splitErrorText(s.writeRaw(ctx, rawWriteCommand{
		name: "raw_put", hasTTL: request.Ttl != 0,
		RawWrite: txn.RawWrite{
			IsAtomic: request.ForCas, Context: request.Context, ColumnFamily: request.Cf, Keys: [][]byte{request.Key}, Values: [][]byte{request.Value}},
	}))
	return &kvrpcpb.RawPutResponse{RegionError: regionError, Error: text}, err
}

// RawBatchPut writes several raw keys atomically.
func (s *Service) RawBatchPut(ctx context.Context, request *kvrpcpb.RawBatchPutRequest) (*kvrpcpb.RawBatchPutResponse, error) {
	command := rawWriteCommand{
		name:     "raw_batch_put",
		hasTTL:   slices.ContainsFunc(request.Ttls, func(ttl uint64) bool { return ttl != 0 }),
		RawWrite: txn.RawWrite{IsAtomic: request.ForCas, Context: request.Context, ColumnFamily: request.Cf},
	}
	for index, pair := range request.Pairs {
		if len(request.Ttls) > 1 && index >= len(request.Ttls) {
			// TiKV drops the pairs that have no entry in a list of TTLs.
			command.droppedKeys = append(command.droppedKeys, pair.GetKey())
		} else {
			command.Keys, command.Values = append(command.Keys, pair.GetKey()), append(command.Values, pair.GetValue())
		}
	}
	if len(request.Ttls) == 1 && len(request.Pairs) == 0 {
		// A single TTL applies to each pair.
		command.hasTTL = false
	}
	regionError, text, err := splitErrorText(s.writeRaw(ctx, command))
	return &kvrpcpb.RawBatchPutResponse{RegionError: regionError, Error: text}, err
}

// RawDelete removes one raw key.
func (s *Service) RawDelete(ctx context.Context, request *kvrpcpb.RawDeleteRequest) (*kvrpcpb.RawDeleteResponse, error) {
	regionError, text, err := splitErrorText(s.writeRaw(ctx, rawWriteCommand{
		name:     "raw_delete",
		RawWrite: txn.RawWrite{IsAtomic: request.ForCas, Context: request.Context, ColumnFamily: request.Cf, Keys: [][]byte{request.Key}},
	}))
	return &kvrpcpb.RawDeleteResponse{RegionError: regionError, Error: text}, err
}

// RawBatchDelete removes several raw keys atomically.
func (s *Service) RawBatchDelete(ctx context.Context, request *kvrpcpb.RawBatchDeleteRequest) (*kvrpcpb.RawBatchDeleteResponse, error) {
	regionError, text, err := splitErrorText(s.writeRaw(ctx, rawWriteCommand{
		name:     "raw_batch_delete",
		RawWrite: txn.RawWrite{IsAtomic: request.ForCas, Context: request.Context, ColumnFamily: request.Cf, Keys: request.Keys},
	}))
	return &kvrpcpb.RawBatchDeleteResponse{RegionError: regionError, Error: text}, err
}

// RawCompareAndSwap writes one raw key if it has the expected state.
func (s *Service) RawCompareAndSwap(ctx context.Context, request *kvrpcpb.RawCASRequest) (response *kvrpcpb.RawCASResponse, err error) {
	err = s.writeRaw(ctx, rawWriteCommand{
		name: "raw_compare_and_swap", hasTTL: request.Ttl != 0,
		RawWrite: txn.RawWrite{
			IsAtomic: true, Context: request.Context, ColumnFamily: request.Cf, Keys: [][]byte{request.Key}, Values: [][]byte{request.Value}},
		condition: func(writer mvcc.Writer, region *txn.Region) (isMet bool, err error) {
			response, err = txn.RawCompare(writer, region, request)
			return response.GetSucceed(), err
		},
	})
	if err != nil {
		response = &kvrpcpb.RawCASResponse{}
		response.RegionError, response.Error, err = splitErrorText(err)
	}
	return response, err
}

// RawDeleteRange removes a range of raw keys in one region.
func (s *Service) RawDeleteRange(ctx context.Context, request *kvrpcpb.RawDeleteRangeRequest) (*kvrpcpb.RawDeleteRangeResponse, error) {
	keyspace, familyErr := findRawKeyspace(request.Cf)
	err := cmp.Or(checkRawKeySizes(request.StartKey, request.EndKey), txn.CheckAPIVersion(request.Context, "raw_delete_range"), familyErr)
	if err == nil {
		err = s.runDetached(ctx, 1, func(ctx context.Context) error { return s.deleteRawRange(ctx, keyspace, request) })
	}
	regionError, text, err := splitErrorText(err)
	return &kvrpcpb.RawDeleteRangeResponse{RegionError: regionError, Error: text}, err
}

func (s *Service) deleteRawRange(ctx context.Context, keyspace mvcc.Keyspace, request *kvrpcpb.RawDeleteRangeRequest) error {
	return s.runInRegion(ctx, request.Context, ownership.LookupOptions{IsBlindWrite: true}, func(region *ownership.Region) error {
		if err := checkDeletedRange(region, request.StartKey, request.EndKey); err != nil {
			return err
		}
		return s.rawWrites.runWrite(ctx, region.ID, func() error { return region.Range.DeleteRange(ctx, keyspace, request.StartKey, request.EndKey) })
	})
}
