package store

import (
	"cmp"
	"slices"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// saveStamps stores the edits.Stamp of ascending finished files, if it has changed.
func (p *pack) saveStamps(files []int) error {
	files = slices.DeleteFunc(slices.Clone(files), func(index int) bool { return p.files[index].stamp.MatchesInfo(p.files[index].info) })
	if len(files) == 0 {
		return nil
	}
	readErr := cmp.Or(mapFiles(p, files, p.updateStamp)...)
	return cmp.Or(edits.WriteStamps(p.Version, files, func(index int) edits.Stamp { return p.files[index].stamp }), readErr)
}

// noteHashedChecksum takes the data of an extent that is being hashed. If that is a whole file, updateStamp need not read
// it again. Wrong data needs no handling, because its file is hashed again. Calls for different pieces may be concurrent.
func (p *pack) noteHashedChecksum(extent manifest.Extent, data []byte) {
	file := &p.Table.Files[extent.FileIndex]
	if isWholePlaintext := int64(len(data)) == file.Size && file.Encryption == nil; isWholePlaintext && p.isHashing(extent.FileIndex) {
		p.files[extent.FileIndex].hashedChecksum, p.files[extent.FileIndex].hasHashedChecksum = edits.ComputeWholeChecksum(data), true
	}
}

// updateStamp sets the edits.Stamp of a finished file from its info. Calls for different files may be concurrent.
func (p *pack) updateStamp(fileIndex int) (err error) {
	file, hashed := &p.files[fileIndex], p.hashedFiles[p.Table.Files[fileIndex].Path]
	if file.hasHashedChecksum {
		file.stamp = edits.NewStamp(file.info, file.hashedChecksum)
		return nil
	}
	checksum := hashed.EdgeChecksum
	if !hashed.MatchesInfo(file.info) || hashed.edges != edits.FindEdges(p.GetFile(fileIndex)) {
		checksum, err = edits.ComputeEdgeChecksum(p.GetFile(fileIndex))
	}
	switch {
	case fileio.IsDataLoss(err) || disk.IsMediumError(err) || !p.isUnchanged(fileIndex):
		return nil // The next scan or scrub finds the change.
	case err != nil && !disk.IsInaccessible(err): // A locked file gets a wrong checksum, after which its piece hashes are used instead.
		return err
	}
	file.stamp = edits.NewStamp(file.info, checksum)
	return nil
}

func (p *pack) writeStamp(fileIndex int, stamp edits.Stamp) error {
	p.files[fileIndex].stamp = stamp
	return edits.WriteStamp(p.Version, fileIndex, stamp)
}
