//go:build linux

package main

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/base/transport/loopgrpc"
)

const logicalBits = 18

// counterServer is as much of PD as its client needs for timestamps.
type counterServer struct {
	pdpb.UnimplementedPDServer
	header pdpb.ResponseHeader
	url    string
	last   atomic.Int64
}

// allocateTimestamps gives each request its own physical time.
func (s *counterServer) allocateTimestamps(count uint32) pdpb.Timestamp {
	return pdpb.Timestamp{Physical: s.last.Add(1), Logical: int64(count)}
}

func (s *counterServer) GetMembers(context.Context, *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	member := &pdpb.Member{MemberId: 1, ClientUrls: []string{s.url}}
	return &pdpb.GetMembersResponse{Header: &s.header, Members: []*pdpb.Member{member}, Leader: member}, nil
}

func (s *counterServer) GetMinTS(context.Context, *pdpb.GetMinTSRequest) (*pdpb.GetMinTSResponse, error) {
	timestamp := s.allocateTimestamps(1)
	return &pdpb.GetMinTSResponse{Header: &s.header, Timestamp: &timestamp}, nil
}

func (s *counterServer) Tso(stream pdpb.PD_TsoServer) error {
	for request := new(pdpb.TsoRequest); ; {
		if err := stream.RecvMsg(request); err != nil {
			return err
		}
		timestamp := s.allocateTimestamps(request.Count)
		if err := stream.Send(&pdpb.TsoResponse{Header: &s.header, Count: request.Count, Timestamp: &timestamp}); err != nil {
			return err
		}
	}
}

func (s *counterServer) OpenStream(stream *loopgrpc.Stream, header loopgrpc.Header) loopgrpc.Handler {
	if header.Method != "/pdpb.PD/Tso" {
		return nil
	}
	return &tsoHandler{server: s, stream: stream}
}

func (s *counterServer) OnBatchEnd() {}

type tsoHandler struct {
	server    *counterServer
	stream    *loopgrpc.Stream
	request   pdpb.TsoRequest
	timestamp pdpb.Timestamp
}

func (h *tsoHandler) OnMessage(message []byte) {
	h.request.Count = 0
	if err := h.request.Unmarshal(message); err != nil {
		h.stream.Finish(err)
		return
	}
	h.timestamp = h.server.allocateTimestamps(h.request.Count)
	response := pdpb.TsoResponse{Header: &h.server.header, Count: h.request.Count, Timestamp: &h.timestamp}
	prefix, size := h.stream.BeginMessage(), response.Size()
	buffer := slices.Grow(prefix, size)[:len(prefix)+size]
	_, _ = response.MarshalToSizedBuffer(buffer[len(prefix):]) // Generated code for these fields cannot fail.
	h.stream.SendMessage(buffer)
}

func (h *tsoHandler) OnHalfClose() { h.stream.Finish(nil) }
func (h *tsoHandler) OnClose()     {}

func runServer(o options) error {
	service := &counterServer{header: pdpb.ResponseHeader{ClusterId: 1}, url: o.security.URLScheme() + "://" + o.listen}
	limits := transport.NewServerLimits()
	listener, err := o.security.Listen(o.listen)
	if err == nil && o.usesLoop {
		listener, err = loopgrpc.Start(listener, loopgrpc.Config{Limits: limits, NewService: func(*loopgrpc.Loop) loopgrpc.Service { return service }})
	}
	if err != nil {
		return err
	}
	server := grpc.NewServer(limits.GetGRPCOptions()...)
	pdpb.RegisterPDServer(server, service)
	return server.Serve(listener)
}
