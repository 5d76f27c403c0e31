package txnclient

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	tikverr "github.com/tikv/client-go/v2/error"
	"go.uber.org/zap"
	"go.uber.org/zap/zaptest/observer"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestRedactErrorOmitsRowKeys(t *testing.T) {
	for expected, err := range map[string]error{
		"error of type *error.ErrWriteConflict": tikverr.ExtractKeyErr(&kvrpcpb.KeyError{Conflict: &kvrpcpb.WriteConflict{Key: []byte("SECRET")}}),
		"error of type *errors.errorString":     errors.New("region not found for key SECRET"),
		"region unavailable":                    fmt.Errorf("key SECRET: %w", tikverr.ErrRegionUnavailable),
		"gRPC status Internal":                  status.Error(codes.Internal, "key SECRET"),
	} {
		actual := RedactError(fmt.Errorf("commit: %w", err))
		require.Contains(t, actual, expected)
		require.NotContains(t, actual, "SECRET")
	}
}

func TestRedactingCoreKeepsOnlyKeylessFields(t *testing.T) {
	core, entries := observer.New(zap.InfoLevel)
	zap.New(redactingCore{core}).With(zap.String("primary", "SECRET")).Info("message",
		zap.Stringer("lock", &kvrpcpb.LockInfo{Key: []byte("SECRET")}), zap.Binary("key", []byte("SECRET")),
		zap.Error(fmt.Errorf("SECRET: %w", tikverr.ErrTiKVServerBusy)), zap.Uint64("startTS", 7), zap.String("addr", "adapter:1"))
	require.Equal(t, map[string]any{"error": "tikv server busy", "startTS": uint64(7), "addr": "adapter:1"}, entries.All()[0].ContextMap())
}

func TestRedactingCoreOmitsARegionInTheMessage(t *testing.T) {
	core, entries := observer.New(zap.InfoLevel)
	zap.New(redactingCore{core}).Warn(`can not get access index for region id:2 start_key:"SECRET"`)
	require.Equal(t, "can not get access index for region id:(omitted)", entries.All()[0].Message)
}
