package operator

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/manifest"
)

const (
	packFormatVersion = 1
	// maxEarlierVersions is how many versions before the previous one can be restored
	// with their layout. Members retain no more.
	maxEarlierVersions = 16
)

// packRecord is what an origin needs to serve one version without hashing it.
type packRecord struct {
	FormatVersion   int             `cbor:"1,keyasint"`
	Header          manifest.Header `cbor:"2,keyasint"`
	SourceDirectory []byte          `cbor:"3,keyasint"` // a path, not necessarily UTF-8, or a URL
	Table           []byte          `cbor:"4,keyasint"`
	PackName        string          `cbor:"5,keyasint,omitempty"`
	// FirstPublished is when the first publication of this version began, in Unix seconds, or 0 if that is Header.Published.
	FirstPublished int64 `cbor:"7,keyasint,omitempty"`
	// Originals has, for each file of an edition, the digest of the plaintext of the file that it stands for.
	Originals []manifest.Digest `cbor:"246,keyasint,omitempty"`
}

// Publish is PublishPack for the default pack.
func (d *Directory) Publish(ctx context.Context, sourceDirectory string, options manifest.BuildOptions) (*manifest.Source, error) {
	return d.PublishPack(ctx, PackOptions{}, sourceDirectory, options)
}

// PublishPack checks, hashes and signs sourceDirectory, which may be the URL of a bucket, as the next version of a pack. It sets
// the published versions and the exclusions in options, and defaults options.MemberCount to
// the audience's size. If no file changed, the version stays and only the deadline, the
// audience and the pack record are updated.
func (d *Directory) PublishPack(ctx context.Context, target PackOptions, sourceDirectory string, options manifest.BuildOptions) (*manifest.Source, error) {
	if bucket.IsURL(sourceDirectory) {
		return d.publishBucket(ctx, target, sourceDirectory, options)
	}
	return d.publishDirectory(ctx, target, sourceDirectory, "", options)
}

// publishDirectory records url, unless it is empty, as the location of the files in sourceDirectory.
func (d *Directory) publishDirectory(ctx context.Context, target PackOptions, sourceDirectory, url string, options manifest.BuildOptions) (*manifest.Source, error) {
	for _, name := range []string{PrivateDirectoryName, keyDirectoryName} {
		if err := checkKeysOutside(sourceDirectory, d.getPath(name)); err != nil {
			return nil, err
		}
	}
	var source *manifest.Source
	err := d.updateSlowly(func(t *transaction) error {
		authority, next, options, target := t.authority, t.Catalog, options, target
		pack, err := SelectPack(next, target)
		if err != nil {
			return err
		}
		options.Version, options.Exclude, options.PackName = next.NextPackVersion(), d.Config.Exclude, pack.Name
		options.MemberCount, options.HasUnevenSwaps = cmp.Or(options.MemberCount, next.CountAudience(pack)), d.Config.UnevenSwapsPercent > 0 && !pack.IsEdition()
		options.BudgetRate = int64(d.Config.Budget.BytesPerSecond)
		options.Layout = cmp.Or(options.Layout, manifest.Isolated)
		if previous := pack.Manifest; previous.Version > 0 {
			options.PreviousHeader, options.Earlier = &previous, d.openEarlierVersions(pack)
			options.Previous, _ = d.OpenSource(&previous) // A lost record must not block a correction.
		}
		target.Name = pack.Name
		embargoes, err := d.addEmbargoes(authority, next, target, options.Published)
		if err != nil {
			return err
		}
		var originals []manifest.Digest
		if pack.IsEdition() {
			source, originals, err = d.buildEdition(ctx, embargoes, target, pack, sourceDirectory, options)
		} else {
			source, err = d.buildVersion(ctx, embargoes, target, pack.Group, sourceDirectory, options)
		}
		if err != nil {
			return err
		}
		if target.Group == "" {
			if err := d.checkAudienceImplied(pack, options.Previous, source); err != nil {
				return err
			}
		}
		if err := d.checkNotEditionSource(pack, source); err != nil {
			return err
		}
		record := d.buildPackRecord(pack, source, url)
		record.Originals = originals
		if record.Header.Version != pack.Manifest.Version && record.Header.Published.After(options.Published) {
			record.FirstPublished = options.Published.Unix()
		}
		pack.Manifest = source.Header()
		next.SetPack(pack)
		d.rebindEdition(next, pack, source)
		if err := d.amendScheduledTakedowns(t, options.Published, record); err != nil {
			return err
		}
		if err := d.checkPackDirectories(next, pack, source); err != nil {
			return err
		}
		t.unstored = source
		return t.putPackRecord(record)
	})
	return source, err
}

