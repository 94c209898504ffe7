package operator

import (
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// maxEmbargoDigestCount limits catalog.Embargo.Digests of all embargoes together to about 4.5 KiB.
const maxEmbargoDigestCount = 512

// recordEmbargoDigests adds the encrypted files of source to their embargoes, unless next already has that version. An embargo whose
// list is unknown gets none, and one loses it if it would exceed maxEmbargoDigestCount. Unreleased embargoes take precedence.
func recordEmbargoDigests(next *catalog.Catalog, embargoes embargoList, source *manifest.Source) {
	if _, isUnchanged := next.FindContent(source.Header().ContentID()); isUnchanged {
		return
	}
	next.Embargoes = slices.Clone(next.Embargoes)
	remainingCount := maxEmbargoDigestCount
	var unreleased, released embargoList
	for _, planned := range slices.SortedFunc(slices.Values(embargoes), func(left, right *plannedEmbargo) int { return left.number - right.number }) {
		if planned.isReleased {
			released = append(released, planned)
		} else {
			unreleased = append(unreleased, planned)
		}
	}
	for _, planned := range slices.Concat(unreleased, released) {
		digests := slices.Clone(planned.Digests)
		for _, file := range source.Table().Files {
			if planned.encrypts(file) {
				digests = append(digests, file.PublicDigest())
			}
		}
		digests = slices.Compact(slices.Sorted(slices.Values(digests)))
		if planned.Digests == nil && !planned.isNew || len(digests) > remainingCount {
			digests = nil
		}
		next.Embargoes[planned.number-1].Digests = digests
		remainingCount -= len(digests)
	}
}

// omitEmbargoDigests makes room in a catalog that would exceed catalog.MaxSize.
func omitEmbargoDigests(next *catalog.Catalog) {
	next.Embargoes = slices.Clone(next.Embargoes)
	for index := range next.Embargoes {
		next.Embargoes[index].Digests = nil
	}
}
