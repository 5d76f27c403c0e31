package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/datadir"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/verify/pddouble"
)

const (
	roleTiKV      = "tikv"
	formatVersion = 1

	// Node i listens on the base port plus nodePortOffset+i and statusPortOffset+i.
	nodePortOffset   = 10
	statusPortOffset = 20
	maxBasePort      = math.MaxUint16 - statusPortOffset - pddouble.ReplicaCount

	startTimeout      = 3 * time.Minute
	readyPollInterval = 100 * time.Millisecond
	// replayMergeDelay exceeds the duration of one section of a replay.
	replayMergeDelay = 20 * time.Second
)

type clusterOptions struct {
	tikvOptions
	dataDirectory string
	basePort      int
	scheduling    pddouble.Scheduling
}

func newClusterCommand() *cobra.Command {
	var options clusterOptions
	command := &cobra.Command{
		Use:   "cluster --data-dir DIR",
		Short: "Run the PD double and three TiKV nodes on loopback, in the foreground",
		Long: `Run the PD double and three TiKV nodes on loopback, in the foreground.

The command creates DIR or reopens the data in it, and writes DIR/cluster.json once
every region has three voters and TiKV's feature gates are open. It restarts no
node, and stops them all on SIGINT or SIGTERM. Each node logs to DIR/NAME.log.
--for-replay changes the defaults to --merge-delay 20s and --balance-leaders=false.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.isForReplay && !command.Flags().Changed("merge-delay") {
				options.scheduling.MergeDelay = replayMergeDelay
			}
			if options.isForReplay && !command.Flags().Changed("balance-leaders") {
				options.scheduling.BalancesLeaders = false
			}
			if err := runCluster(command.Context(), options); !errors.Is(err, context.Canceled) {
				return err
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.dataDirectory, "data-dir", "", "directory of the cluster's data and logs (required)")
	flags.IntVar(&options.basePort, "base-port", launcher.DefaultBasePort, "port of the PD double; the nodes use the next 22")
	options.addFlags(flags)
	addSchedulingFlags(flags, &options.scheduling)
	return requireFlags(command, "data-dir")
}

// resolve validates the options and makes their paths absolute.
func (o *clusterOptions) resolve() (err error) {
	if o.basePort < 1 || o.basePort > maxBasePort {
		return fmt.Errorf("--base-port is %d, expected 1 to %d", o.basePort, maxBasePort)
	}
	if _, err := o.buildConfigFile(); err != nil {
		return err
	}
	if o.binary, err = findExecutable(o.binary); err == nil {
		o.dataDirectory, err = filepath.Abs(o.dataDirectory)
	}
	return err
}

func runCluster(ctx context.Context, options clusterOptions) error {
	if err := options.resolve(); err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := datadir.Open(options.dataDirectory, "tikv-cluster", formatVersion)
	if err != nil {
		return err
	}
	defer directory.Close()
	infoPath := filepath.Join(directory.Path, launcher.InfoFileName)
	if err := os.RemoveAll(infoPath); err != nil {
		return err
	}
	nodes := options.planNodes(executable)
	defer stopNodes(nodes)
	if err := startNodes(ctx, nodes); err != nil {
		return err
	}
	info := launcher.Info{PDAddresses: []string{nodes[0].Address}}
	for _, node := range nodes {
		info.Nodes = append(info.Nodes, node.NodeInfo)
	}
	encoded, err := json.MarshalIndent(info, "", "  ")
	if err != nil {
		return err
	} else if err := datadir.WriteFileAtomically(infoPath, append(encoded, '\n')); err != nil {
		return err
	}
	defer os.Remove(infoPath)
	fmt.Printf("cluster is ready: %d TiKV nodes\n  PD address:  %s\n  description: %s\n", len(nodes)-1, nodes[0].Address, infoPath)
	<-ctx.Done()
	return nil
}

// planNodes returns the PD double followed by the TiKV nodes.
func (o *clusterOptions) planNodes(executable string) []*launcher.Node {
	newNode := func(name, role, subcommand string, portOffset, statusOffset int) *launcher.Node {
		info := launcher.NodeInfo{
			Name: name, Role: role, DataDirectory: filepath.Join(o.dataDirectory, name), LogFile: filepath.Join(o.dataDirectory, name+".log"),
			Address: fmt.Sprintf("127.0.0.1:%d", o.basePort+portOffset), StatusAddress: fmt.Sprintf("127.0.0.1:%d", o.basePort+statusOffset),
		}
		info.Argv = []string{executable, subcommand, "--data-dir", info.DataDirectory, "--listen", info.Address}
		return &launcher.Node{NodeInfo: info}
	}
	pd := newNode("placement-1", launcher.RolePlacement, "pd", 0, 0)
	pd.Argv = append(pd.Argv, "--merge-delay", o.scheduling.MergeDelay.String(), "--balance-leaders="+strconv.FormatBool(o.scheduling.BalancesLeaders))
	nodes := []*launcher.Node{pd}
	for index := range pddouble.ReplicaCount {
		node := newNode(fmt.Sprintf("tikv-%d", index+1), roleTiKV, "node", nodePortOffset+index, statusPortOffset+index)
		node.Argv = append(append(node.Argv, "--status-listen", node.StatusAddress, "--pd", pd.Address), o.formatFlags()...)
		nodes = append(nodes, node)
	}
	return nodes
}

func startNodes(ctx context.Context, nodes []*launcher.Node) error {
	// Without this check the TiKV nodes could join another cluster's PD on the same port.
	for _, node := range nodes {
		for _, address := range []string{node.Address, node.StatusAddress} {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("%s needs a port that is in use (--base-port): %w", node.Name, err)
			}
			_ = listener.Close()
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, node := range nodes {
		if err := node.Start(); err != nil {
			return err
		} else if err := nodes[0].WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	client := transport.Security{}.NewHTTPClient(time.Second)
	defer client.CloseIdleConnections()
	for {
		err := checkClusterReady(client, nodes[0].Address)
		for _, node := range nodes {
			if !node.IsRunning() {
				return fmt.Errorf("%s ended; %s ends with:\n%s", node.Name, node.LogFile, node.ReadLogTail())
			}
		}
		if err == nil {
			return nil
		} else if clock.Sleep(ctx, readyPollInterval) != nil {
			return fmt.Errorf("cluster is not ready: %w: %w", err, ctx.Err())
		}
	}
}

func checkClusterReady(client *http.Client, pdAddress string) error {
	response, err := client.Get("http://" + pdAddress + pddouble.ClusterReadyPath)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(strings.TrimSpace(string(body)))
	}
	return err
}

// stopNodes stops the PD double last.
func stopNodes(nodes []*launcher.Node) {
	var group sync.WaitGroup
	for _, node := range nodes[1:] {
		group.Go(node.Stop)
	}
	group.Wait()
	nodes[0].Stop()
}
