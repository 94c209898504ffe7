// Package packhistory reads every published version of the packs from the change log, and follows each file from one version to the next.
package packhistory

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"path"
	"slices"
	"time"

	"pollen/internal/operator"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// Version has the files of one published version.
type Version struct {
	PackName       string
	Header         manifest.Header
	FirstPublished time.Time
	Table          *manifest.Table
	Files          []*File // by index in Table.Files
	// Departed has the files of the pack's previous version whose contents have left their path.
	Departed []*File
}

// File is a file in one version.
type File struct {
	// File has the path in a member's output directory, the size and the digest of the plaintext.
	manifest.File
	PublicDigest manifest.Digest
	SharedSize   int64
	// Original is the digest of the plaintext that a file of an edition stands for. It is zero in any other pack.
	Original manifest.Digest
	// Predecessor is the file with its contents, or else its path, in the pack's previous version, or nil.
	Predecessor *File
	// SuccessorVersion is the version in which a file has it as predecessor, or 0.
	SuccessorVersion uint64
}

// Load reads every version that has a record, in ascending order, with added in place of the stored one. It leaves
// out those that are damaged, and returns their errors with the rest. lostVersions are the versions of current that it has not read.
func Load(directory *operator.Directory, keys embargo.KeySet, current *catalog.Catalog, added ...operator.PackRecord) (versions []*Version, lostVersions []uint64, err error) {
	records := map[uint64]operator.PackRecord{}
	for _, number := range directory.State().ListPackVersions() {
		if number <= directory.Catalog().NewestVersion() { // An interrupted command never signed a later one.
			record, readErr := directory.ReadPackRecord(number)
			if err = errors.Join(err, readErr); readErr == nil {
				records[number] = record
			}
		}
	}
	for _, record := range added {
		records[record.Header.Version] = record
	}
	lastVersions := map[string]*Version{}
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
		if last := lastVersions[pack.Name]; last == nil || last.Header.ContentID() != pack.Manifest.ContentID() {
			lostVersions = append(lostVersions, pack.Manifest.Version)
		}
	}
	return versions, lostVersions, err
}

func newPackVersion(record operator.PackRecord, table *manifest.Table) *Version {
	version := &Version{PackName: record.PackName, Header: record.Header, FirstPublished: record.GetFirstPublished(record.Header.Published), Table: table}
	for index, file := range table.Files {
		version.Files = append(version.Files, &File{
			File:         manifest.File{Path: path.Join(record.PackName, file.Path), Size: file.Size, Digest: file.Digest},
			PublicDigest: file.PublicDigest(), SharedSize: table.MeasureSharedSize(record.Header, index),
		})
		if index < len(record.Originals) {
			version.Files[index].Original = record.Originals[index]
		}
	}
	return version
}

// linkPredecessors sets Departed and each file's Predecessor from the pack's previous version, which may be nil.
func (v *Version) linkPredecessors(previous *Version) {
	if previous == nil {
		return
	}
	for index, formerIndex := range v.Table.MatchFiles(previous.Table) {
		if file := v.Files[index]; formerIndex >= 0 && (file.Path == previous.Files[formerIndex].Path || file.HasSameDigest(previous.Files[formerIndex].File)) {
			file.Predecessor = previous.Files[formerIndex]
			file.Predecessor.SuccessorVersion = v.Header.Version
		}
	}
	for index, former := range previous.Table.Files {
		if !former.HasSameDigest(FindFileAt(v.Table, former.Path)) {
			v.Departed = append(v.Departed, previous.Files[index])
		}
	}
}

// IterateFiles yields the files of each of versions.
func IterateFiles(versions []*Version) iter.Seq[*File] {
	return func(yield func(*File) bool) {
		for _, version := range versions {
			for _, file := range version.Files {
				if !yield(file) {
					return
				}
			}
		}
	}
}

// ListLastFiles returns the files of each pack's last one of versions.
func ListLastFiles(versions []*Version) (files []*File) {
	isListed := map[string]bool{}
	for _, version := range slices.Backward(versions) {
		if !isListed[version.PackName] {
			files, isListed[version.PackName] = append(files, version.Files...), true
		}
	}
	return files
}

// FindFileAt returns the file of table at filePath, or the zero File.
func FindFileAt(table *manifest.Table, filePath string) manifest.File {
	if index, exists := table.FindPath(filePath); exists {
		return table.Files[index]
	}
	return manifest.File{}
}
