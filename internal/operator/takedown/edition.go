package takedown

import (
	"slices"

	"pollen/internal/operator"
	"pollen/internal/operator/packhistory"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// addEditionFiles adds to listed each file of an edition, in any of versions, that stands for the contents of a listed file.
// It instead returns those whose original is spared.
func addEditionFiles(listed map[*packhistory.File]bool, versions []*packhistory.Version, isSpared map[manifest.Digest]bool) (spared []*packhistory.File) {
	isListed := map[manifest.Digest]bool{}
	for file := range listed {
		isListed[file.Digest] = isListed[file.Digest] || file.Original == 0
	}
	for file := range packhistory.IterateFiles(versions) {
		switch {
		case file.Original == 0 || !isListed[file.Original]:
		case isSpared[file.Original]:
			spared = append(spared, file)
		default:
			listed[file] = true
		}
	}
	return spared
}

// ExtendToEditions adds to each takedown the files of editions that stand for its files. A recovery needs
// it, because it may join a takedown with an edition that was published without knowledge of it.
func ExtendToEditions(directory *operator.Directory) error {
	return directory.Update(func(t *operator.Transaction) error {
		keys := operator.DeriveEmbargoKeys(t.Authority, t.Catalog)
		versions, _, _ := packhistory.Load(directory, keys, t.Catalog) // A takedown that missed a lost version has MayLackFiles.
		filesByOriginal := map[manifest.Digest][]*packhistory.File{}   // by each digest that a table can have for the original
		for file := range packhistory.IterateFiles(versions) {
			if file.Original == 0 {
				continue
			}
			for _, digest := range listPublicDigests(file.Original, keys) {
				filesByOriginal[digest] = append(filesByOriginal[digest], file)
			}
		}
		t.Catalog.Takedowns = slices.Clone(t.Catalog.Takedowns)
		for index, takedown := range t.Catalog.Takedowns {
			added := map[manifest.Digest]int64{}
			for _, digest := range takedown.Digests {
				for _, file := range filesByOriginal[digest] {
					added[file.PublicDigest] = file.Size
				}
			}
			if len(added) > 0 {
				t.Catalog.Takedowns[index] = amendDigests(takedown, added, func(manifest.Digest) bool { return false })
			}
		}
		return checkTakedownLimits(t.Catalog.Takedowns)
	})
}

// listPublicDigests returns each digest that a table can have for the contents with digest.
func listPublicDigests(digest manifest.Digest, keys embargo.KeySet) []manifest.Digest {
	digests := []manifest.Digest{digest}
	for _, key := range keys.Keys() {
		digests = append(digests, digest.Conceal(key))
	}
	return digests
}
