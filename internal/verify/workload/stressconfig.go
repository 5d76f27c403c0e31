package workload

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/stress"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

var (
	transactionModes = map[string]frontend.Mode{"optimistic": frontend.Optimistic, "pessimistic": frontend.Pessimistic, "pipelined": frontend.Pipelined}
	wakeUpModes      = map[string]frontend.Mode{"fair": frontend.Pessimistic, "normal": frontend.PessimisticUnfair}
)

// StressConfig sizes the workloads other than freight. addFlags documents its fields.
type StressConfig struct {
	TransactionMegabytes    int64
	RowBytes                int
	TransactionMode         string
	HoldTime                time.Duration
	WaiterCount             int
	WakeUpMode              string
	CrashedTransactionCount int
	ReaderCount             int
	DeletedRowCount         int64
}

func newStressConfig() StressConfig {
	return StressConfig{
		TransactionMegabytes: 200, RowBytes: 1000, TransactionMode: "optimistic", HoldTime: 10 * time.Minute,
		WaiterCount: 2000, WakeUpMode: "fair", CrashedTransactionCount: 10_000, ReaderCount: 2000, DeletedRowCount: 2_000_000,
	}
}

func (c *StressConfig) addFlags(flags *pflag.FlagSet) {
	flags.Int64Var(&c.TransactionMegabytes, "transaction-mb", c.TransactionMegabytes, "large-transaction: total size in MB")
	flags.IntVar(&c.RowBytes, "row-bytes", c.RowBytes, "large-transaction: size of one row")
	flags.StringVar(&c.TransactionMode, "transaction-mode", c.TransactionMode, "large-transaction: optimistic, pessimistic or pipelined")
	flags.DurationVar(&c.HoldTime, "hold", c.HoldTime, "long-locks: time for which the locks are held")
	flags.IntVar(&c.WaiterCount, "waiters", c.WaiterCount, "hot-row, hot-account: concurrent transactions on the row")
	flags.StringVar(&c.WakeUpMode, "wake-up-mode", c.WakeUpMode, "hot-row, hot-account: fair or normal")
	flags.IntVar(&c.CrashedTransactionCount, "crashed-transactions", c.CrashedTransactionCount, "lock-storm: transactions that leave 100 locks each")
	flags.IntVar(&c.ReaderCount, "readers", c.ReaderCount, "lock-storm: concurrent readers")
	flags.Int64Var(&c.DeletedRowCount, "deleted-rows", c.DeletedRowCount, "long-scan: deleted rows that the scans pass")
}

func (c *StressConfig) validate() error {
	return cmp.Or(
		checkRange("transaction-mb", c.TransactionMegabytes, 1, 100_000),
		checkRange("row-bytes", c.RowBytes, table.MinRowSize, 120<<20),
		checkChoice("transaction-mode", c.TransactionMode, slices.Sorted(maps.Keys(transactionModes))...),
		// client-go stops a transaction's heartbeats after an hour.
		checkRange("hold", c.HoldTime, time.Millisecond, 59*time.Minute),
		checkRange("waiters", c.WaiterCount, 1, maxSessionCount),
		checkChoice("wake-up-mode", c.WakeUpMode, slices.Sorted(maps.Keys(wakeUpModes))...),
		checkRange("crashed-transactions", c.CrashedTransactionCount, 1, 1_000_000),
		checkRange("readers", c.ReaderCount, 1, maxSessionCount),
		checkRange("deleted-rows", c.DeletedRowCount, 1, maxRowCount),
	)
}

func (c *StressConfig) getHotRow() stress.HotRowConfig {
	return stress.HotRowConfig{WaiterCount: c.WaiterCount, Mode: wakeUpModes[c.WakeUpMode]}
}

func (c *StressConfig) getLargeTransaction() stress.LargeTransactionConfig {
	return stress.LargeTransactionConfig{TotalBytes: c.TransactionMegabytes * 1e6, RowSize: c.RowBytes, Mode: transactionModes[c.TransactionMode]}
}

func (c *StressConfig) getLockStorm() stress.LockStormConfig {
	return stress.LockStormConfig{TransactionCount: c.CrashedTransactionCount, ReaderCount: c.ReaderCount}
}
