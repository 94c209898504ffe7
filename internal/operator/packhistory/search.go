package packhistory

import (
	"slices"

	"pollen/internal/operator"
	"pollen/internal/protocol/manifest"
)

// ListPacksWithFiles returns the names of the packs of which any version has a file with one of the
// ascending digests. It returns nil if a version has no readable record, so that any pack may have one.
func ListPacksWithFiles(directory *operator.Directory, digests []manifest.Digest) (names []string) {
	for version := range directory.Catalog().NewestVersion() {
		record, table, err := readTable(directory, version+1)
		if err != nil {
			return nil
		}
		mayBeListed := func(file manifest.File) bool { return file.Digest == 0 && file.Size > 0 || file.IsListedIn(digests) }
		if !slices.Contains(names, record.PackName) && slices.ContainsFunc(table.Files, mayBeListed) {
			names = append(names, record.PackName)
		}
	}
	return names
}
