package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/verify/pddouble"
)

const (
	defaultBasePort = 23800
	startTimeout    = 20 * time.Second
)

func formatAddress(port int) string                  { return "127.0.0.1:" + strconv.Itoa(port) }
func formatServerAddress(basePort, index int) string { return formatAddress(basePort + 1 + 2*index) }
func formatStatusAddress(basePort, index int) string {
	return formatServerAddress(basePort+1, index)
}

// startPD starts the PD double in this process, and reports the servers and their regions to it.
func startPD(ctx context.Context, directory string, basePort int, data *dataConfig) (*pddouble.Server, error) {
	pd, err := pddouble.Start(ctx, pddouble.Config{DataDirectory: directory, Address: formatAddress(basePort)})
	if err != nil {
		return nil, err
	}
	for index := range data.serverCount {
		store := &metapb.Store{Id: uint64(index + 1), Address: formatServerAddress(basePort, index), Version: "8.5.8"}
		_, putErr := pd.PutStore(ctx, &pdpb.PutStoreRequest{Store: store})
		err = errors.Join(err, putErr)
	}
	if err = errors.Join(err, reportRegions(ctx, formatAddress(basePort), listRegionBounds(data.rowCount), data.serverCount)); err != nil {
		return nil, errors.Join(err, pd.Close())
	}
	return pd, nil
}

func reportRegions(ctx context.Context, pdAddress string, bounds [][]byte, serverCount int) error {
	connection, err := transport.Security{}.DialGRPC(pdAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	heartbeats, err := pdpb.NewPDClient(connection).RegionHeartbeat(ctx)
	if err != nil {
		return err
	}
	for index := 1; index < len(bounds)-1; index++ {
		bounds[index] = txn.EncodeKey(bounds[index])
	}
	for index := range len(bounds) - 1 {
		region := &metapb.Region{Id: uint64(index + 1), StartKey: bounds[index], EndKey: bounds[index+1], RegionEpoch: &metapb.RegionEpoch{ConfVer: 1, Version: 1}}
		for storeID := uint64(1); storeID <= uint64(serverCount); storeID++ {
			region.Peers = append(region.Peers, &metapb.Peer{Id: 1000*storeID + region.Id, StoreId: storeID})
		}
		err = errors.Join(err, heartbeats.Send(&pdpb.RegionHeartbeatRequest{Region: region, Leader: region.Peers[index%serverCount]}))
	}
	err = errors.Join(err, heartbeats.CloseSend())
	_, _ = heartbeats.Recv() // PD ends the stream once it has applied all heartbeats.
	return err
}

// serverGroup is the server processes of one variant.
type serverGroup struct {
	basePort  int
	processes []*exec.Cmd
}

func startServers(basePort, serverCount int, arguments []string) (*serverGroup, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	g := &serverGroup{basePort: basePort}
	for index := range serverCount {
		process := exec.Command(executable, append([]string{"serve", "--base-port", strconv.Itoa(basePort), "--index", strconv.Itoa(index)}, arguments...)...)
		process.Stderr, process.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := process.Start(); err != nil {
			g.stop()
			return nil, err
		}
		g.processes = append(g.processes, process)
	}
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if _, err = g.readCounters(); err == nil {
			return g, nil
		}
	}
	g.stop()
	return nil, fmt.Errorf("servers did not start within %s: %w", startTimeout, err)
}

func (g *serverGroup) stop() {
	for _, process := range g.processes {
		_ = process.Process.Kill()
	}
	for _, process := range g.processes {
		_ = process.Wait()
	}
}

// readCounters returns the sums over the servers.
func (g *serverGroup) readCounters() (map[string]float64, error) {
	sums := map[string]float64{}
	for index := range g.processes {
		response, err := http.Get("http://" + formatStatusAddress(g.basePort, index) + "/counters")
		if err != nil {
			return nil, err
		}
		var values map[string]float64
		if err := errors.Join(json.NewDecoder(response.Body).Decode(&values), response.Body.Close()); err != nil {
			return nil, err
		}
		for name, value := range values {
			sums[name] += value
		}
	}
	return sums, nil
}
