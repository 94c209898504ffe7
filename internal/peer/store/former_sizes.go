package store

import (
	"path"
	"slices"

	"pollen/internal/protocol/manifest"
)

// A move records the sizes of the files that stay in its source, without reading them. A takedown of one of
// those sizes is confirmed only after a search of that directory, or the member's declaration that it is deleted.

// listOwnFileSizes returns the ascending sizes of the member's own files, except those in the directories of output.
// It omits what it cannot list, which a search names.
func (l location) listOwnFileSizes(output location) (sizes []int64) {
	written, _ := l.readWrittenList() // After an error every file counts.
	for directories := []string{"."}; len(directories) > 0; directories = directories[1:] {
		names, _ := l.ListDirectory(l.getOutputPath(directories[0]))
		for _, name := range names {
			tablePath := path.Join(directories[0], name)
			absolutePath := l.getOutputPath(tablePath)
			entry, isListed := written.findEntry(tablePath)
			switch info, err := l.Lstat(absolutePath); {
			case err != nil || tablePath == DefaultStateName || manifest.IsSystemPath(tablePath):
			case isListed && entry.Size == info.Size: // a leftover
			case info.Type.IsRegular() && info.Size > 0:
				sizes = append(sizes, info.Size)
			case info.Type.IsDir() && absolutePath != output.stateDirectory && !output.isOutputDirectory(absolutePath):
				directories = append(directories, tablePath)
			}
		}
	}
	return sortUnique(sizes)
}

// listUnsearchedDigests returns those of takedowns that a file of the directory may have, and that no search has ruled out.
func (o formerOutput) listUnsearchedDigests(takedowns Takedowns) []manifest.Digest {
	if len(o.FileSizes) == 0 || len(takedowns.Sizes) > 0 && !slices.ContainsFunc(takedowns.Sizes, o.hasFileSize) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(takedowns.Digests), func(digest manifest.Digest) bool { return slices.Contains(o.SearchedDigests, digest) })
}

func (o formerOutput) hasFileSize(size int64) bool {
	_, exists := slices.BinarySearch(o.FileSizes, size)
	return exists
}

// hasUnsearchedFile reports whether former awaits a search, and has a file of a size that the move left. That tells it from
// a mount point without a sentinel, which would keep a hidden directory in every former one that has any file.
func (s *copySearch) hasUnsearchedFile(former formerOutput) bool {
	return len(former.listUnsearchedDigests(s.takedowns)) > 0 &&
		slices.ContainsFunc(s.output.selectOutput(former.Directory).listOwnFileSizes(s.output), former.hasFileSize)
}
