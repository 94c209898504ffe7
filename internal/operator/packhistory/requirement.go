package packhistory

import (
	"slices"

	"pollen/internal/operator"
	"pollen/internal/protocol/manifest"
)

// Requirement is what a member needs of one version of a pack, once some files are taken down.
type Requirement struct {
	// Bytes is the size of the files that are not taken down. HasTakedown is set if any other file exists.
	Bytes       int64
	HasTakedown bool
	// SufficientVersions has the earlier versions of the pack, ascending, that have each of those files at the same path.
	SufficientVersions []uint64
	// PackBytes has the size of the version and of each earlier one, by its content ID.
	PackBytes map[uint64]int64
}

// FindRequirement describes version without the files of the ascending takenDown. It ignores an earlier version whose record is lost.
func FindRequirement(directory *operator.Directory, version uint64, takenDown []manifest.Digest) (*Requirement, error) {
	record, table, err := readTable(directory, version)
	if err != nil {
		return nil, err
	}
	required := slices.DeleteFunc(slices.Clone(table.Files), func(file manifest.File) bool { return file.IsListedIn(takenDown) })
	requirement := &Requirement{HasTakedown: len(required) < len(table.Files), PackBytes: map[uint64]int64{record.Header.ContentID(): record.Header.TotalSize}}
	for _, file := range required {
		requirement.Bytes += file.Size
	}
	for earlier := uint64(1); earlier < version; earlier++ {
		earlierRecord, earlierTable, err := readTable(directory, earlier)
		if err != nil || earlierRecord.PackName != record.PackName {
			continue
		}
		requirement.PackBytes[earlierRecord.Header.ContentID()] = earlierRecord.Header.TotalSize
		isMissing := func(file manifest.File) bool { return !file.HasSameDigest(FindFileAt(earlierTable, file.Path)) }
		if !slices.ContainsFunc(required, isMissing) {
			requirement.SufficientVersions = append(requirement.SufficientVersions, earlier)
		}
	}
	return requirement, nil
}

func readTable(directory *operator.Directory, version uint64) (operator.PackRecord, *manifest.Table, error) {
	record, err := directory.ReadPackRecord(version)
	if err != nil {
		return record, nil, err
	}
	table, err := manifest.DecodeTable(record.Header, record.Table)
	return record, table, err
}
