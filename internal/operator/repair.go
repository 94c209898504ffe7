package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"pollen/internal/protocol/changelog"
)

// OpenForRecovery is Open for JoinBranches. It opens a directory whose storage is damaged as one without a log.
// Log also gets a local log that an interrupted move to a bucket has left.
func OpenForRecovery(path string) (*Directory, error) {
	directory, err := openOwnStorage(path, (*Directory).readLogUnlessDamaged)
	if err != nil || !directory.HasBucket() {
		return directory, err
	}
	local, _ := changelog.Load(context.Background(), newLocalStorage(path), directory.Catalogs.OperatorKey(), nil) // A damaged one adds nothing.
	directory.Log.Add(local)
	return directory, directory.ApplyLog()
}

func (d *Directory) readLogUnlessDamaged() error { return d.loadOwnView(loadUnlessDamaged) }

func loadUnlessDamaged(ctx context.Context, storage changelog.Storage, operatorKey ed25519.PublicKey, known *changelog.Chain) (chain *changelog.Chain, err error) {
	if chain, err = changelog.Load(ctx, storage, operatorKey, known); errors.Is(err, changelog.ErrInvalid) {
		err = nil
	}
	return chain, err
}

// repairStorage is reloadLog. While the storage is damaged, it writes the branches of Log back, the highest first.
func (d *Directory) repairStorage() error {
	err := d.reloadLog()
	for _, branch := range d.Log.ListBranches() {
		if !errors.Is(err, changelog.ErrInvalid) {
			break
		}
		if repairErr := changelog.Repair(context.Background(), d.storage, branch); repairErr == nil {
			err = d.reloadLog()
		} else if !errors.Is(repairErr, changelog.ErrConflict) {
			return repairErr
		}
	}
	if errors.Is(err, changelog.ErrInvalid) {
		return fmt.Errorf("%w; no server that answers has one that fits, so start one or restore the object; "+
			"otherwise save all objects elsewhere, and give up the later changes by deleting their entries, or all objects", err)
	}
	return err
}
