package changelog

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"pollen/internal/platform/wait"
)

const (
	// queueDirectory has an empty object for each writer that waits for its turn, or has it. The lowest name is first.
	queueDirectory    = "queue"
	queuePollInterval = 5 * time.Millisecond
	// The writer that has the turn renames its object every renewalInterval. Another deletes it after maxSilence.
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
	names, err := storage.List(ctx, queueDirectory)
	if err != nil {
		return nil, err
	}
	var lastNumber uint64
	if len(names) > 0 {
		_, _ = fmt.Sscanf(names[len(names)-1], queueDirectory+"/%d", &lastNumber) // Any number keeps the queue working.
	}
	ownName := fmt.Sprintf("%s/%016d-%s", queueDirectory, lastNumber+1, rand.Text())
	if err := storage.Create(ctx, ownName, nil); err != nil {
		return nil, fmt.Errorf("join the queue of writers, so nothing was changed: %v", err) //nolint:errorlint // The name has no effect, so the outcome is known.
	}
	for firstName, firstTime := "", time.Now(); ; {
		if names, err = storage.List(ctx, queueDirectory); err != nil {
			return nil, err
		}
		switch {
		case len(names) == 0 || names[0] >= ownName:
			return holdTurn(ctx, storage, ownName), nil
		case names[0] != firstName:
			firstName, firstTime = names[0], time.Now()
		case time.Since(firstTime) > maxSilence:
			if storage.Delete(ctx, firstName) != nil {
				return holdTurn(ctx, storage, ownName), nil
			}
		}
		// The interval grows, because a bucket charges for each request.
		wait.Sleep(ctx, queuePollInterval+time.Since(firstTime)/8)
	}
}

// holdTurn renews the object called firstName until endTurn deletes it. It ignores errors, after which another writer ends the turn.
func holdTurn(ctx context.Context, storage Storage, firstName string) (endTurn func()) {
	ctx = context.WithoutCancel(ctx)
	return wait.StartTask(ctx, func(turnContext context.Context) {
		name := firstName
		for renewalCount := 0; wait.Sleep(turnContext, renewalInterval); renewalCount++ {
			renewed := fmt.Sprint(firstName, "-", renewalCount)
			_, _ = storage.Create(ctx, renewed, nil), storage.Delete(ctx, name)
			name = renewed
		}
		_ = storage.Delete(ctx, name)
	})
}

// HasHead reports whether storage has the last entry of chain. If not, it has lost entries or holds another branch, and nothing may be appended to chain there.
func HasHead(ctx context.Context, storage Storage, chain *Chain) (bool, error) {
	head := chain.getHeadEntry()
	stored, err := storage.Read(ctx, formatEntryName(head.Header.Position.Index), MaxEntrySize)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return bytes.Equal(stored, head.encoded), err
}
