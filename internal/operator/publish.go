package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

const (
	packFormatVersion = 1
	packFileExtension = ".pack"
	// maxEarlierVersions is how many versions before the previous one can be restored
	// with their layout. Members retain no more.
	maxEarlierVersions = 16
)

// ErrNoPack reports that nothing has been published.
var ErrNoPack = errors.New(`no pack is published; run "pollen publish" first`)

// packRecord is what an origin needs to serve one version without hashing it.
type packRecord struct {
	FormatVersion   int             `cbor:"1,keyasint"`
	Header          manifest.Header `cbor:"2,keyasint"`
	SourceDirectory []byte          `cbor:"3,keyasint"` // not necessarily UTF-8
	Table           []byte          `cbor:"4,keyasint"`
}

// Publish checks, hashes and signs sourceDirectory as the next version of the
// pack. It sets the published versions and the exclusions in options, and defaults
// options.MemberCount to the number of invited members. If no file changed, the
// version stays and only the deadline and the pack record are updated.
func (d *Directory) Publish(ctx context.Context, sourceDirectory string, options manifest.BuildOptions) (*manifest.Source, error) {
	for _, name := range []string{PrivateDirectoryName, keyDirectoryName} {
		if err := checkKeysOutside(sourceDirectory, d.getPath(name)); err != nil {
			return nil, err
		}
	}
	var source *manifest.Source
	err := d.updateCatalog(func(next *catalog.Catalog) (err error) {
		options.Version = next.NextPackVersion()
		options.MemberCount = cmp.Or(options.MemberCount, next.MemberCount)
		options.HasUnevenSwaps = d.Config.UnevenSwapsPercent > 0
		options.Exclude, options.PreviousHeader = d.Config.Exclude, next.Manifest
		options.Previous, _ = d.OpenSource(next.Manifest) // A lost record must not block a correction.
		options.Earlier = d.openVersionsBefore(next.PackVersion())
		if source, err = manifest.Build(ctx, sourceDirectory, options); err != nil {
			return err
		}
		next.Manifest = new(source.Header())
		return d.writePackRecord(source)
	})
	return source, err
}

// OpenSource returns the verified reader for a catalog's manifest, or ErrNoPack
// if header is nil.
func (d *Directory) OpenSource(header *manifest.Header) (*manifest.Source, error) {
	if header == nil {
		return nil, ErrNoPack
	}
	record, err := d.readPackRecord(header.Version)
	if err != nil {
		return nil, err
	}
	directory := cmp.Or(d.Config.SourceDirectory, string(record.SourceDirectory))
	if !filepath.IsAbs(directory) {
		directory = d.getPath(directory)
	}
	source, err := manifest.OpenSource(directory, *header, record.Table)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", d.getPackPath(header.Version), err)
	}
	return source, nil
}

// openVersionsBefore returns the newest versions below limit, newest first. It skips
// damaged records, because they only save transfers.
func (d *Directory) openVersionsBefore(limit uint64) (sources []*manifest.Source) {
	names, _ := disk.OS{}.ListDirectory(d.getPath(packDirectoryName))
	var versions []uint64
	for _, name := range names {
		if version, err := strconv.ParseUint(strings.TrimSuffix(name, packFileExtension), 10, 64); err == nil && version < limit {
			versions = append(versions, version)
		}
	}
	slices.Sort(versions)
	for _, version := range slices.Backward(versions[max(len(versions)-maxEarlierVersions, 0):]) {
		record, err := d.readPackRecord(version)
		if err != nil {
			continue
		}
		if source, err := manifest.OpenSource("", record.Header, record.Table); err == nil {
			sources = append(sources, source)
		}
	}
	return sources
}

func (d *Directory) readPackRecord(version uint64) (packRecord, error) {
	var record packRecord
	encoded, err := os.ReadFile(d.getPackPath(version))
	if err != nil {
		return record, fmt.Errorf("read pack version %d: %w", version, err)
	}
	err = cbor.Unmarshal(encoded, &record)
	if err == nil && record.FormatVersion != packFormatVersion {
		err = fmt.Errorf("format version is %d, expected %d", record.FormatVersion, packFormatVersion)
	}
	if err != nil {
		return record, fmt.Errorf("decode %s: %w", d.getPackPath(version), err)
	}
	return record, nil
}

func (d *Directory) writePackRecord(source *manifest.Source) error {
	encoded, err := cbor.Marshal(packRecord{packFormatVersion, source.Header(), []byte(source.Directory()), source.Table().Encode()})
	if err != nil {
		return fmt.Errorf("encode pack record: %w", err)
	}
	return disk.WriteFile(d.getPackPath(source.Header().Version), encoded, 0o644)
}

func (d *Directory) getPackPath(version uint64) string {
	return d.getPath(packDirectoryName, strconv.FormatUint(version, 10)+packFileExtension)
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
