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
	localPath := d.getPath(logDirectoryName)
	if !d.isLogLocal() {
		if fmt.Sprint(d.storage) != target.String() {
			return fmt.Errorf("the change log is already in %v; to use another bucket, copy its objects there and edit %s", d.storage, d.getPath(BucketFileName))
		}
		return d.removeLocalLog(ctx, target)
	}
	return d.runWriter(func(authority *identity.Authority) error {
		if _, err := d.begin(authority); err != nil { // It refuses a directory that may lack entries.
			return err
		}
		if err := changelog.Transfer(ctx, d.storage, target, authority.PublicKey()); err != nil {
			return fmt.Errorf("the change log stays in %s: %w", localPath, err)
		}
		if err := writeBucketFile(d.Path, location); err != nil {
			return err
		}
		return d.removeLocalLog(ctx, target)
	})
}

// removeLocalLog deletes a log of which target has every entry. Its snapshot would outlive a later erasure.
func (d *Directory) removeLocalLog(ctx context.Context, target changelog.Storage) error {
	path := d.getPath(logDirectoryName)
	local, err := changelog.Load(ctx, changelog.Directory{FS: disk.OS{}, Path: path}, d.Catalogs.OperatorKey(), nil)
	if err != nil {
		return err
	}
	stored, err := changelog.Load(ctx, target, d.Catalogs.OperatorKey(), nil)
	if err == nil && !stored.Includes(local) {
		err = fmt.Errorf("%v lacks entry %v of %s", target, local.Head().Position, path)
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
