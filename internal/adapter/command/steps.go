package command

import (
	"context"

	"github.com/parvane/kvbridge/internal/adapter/scheduler"
	"github.com/parvane/kvbridge/internal/adapter/txn"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// A write takes up to maxBatchKeyCount keys, which are several of TiKV's steps, so that
// they share its store read and its commit. See journal/bulk-work.md.
const maxBatchKeyCount = 8 * txn.StepKeyCount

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
	batchKeyCount := 2 * txn.StepKeyCount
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
			step.keys = keys[:min(len(keys), batchKeyCount)]
			err := s.write(ctx, step, func(batch *txn.Batch) (err error) {
				keyCount, err = command.rule(batch, step.keys)
				return err
			})
			if err != nil {
				return err
			} else if keyCount > 0 {
				command.start, keys = kv.KeyAfter(keys[keyCount-1]), keys[keyCount:]
			}
			batchKeyCount = computeBatchKeyCount(len(step.keys), keyCount)
		}
	}
	return nil
}

// computeBatchKeyCount returns the size of the write that follows one of keyCount keys, of which the
// rule has finished finishedCount. The unfinished keys are read again, so the size follows the rule's limit in bytes.
func computeBatchKeyCount(keyCount, finishedCount int) int {
	if keyCount-finishedCount < txn.StepKeyCount {
		finishedCount *= 2
	}
	return min(max(finishedCount, txn.StepKeyCount), maxBatchKeyCount)
}
