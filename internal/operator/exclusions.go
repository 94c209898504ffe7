package operator

import (
	"fmt"
	"slices"
	"strings"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
)

// omittedExclusions replaces catalog.Catalog.SealedExclusions in a catalog that would exceed catalog.MaxSize.
const omittedExclusions = "\x00"

func omitExclusions(next *catalog.Catalog) {
	if next.SealedExclusions != nil {
		next.SealedExclusions = []byte(omittedExclusions)
	}
}

// HasOmittedExclusions reports whether the last publication of signed had exclude patterns that a recovery cannot restore.
func HasOmittedExclusions(signed *catalog.Catalog) bool {
	return string(signed.SealedExclusions) == omittedExclusions
}

// sealExclusions returns the value of catalog.Catalog.SealedExclusions. A pattern may name a secret, and every member reads the catalog.
func sealExclusions(authority *identity.Authority, patterns []string) []byte {
	if len(patterns) == 0 {
		return nil
	}
	return embargo.Key(authority.DeriveExclusionKey()).Seal(embargo.PadText(strings.Join(patterns, "\x00")))
}

// listLostExclusions returns the patterns that pollen.toml lacks, of those of known that the directory has missed.
func (d *Directory) listLostExclusions(authority *identity.Authority, known []*catalog.Catalog) (lost []string, err error) {
	own := d.stored.Load()
	for _, other := range known {
		if other.SealedExclusions == nil || HasOmittedExclusions(other) || own.IsSame(other) || own.Supersedes(other) {
			continue
		}
		padded, err := embargo.Key(authority.DeriveExclusionKey()).Open(other.SealedExclusions)
		if err != nil {
			return nil, fmt.Errorf("decrypt the exclude patterns of catalog %d: %w", other.Sequence, err)
		}
		for pattern := range strings.SplitSeq(embargo.UnpadText(padded), "\x00") {
			if !slices.Contains(d.Config.Exclude, pattern) && !slices.Contains(lost, pattern) {
				lost = append(lost, pattern)
			}
		}
	}
	return lost, nil
}
