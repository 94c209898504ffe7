package transport

import "context"

// semaphore has as many slots as the channel's capacity.
type semaphore chan struct{}

// acquire blocks until a slot is free. On success the caller must call release.
func (s semaphore) acquire(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s semaphore) release() { <-s }
