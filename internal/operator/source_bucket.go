package operator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"time"

	"pollen/internal/operator/mirror"
	"pollen/internal/origin/withdrawal"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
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
	return cmp.Or(configuration.FindPack(record.PackName).SourceDirectory, getRecordedLocation(record))
}

func getRecordedLocation(record PackRecord) string {
	if location := string(record.SourceDirectory); bucket.IsURL(location) {
		return bucket.EscapeStoredURL(location)
	}
	return string(record.SourceDirectory)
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

func (d *Directory) getMirrorPath(location string) string {
	unescaped, _ := url.PathUnescape(bucket.NormalizeURL(location)) // Only a malformed URL fails, and that has no mirror.
	hash := sha256.Sum256([]byte(unescaped))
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

// HasMirroredFiles is mirror.HasFiles for the bucket at url.
func (d *Directory) HasMirroredFiles(url string, published []manifest.File) bool {
	return mirror.HasFiles(d.getMirrorPath(url), published)
}

// ListMirroredFiles returns the files of each current pack that is published from storage, or that the origins copy from there.
// It leaves out those that an origin deletes for a takedown.
func (d *Directory) ListMirroredFiles(storage *bucket.Storage) (files []manifest.File) {
	_, takenDown := catalog.FindDueTakedowns(d.Catalog().Takedowns, time.Now().Add(d.ClockOffsets.EstimateOffset()))
	for _, pack := range d.Catalog().ListPacks() {
		record, _ := d.ReadPackRecord(pack.Manifest.Version) // No origin serves a version whose record is lost.
		if bucket.NormalizeURL(d.findSourceLocation(record)) != storage.String() && getRecordedLocation(record) != storage.String() {
			continue
		}
		if source, err := d.OpenSource(&pack.Manifest); err == nil {
			files = append(files, withdrawal.ListNeededFiles(source, takenDown)...)
		}
	}
	return files
}
