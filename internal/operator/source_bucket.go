package operator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"pollen/internal/operator/mirror"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/manifest"
)

const mirrorLockInterval = 200 * time.Millisecond

// findSourceLocation returns the path or the URL of the files of record.
func (d *Directory) findSourceLocation(record PackRecord) string {
	configuration, err := d.LoadConfig() // A running origin follows a changed source_directory.
	if err != nil {
		configuration = d.Config
	}
	return cmp.Or(configuration.FindPack(record.PackName).SourceDirectory, string(record.SourceDirectory))
}

// FindSourceURL returns the bucket that has the files of header, or "" if they are local or unknown.
func (d *Directory) FindSourceURL(header *manifest.Header) string {
	record, err := d.ReadPackRecord(header.Version)
	if location := d.findSourceLocation(record); err == nil && bucket.IsURL(location) {
		return location
	}
	return ""
}

// resolveSource returns the directory with the files at location, which for a URL is its mirror's.
func (d *Directory) resolveSource(location string) string {
	switch {
	case bucket.IsURL(location):
		return mirror.GetFilesDirectory(d.getMirrorPath(location))
	case filepath.IsAbs(location):
		return location
	default:
		return d.getPath(location)
	}
}

func (d *Directory) getMirrorPath(url string) string {
	hash := sha256.Sum256([]byte(bucket.NormalizeURL(url)))
	return filepath.Join(cmp.Or(d.MirrorParent, d.getPath("state")), "sources", fmt.Sprintf("%x", hash[:8]))
}

// OpenSourceBucket returns the bucket at url, with the region and the credentials of BucketFileName if that names the same host.
func (d *Directory) OpenSourceBucket(url string) (*bucket.Storage, error) {
	location, err := readBucketFile(d.Path)
	if err != nil {
		return nil, err
	}
	return bucket.New(cmp.Or(location, &bucket.Config{}).WithURL(url))
}

// OpenMirror waits until no other process uses the mirror of storage.
func (d *Directory) OpenMirror(ctx context.Context, storage *bucket.Storage) (*mirror.Mirror, error) {
	for {
		opened, err := mirror.Open(storage, d.getMirrorPath(storage.String()))
		if !errors.Is(err, disk.ErrLocked) {
			return opened, err
		}
		if !wait.Sleep(ctx, mirrorLockInterval) {
			return nil, ctx.Err()
		}
	}
}

// MirrorSource copies the bucket at url, and calls use with the directory of the copy and the normalized URL. It holds
// the mirror's lock until use returns, so that no origin removes the files of a version that is not yet signed.
func (d *Directory) MirrorSource(ctx context.Context, url string, use func(mirrorPath, url string) error) error {
	storage, err := d.OpenSourceBucket(url)
	if err != nil {
		return err
	}
	defer storage.CloseIdleConnections()
	if log, isBucket := d.storage.(*bucket.Storage); isBucket && storage.Contains(log) {
		return fmt.Errorf("%v contains the change log in %v, which has the keys of embargoes; give the files a prefix of their own", storage, log)
	}
	copied, err := d.OpenMirror(ctx, storage)
	if err != nil {
		return err
	}
	defer copied.Close() // A lost index only costs time.
	if err := copied.CopyBucket(ctx); err != nil {
		return err
	}
	return use(d.resolveSource(url), storage.String())
}
