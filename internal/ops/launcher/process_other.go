//go:build !linux

package launcher

import "syscall"

// newProcessAttributes gives a node its own process group, so that Ctrl-C reaches only the launcher.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
