// Package parallel divides indexed tasks among goroutines.
package parallel

import (
	"cmp"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Run calls task for each index below taskCount, until one fails. The
// caller's goroutine is worker 0, so a single worker runs the tasks in order.
func Run(workerCount, taskCount int, task func(worker, index int) error) error {
	var startedCount atomic.Int64
	runWorker := func(worker int) error {
		for index := int(startedCount.Add(1)) - 1; index < taskCount; index = int(startedCount.Add(1)) - 1 {
			if err := task(worker, index); err != nil {
				startedCount.Store(int64(taskCount))
				return err
			}
		}
		return nil
	}
	var group errgroup.Group
	for worker := 1; worker < min(workerCount, taskCount); worker++ {
		group.Go(func() error { return runWorker(worker) })
	}
	return cmp.Or(runWorker(0), group.Wait())
}
