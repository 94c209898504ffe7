package former

import (
	"path"
	"slices"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/ownership"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/manifest"
)

// A move records the sizes of the files that stay in its source, without reading them. A takedown of one of
// those sizes is confirmed only after a search of that directory, or the member's declaration that it is deleted.

// ListOwnFileSizes returns the ascending sizes of the member's own files, except those in the directories of output.
// It omits what it cannot list, which a search names.
func ListOwnFileSizes(l layout.Location, output layout.Location) (sizes []int64) {
	written, _ := ownership.ReadWrittenList(l) // After an error every file counts.
	for directories := []string{"."}; len(directories) > 0; directories = directories[1:] {
		names, _ := l.ListDirectory(l.GetOutputPath(directories[0]))
		for _, name := range names {
			tablePath := path.Join(directories[0], name)
			absolutePath := l.GetOutputPath(tablePath)
			entry, isListed := written.FindEntry(tablePath)
			switch info, err := l.Lstat(absolutePath); {
			case err != nil || tablePath == layout.DefaultStateName || manifest.IsSystemPath(tablePath):
			case isListed && entry.Size == info.Size: // a leftover
			case info.Type.IsRegular() && info.Size > 0:
				sizes = append(sizes, info.Size)
			case info.Type.IsDir() && absolutePath != output.StateDirectory && !output.IsOutputDirectory(absolutePath):
				directories = append(directories, tablePath)
			}
		}
	}
	return sorted.Unique(sizes)
}

// ListUnsearchedDigests returns those of takedowns that a file of the directory may have, and that no search has ruled out.
func (o Output) ListUnsearchedDigests(takedowns takedown.Set) []manifest.Digest {
	if len(o.FileSizes) == 0 || len(takedowns.Sizes) > 0 && !slices.ContainsFunc(takedowns.Sizes, o.HasFileSize) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(takedowns.Digests), func(digest manifest.Digest) bool { return slices.Contains(o.SearchedDigests, digest) })
}

// HasFileSize reports whether the move left a file of size bytes.
func (o Output) HasFileSize(size int64) bool {
	_, exists := slices.BinarySearch(o.FileSizes, size)
	return exists
}
