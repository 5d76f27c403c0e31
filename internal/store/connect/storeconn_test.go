package connect

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/faultkv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

func setKey(t *testing.T, db kv.DB, key, value string) kv.Version {
	version, err := kv.Transact(t.Context(), db, kv.TransactOptions{}, func(transaction *kv.Transaction) error {
		transaction.Set([]byte(key), []byte(value))
		return nil
	})
	require.NoError(t, err)
	return version
}

func TestFormatMarker(t *testing.T) {
	for _, example := range []struct {
		name, key, value string
		expected         error
	}{
		{"data outside the prefix", "kb0", "x", nil},
		{"foreign key that resembles an outer marker", "kbF", "x", nil},
		{"older format", "kb/F", "kvbridge format 1", nil},
		{"current format", "kb/F", "kvbridge format 4", nil},
		{"newer format", "kb/F", "kvbridge format 5", ErrNewerFormat},
		{"foreign marker", "kb/F", "1", ErrForeignData},
		{"foreign key", "kb/x", "", ErrForeignData},
		{"foreign key at the prefix", "kb/", "", ErrForeignData},
		{"foreign key at the end", "kb/\xff\xff", "", ErrForeignData},
		{"inner cluster", "kb/2/F", "kvbridge format 1", ErrForeignData},
		{"outer cluster", "kF", "kvbridge format 1", ErrNestedPrefix},
		{"outer cluster without prefix", "F", "kvbridge format 1", ErrNestedPrefix},
	} {
		t.Run(example.name, func(t *testing.T) {
			store := faultkv.Wrap(memkv.New())
			setKey(t, store, example.key, example.value)
			_, err := Attach(t.Context(), store, DefaultKeyPrefix)
			require.ErrorIs(t, err, example.expected)
			if example.expected != nil {
				require.Equal(t, 1, store.GetStats().CommitCount, "a refused prefix is not written")
			}
		})
	}
}

func TestConcurrentAttachUnderFaults(t *testing.T) {
	store := faultkv.Wrap(memkv.New())
	store.SetFaults(faultkv.NewAllFaults(1))
	store.LoseCommitReply(nil)
	var group errgroup.Group
	for range 8 {
		group.Go(func() error {
			_, err := Attach(t.Context(), store, DefaultKeyPrefix)
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func TestAttachPrefixesAndCountsRequests(t *testing.T) {
	store := faultkv.Wrap(memkv.New())
	db, err := Attach(t.Context(), store, "p/")
	require.NoError(t, err)
	expected := map[prometheus.Counter]float64{
		readVersionCount: 2, commitCount: 2, mutationCount: 2, writtenBytes: 16,
		readCount: 1, queryCount: 2, readPairCount: 1, readBytes: 8,
		errorCount.WithLabelValues("commit", "conflict"): 1,
	}
	for counter := range expected {
		expected[counter] += testutil.ToFloat64(counter)
	}
	store.FailCommit(nil, kv.ErrConflict)
	version := setKey(t, db, "key", "value")
	_, err = db.Read(t.Context(), version, []kv.Query{{Begin: []byte("key")}, {Begin: []byte("absent")}})
	require.NoError(t, err)
	for counter, value := range expected {
		require.Equal(t, value, testutil.ToFloat64(counter), counter.Desc().String())
	}

	value, _, err := kv.ReadKey(t.Context(), store, version, []byte("p/key"))
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
	_, err = Attach(t.Context(), store, "p/")
	require.NoError(t, err, "the cluster's own data is not foreign")
}

func TestInvalidConfig(t *testing.T) {
	addresses := []string{"127.0.0.1:1"}
	require.ErrorContains(t, Config{}.Validate(), "exactly one")
	require.ErrorContains(t, Config{LogAddresses: addresses, FDBClusterFile: "f"}.Validate(), "exactly one")
	require.ErrorContains(t, Config{LogAddresses: []string{"host"}}.Validate(), "HOST:PORT")
	require.ErrorContains(t, Config{LogAddresses: addresses, KeyPrefix: "\xff"}.Validate(), "reserves")
	require.ErrorContains(t, Config{LogAddresses: addresses, KeyPrefix: strings.Repeat("p", 33)}.Validate(), "limit 32")
}

func TestFlagsRoundTrip(t *testing.T) {
	for _, expected := range []Config{
		{LogAddresses: []string{"a:1", "b:2"}, KeyPrefix: "p"},
		{FDBClusterFile: "fdb.cluster", FDBClientThreads: 3},
	} {
		var actual Config
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		actual.AddFlags(flags)
		require.NoError(t, flags.Parse(expected.FormatFlags()))
		require.Equal(t, expected, actual)
	}
}

func TestOpenWaitsUntilContextEnds(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = Config{LogAddresses: []string{listener.Addr().String()}}.Open(ctx, transport.Security{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func FuzzDecodeMarker(f *testing.F) {
	f.Add([]byte("kvbridge format 1"))
	f.Fuzz(func(t *testing.T, marker []byte) {
		if version, isValid := decodeMarker(marker); isValid {
			require.Positive(t, version)
			require.True(t, strings.HasPrefix(string(marker), formatMagic))
		}
	})
}

func TestRestoredDataUnderANestedPrefixIsRefused(t *testing.T) {
	store := &movableBackEnd{DB: memkv.New()}
	setKey(t, store, "kb/F", "kvbridge format 2")
	setKey(t, store, "kb/copy/F", "kvbridge format 2")
	_, err := AttachLocated(t.Context(), store, "kb/copy/")
	require.ErrorIs(t, err, ErrNestedPrefix)
	_, err = AttachLocated(t.Context(), store, "kb/")
	require.NoError(t, err)
}
