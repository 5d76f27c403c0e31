// Package connect opens the store that the command line selects. It is the
// only package that knows which back ends exist.
package connect

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/prefixkv"
	"github.com/parvane/kvbridge/internal/store/standin/client"
)

const (
	// DefaultKeyPrefix is the default of --key-prefix.
	DefaultKeyPrefix    = "kb/"
	waitWarningInterval = 10 * time.Second
)

// Config selects a store and the part of its key space that the cluster uses.
// Exactly one of LogAddresses and FDBClusterFile is set.
type Config struct {
	// LogAddresses are the stand-in store's log nodes.
	LogAddresses []string
	// FDBClusterFile is the path of a FoundationDB cluster file.
	FDBClusterFile string
	// FDBClientThreads is the count of FoundationDB network threads; 0 selects the default.
	FDBClientThreads int
	// KeyPrefix precedes every key. An empty prefix uses the whole key space.
	KeyPrefix string
	// MustExist makes Open refuse an unused prefix instead of writing the format marker.
	MustExist bool
	// RestoreTag makes a node part of the unfinished restore with that PendingCopy.RestoreTag, and refuses any other data.
	RestoreTag string

	acceptsLockedStore bool
}

// AddFlags registers the flags that fill c.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&c.LogAddresses, "log-addresses", nil, "addresses of the stand-in store's log nodes")
	flags.StringVar(&c.FDBClusterFile, "fdb-cluster-file", "", "FoundationDB cluster file, instead of --log-addresses")
	flags.IntVar(&c.FDBClientThreads, "fdb-client-threads", 0, "FoundationDB network threads (default: half the cores, from 2 to 8)")
	flags.StringVar(&c.KeyPrefix, "key-prefix", DefaultKeyPrefix, "prefix of all keys in the store; the same on every node of a cluster")
	flags.StringVar(&c.RestoreTag, "restore-tag", "", "set by kvbridge restore for its temporary nodes")
	flags.Lookup("restore-tag").Hidden = true
}

// FormatFlags returns the arguments that reproduce c in another process.
func (c Config) FormatFlags() []string {
	flags := []string{"--log-addresses", strings.Join(c.LogAddresses, ",")}
	if c.FDBClusterFile != "" {
		flags = []string{"--fdb-cluster-file", c.FDBClusterFile}
	}
	if c.FDBClientThreads != 0 {
		flags = append(flags, "--fdb-client-threads", fmt.Sprint(c.FDBClientThreads))
	}
	return append(flags, "--key-prefix", c.KeyPrefix)
}

// Validate reports the errors that need no connection to detect.
func (c Config) Validate() error {
	if (len(c.LogAddresses) == 0) == (c.FDBClusterFile == "") {
		return errors.New("set exactly one of --log-addresses and --fdb-cluster-file")
	}
	for _, address := range c.LogAddresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--log-addresses contains %q, expected HOST:PORT", address)
		}
	}
	if err := validateKeyPrefix(c.KeyPrefix); err != nil {
		return err
	}
	if c.FDBClusterFile != "" {
		return c.validateFoundationDB()
	}
	return nil
}

func validateKeyPrefix(prefix string) error {
	if len(prefix) > kv.MaxKeyPrefixBytes {
		return fmt.Errorf("--key-prefix has %d bytes, limit %d", len(prefix), kv.MaxKeyPrefixBytes)
	}
	if strings.HasPrefix(prefix, "\xff") {
		return errors.New(`--key-prefix starts with "\xff", which the store reserves`)
	}
	return nil
}

// Open connects to the store and calls Attach. It waits for the stand-in store
// until ctx ends, and fails if FoundationDB is unreachable. security applies to
// the stand-in store; FoundationDB has its own TLS settings.
// It does not check the store's Binding; nodes use OpenForNode.
func (c Config) Open(ctx context.Context, security transport.Security) (kv.DB, error) {
	return openWith(ctx, c, security, func(backEnd BackEnd) (kv.DB, error) { return attach(ctx, backEnd, c.KeyPrefix, c.MustExist) })
}

// openWith connects to the back end, and closes it again if attachView fails.
func openWith[View any](ctx context.Context, c Config, security transport.Security, attachView func(BackEnd) (View, error)) (view View, err error) {
	if err := errors.Join(c.Validate(), security.Validate()); err != nil {
		return view, err
	}
	backEnd, err := c.openBackEnd(ctx, security)
	if err != nil {
		return view, err
	}
	done := make(chan struct{})
	defer close(done)
	go c.logUntilDone(done)
	if view, err = attachView(backEnd); err != nil {
		err = errors.Join(err, backEnd.Close())
	}
	return view, err
}

func (c Config) openBackEnd(ctx context.Context, security transport.Security) (BackEnd, error) {
	if c.FDBClusterFile != "" {
		return c.openFoundationDB(ctx)
	}
	return client.Open(client.Config{LogAddresses: c.LogAddresses, Dial: security.Dial})
}

func (c Config) logUntilDone(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-time.After(waitWarningInterval):
			slog.Warn("waiting for the store", "flags", strings.Join(c.FormatFlags(), " "))
		}
	}
}

// Attach returns the instrumented view of store under keyPrefix. It writes the
// format marker if the prefix is unused, and refuses foreign data and a newer
// format. A lost control record reads with an empty value. Closing the view closes store.
func Attach(ctx context.Context, store kv.DB, keyPrefix string) (kv.DB, error) {
	return attach(ctx, store, keyPrefix, false)
}

func attach(ctx context.Context, store kv.DB, keyPrefix string, mustExist bool) (kv.DB, error) {
	if err := validateKeyPrefix(keyPrefix); err != nil {
		return nil, err
	}
	if err := ensureFormat(ctx, store, []byte(keyPrefix), mustExist); err != nil {
		return nil, fmt.Errorf("open --key-prefix %q: %w", keyPrefix, err)
	}
	return &controlGuard{DB: instrumentedDB{prefixkv.Wrap(store, []byte(keyPrefix))}}, nil
}
