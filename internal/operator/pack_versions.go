package operator

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"path"
	"slices"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// packVersion has the files of one published version.
type packVersion struct {
	packName  string
	header    manifest.Header
	published time.Time // first
	table     *manifest.Table
	files     []*versionFile // by index in table.Files
	// departed has the files of the pack's previous version whose contents have left their path.
	departed []*versionFile
}

// versionFile is a file in one version.
type versionFile struct {
	// File has the path in a member's output directory, the size and the digest of the plaintext.
	manifest.File
	publicDigest manifest.Digest
	sharedSize   int64
	// original is the digest of the plaintext that a file of an edition stands for. It is zero in any other pack.
	original manifest.Digest
	// predecessor is the file with its contents, or else its path, in the pack's previous version, or nil.
	predecessor *versionFile
	// successorVersion is the version in which a file has it as predecessor, or 0.
	successorVersion uint64
}

// loadPackVersions reads every version that has a record, in ascending order, with added in place of the stored one. It leaves
// out those that are damaged, and returns their errors with the rest. lostVersions are the versions of current that it has not read.
func (d *Directory) loadPackVersions(keys embargo.KeySet, current *catalog.Catalog, added ...packRecord) (versions []*packVersion, lostVersions []uint64, err error) {
	records := map[uint64]packRecord{}
	for _, number := range d.listStoredVersions() {
		if number <= d.Catalog().NewestVersion() { // An interrupted command never signed a later one.
			record, readErr := d.readPackRecord(number)
			if err = errors.Join(err, readErr); readErr == nil {
				records[number] = record
			}
		}
	}
	for _, record := range added {
		records[record.Header.Version] = record
	}
	lastVersions := map[string]*packVersion{}
	for _, number := range slices.Sorted(maps.Keys(records)) {
		record := records[number]
		table, decodeErr := manifest.DecodeTable(record.Header, record.Table, keys.Keys()...)
		if decodeErr != nil {
			err = errors.Join(err, fmt.Errorf("decode pack version %d: %w", number, decodeErr))
			continue
		}
		version := newPackVersion(record, table)
		version.linkPredecessors(lastVersions[record.PackName])
		versions, lastVersions[record.PackName] = append(versions, version), version
	}
	for _, pack := range current.ListPacks() {
		if last := lastVersions[pack.Name]; last == nil || last.header.ContentID() != pack.Manifest.ContentID() {
			lostVersions = append(lostVersions, pack.Manifest.Version)
		}
	}
	return versions, lostVersions, err
}

func newPackVersion(record packRecord, table *manifest.Table) *packVersion {
	version := &packVersion{packName: record.PackName, header: record.Header, published: record.getFirstPublished(record.Header.Published), table: table}
	for index, file := range table.Files {
		version.files = append(version.files, &versionFile{
			File:         manifest.File{Path: path.Join(record.PackName, file.Path), Size: file.Size, Digest: file.Digest},
			publicDigest: file.PublicDigest(), sharedSize: table.MeasureSharedSize(record.Header, index),
		})
		if index < len(record.Originals) {
			version.files[index].original = record.Originals[index]
		}
	}
	return version
}

// linkPredecessors takes the pack's previous version, or nil.
func (v *packVersion) linkPredecessors(previous *packVersion) {
	if previous == nil {
		return
	}
	for index, formerIndex := range v.table.MatchFiles(previous.table) {
		if file := v.files[index]; formerIndex >= 0 && (file.Path == previous.files[formerIndex].Path || file.HasSameDigest(previous.files[formerIndex].File)) {
			file.predecessor = previous.files[formerIndex]
			file.predecessor.successorVersion = v.header.Version
		}
	}
	for index, former := range previous.table.Files {
		if !former.HasSameDigest(findFileAt(v.table, former.Path)) {
			v.departed = append(v.departed, previous.files[index])
		}
	}
}

// iterateFiles yields the files of each of versions.
func iterateFiles(versions []*packVersion) iter.Seq[*versionFile] {
	return func(yield func(*versionFile) bool) {
		for _, version := range versions {
			for _, file := range version.files {
				if !yield(file) {
					return
				}
			}
		}
	}
}

// listLastFiles returns the files of each pack's last one of versions.
func listLastFiles(versions []*packVersion) (files []*versionFile) {
	isListed := map[string]bool{}
	for _, version := range slices.Backward(versions) {
		if !isListed[version.packName] {
			files, isListed[version.packName] = append(files, version.files...), true
		}
	}
	return files
}