// buildPackRecord returns the record of source, which replaces the current version of pack or has the same files.
func (d *Directory) buildPackRecord(pack catalog.Pack, source *manifest.Source, url string) packRecord {
	record := packRecord{packFormatVersion, source.Header(), []byte(cmp.Or(url, source.Directory())), source.Table().Encode(), pack.Name, 0, nil}
	if record.Header.Version == pack.Manifest.Version {
		stored, _ := d.readPackRecord(record.Header.Version) // It may be lost.
		record.FirstPublished = stored.FirstPublished
		if !record.Header.Published.Equal(pack.Manifest.Published) {
			record.FirstPublished = cmp.Or(stored.FirstPublished, pack.Manifest.Published.Unix())
		}
	}
	return record
}

// OpenSource returns the verified reader for a catalog's manifest, or catalog.ErrNoPack
// if header is nil.
func (d *Directory) OpenSource(header *manifest.Header) (*manifest.Source, error) {
	if header == nil {
		return nil, catalog.ErrNoPack
	}
	record, err := d.readPackRecord(header.Version)
	if err != nil {
		return nil, err
	}
	source, err := manifest.OpenSource(d.resolveSource(d.findSourceLocation(record)), *header, record.Table, d.loadEmbargoKeys().Keys()...)
	if err != nil {
		return nil, fmt.Errorf("record of pack version %d: %w", header.Version, err)
	}
	if slices.ContainsFunc(source.Table().Files, manifest.File.IsEmbargoed) {
		return nil, d.newMissingKeyError()
	}
	source.FirstPublished = record.getFirstPublished(header.Published)
	return source, nil
}

// FindFirstPublished returns when version was first published. published is its time in the catalog, and the result if its record is lost.
func (d *Directory) FindFirstPublished(version uint64, published time.Time) time.Time {
	record, err := d.readPackRecord(version)
	if err != nil {
		return published
	}
	return record.getFirstPublished(published)
}

func (r packRecord) getFirstPublished(published time.Time) time.Time {
	return time.Unix(min(cmp.Or(r.FirstPublished, r.Header.Published.Unix()), published.Unix()), 0)
}

// openEarlierVersions returns the newest versions of pack before its current one, newest first. It skips
// damaged records, because they only save transfers.
func (d *Directory) openEarlierVersions(pack catalog.Pack) (sources []*manifest.Source) {
	for _, version := range slices.Backward(d.listStoredVersions()) {
		if version >= pack.Manifest.Version {
			continue
		}
		if len(sources) == maxEarlierVersions {
			break
		}
		record, err := d.readPackRecord(version)
		if err != nil || record.PackName != pack.Name {
			continue
		}
		if source, err := manifest.OpenSource("", record.Header, record.Table, d.loadEmbargoKeys().Keys()...); err == nil {
			sources = append(sources, source)
		}
	}
	return sources
}

// HasPackRecord reports whether the change log has the record of version. A catalog can arrive before the log.
func (d *Directory) HasPackRecord(version uint64) bool {
	_, exists := d.State().FindPackRecord(version)
	return exists
}

// listStoredVersions returns the ascending versions that have a pack record.
func (d *Directory) listStoredVersions() []uint64 { return d.State().ListPackVersions() }

func (d *Directory) readPackRecord(version uint64) (packRecord, error) {
	var record packRecord
	encoded, exists := d.State().FindPackRecord(version)
	if !exists {
		return record, fmt.Errorf("read pack version %d from the change log: %w", version, fs.ErrNotExist)
	}
	err := cbor.Unmarshal(encoded, &record)
	if err == nil && record.FormatVersion != packFormatVersion {
		err = fmt.Errorf("format version is %d, expected %d", record.FormatVersion, packFormatVersion)
	}
	if err != nil {
		return record, fmt.Errorf("decode the record of pack version %d: %w", version, err)
	}
	return record, nil
}

func (t *transaction) putPackRecord(record packRecord) error {
	encoded, err := cbor.Marshal(record)
	if err != nil {
		return fmt.Errorf("encode pack record: %w", err)
	}
	t.PutPackRecord(record.Header.Version, encoded)
	return nil
}

// checkKeysOutside refuses a source that would send the keys to every member.
func checkKeysOutside(sourceDirectory, keyDirectory string) error {
	sourceInfo, err := os.Stat(sourceDirectory)
	if err != nil {
		return fmt.Errorf("read source directory: %w", err)
	}
	path, err := filepath.Abs(keyDirectory)
	if err != nil {
		return err
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	for previous := ""; path != previous; previous, path = path, filepath.Dir(path) {
		if info, err := os.Stat(path); err == nil && os.SameFile(info, sourceInfo) {
			return fmt.Errorf("source directory %s contains the operator's keys in %s; move one of the two", sourceDirectory, keyDirectory)
		}
	}
	return nil
}
