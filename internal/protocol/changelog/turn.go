package changelog

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"pollen/internal/platform/wait"
)

const (
	// queueDirectory has an empty object for each writer that waits for its turn, or has it. The lowest name is first.
	queueDirectory       = "queue"
	queuePollInterval    = 5 * time.Millisecond
	maxQueuePollInterval = 100 * time.Millisecond
	// A writer renames its object every renewalInterval. Another deletes it after maxSilence.
	renewalInterval = time.Second
	maxSilence      = 3 * time.Second
)

// HasQueue reports whether a writer is between WaitForTurn and the end of its turn.
func HasQueue(ctx context.Context, storage Storage) (bool, error) {
	names, err := storage.List(ctx, queueDirectory)
	return len(names) > 0, err
}

// WaitForTurn returns once every writer that called it earlier has called its endTurn. It keeps a writer that never pauses from
// winning every race, and spares a bucket simultaneous writes of one name. Agreement does not depend on it.
func WaitForTurn(ctx context.Context, storage Storage) (endTurn func(), err error) {
	ownName, names, err := joinQueue(ctx, storage)
	if err != nil {
		return nil, err
	}
	endTurn = keepInQueue(ctx, storage, ownName)
	for start, listTimes := time.Now(), map[string]time.Time{}; ; {
		isFirst := true
		for _, name := range names {
			if listTimes[name].IsZero() {
				listTimes[name] = time.Now()
			}
			if name < ownName && time.Since(listTimes[name]) > maxSilence {
				_ = storage.Delete(ctx, name) // Its writer has crashed. The next one tries again.
			} else if name < ownName {
				isFirst = false
			}
		}
		if isFirst {
			return endTurn, nil
		}
		// The interval grows, because a bucket charges for each request.
		wait.Sleep(ctx, min(queuePollInterval+time.Since(start)/8, maxQueuePollInterval))
		if names, err = storage.List(ctx, queueDirectory); err != nil || ctx.Err() != nil {
			endTurn()
			return nil, cmp.Or(err, ctx.Err())
		}
	}
}

// joinQueue creates an object, and returns the queue in which that is last. A writer with a later name may have listed the queue
// before that, and have its turn, so it joins again behind such a one.
func joinQueue(ctx context.Context, storage Storage) (ownName string, names []string, err error) {
	for names, err = storage.List(ctx, queueDirectory); err == nil; {
		var lastNumber uint64
		if len(names) > 0 {
			_, _ = fmt.Sscanf(names[len(names)-1], queueDirectory+"/%d", &lastNumber) // A foreign name counts as 0.
		}
		formerName := ownName
		if formerName != "" && (len(names) == 0 || names[len(names)-1] <= formerName || lastNumber == 0) {
			return ownName, names, nil
		}
		ownName = fmt.Sprintf("%s/%016d-%s", queueDirectory, lastNumber+1, rand.Text())
		if err = storage.Create(ctx, ownName, nil); err == nil && formerName != "" {
			err = storage.Delete(ctx, formerName)
		}
		if err == nil {
			names, err = storage.List(ctx, queueDirectory)
		}
	}
	return "", nil, fmt.Errorf("join the queue of writers, so nothing was changed: %v", err) //nolint:errorlint // A name has no effect, so the outcome is known.
}

// keepInQueue renews the object called firstName until leave deletes it. It ignores errors, after which another writer does.
func keepInQueue(ctx context.Context, storage Storage, firstName string) (leave func()) {
	ctx = context.WithoutCancel(ctx)
	return wait.StartTask(ctx, func(turnContext context.Context) {
		name := firstName
		for renewalCount := 0; wait.Sleep(turnContext, renewalInterval); renewalCount++ {
			if renewed := fmt.Sprint(firstName, "-", renewalCount); storage.Create(ctx, renewed, nil) == nil {
				_ = storage.Delete(ctx, name)
				name = renewed
			}
		}
		_ = storage.Delete(ctx, name)
	})
}
