package witness

import "golang.org/x/sys/unix"

// ReadAt leaves nothing in the page cache. The file's creation and a long read fill the
// cache with folios of up to 2 MiB, and each write of one page would dirty a whole folio.
//
// It also takes nothing from the cache, where pages stay as clean after their write-back has failed.
func (f diskFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return 0, err
	}
	count, err := f.File.ReadAt(buffer, offset)
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // A failure costs only speed.
	return count, err
}
