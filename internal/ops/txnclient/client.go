// Package txnclient connects the operator's tools to TiKV or kvbridge through client-go.
package txnclient

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/pingcap/log"
	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/parvane/kvbridge/internal/base/clock"
	"github.com/parvane/kvbridge/internal/base/transport"
)

const (
	connectTimeout       = 30 * time.Second
	connectRetryInterval = time.Second
	// backoffMilliseconds spans the failover of a region or of placement's leader.
	backoffMilliseconds = 20_000
)

// Configure sets client-go's process-wide TLS settings, and sends its log to
// standard error, from logLevel up and without row keys.
func Configure(security transport.Security, logLevel zapcore.Level) {
	config.UpdateGlobal(func(global *config.Config) {
		global.Security = config.NewSecurity(security.CAPath, security.CertPath, security.KeyPath, nil)
	})
	level := zap.NewAtomicLevelAt(logLevel)
	core := zapcore.NewCore(zapcore.NewConsoleEncoder(zap.NewDevelopmentEncoderConfig()), os.Stderr, level)
	sampled := zapcore.NewSamplerWithOptions(redactingCore{core}, time.Second, 3, 0)
	log.ReplaceGlobals(zap.New(sampled), &log.ZapProperties{Core: sampled, Syncer: os.Stderr, Level: level})
}

// Connect opens one client with client-go's default settings. Its errors name
// flagName as the origin of pdAddresses.
func Connect(ctx context.Context, flagName string, pdAddresses []string) (*tikv.KVStore, error) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	defer time.AfterFunc(connectTimeout/10, func() { slog.Warn("waiting for a placement leader", "pd", pdAddresses) }).Stop()
	type result struct {
		client *txnkv.Client
		err    error
	}
	// NewClient takes no context and retries for 100 s.
	results := make(chan result)
	go func() {
		client, err := openClient(ctx, pdAddresses)
		select {
		case results <- result{client, err}:
		case <-ctx.Done():
			if err == nil {
				_ = client.Close()
			}
		}
	}()
	select {
	case r := <-results:
		if r.err != nil {
			return nil, fmt.Errorf("connect to --%s %s: %w", flagName, strings.Join(pdAddresses, ","), r.err)
		}
		return r.client.KVStore, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("no placement leader answered at --%s %s within %v: %w", flagName, strings.Join(pdAddresses, ","),
			time.Since(startTime).Round(time.Second), ctx.Err())
	}
}

// openClient repeats txnkv.NewClient until ctx ends. That call does not retry its first
// timestamp request, which fails during a placement failover or a store outage.
func openClient(ctx context.Context, pdAddresses []string) (*txnkv.Client, error) {
	if _, err := config.GetGlobalConfig().Security.ToTLSConfig(); err != nil {
		return nil, err
	}
	for {
		client, err := txnkv.NewClient(pdAddresses)
		if err == nil {
			return client, nil
		}
		slog.Warn("cannot connect to placement", "pd", pdAddresses, "error", err)
		if clock.Sleep(ctx, connectRetryInterval) != nil {
			return nil, err
		}
	}
}

// NewBackoffer returns the retry budget of one request.
func NewBackoffer(ctx context.Context) *tikv.Backoffer {
	return tikv.NewBackofferWithVars(ctx, backoffMilliseconds, nil)
}

// GetTimestamp returns a fresh timestamp.
func GetTimestamp(ctx context.Context, store *tikv.KVStore) (uint64, error) {
	return store.GetTimestampWithRetry(NewBackoffer(ctx), oracle.GlobalTxnScope)
}
