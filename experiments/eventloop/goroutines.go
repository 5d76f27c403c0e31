package main

import (
	"bytes"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

// serveOnGoroutine is the transport without epoll loops: each connection's goroutine reads, and runs its own batch.
func (s *server) serveOnGoroutine(socket net.Conn) {
	defer socket.Close()
	w := s.newWorker(nil)
	c := newConnection(nil, func(data []byte) int {
		_, _ = socket.Write(data) // The next read reports the error.
		return len(data)
	}, func() { _ = socket.Close() })
	for {
		count, err := socket.Read(c.getReadBuffer())
		if w.now = time.Now(); err == nil {
			err = c.consumeInput(w, count)
		}
		if w.finishIteration(); err != nil {
			logConnectionError(err)
			return
		}
	}
}

// rawCodec passes encoded messages through, so that all transports share one decoder and one encoder.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(message any) (mem.BufferSlice, error) {
	if data := message.([]byte); mem.IsBelowBufferPoolingThreshold(len(data)) {
		return mem.BufferSlice{mem.SliceBuffer(bytes.Clone(data))}, nil
	}
	return mem.BufferSlice{mem.Copy(message.([]byte), mem.DefaultBufferPool())}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, receive any) error {
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return receive.(func([]byte) error)(buffer.ReadOnlyData())
}

// serveWithGRPC is the control: the same engine behind gRPC-Go.
func (s *server) serveWithGRPC(listener net.Listener) error {
	handleStream := func(_ any, call grpc.ServerStream) error {
		w := s.newWorker(nil)
		origin := &stream{send: func(message []byte) { _ = call.SendMsg(message) }, fail: func() { _ = listener.Close() }}
		receive := func(data []byte) error {
			w.now = time.Now()
			return w.receiveMessage(origin, data)
		}
		for {
			err := call.RecvMsg(receive)
			if w.finishIteration(); err != nil {
				return err
			}
		}
	}
	server := grpc.NewServer(grpc.ForceServerCodecV2(rawCodec{}), grpc.MaxRecvMsgSize(receiveWindowBytes),
		grpc.InitialWindowSize(receiveWindowBytes), grpc.InitialConnWindowSize(receiveWindowBytes))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "tikvpb.Tikv", Streams: []grpc.StreamDesc{
		{StreamName: "BatchCommands", Handler: handleStream, ServerStreams: true, ClientStreams: true}}}, nil)
	return server.Serve(listener)
}
