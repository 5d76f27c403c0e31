package topology

import (
	"context"
	"encoding/json"
	"time"

	"github.com/gogo/protobuf/types"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// ControlServer is the service that an adapter offers to the placement leader and to other adapters.
// Safety does not depend on it: the adapter validates every request against the
// store, so a lost, repeated or stale request costs only time.
type ControlServer interface {
	// Poll returns once the adapter has committed a change that the caller
	// lacks, or has a load report.
	Poll(context.Context, *PollRequest) (*PollResponse, error)
	// Notify tells the adapter of a change.
	Notify(context.Context, *Notification) (*Notification, error)
	// Execute performs an operation on regions that the adapter owns. A refused
	// operation fails with codes.FailedPrecondition.
	Execute(context.Context, *Operation) (*OperationResult, error)
	// ProbeQuery succeeds if the adapter is healthy and can run the query promptly. It returns no data.
	ProbeQuery(context.Context, *kv.Query) (*struct{}, error)
	// GetLockTTL returns an upper bound of the TTLs of the matching locks in the adapter's memory.
	GetLockTTL(context.Context, *LockQuery) (*uint64, error)
}

// LockQuery matches the locks of the transaction StartTS.
type LockQuery struct {
	StartTS uint64
}

// PollRequest carries what the placement leader already knows.
type PollRequest struct {
	Sequence uint64
	// ReportID is the ID of the last report received. If it is not the last one
	// sent, the adapter reports all region sizes again.
	ReportID uint64
}

// PollResponse carries the adapter's sequence number and, if one is due, a report.
type PollResponse struct {
	Sequence uint64
	Report   *Report `json:",omitempty"`
}

// Load is a rate of work, per second.
type Load struct {
	Requests     float64 `json:"q,omitempty"`
	ReadBytes    float64 `json:"r,omitempty"`
	WrittenBytes float64 `json:"w,omitempty"`
	// These are only shown to operators. Release 0.4.0 does not report them.
	ReadRequests  float64 `json:"rq,omitempty"`
	WriteRequests float64 `json:"wq,omitempty"`
	ReadKeys      float64 `json:"rk,omitempty"`
	WrittenKeys   float64 `json:"wk,omitempty"`
}

// Cost returns the load in units of one small request.
func (l Load) Cost() float64 {
	const readBytesPerRequest, writtenBytesPerRequest = 32 << 10, 8 << 10
	return l.Requests + l.ReadBytes/readBytesPerRequest + l.WrittenBytes/writtenBytesPerRequest
}

// Add returns the sum of the two loads.
func (l Load) Add(other Load) Load {
	return Load{l.Requests + other.Requests, l.ReadBytes + other.ReadBytes, l.WrittenBytes + other.WrittenBytes,
		l.ReadRequests + other.ReadRequests, l.WriteRequests + other.WriteRequests, l.ReadKeys + other.ReadKeys, l.WrittenKeys + other.WrittenKeys}
}

// Scale returns the load multiplied by factor.
func (l Load) Scale(factor float64) Load {
	return Load{l.Requests * factor, l.ReadBytes * factor, l.WrittenBytes * factor,
		l.ReadRequests * factor, l.WriteRequests * factor, l.ReadKeys * factor, l.WrittenKeys * factor}
}

// MinReportedShare is the share of an adapter's cost below which a region's load
// is not reported, since moving that region would not help.
const MinReportedShare = 1.0 / 4096

// Report describes an adapter since its previous report. Idle regions are absent.
type Report struct {
	ID        uint64
	TotalLoad Load
	// Utilization is the share of its cores or of its event loops that the adapter used, or 0 if unknown.
	Utilization float64 `json:",omitempty"`
	// QueueDelay is how long a new command waits for its start. TotalLoad excludes the waiting ones.
	QueueDelay time.Duration `json:",omitempty"`
	// RedirectRate is the number of NotLeader answers a second. TotalLoad excludes them.
	RedirectRate float64 `json:",omitempty"`
	// RegionLoads holds the busiest regions, by region id.
	RegionLoads map[uint64]Load `json:",omitempty"`
	// RegionSizes holds new size estimates, by region id.
	RegionSizes map[uint64]Size `json:",omitempty"`
}

// Size is the estimated size of a region at one version of its bounds.
type Size struct {
	Version uint64 `json:"v"`
	Bytes   int64  `json:"b"`
}

// Notification carries the sequence number of a committed change, and the
// content of the placement leader's Suspects.
type Notification struct {
	Sequence        uint64
	SuspectStoreIDs []uint64 `json:",omitempty"`
}

// Operation has exactly one field set.
type Operation struct {
	Transfer   *TransferOperation   `json:",omitempty"`
	Split      *SplitOperation      `json:",omitempty"`
	Merge      *MergeOperation      `json:",omitempty"`
	RewriteKey *RewriteKeyOperation `json:",omitempty"`
}

// TransferOperation hands regions over. It skips those that the adapter does
// not own.
type TransferOperation struct {
	// Destinations maps a region id to a store id.
	Destinations map[uint64]uint64
	// Sequence is that of the topology on which the transfer was planned. With 0 the adapter reads the latest.
	Sequence uint64 `json:",omitempty"`
}

// SplitOperation splits a region at Keys; without keys, into LoadPartCount parts
// with LoadFraction of its requests each, and the rest; without either, into
// parts of PartBytes; and otherwise in half.
type SplitOperation struct {
	RegionID, Version uint64
	// Keys are memcomparable.
	Keys          [][]byte `json:",omitempty"`
	LoadFraction  float64  `json:",omitempty"`
	LoadPartCount int      `json:",omitempty"`
	PartBytes     int64    `json:",omitempty"`
}

// MergeOperation merges a region into its neighbor.
type MergeOperation struct {
	SourceID, TargetID uint64
}

// RewriteKeyOperation finishes the region's interrupted commands, and moves the
// records of StoredKey to their form in format 3 if it has another.
type RewriteKeyOperation struct {
	RegionID  uint64
	Keyspace  mvcc.Keyspace
	StoredKey []byte
}

// OperationResult reports a completed operation.
type OperationResult struct {
	Sequence uint64
	// RegionIDs holds the parts of a split, from left to right.
	RegionIDs []uint64 `json:",omitempty"`
	// LoadFractions holds each part's share of the requests, after a split by LoadFraction.
	LoadFractions []float64 `json:",omitempty"`
}

const controlServiceName = "kvbridge.region.v1.Control"

// RegisterControlServer adds the service to registrar. Messages travel as JSON
// in a protobuf BytesValue, which passes through any protobuf codec.
func RegisterControlServer(registrar grpc.ServiceRegistrar, server ControlServer) {
	registrar.RegisterService(&grpc.ServiceDesc{
		ServiceName: controlServiceName,
		HandlerType: (*ControlServer)(nil),
		Methods: []grpc.MethodDesc{
			describeMethod("Poll", server.Poll), describeMethod("Notify", server.Notify), describeMethod("Execute", server.Execute),
			describeMethod("ProbeQuery", server.ProbeQuery), describeMethod("GetLockTTL", server.GetLockTTL),
		},
	}, server)
}

func describeMethod[Request, Response any](name string, method func(context.Context, *Request) (*Response, error)) grpc.MethodDesc {
	handle := func(ctx context.Context, envelope any) (any, error) {
		request := new(Request)
		if err := json.Unmarshal(envelope.(*types.BytesValue).Value, request); err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "%s request: %v", name, err)
		}
		response, err := method(ctx, request)
		if err != nil {
			return nil, err
		}
		text, err := json.Marshal(response)
		return &types.BytesValue{Value: text}, err
	}
	return grpc.MethodDesc{
		MethodName: name,
		Handler: func(server any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			envelope := &types.BytesValue{}
			if err := decode(envelope); err != nil {
				return nil, err
			}
			if interceptor == nil {
				return handle(ctx, envelope)
			}
			return interceptor(ctx, envelope, &grpc.UnaryServerInfo{Server: server, FullMethod: formatMethod(name)}, handle)
		},
	}
}

