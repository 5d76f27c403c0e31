package history

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/verify/model"
	"github.com/parvane/kvbridge/internal/verify/trace"
)

// operation is a command reduced to one key.
type operation struct {
	source  *command
	request proto.Message
	// accepts judges the model's response. It is nil if the command's response says nothing about the key.
	accepts func(modelResponse proto.Message) bool
	// isOptional marks an operation that may not have reached the key.
	isOptional bool
}

// project returns the operation that c performed on key, if any.
func project(c *command, key []byte) (operation, bool) {
	keys, _, _ := describeRequest(c.request)
	index := slices.IndexFunc(keys, func(k []byte) bool { return bytes.Equal(k, key) })
	if scan, isScan := c.request.(*kvrpcpb.ScanRequest); isScan {
		start, end := getScanBounds(scan)
		index = -1
		if bytes.Compare(start, key) <= 0 && bytes.Compare(key, end) < 0 {
			index = 0
		}
	}
	if prewrite, isPrewrite := c.request.(*kvrpcpb.PrewriteRequest); isPrewrite && index < 0 && bytes.Equal(prewrite.PrimaryLock, key) {
		return projectPrimaryCheck(c, prewrite)
	}
	isRegionWide := len(keys) == 0
	if c.isRefused || index < 0 && !isRegionWide {
		return operation{}, false
	}
	o := operation{source: c, request: restrictRequest(c.request, key, index)}
	if c.response == nil || isRegionWide {
		o.isOptional = true
		return o, !isRead(c.request)
	}
	return o, o.setExpectation(key, index, len(keys) == 1)
}

func isExistenceCheck(m *kvrpcpb.Mutation) bool { return m.Op == kvrpcpb.Op_CheckNotExists }

// projectPrimaryCheck returns what a prewrite of other keys may do to its primary key: if it is divided
// and has only existence checks, it settles the transaction there before it reports an error.
func projectPrimaryCheck(c *command, prewrite *kvrpcpb.PrewriteRequest) (operation, bool) {
	if c.isRefused {
		// The check is a command of its own, which may be what has failed.
		c = &command{request: c.request, callTime: c.callTime, address: c.address}
	}
	request := &kvrpcpb.CheckSecondaryLocksRequest{StartVersion: prewrite.StartVersion, Keys: [][]byte{prewrite.PrimaryLock}}
	writesKey := slices.ContainsFunc(prewrite.Mutations, func(m *kvrpcpb.Mutation) bool { return !isExistenceCheck(m) })
	return operation{source: c, request: request, isOptional: true}, model.IsDivided(prewrite) && !writesKey
}

func isRead(request proto.Message) bool {
	switch request.(type) {
	case *kvrpcpb.GetRequest, *kvrpcpb.BatchGetRequest, *kvrpcpb.ScanRequest:
		return true
	}
	return false
}

// restrictRequest returns request with only key, which is at index of its keys. A region-wide request stays as it is.
func restrictRequest(request proto.Message, key []byte, index int) proto.Message {
	restricted := reflect.New(reflect.TypeOf(request).Elem())
	restricted.Elem().Set(reflect.ValueOf(request).Elem())
	for _, name := range []string{"Keys", "Mutations", "PessimisticActions"} {
		if field := restricted.Elem().FieldByName(name); field.IsValid() && field.Len() > 0 {
			field.Set(field.Slice3(index, index+1, index+1))
		}
	}
	switch r := restricted.Interface().(type) {
	case *kvrpcpb.ScanRequest:
		r.StartKey, r.EndKey, r.Reverse = key, append(bytes.Clone(key), 0), false
	case *kvrpcpb.PrewriteRequest:
		constraints := r.ForUpdateTsConstraints
		r.ForUpdateTsConstraints = nil
		for _, constraint := range constraints {
			if int(constraint.Index) == index {
				r.ForUpdateTsConstraints = append(r.ForUpdateTsConstraints,
					&kvrpcpb.PrewriteRequest_ForUpdateTSConstraint{ExpectedForUpdateTs: constraint.ExpectedForUpdateTs})
			}
		}
	}
	return restricted.Interface().(proto.Message)
}

func (o *operation) expect(response proto.Message) bool {
	o.accepts = func(modelResponse proto.Message) bool { return trace.Compare(modelResponse, response) == nil }
	return true
}

