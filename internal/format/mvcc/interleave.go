package mvcc

import (
	"errors"
	"iter"

	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxRoundQueries is the query count from which an Interleaver starts no further task before its next store read.
const maxRoundQueries = 512

var errTaskStopped = errors.New("interleaved task was stopped after an error of its command")

// Interleaver runs tasks as coroutines, one at a time, and merges their store reads.
// Tasks that each need a few serial reads thus share those round trips.
type Interleaver struct {
	running *interleavedTask
}

type interleavedTask struct {
	resume  func() ([]kv.Query, bool)
	stop    func()
	suspend func([]kv.Query) bool
	// results answer the last queryCount queries that the task passed to suspend.
	queryCount int
	results    []kv.Result
	err        error
}

// ReadStore implements StoreReader. Only a task may call it.
func (i *Interleaver) ReadStore(queries []kv.Query) ([]kv.Result, error) {
	task := i.running
	if !task.suspend(queries) {
		return nil, errTaskStopped
	}
	return task.results, nil
}

func newInterleavedTask(index int, run func(index int) error) *interleavedTask {
	task := &interleavedTask{}
	task.resume, task.stop = iter.Pull(func(suspend func([]kv.Query) bool) {
		task.suspend = suspend
		task.err = run(index)
	})
	return task
}

// RunTasks calls run for each index below taskCount, and answers the tasks' calls of ReadStore
// with read. At the first error it stops all tasks and returns that error.
func (i *Interleaver) RunTasks(taskCount int, run func(index int) error, read func([]kv.Query) ([]kv.Result, error)) error {
	var answered, waiting []*interleavedTask
	defer func() {
		for _, i.running = range append(answered, waiting...) {
			i.running.stop()
		}
	}()
	for nextIndex := 0; ; {
		var queries []kv.Query
		for len(answered) > 0 || nextIndex < taskCount && len(queries) < maxRoundQueries {
			if len(answered) > 0 {
				i.running, answered = answered[0], answered[1:]
			} else {
				i.running = newInterleavedTask(nextIndex, run)
				nextIndex++
			}
			if taskQueries, isSuspended := i.running.resume(); isSuspended {
				i.running.queryCount, waiting, queries = len(taskQueries), append(waiting, i.running), append(queries, taskQueries...)
			} else if i.running.err != nil {
				return i.running.err
			}
		}
		if len(waiting) == 0 {
			return nil
		}
		results, err := read(queries)
		if err != nil {
			return err
		}
		for _, task := range waiting {
			task.results, results = results[:task.queryCount], results[task.queryCount:]
		}
		answered, waiting = waiting, nil
	}
}
