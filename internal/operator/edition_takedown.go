package operator

import (
	"fmt"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// addEditionFiles adds to listed each file of an edition, in any of versions, that stands for the contents of a listed file.
// It instead returns those whose original is spared.
func addEditionFiles(listed map[*versionFile]bool, versions []*packVersion, isSpared map[manifest.Digest]bool) (spared []*versionFile) {
	isListed := map[manifest.Digest]bool{}
	for file := range listed {
		isListed[file.Digest] = isListed[file.Digest] || file.original == 0
	}
	for file := range iterateFiles(versions) {
		switch {
		case file.original == 0 || !isListed[file.original]:
		case isSpared[file.original]:
			spared = append(spared, file)
		default:
			listed[file] = true
		}
	}
	return spared
}

// recoverEditions follows a recovery, which may have joined a takedown with an edition that it did not know. It adds
// the recorded files that stand for the takedown's, and returns notes for the operator.
func (d *Directory) recoverEditions() (notes []string) {
	if !slices.ContainsFunc(d.Catalog().Packs, catalog.Pack.IsEdition) {
		return nil
	}
	err := d.update(func(t *transaction) error {
		keys := deriveEmbargoKeys(t.authority, t.Catalog)
		versions, _, _ := d.loadPackVersions(keys, t.Catalog)   // A takedown that missed a lost version has MayLackFiles.
		filesByOriginal := map[manifest.Digest][]*versionFile{} // by each digest that a table can have for the original
		for file := range iterateFiles(versions) {
			if file.original == 0 {
				continue
			}
			for _, digest := range listPublicDigests(file.original, keys) {
				filesByOriginal[digest] = append(filesByOriginal[digest], file)
			}
		}
		t.Catalog.Takedowns = slices.Clone(t.Catalog.Takedowns)
		for index, takedown := range t.Catalog.Takedowns {
			added := map[manifest.Digest]int64{}
			for _, digest := range takedown.Digests {
				for _, file := range filesByOriginal[digest] {
					added[file.publicDigest] = file.Size
				}
			}
			if len(added) > 0 {
				t.Catalog.Takedowns[index] = amendDigests(takedown, added, func(manifest.Digest) bool { return false })
			}
		}
		return checkTakedownLimits(t.Catalog.Takedowns)
	})
	if err != nil {
		notes = append(notes, fmt.Sprintf("the takedowns may lack files of an edition; repeat each with its paths: %v", err))
	}
	for _, pack := range d.Catalog().Packs {
		if d.Catalog().IsSuspended(pack) {
			notes = append(notes, DescribeSuspension(pack))
		}
	}
	return notes
}

// listPublicDigests returns each digest that a table can have for the contents with digest.
func listPublicDigests(digest manifest.Digest, keys embargo.KeySet) []manifest.Digest {
	digests := []manifest.Digest{digest}
	for _, key := range keys.Keys() {
		digests = append(digests, digest.Conceal(key))
	}
	return digests
}
