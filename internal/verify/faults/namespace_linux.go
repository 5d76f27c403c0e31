package faults

import (
	"os"
	"syscall"
)

func newNetworkNamespaceAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Setpgid: true}
}

// NewPrivateNetworkAttributes makes a child the administrator of a new, empty
// network namespace. The user namespace lets an unprivileged user do that.
func NewPrivateNetworkAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
}
