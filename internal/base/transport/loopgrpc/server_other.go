//go:build !linux

package loopgrpc

import (
	"errors"
	"net"
	"time"
)

// Server exists only on Linux. These declarations let its callers compile elsewhere.
type Server struct{ net.Listener }

// Start returns errors.ErrUnsupported.
func Start(net.Listener, Config) (*Server, error) { return nil, errors.ErrUnsupported }

func (*Server) Stop() {}

// Loop exists only on Linux.
type Loop struct{}

func (*Loop) Post(func()) bool            { return false }
func (*Loop) Wake()                       {}
func (*Loop) SetDeadline(time.Time)       {}
func (*Loop) ReportBacklog()              {}
func (*Loop) RecordLatency(time.Duration) {}
func (*Loop) GetInputTime() time.Time     { return time.Time{} }
