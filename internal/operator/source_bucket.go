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
func (d *Directory) findSourceLocation(record packRecord) string {
	configuration, err := d.LoadConfig() // A running origin follows a changed source_directory.
	if err != nil {
		configuration = d.Config
	}
	return cmp.Or(configuration.FindPack(record.PackName).SourceDirectory, string(record.SourceDirectory))
}

// FindSourceURL returns the bucket that has the files of header, or "" if they are local or unknown.
func (d *Directory) FindSourceURL(header *manifest.Header) string {
	record, err := d.readPackRecord(header.Version)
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

// publishBucket is PublishPack for a URL. It holds the mirror until the version is signed, so that no origin removes its new files.
func (d *Directory) publishBucket(ctx context.Context, target PackOptions, url string, options manifest.BuildOptions) (*manifest.Source, error) {
	storage, err := d.OpenSourceBucket(url)
	if err != nil {
		return nil, err
	}
	defer storage.CloseIdleConnections()
	if log, isBucket := d.storage.(*bucket.Storage); isBucket && storage.Contains(log) {
		return nil, fmt.Errorf("%v contains the change log in %v, which has the keys of embargoes; give the files a prefix of their own", storage, log)
	}
	copied, err := d.OpenMirror(ctx, storage)
	if err != nil {
		return nil, err
	}
	defer copied.Close() // A lost index only costs time.
	if err := copied.CopyBucket(ctx); err != nil {
		return nil, err
	}
	options.SettleTime = 0
	return d.publishDirectory(ctx, target, d.resolveSource(url), storage.String(), options)
}
