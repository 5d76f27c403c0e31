package etcdmember

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// replaceContent is atomic for readers of f.path, which never changes.
func (f *memoryFile) replaceContent(content []byte) error {
	descriptor, err := unix.MemfdCreate("key-pair", unix.MFD_CLOEXEC)
	if err != nil {
		return fmt.Errorf("create a file in memory: %w", err)
	}
	next := os.NewFile(uintptr(descriptor), fmt.Sprint("/proc/self/fd/", descriptor))
	if err := os.WriteFile(next.Name(), content, 0o600); err != nil {
		return errors.Join(err, next.Close())
	}
	if f.descriptor == nil {
		f.descriptor, f.path = next, next.Name()
		return nil
	}
	return errors.Join(unix.Dup3(descriptor, int(f.descriptor.Fd()), unix.O_CLOEXEC), next.Close())
}
