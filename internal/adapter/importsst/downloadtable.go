package importsst

import (
	"container/list"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/import_sstpb"
)

const (
	maxDownloadRequestBytes = 64 << 10
	// downloadOverheadBytes covers an entry's keys and its S3 client.
	downloadOverheadBytes = 4 << 10
	// maxDownloadTableBytes has room for about 8,000 downloads.
	maxDownloadTableBytes = 32 << 20
)

// downloadTable keeps downloads for stagedFileTTL. A follower does not learn of their ingests, so a full
// table evicts the oldest. An ingest of an evicted file gets StaleCommand, and the client downloads it again.
type downloadTable struct {
	mutex   sync.Mutex
	entries map[fileName]*downloadEntry
	// order holds the names, oldest first.
	order     list.List
	byteCount int
}

type downloadEntry struct {
	*download
	element   *list.Element
	expiry    *time.Timer
	byteCount int
}

func (t *downloadTable) addDownload(d *download) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.removeEntry(d.name); t.entries == nil {
		t.entries = map[fileName]*downloadEntry{}
	}
	entry := &downloadEntry{download: d, element: t.order.PushBack(d.name), expiry: time.AfterFunc(stagedFileTTL, func() { t.removeDownloads(d) }),
		byteCount: downloadOverheadBytes + d.request.Size() + 2*d.keys.Wire.Size()}
	t.entries[d.name] = entry
	for t.byteCount += entry.byteCount; t.byteCount > maxDownloadTableBytes; {
		t.removeEntry(t.order.Front().Value.(fileName))
	}
}

// findDownload returns nil if meta has none.
func (t *downloadTable) findDownload(meta *import_sstpb.SSTMeta) *download {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if name, _ := parseFileName(meta); t.entries[name] != nil {
		return t.entries[name].download
	}
	return nil
}

// removeDownloads ignores nil, and keeps a later download with the same name.
func (t *downloadTable) removeDownloads(downloads ...*download) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, d := range downloads {
		if d != nil && t.entries[d.name] != nil && t.entries[d.name].download == d {
			t.removeEntry(d.name)
		}
	}
}

func (t *downloadTable) removeEntry(name fileName) {
	if entry := t.entries[name]; entry != nil {
		entry.expiry.Stop()
		t.order.Remove(entry.element)
		t.byteCount -= entry.byteCount
		delete(t.entries, name)
	}
}
