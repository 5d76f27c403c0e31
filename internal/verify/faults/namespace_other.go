//go:build !linux

package faults

import "syscall"

func newNetworkNamespaceAttributes() *syscall.SysProcAttr { return nil }

// NewPrivateNetworkAttributes returns nil: only Linux has network namespaces.
func NewPrivateNetworkAttributes() *syscall.SysProcAttr { return nil }
