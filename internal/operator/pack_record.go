package operator

import (
	"cmp"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

const packFormatVersion = 1

// PackRecord is what an origin needs to serve one version without hashing it.
type PackRecord struct {
	FormatVersion   int             `cbor:"1,keyasint"`
	Header          manifest.Header `cbor:"2,keyasint"`
	SourceDirectory []byte          `cbor:"3,keyasint"` // a path, not necessarily UTF-8, or a URL
	Table           []byte          `cbor:"4,keyasint"`
	PackName        string          `cbor:"5,keyasint,omitempty"`
	// FirstPublished is when the first publication of this version began, in Unix seconds, or 0 if that is Header.Published.
	FirstPublished int64 `cbor:"7,keyasint,omitempty"`
	// PreviousVersion is the newest version of any pack before this one, or 0. It is nil if that is Header.Version - 1.
	PreviousVersion *uint64 `cbor:"8,keyasint,omitempty"`
	// Originals has, for each file of an edition, the digest of the plaintext of the file that it stands for.
	Originals []manifest.Digest `cbor:"246,keyasint,omitempty"`
}

// OpenSource returns the verified reader for a catalog's manifest, or catalog.ErrNoPack
// if header is nil.
func (d *Directory) OpenSource(header *manifest.Header) (*manifest.Source, error) {
	if header == nil {
		return nil, catalog.ErrNoPack
	}
	record, err := d.ReadPackRecord(header.Version)
	if err != nil {
		return nil, err
	}
	source, err := manifest.OpenSource(d.resolveSource(d.findSourceLocation(record)), *header, record.Table, d.LoadEmbargoKeys().Keys()...)
	if err != nil {
		return nil, fmt.Errorf("record of pack version %d: %w", header.Version, err)
	}
	if slices.ContainsFunc(source.Table().Files, manifest.File.IsEmbargoed) {
		return nil, d.newMissingKeyError()
	}
	source.FirstPublished = record.GetFirstPublished(header.Published)
	return source, nil
}

// FindFirstPublished returns when version was first published. published is its time in the catalog, and the result if its record is lost.
func (d *Directory) FindFirstPublished(version uint64, published time.Time) time.Time {
	record, err := d.ReadPackRecord(version)
	if err != nil {
		return published
	}
	return record.GetFirstPublished(published)
}

// GetFirstPublished returns the time of the first publication, which is at most published.
func (r PackRecord) GetFirstPublished(published time.Time) time.Time {
	return time.Unix(min(cmp.Or(r.FirstPublished, r.Header.Published.Unix()), published.Unix()), 0)
}

// GetPreviousVersion returns PreviousVersion or its default. If that version has no record, the log has lost it.
func (r PackRecord) GetPreviousVersion() uint64 {
	return *cmp.Or(r.PreviousVersion, new(r.Header.Version-1))
}

// FollowsSkippedVersions reports whether a recovery of a whole log has continued the numbers at version. A record of 0.5.0 does not say so itself.
func (d *Directory) FollowsSkippedVersions(version uint64) bool {
	current := d.State()
	_, isRecorded := current.Records[formatSkipRecord(version)]
	return isRecorded || version == current.Catalog.MinPackVersion && !d.Log.Highest().MayLackEntries()
}

// formatSkipRecord returns the name of the empty record that keeps FollowsSkippedVersions true after a later recovery.
func formatSkipRecord(version uint64) string { return fmt.Sprint("skipped/", version) }

// HasPackRecord reports whether the change log has the record of version. A catalog can arrive before the log.
func (d *Directory) HasPackRecord(version uint64) bool {
	_, exists := d.State().Records[state.FormatPackRecord(version)] // FindPackRecord would copy all of it, for each request of a patch.
	return exists
}

// ReadPackRecord returns an error that wraps fs.ErrNotExist if the change log has no record of version.
func (d *Directory) ReadPackRecord(version uint64) (PackRecord, error) {
	var record PackRecord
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

// AddPackVersion stores record, whose files source has.
func (t *Transaction) AddPackVersion(record PackRecord, source *manifest.Source) error {
	record.FormatVersion, t.unstored = packFormatVersion, source
	encoded, err := cbor.Marshal(record)
	if err != nil {
		return fmt.Errorf("encode pack record: %w", err)
	}
	t.PutPackRecord(record.Header.Version, encoded)
	if size := t.MeasureRecords(); size > state.MaxRecordsSize {
		return fmt.Errorf(`the file tables of all published versions would take %d bytes, more than the limit of %d; publish further packs from a new directory of "pollen init"`,
			size, state.MaxRecordsSize)
	}
	if _, exists := t.Base.Catalog.FindPack(record.PackName); !exists {
		t.PutRecord(state.FormatCreationRecord(record.PackName), []byte{})
	}
	return nil
}
