package wait

import (
	"context"
	"sync"
)

// StartTask runs task in a goroutine. The result cancels it and waits for it.
func StartTask(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}
