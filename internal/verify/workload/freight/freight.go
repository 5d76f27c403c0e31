package freight

import (
	"context"
	"math/rand/v2"

	"github.com/parvane/kvbridge/internal/verify/workload/dataset"
	"github.com/parvane/kvbridge/internal/verify/workload/frontend"
	"github.com/parvane/kvbridge/internal/verify/workload/measure"
)

// Workload runs and checks the freight transactions on one dataset.
type Workload struct {
	*schema
	environment *dataset.Environment
	data        *dataset.Dataset
	mix         Mix
	ledgers     []*dataset.LedgerWriter

	readShipments, readLines, writtenShipments, writtenAccounts *dataset.Zipf
	shipmentVersions, accountVersions                           *dataset.VersionTracker
}

// New returns the workload on data, which has at least MinRowCount rows.
func New(environment *dataset.Environment, data *dataset.Dataset, mix Mix) *Workload {
	s := newSchema(data)
	return &Workload{
		schema: s, environment: environment, data: data, mix: mix,
		readShipments:    dataset.NewZipf(s.shipmentCount, mix.readSkew),
		readLines:        dataset.NewZipf(s.lineCount-statementLineCount+1, mix.readSkew),
		writtenShipments: dataset.NewZipf(s.shipmentCount, mix.writeSkew),
		writtenAccounts:  dataset.NewZipf(s.accountCount, mix.writeSkew),
		shipmentVersions: dataset.NewVersionTracker(&s.shipment),
		accountVersions:  dataset.NewVersionTracker(&s.account),
	}
}

// GetStreams returns the initial data.
func (w *Workload) GetStreams() []dataset.Stream { return w.getStreams() }

// Prepare registers this run's front ends.
func (w *Workload) Prepare(ctx context.Context) (err error) {
	w.ledgers, err = w.data.OpenLedgers(ctx, w.environment.Pool)
	return err
}

// Run issues the transaction mix until the window stops.
func (w *Workload) Run(ctx context.Context) error {
	e := w.environment
	e.Driver.Run(e.Recorder, len(e.Pool), func(frontendIndex int, random *rand.Rand) measure.Session {
		s := w.newSession(frontendIndex, random)
		// As in TiDB, each session has its own context. Every wait in client-go
		// locks the context's channel, so a shared one would be contended.
		sessionContext, cancel := context.WithCancel(ctx)
		_ = cancel // It ends with ctx.
		return func() (measure.Kind, error) { return s.runNext(sessionContext) }
	})
	return w.CompleteLedgers(ctx)
}

// CompleteLedgers stores the outcomes of this run, after all its transactions have ended.
func (w *Workload) CompleteLedgers(ctx context.Context) error {
	return w.data.CompleteLedgers(ctx, w.environment.Pool[0], w.ledgers)
}

// BillFirstAccount runs a bill transaction between account 1, which it locks
// first, and a random other account. It returns the version that it gave account 1.
func (w *Workload) BillFirstAccount(ctx context.Context, frontendIndex int, mode frontend.Mode, random *rand.Rand) (int64, error) {
	return w.newSession(frontendIndex, random).bill(ctx, mode, 1, 2+random.Int64N(w.accountCount-1))
}

func (w *Workload) newSession(frontendIndex int, random *rand.Rand) *session {
	return &session{Workload: w, frontend: w.environment.Pool[frontendIndex], ledger: w.ledgers[frontendIndex], random: random}
}