func formatMethod(name string) string { return "/" + controlServiceName + "/" + name }

// ControlClient calls the ControlServer of one adapter.
type ControlClient struct {
	Connection grpc.ClientConnInterface
}

// Poll calls ControlServer.Poll.
func (c ControlClient) Poll(ctx context.Context, request *PollRequest) (*PollResponse, error) {
	return invokeMethod[PollResponse](ctx, c.Connection, "Poll", request)
}

// Notify calls ControlServer.Notify.
func (c ControlClient) Notify(ctx context.Context, request *Notification) (*Notification, error) {
	return invokeMethod[Notification](ctx, c.Connection, "Notify", request)
}

// Execute calls ControlServer.Execute.
func (c ControlClient) Execute(ctx context.Context, request *Operation) (*OperationResult, error) {
	return invokeMethod[OperationResult](ctx, c.Connection, "Execute", request)
}

// ProbeQuery calls ControlServer.ProbeQuery.
func (c ControlClient) ProbeQuery(ctx context.Context, query *kv.Query) (*struct{}, error) {
	return invokeMethod[struct{}](ctx, c.Connection, "ProbeQuery", query)
}

// GetLockTTL calls ControlServer.GetLockTTL.
func (c ControlClient) GetLockTTL(ctx context.Context, query *LockQuery) (*uint64, error) {
	return invokeMethod[uint64](ctx, c.Connection, "GetLockTTL", query)
}

func invokeMethod[Response any](ctx context.Context, connection grpc.ClientConnInterface, name string, request any) (*Response, error) {
	text, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	envelope := &types.BytesValue{}
	if err := connection.Invoke(ctx, formatMethod(name), &types.BytesValue{Value: text}, envelope); err != nil {
		return nil, err
	}
	response := new(Response)
	return response, json.Unmarshal(envelope.Value, response)
}
