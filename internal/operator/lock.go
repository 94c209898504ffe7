package operator

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
)

// WaitForLock takes the lock at path. It fails once one other command has held that for disk.LockTimeout, or Interrupted is closed.
// Each holder sets the file's time, so that any number of simultaneous commands succeed.
func (d *Directory) WaitForLock(path string) (io.Closer, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer wait.StartTask(ctx, func(ctx context.Context) {
		select {
		case <-ctx.Done():
		case <-d.Interrupted:
			cancel()
		}
	})()
	for {
		before, _ := disk.OS{}.Lstat(path) // The first holder creates it.
		lock, err := disk.WaitForLock(ctx, disk.OS{}, path)
		if err == nil {
			_ = os.Chtimes(path, time.Time{}, time.Now()) // Without it, a waiting command only gives up earlier.
		}
		if after, _ := (disk.OS{}).Lstat(path); !errors.Is(err, disk.ErrLocked) || after.Modified == before.Modified {
			return lock, err
		}
	}
}
