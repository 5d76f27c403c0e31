package launcher

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/parvane/kvbridge/internal/base/datadir"
)

// Info is the content of InfoFileName.
type Info struct {
	PDAddresses []string   `json:"pd"`
	Nodes       []NodeInfo `json:"nodes"`
}

// ReadInfo returns the description of the cluster that runs in directory.
func ReadInfo(directory string) (Info, error) {
	var info Info
	encoded, err := os.ReadFile(filepath.Join(directory, InfoFileName))
	if err == nil {
		err = json.Unmarshal(encoded, &info)
	}
	if err != nil {
		return info, fmt.Errorf("no running cluster in %s: %w", directory, err)
	}
	// Another cluster may now have the addresses in the file.
	if !datadir.IsInUse(directory) {
		return Info{}, fmt.Errorf("no running cluster in %s: the process that wrote %s has ended", directory, InfoFileName)
	}
	return info, nil
}

// GetInfo describes the cluster, with each node's latest process id.
func (c *Cluster) GetInfo() Info {
	info := Info{PDAddresses: c.GetPDAddresses()}
	for _, node := range c.Nodes {
		info.Nodes = append(info.Nodes, node.getInfo())
	}
	return info
}

func (c *Cluster) removeInfo() error {
	if err := os.Remove(filepath.Join(c.directory.Path, InfoFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
