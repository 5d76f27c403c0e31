package protocol

// Disk describes the file system of a storage node. The zero value means that
// the node does not report it, and imposes no limit.
type Disk struct {
	// UsedBytes is the size of all files in the data directory.
	UsedBytes int64 `json:"used_bytes"`
	// FreeBytes is the available space less the version window, which is yet to be written.
	FreeBytes int64 `json:"free_bytes"`
	// ReservedBytes is the free space that flushes and compactions can need.
	ReservedBytes int64 `json:"reserved_bytes"`
}

// Thresholds of Disk.IsBelow, in multiples of Disk.ReservedBytes. The gap between
// the first two keeps a drained shard from moving back.
const (
	// DiskReceiveRatio is what must remain after a node has received a shard.
	DiskReceiveRatio = 3
	// DiskDrainRatio is where shards start to move to other nodes.
	DiskDrainRatio = 2.5
	// DiskThrottleRatio is where commits are slowed and moves to the node are cancelled.
	DiskThrottleRatio = 2
	// DiskFullRatio is where commits are refused and the node stops copying shards.
	DiskFullRatio = 1
)

// IsBelow reports whether FreeBytes is less than ratio times ReservedBytes.
func (d Disk) IsBelow(ratio float64) bool {
	return d.ReservedBytes > 0 && float64(d.FreeBytes) < ratio*float64(d.ReservedBytes)
}
