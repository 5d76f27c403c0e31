package command

import (
	"context"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// stepRule makes progress on keys, and returns the length of the prefix that it has finished.
type stepRule func(batch *txn.Batch, keys [][]byte) (keyCount int, err error)

// steppedCommand is a command on any number of keys of one region.
type steppedCommand struct {
	read readCommand
	// write is the template of each step's command.
	write writeCommand
	start []byte
	// findKeys returns the next keys from start on: at least txn.StepKeyCount if hasMore is set.
	findKeys func(reader *txn.Reader, start []byte) (keys [][]byte, hasMore bool, err error)
	rule     stepRule
}

// runSteps alternates between finding keys and applying the rule to them. Each
// step is atomic and repeats the region check. A failure leaves the earlier steps
// applied, and a repeat continues from there. Each step is admitted separately,
// and the client's departure stops none.
func (s *Service) runSteps(ctx context.Context, command steppedCommand) error {
	scheduler.Detach(ctx)
	ctx = scheduler.WithoutCancel(ctx)
	for hasMore := true; hasMore; {
		var keys [][]byte
		err := s.read(ctx, command.read, func(reader *txn.Reader) (err error) {
			keys, hasMore, err = command.findKeys(reader, command.start)
			return err
		})
		if err != nil {
			return err
		}
		command.read.skipsFenceCheck = true
		for len(keys) >= txn.StepKeyCount || (len(keys) > 0 && !hasMore) {
			var keyCount int
			step := command.write
			step.keys = keys[:min(len(keys), txn.StepKeyCount)]
			err := s.write(ctx, step, func(batch *txn.Batch) (err error) {
				keyCount, err = command.rule(batch, step.keys)
				return err
			})
			if err != nil {
				return err
			} else if keyCount > 0 {
				command.start, keys = kv.KeyAfter(keys[keyCount-1]), keys[keyCount:]
			}
		}
	}
	return nil
}
