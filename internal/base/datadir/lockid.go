package datadir

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"syscall"
)

// ComputeLockID returns a value that no two running processes share. It identifies the directory's inode
// in the running kernel, so the next process that locks it gets the same value until the machine restarts.
// Without Linux's boot ID the value is random.
func (d *Directory) ComputeLockID() uint64 {
	identity := []byte(rand.Text())
	var status syscall.Stat_t
	if bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil && len(bootID) > 0 && syscall.Fstat(int(d.lock.Fd()), &status) == nil {
		identity = fmt.Appendf(bootID, "%d %d", status.Dev, status.Ino)
	}
	sum := sha256.Sum256(identity)
	return binary.BigEndian.Uint64(sum[:])
}
