package launcher

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/parvane/kvbridge/internal/base/datadir"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/connect"
)

// The roles of a node.
const (
	RoleLog       = "log"
	RoleStorage   = "storage"
	RolePlacement = "placement"
	RoleAdapter   = "adapter"
)

const (
	// DefaultBasePort puts the first placement node on PD's usual port.
	DefaultBasePort = 2379
	// AnyBasePort selects a free block of ports.
	AnyBasePort = -1
	// ClusterPortCount covers the ports of the largest cluster.
	ClusterPortCount = 450

	portBlockSize  = 500
	replicaCount   = 3
	peerPortOffset = 20
	layoutFileName = "layout.json"
)

// roleSettings places a role's nodes in the port block: node i listens on
// portOffset+i and has its status port maxCount above that.
var roleSettings = map[string]struct {
	portOffset, maxCount int
	// coreShare is the role's part of the machine's cores. The rest is left for front ends.
	coreShare float64
}{
	RolePlacement: {0, 10, 0.18},
	RoleLog:       {30, 10, 0.18},
	RoleStorage:   {50, 50, 0.37},
	RoleAdapter:   {150, 150, 0.47},
}

// layout is the part of Config that a data directory remembers.
type layout struct {
	BasePort       int    `json:"base_port"`
	AdapterCount   int    `json:"adapters"`
	StorageCount   int    `json:"storage_nodes"`
	FDBClusterFile string `json:"fdb_cluster_file,omitempty"`
	KeyPrefix      string `json:"key_prefix,omitempty"`
	// IsProvisional means that placement has never been ready, and that FDBClusterFile and KeyPrefix can still change.
	IsProvisional bool `json:"provisional,omitempty"`

	Security   transport.Security  `json:"security,omitzero"`
	ExtraFlags map[string][]string `json:"extra_flags,omitempty"`
}