// setExpectation derives what the model must answer for key. It returns false if
// the command failed on another key, and so did nothing to this one.
func (o *operation) setExpectation(key []byte, index int, isOnlyKey bool) bool {
	switch response := o.source.response.(type) {
	case *kvrpcpb.BatchGetResponse:
		return response.Error == nil && o.expect(&kvrpcpb.BatchGetResponse{Pairs: filterPairs(response.Pairs, key)})
	case *kvrpcpb.ScanResponse:
		return response.Error == nil && o.expect(&kvrpcpb.ScanResponse{Pairs: filterPairs(response.Pairs, key)})
	case *kvrpcpb.PrewriteResponse:
		return o.expectPrewrite(response, key, isOnlyKey)
	case *kvrpcpb.PessimisticLockResponse:
		return o.expectPessimisticLock(response, key, index, isOnlyKey)
	case *kvrpcpb.FlushResponse:
		if o.isOptional = len(response.Errors) > 0 && !isOnlyKey; o.isOptional {
			return true
		}
	case *kvrpcpb.CheckSecondaryLocksResponse:
		// The command stops at the first key without a lock, and then reports no lock.
		if o.isOptional = len(response.Locks) == 0 && !isOnlyKey; o.isOptional {
			return true
		} else if !isOnlyKey {
			return o.expect(&kvrpcpb.CheckSecondaryLocksResponse{Locks: response.Locks[index : index+1]})
		}
	case interface{ GetError() *kvrpcpb.KeyError }:
		if response.GetError() != nil && !isOnlyKey {
			return false
		}
	}
	return o.expect(o.source.response)
}

func filterPairs(pairs []*kvrpcpb.KvPair, key []byte) []*kvrpcpb.KvPair {
	return slices.DeleteFunc(slices.Clone(pairs), func(pair *kvrpcpb.KvPair) bool {
		return !bytes.Equal(pair.Key, key) && !bytes.Equal(pair.Error.GetLocked().GetKey(), key)
	})
}

func filterErrors(keyErrors []*kvrpcpb.KeyError, key []byte) []*kvrpcpb.KeyError {
	return slices.DeleteFunc(slices.Clone(keyErrors), func(e *kvrpcpb.KeyError) bool {
		return !bytes.Equal(e.Locked.GetKey(), key) && !bytes.Equal(e.Conflict.GetKey(), key) && !bytes.Equal(e.AlreadyExist.GetKey(), key)
	})
}

func (o *operation) expectPrewrite(response *kvrpcpb.PrewriteResponse, key []byte, isOnlyKey bool) bool {
	if len(response.Errors) == 0 && isExistenceCheck(o.request.(*kvrpcpb.PrewriteRequest).Mutations[0]) {
		return false // The transaction's commit on another key can have replaced the check. checkReads covers it.
	}
	if isOnlyKey {
		return o.expect(response)
	}
	if len(response.Errors) > 0 {
		keyErrors := filterErrors(response.Errors, key)
		return len(keyErrors) > 0 && o.expect(&kvrpcpb.PrewriteResponse{Errors: keyErrors})
	}
	// The response has the greatest timestamp of its keys, and a one-phase commit uses that for all.
	o.accepts = func(modelResponse proto.Message) bool {
		expected := modelResponse.(*kvrpcpb.PrewriteResponse)
		return len(expected.Errors) == 0 && expected.OnePcCommitTs == response.OnePcCommitTs &&
			(response.MinCommitTs == 0 || expected.MinCommitTs <= response.MinCommitTs)
	}
	return true
}

func (o *operation) expectPessimisticLock(response *kvrpcpb.PessimisticLockResponse, key []byte, index int, isOnlyKey bool) bool {
	if len(response.Errors) == 0 {
		if isOnlyKey {
			return o.expect(response)
		}
		return o.expect(&kvrpcpb.PessimisticLockResponse{Values: response.Values[index : index+1], NotFounds: response.NotFounds[index : index+1]})
	}
	// A request that waited reports the lock that it met, a wake-up or a deadlock. It
	// wrote nothing, and only the existence of the lock is checked.
	keyErrors := filterErrors(response.Errors, key)
	if len(keyErrors) == 0 || keyErrors[0].Locked == nil {
		return false
	}
	o.request = &kvrpcpb.MvccGetByKeyRequest{Key: key}
	o.accepts = func(modelResponse proto.Message) bool {
		return modelResponse.(*kvrpcpb.MvccGetByKeyResponse).Info.GetLock().GetStartTs() == keyErrors[0].Locked.LockVersion
	}
	return true
}
