package health

import (
	"math"
	"net"
	"strings"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// DiskRoles lists the keys of kv.StoreProcess.Disks.
var DiskRoles = []string{kv.RoleLog, kv.RoleStorage}

// GetUsedRatio returns the fraction of disk that is not available.
func GetUsedRatio(disk kv.StoreDisk) float64 {
	return 1 - disk.GetAvailableRatio()
}

// FindMaxDisk returns the first disk of role with the largest getValue, and the address of its process.
func FindMaxDisk(status kv.Health, role string, getValue func(kv.StoreDisk) float64) (address string, result kv.StoreDisk, exists bool) {
	for _, process := range status.Processes {
		if disk, hasRole := process.Disks[role]; hasRole && (!exists || getValue(disk) > getValue(result)) {
			address, result, exists = process.Address, disk, true
		}
	}
	return address, result, exists
}

// EstimateCapacity returns the total size of the storage processes' disks, and the space that is available if
// all are as full as the fullest, which is the one that stops transactions.
//
// FoundationDB does not report which processes share a disk. A host's disks of one size count as often as the
// processes' data exceeds the used space of one of them. Identical disks that are nearly empty thus count once.
func EstimateCapacity(status kv.Health) (totalBytes, availableBytes uint64) {
	type groupKey struct {
		host       string
		totalBytes int64
	}
	type group struct{ processCount, dataBytes, usedBytes float64 }
	groups := make(map[groupKey]group)
	for _, process := range status.Processes {
		if disk, hasRole := process.Disks[kv.RoleStorage]; hasRole {
			key := groupKey{getHost(process.Address), disk.TotalBytes}
			sum := groups[key]
			groups[key] = group{sum.processCount + 1, sum.dataBytes + float64(disk.UsedBytes), sum.usedBytes + float64(disk.TotalBytes-disk.AvailableBytes)}
		}
	}
	for key, sum := range groups {
		diskCount := math.Round(sum.dataBytes / max(sum.usedBytes/sum.processCount, 1))
		totalBytes += uint64(key.totalBytes) * uint64(min(max(diskCount, 1), sum.processCount))
	}
	if _, fullest, exists := FindMaxDisk(status, kv.RoleStorage, GetUsedRatio); exists {
		availableBytes = uint64(float64(totalBytes) * fullest.GetAvailableRatio())
	}
	return totalBytes, availableBytes
}

// getHost returns the host of an address of the form HOST:PORT or HOST:PORT:tls, or "" for any other.
func getHost(address string) string {
	host, _, _ := net.SplitHostPort(strings.TrimSuffix(address, ":tls"))
	return host
}