// readLayout returns the zero layout for a directory without a cluster.
func readLayout(directory string) (stored layout, err error) {
	encoded, err := os.ReadFile(filepath.Join(directory, layoutFileName))
	if err == nil {
		err = json.Unmarshal(encoded, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stored, fmt.Errorf("read %s: %w", layoutFileName, err)
	}
	return stored, nil
}

// resolveLayout completes config from the stored layout and the defaults, and
// refuses a change that would lose data.
func resolveLayout(config Config) (layout, error) {
	stored, err := readLayout(config.DataDirectory)
	if err != nil {
		return stored, err
	}
	stored.StorageCount = max(stored.StorageCount, countStartedStorageNodes(config.DataDirectory))
	l := layout{
		BasePort:       cmp.Or(config.BasePort, stored.BasePort, DefaultBasePort),
		AdapterCount:   cmp.Or(config.AdapterCount, stored.AdapterCount, replicaCount),
		StorageCount:   cmp.Or(config.StorageCount, stored.StorageCount, replicaCount),
		FDBClusterFile: cmp.Or(config.FDBClusterFile, stored.FDBClusterFile),
		KeyPrefix:      cmp.Or(config.KeyPrefix, stored.KeyPrefix, connect.DefaultKeyPrefix),
		Security:       mergeSecurity(config.Security, stored.Security),
		ExtraFlags:     stored.ExtraFlags,
	}
	if l.ExtraFlags == nil {
		l.ExtraFlags = config.ExtraFlags
	} else {
		maps.Copy(l.ExtraFlags, config.ExtraFlags)
	}
	if l.BasePort == AnyBasePort && stored.BasePort != 0 {
		l.BasePort = stored.BasePort
	}
	storedKeyPrefix := cmp.Or(stored.KeyPrefix, connect.DefaultKeyPrefix)
	switch maxAdapters, maxStorage := roleSettings[RoleAdapter].maxCount, roleSettings[RoleStorage].maxCount; {
	case l.BasePort != AnyBasePort && (l.BasePort < 1 || l.BasePort > math.MaxUint16-portBlockSize+1):
		return l, fmt.Errorf("--base-port is %d, expected 1 to %d", l.BasePort, math.MaxUint16-portBlockSize+1)
	case l.AdapterCount < 1 || l.AdapterCount > maxAdapters:
		return l, fmt.Errorf("--adapters is %d, expected 1 to %d", l.AdapterCount, maxAdapters)
	case l.StorageCount < replicaCount || l.StorageCount > maxStorage:
		return l, fmt.Errorf("--storage-nodes is %d, expected %d to %d", l.StorageCount, replicaCount, maxStorage)
	case stored.BasePort == 0:
		return l, nil
	case l.BasePort != stored.BasePort:
		return l, fmt.Errorf("--base-port is %d, but the nodes in %s are registered with base port %d", l.BasePort, config.DataDirectory, stored.BasePort)
	case !stored.IsProvisional && l.KeyPrefix != storedKeyPrefix:
		return l, fmt.Errorf("--key-prefix is %q, but the cluster in %s has its data under %q", l.KeyPrefix, config.DataDirectory, storedKeyPrefix)
	case l.StorageCount < stored.StorageCount:
		return l, fmt.Errorf("--storage-nodes is %d, but %s holds the data of %d storage nodes", l.StorageCount, config.DataDirectory, stored.StorageCount)
	case !stored.IsProvisional && l.FDBClusterFile != "" && stored.FDBClusterFile == "":
		return l, fmt.Errorf("--fdb-cluster-file is set, but %s holds the data of a stand-in store", config.DataDirectory)
	}
	return l, nil
}

// countStartedStorageNodes returns the lowest valid StorageCount that includes every storage node with a
// data directory, or 0. Such a node can have received shards, even during a start that failed.
func countStartedStorageNodes(directory string) int {
	for count := roleSettings[RoleStorage].maxCount; count > 0; count-- {
		if _, err := os.Stat(filepath.Join(directory, getNodeName(RoleStorage, count-1))); err == nil {
			return max(count, replicaCount)
		}
	}
	return 0
}

// HasCluster reports whether a cluster has been created in directory.
func HasCluster(directory string) bool {
	stored, err := readLayout(directory)
	return err == nil && stored.BasePort != 0 && !stored.IsProvisional
}

// mergeSecurity takes the TLS settings that configured lacks from stored.
func mergeSecurity(configured, stored transport.Security) transport.Security {
	if !configured.TLSEnabled() {
		configured.CAPath, configured.CertPath, configured.KeyPath = stored.CAPath, stored.CertPath, stored.KeyPath
	}
	if configured.AllowedCommonNames == nil {
		configured.AllowedCommonNames = stored.AllowedCommonNames
	}
	if configured.MetricsCommonName == "" {
		configured.MetricsCommonName = stored.MetricsCommonName
	}
	return configured
}

// writeProvisional stores the base port, FDBClusterFile and KeyPrefix, unless placement has been ready in directory.
func (l layout) writeProvisional(directory string) error {
	stored, err := readLayout(directory)
	if err != nil || stored.BasePort != 0 && !stored.IsProvisional {
		return err
	}
	return layout{BasePort: l.BasePort, FDBClusterFile: l.FDBClusterFile, KeyPrefix: l.KeyPrefix, IsProvisional: true}.write(directory)
}

// writeStoreSettings binds a provisional directory to the store that placement has accepted.
func (l layout) writeStoreSettings(directory string) error {
	stored, err := readLayout(directory)
	if err != nil || !stored.IsProvisional {
		return err
	}
	return layout{BasePort: l.BasePort, StorageCount: l.StorageCount, FDBClusterFile: l.FDBClusterFile, KeyPrefix: l.KeyPrefix}.write(directory)
}

func (l layout) write(directory string) error {
	return writeJSON(filepath.Join(directory, layoutFileName), l)
}

func writeJSON(path string, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return datadir.WriteFileAtomically(path, append(encoded, '\n'))
}

func (l layout) getNodeCount(role string) int {
	switch {
	case role == RoleAdapter:
		return l.AdapterCount
	case role == RolePlacement:
		return replicaCount
	case l.FDBClusterFile != "":
		return 0
	case role == RoleStorage:
		return l.StorageCount
	}
	return replicaCount
}

func (l layout) getAddress(offset int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(l.BasePort+offset))
}

