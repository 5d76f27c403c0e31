package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/parvane/kvbridge/internal/base/datadir"
	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/ops/restore"
)

func init() {
	registerEtcdCommand("save-etcd FILE", "Write etcd's permanent keys, which a backup of the store lacks, to a file", saveEtcd)
	registerEtcdCommand("load-etcd FILE", "Create the keys that save-etcd wrote, in a restored cluster", loadEtcd)
}

func registerEtcdCommand(usage, summary string, run func(ctx context.Context, options *adminOptions, etcd *clientv3.Client, path string) error) {
	var options adminOptions
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(1)}
	options.register(command, func(ctx context.Context, client *admin.Client, args []string) error {
		etcd, err := restore.NewEtcdClient(client.FindEtcdEndpoints(ctx), options.security)
		if err != nil {
			return err
		}
		defer etcd.Close()
		return run(ctx, &options, etcd, args[0])
	})
}

func saveEtcd(ctx context.Context, _ *adminOptions, etcd *clientv3.Client, path string) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", path)
	}
	var backup restore.EtcdBackup
	err := datadir.WriteSharedFileAtomically(path, func() (encoded []byte, err error) {
		if backup, err = restore.SaveEtcd(ctx, etcd); err != nil {
			return nil, fmt.Errorf("read etcd: %w", err)
		}
		return json.Marshal(backup)
	})
	if err != nil {
		return err
	}
	fmt.Printf("saved %d keys\n", len(backup.Pairs))
	return nil
}

func loadEtcd(ctx context.Context, options *adminOptions, etcd *clientv3.Client, path string) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	backup, err := restore.DecodeEtcdBackup(encoded)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	gcSafePoint, err := fetchGCSafePoint(ctx, etcd.Endpoints(), options.security)
	if err != nil {
		return fmt.Errorf("read the GC safe point: %w", err)
	}
	conflictingKeys, err := restore.LoadEtcd(ctx, etcd, backup, gcSafePoint)
	if err != nil {
		return err
	}
	if len(conflictingKeys) > 0 {
		return fmt.Errorf("these keys exist with other values and were left unchanged; the others were loaded: %q", conflictingKeys)
	}
	fmt.Printf("loaded %d keys\n", len(backup.Pairs))
	return nil
}

func fetchGCSafePoint(ctx context.Context, addresses []string, security transport.Security) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, restore.RequestTimeout)
	defer cancel()
	placement, err := pd.NewClientWithContext(ctx, addresses, pd.SecurityOption{}, opt.WithGRPCDialOptions(security.GRPCDialer()))
	if err != nil {
		return 0, fmt.Errorf("connect to placement: %w", err)
	}
	defer placement.Close()
	// An update to 0 returns the safe point in force.
	return placement.UpdateGCSafePoint(ctx, 0)
}
