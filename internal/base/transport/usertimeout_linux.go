package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// setUserTimeout closes a connection whose data is unacknowledged for keepaliveTimeout.
// gRPC sets this option itself, but not below a *tls.Conn.
func setUserTimeout(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(keepaliveTimeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}
