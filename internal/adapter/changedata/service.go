package changedata

import (
	"context"
	"strings"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/adapter/ownership"
	"github.com/parvane/kvbridge/internal/base/memory"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/cdcproto"
	"github.com/parvane/kvbridge/internal/store/kv"
)

const (
	// DefaultBufferBytes is the default of Config.BufferBytes.
	DefaultBufferBytes = 256 << 20
	// maxStreamCount allows a client that opens one stream for each region.
	maxStreamCount = 4096
)

var (
	subscriptionGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "kvbridge_change_data_subscriptions", Help: "Regions that change-data clients subscribe to, counted once for each request.",
	})
	sentRows = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_change_data_rows_total", Help: "Rows sent to change-data clients.",
	})
	congestions = promauto.NewCounter(prometheus.CounterOpts{
		Name: "kvbridge_change_data_congested_total", Help: "Subscriptions that were ended because their client read too slowly.",
	})
)

// Config holds the dependencies of a Service.
type Config struct {
	// DB holds the records of range changes.
	DB        kv.DB
	ClusterID uint64
	Regions   *ownership.Manager
	// GetTimestamp returns a fresh timestamp from placement.
	GetTimestamp func(context.Context) (uint64, error)
	// RunBulkRead calls read, which returns about byteCount bytes, when foreground work leaves room for that.
	RunBulkRead func(ctx context.Context, byteCount int, read func() error) error
	// BufferBytes bounds the subscriptions and unsent rows of all streams. 0 selects DefaultBufferBytes.
	BufferBytes int64
}

// Service implements cdcpb.ChangeDataServer.
type Service struct {
	config Config
	// getConnection takes the context of a stream.
	getConnection func(context.Context) clientConnection
	clients       clientTable
	// memory has one share for each client.
	memory                         memory.Account
	streamCount, subscriptionCount atomic.Int64
}

// NewService returns a service, which runs nothing until a client calls it.
func NewService(config Config) *Service {
	s := &Service{config: config, clients: clientTable{byConnection: map[clientConnection]*client{}}}
	s.getConnection = func(ctx context.Context) clientConnection { return transport.GetConnection(ctx) }
	if s.memory.Capacity = config.BufferBytes; config.BufferBytes == 0 {
		s.memory.Capacity = DefaultBufferBytes
	}
	return s
}

// EventFeed implements cdcpb.ChangeDataServer.
func (s *Service) EventFeed(connection cdcpb.ChangeData_EventFeedServer) error {
	return s.serveStream(connection, features{})
}

// EventFeedV2 implements cdcpb.ChangeDataServer. As in TiKV, the last header of features decides.
func (s *Service) EventFeedV2(connection cdcpb.ChangeData_EventFeedV2Server) error {
	var requested features
	for _, header := range metadata.ValueFromIncomingContext(connection.Context(), cdcproto.FeaturesHeader) {
		var unknownNames []string
		requested = features{}
		for name := range strings.SplitSeq(header, ",") {
			switch name = strings.TrimSpace(name); name {
			case cdcproto.MultiplexingFeature:
				requested.isMultiplexed = true
			case cdcproto.ChangedKeysFeature:
				requested.sendsChangedKeys = true
			default:
				unknownNames = append(unknownNames, name)
			}
		}
		if len(unknownNames) > 0 {
			return status.Error(codes.Unimplemented, strings.Join(unknownNames, ","))
		}
	}
	return s.serveStream(connection, requested)
}

func (s *Service) serveStream(connection cdcpb.ChangeData_EventFeedServer, requested features) error {
	defer s.streamCount.Add(-1)
	if s.streamCount.Add(1) > maxStreamCount {
		return status.Errorf(codes.ResourceExhausted, "adapter already serves %d change-data streams", maxStreamCount)
	}
	// The header lets a client verify the features without a subscription.
	if err := connection.SendHeader(nil); err != nil {
		return err
	}
	return newStream(s, connection, requested).serve()
}
