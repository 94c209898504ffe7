package packhistory

import (
	"path"
	"slices"

	"pollen/internal/operator"
	"pollen/internal/protocol/manifest"
)

// Files says where some contents have been published.
type Files struct {
	PackNames []string
	// Paths has their ascending paths in the output directory. A file under an embargo has only its pack's directory.
	Paths []string
}

// FindFiles searches every version for files with one of the ascending digests. It returns
// the zero value if a version has no readable record, so that any pack may have one.
func FindFiles(directory *operator.Directory, digests []manifest.Digest) (found Files) {
	for version := range directory.Catalog().NewestVersion() {
		record, table, err := readTable(directory, version+1)
		if err != nil {
			return Files{}
		}
		for _, file := range table.Files {
			isListed := file.IsListedIn(digests)
			if mayBeListed := isListed || file.Digest == 0 && file.Size > 0; mayBeListed && !slices.Contains(found.PackNames, record.PackName) {
				found.PackNames = append(found.PackNames, record.PackName)
			}
			if isListed && file.IsEmbargoed() {
				found.Paths = append(found.Paths, path.Join(record.PackName, "(under embargo)"))
			} else if isListed {
				found.Paths = append(found.Paths, path.Join(record.PackName, file.Path))
			}
		}
	}
	slices.Sort(found.Paths)
	found.Paths = slices.Compact(found.Paths)
	return found
}
