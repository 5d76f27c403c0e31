package placement_test

import (
	"bytes"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/base/wirecheck"
	"github.com/parvane/kvbridge/internal/placement/placementtest"
)

func TestRequestsAreCheckedBeforeDecoding(t *testing.T) {
	h := startHarness(t, placementtest.Options{MemberCount: 1})
	h.waitForTimestamp()
	connection := h.dialMember(0)
	sendNestedTransaction := func(depth int) error {
		request := &etcdserverpb.TxnRequest{}
		for range depth {
			request = &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestTxn{RequestTxn: request}}}}
		}
		_, err := etcdserverpb.NewKVClient(connection).Txn(h.ctx, request)
		return err
	}
	err := sendNestedTransaction(wirecheck.MaxDepth)
	require.ErrorContains(t, err, "recursion limit")
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.NoError(t, sendNestedTransaction(10))

	groups := append(bytes.Repeat([]byte{0x7b}, 2000), bytes.Repeat([]byte{0x7c}, 2000)...)
	_, err = pdpb.NewPDClient(connection).GetMembers(h.ctx, &pdpb.GetMembersRequest{XXX_unrecognized: groups})
	require.ErrorContains(t, err, wirecheck.ErrMalformed.Error())
}
