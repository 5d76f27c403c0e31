//go:build !linux

package etcdmember

import "errors"

func (f *memoryFile) replaceContent([]byte) error {
	return errors.ErrUnsupported
}
