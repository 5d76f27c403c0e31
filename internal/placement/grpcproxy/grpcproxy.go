// Package grpcproxy passes a gRPC call to another server without decoding its messages.
package grpcproxy

import (
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"
)

// CopyStreams copies messages both ways, and returns the status with which
// upstream ended. The context of upstream must end with that of downstream.
func CopyStreams(downstream grpc.ServerStream, upstream grpc.ClientStream) error {
	go func() {
		// If the client has failed, the context ends; if the server has, the copy below reports it.
		_ = copyMessages(upstream, downstream)
		_ = upstream.CloseSend()
	}()
	return copyMessages(downstream, upstream)
}

type messageStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

func copyMessages(destination, source messageStream) error {
	for {
		// An Empty keeps every field as an unknown one and marshals it unchanged.
		var message emptypb.Empty
		if err := source.RecvMsg(&message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := destination.SendMsg(&message); err != nil {
			return err
		}
	}
}
