package command

import (
	"errors"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/parvane/kvbridge/internal/adapter/txn"
)

// The responses carry an error in one of several shapes. Each function here
// returns err as a region error, in its shape, or as a transport failure.

// splitErrorList is for responses with a list of key errors.
func splitErrorList(err error) (*errorpb.Error, []*kvrpcpb.KeyError, error) {
	regionError, keyError, err := txn.SplitError(err)
	if keyError != nil {
		return nil, []*kvrpcpb.KeyError{keyError}, nil
	}
	return regionError, nil, err
}

// splitErrorText is for responses with an error string.
func splitErrorText(err error) (*errorpb.Error, string, error) {
	if keyError, isKeyError := errors.AsType[*txn.KeyError](err); isKeyError {
		return nil, keyError.GetText(), nil
	}
	regionError, _, err := txn.SplitError(err)
	return regionError, "", err
}

// selectPairs returns pairs after a success. A key error of the whole request is
// repeated as the only pair.
func selectPairs(pairs []*kvrpcpb.KvPair, err error) []*kvrpcpb.KvPair {
	if _, keyError, _ := txn.SplitError(err); keyError != nil {
		return []*kvrpcpb.KvPair{{Error: keyError}}
	} else if err != nil {
		return nil
	}
	return pairs
}
