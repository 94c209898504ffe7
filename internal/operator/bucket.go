package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/textfile"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/identity"
)

const maxKeyFileSize = 4 << 10

// HasBucket reports whether d was opened with its log in a bucket.
func (d *Directory) HasBucket() bool { return !d.isLogLocal() }

// MoveLogToBucket stores the directory's local log in the bucket at location, which must be empty, names that
// in BucketFileName and deletes the local log. An interrupted call can be repeated. d must not be used afterwards.
func (d *Directory) MoveLogToBucket(ctx context.Context, location bucket.Config) error {
	target, err := bucket.New(location)
	if err != nil {
		return err
	}
	if !d.isLogLocal() {
		if fmt.Sprint(d.storage) != target.String() {
			return fmt.Errorf("the change log is already in %v; to use another bucket, copy its objects there and edit %s", d.storage, d.getPath(BucketFileName))
		}
		return d.removeLocalLog(ctx, target)
	}
	return d.runWriter(func(authority *identity.Authority) error {
		t, err := d.begin(authority) // It refuses a directory that may lack entries.
		if err == nil {
			err, t.migration = d.storeMigration(t.migration), nil
		}
		if err == nil {
			err = d.transferLog(ctx, target) // It shows that the bucket is usable, before anything else changes.
		}
		if err == nil {
			err = d.startEpochUnlessNewest(t)
		}
		if err == nil {
			err = d.switchStorage(ctx, target, location)
		}
		if err != nil {
			return fmt.Errorf("the change log stays in %v: %w", d.storage, err)
		}
		return d.removeLocalLog(ctx, target)
	})
}

func (d *Directory) transferLog(ctx context.Context, target changelog.Storage) error {
	return changelog.Transfer(ctx, newLocalStorage(d.Path), target, d.Catalogs.OperatorKey())
}

// startEpochUnlessNewest commits t in a new epoch, unless the marker shows that the local log has lost no entry. A bucket's writers start none.
func (d *Directory) startEpochUnlessNewest(t *Transaction) error {
	if marker := d.getEpochMarker(d.own.Load().Chain); marker.claim() {
		marker.create()
		return nil
	}
	t.draft.IsSnapshot = true // A snapshot has a catalog.
	return d.commit(t)
}

// switchStorage transfers the last entries and names the bucket. It holds the local log's lock, so the shop appends nothing in between.
func (d *Directory) switchStorage(ctx context.Context, target changelog.Storage, location bucket.Config) error {
	lock, err := newLocalStorage(d.Path).Lock(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := d.transferLog(ctx, target); err != nil {
		return err
	}
	return writeBucketFile(d.Path, location)
}

// removeLocalLog deletes a log of which target has every entry. Its snapshot would outlive a later erasure.
func (d *Directory) removeLocalLog(ctx context.Context, target changelog.Storage) error {
	path := d.getPath(logDirectoryName)
	local, err := changelog.Load(ctx, newLocalStorage(d.Path), d.Catalogs.OperatorKey(), nil)
	if err != nil {
		return err
	}
	stored, err := changelog.Load(ctx, target, d.Catalogs.OperatorKey(), nil)
	if err == nil && !stored.Includes(local) {
		err = fmt.Errorf(`%v lacks entry %v of %s; run "pollen recover", which joins both, and repeat this command`, target, local.Head().Position, path)
	}
	if err != nil {
		return err
	}
	// A server reads no bucket when it opens the directory, and would miss the entry that the checkpoint names.
	if err := os.RemoveAll(d.getPath(PrivateDirectoryName, checkpointFileName)); err != nil {
		return err
	}
	// After the rename no reader finds half a log.
	if err := os.Rename(path, path+".moved"); err != nil && local != nil {
		return err
	}
	return os.RemoveAll(path + ".moved")
}

// JoinBucket creates an operator directory at path, which must be absent or empty, from the operator key at keyPath and the log
// in the bucket at location. Its first change, such as Apply, writes pollen.toml and the servers' keys.
func JoinBucket(ctx context.Context, path, keyPath string, location bucket.Config) error {
	storage, err := bucket.New(location)
	if err != nil {
		return err
	}
	encoded, err := textfile.ReadFile(keyPath, maxKeyFileSize)
	if err != nil {
		return err
	}
	authority, err := identity.DecodeAuthority(encoded)
	if err != nil {
		return fmt.Errorf("%s: %w", keyPath, err)
	}
	chain, err := changelog.Load(ctx, storage, authority.PublicKey(), nil)
	if err == nil && chain == nil {
		err = fmt.Errorf(`%v has no change log; check the URL, or move one there by "pollen bucket" without --key`, storage)
	}
	if err != nil {
		return err
	}
	lock, err := claimDirectory(path)
	if err != nil {
		return err
	}
	if err = writeBucketFile(path, location); err == nil {
		err = disk.WriteFile(filepath.Join(path, PrivateDirectoryName, authorityFileName), encoded, 0o600)
	}
	return errors.Join(err, lock.Close())
}

func writeBucketFile(path string, location bucket.Config) error {
	text, err := toml.Marshal(location)
	if err != nil {
		return fmt.Errorf("encode %s: %w", BucketFileName, err)
	}
	const comment = "# The bucket of the change log. Its credentials are access_key_id and secret_access_key\n# here, or else AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment.\n"
	return disk.WriteFile(filepath.Join(path, BucketFileName), append([]byte(comment), text...), 0o600)
}
