package etcdmember

import (
	"context"
	"fmt"
	"sync"

	"google.golang.org/grpc"
)

// corruptionFlag records that a running etcd has read corrupt data. etcd continues
// until its supervisor stops it, so the flag's interceptors withhold every later response.
type corruptionFlag struct {
	once sync.Once
	// done is closed once err is set.
	done chan struct{}
	err  error
}

func newCorruptionFlag() *corruptionFlag {
	return &corruptionFlag{done: make(chan struct{})}
}

func (f *corruptionFlag) setCause(cause error) {
	f.once.Do(func() {
		f.err = fmt.Errorf("%w: %w", errCorrupt, cause)
		close(f.done)
	})
}

func (f *corruptionFlag) getError() error {
	select {
	case <-f.done:
		return f.err
	default:
		return nil
	}
}

func (f *corruptionFlag) interceptUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if f.getError() != nil {
		return nil, errNotServing
	}
	response, err := handle(ctx, request)
	if f.getError() != nil {
		return nil, errStopped
	}
	return response, err
}

func (f *corruptionFlag) interceptStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return handle(service, guardedStream{stream, f})
}

type guardedStream struct {
	grpc.ServerStream
	corruption *corruptionFlag
}

func (s guardedStream) SendMsg(message any) error {
	if s.corruption.getError() != nil {
		return errStopped
	}
	return s.ServerStream.SendMsg(message)
}