func (l layout) getAddresses(role string) []string {
	addresses := make([]string, l.getNodeCount(role))
	for i := range addresses {
		addresses[i] = l.getAddress(roleSettings[role].portOffset + i)
	}
	return addresses
}

func getNodeName(role string, index int) string { return fmt.Sprintf("%s-%d", role, index+1) }

// reservePorts checks that every port of the layout is free, and holds the last
// port of the block so that no other launcher takes the block while nodes are down.
func (l layout) reservePorts() (io.Closer, error) {
	offsets := []int{peerPortOffset, peerPortOffset + 1, peerPortOffset + 2}
	for role, settings := range roleSettings {
		for i := range l.getNodeCount(role) {
			offsets = append(offsets, settings.portOffset+i, settings.portOffset+settings.maxCount+i)
		}
	}
	return l.reserveOffsets(portBlockSize-1, offsets)
}

// reserveOffsets listens on the port at heldOffset, if those at offsets are free too.
func (l layout) reserveOffsets(heldOffset int, offsets []int) (io.Closer, error) {
	reservation, err := holdPort(l.getAddress(heldOffset))
	for i := 0; err == nil && i < len(offsets); i++ {
		var probe io.Closer
		if probe, err = holdPort(l.getAddress(offsets[i])); err == nil {
			_ = probe.Close()
		} else {
			_ = reservation.Close()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the cluster needs ports %d to %d (--base-port): %w", l.BasePort, l.BasePort+portBlockSize-1, err)
	}
	return reservation, nil
}

// getMaxProcs divides the cores among the nodes. A Go process with far more
// threads than work spends its CPU time in the scheduler.
func (l layout) getMaxProcs(role string) int {
	return max(2, int(math.Round(float64(runtime.GOMAXPROCS(0))*roleSettings[role].coreShare/float64(l.getNodeCount(role)))))
}

// planNodes returns the nodes of a role, not yet started.
func (l layout) planNodes(config Config, role string) []*Node {
	logAddresses := strings.Join(l.getAddresses(RoleLog), ",")
	storeFlags := connect.Config{LogAddresses: l.getAddresses(RoleLog), FDBClusterFile: l.FDBClusterFile, KeyPrefix: l.KeyPrefix}.FormatFlags()
	var members []string
	for i := range replicaCount {
		members = append(members, getNodeName(RolePlacement, i)+"="+l.getAddress(peerPortOffset+i))
	}
	var nodes []*Node
	for i, address := range l.getAddresses(role) {
		settings, name := roleSettings[role], getNodeName(role, i)
		n := &Node{security: l.Security, NodeInfo: NodeInfo{
			Name: name, Role: role, Address: address,
			StatusAddress: l.getAddress(settings.portOffset + settings.maxCount + i),
			LogFile:       filepath.Join(config.DataDirectory, name+".log"),
		}}
		n.Argv = []string{config.Binary, role, "--listen", address, "--status-listen", n.StatusAddress, "--max-procs", strconv.Itoa(l.getMaxProcs(role))}
		if role != RoleAdapter {
			n.DataDirectory = filepath.Join(config.DataDirectory, name)
			n.Argv = append(n.Argv, "--data-dir", n.DataDirectory)
		}
		switch role {
		case RoleLog:
			n.Argv = append(n.Argv, "--peers", logAddresses)
		case RoleStorage:
			n.Argv = append(n.Argv, "--log-addresses", logAddresses)
		case RolePlacement:
			n.Argv = append(append(n.Argv, storeFlags...),
				"--name", name, "--peer-listen", l.getAddress(peerPortOffset+i), "--initial-cluster", strings.Join(members, ","))
		case RoleAdapter:
			n.Argv = append(append(n.Argv, storeFlags...), "--pd", strings.Join(l.getAddresses(RolePlacement), ","))
		}
		n.Argv = append(append(n.Argv, l.Security.FormatFlags()...), l.ExtraFlags[role]...)
		nodes = append(nodes, n)
	}
	return nodes
}
