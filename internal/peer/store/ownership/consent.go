package ownership

import (
	"cmp"
	"maps"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
)

// MaxRulesFileSize limits the file at layout.Location.GetRulesPath.
const MaxRulesFileSize = 64 << 20

// RemovalConsent lists the own files that the member has asked Pollen to remove. It is part of the rules file, so it
// begins and ends atomically with the rule of that removal.
type RemovalConsent struct {
	Paths []string `json:"consent_paths,omitempty"` // ascending table paths
}

// omitEntriesWithoutConsent reads the rules of a pack only if one of its entries has NeedsConsent.
func (w WrittenList) omitEntriesWithoutConsent(l layout.Location) (err error) {
	consentByPack := map[string]RemovalConsent{}
	maps.DeleteFunc(w, func(_ string, entry WrittenFile) bool {
		if !entry.NeedsConsent {
			return false
		}
		consent, isLoaded := consentByPack[entry.PackName]
		if !isLoaded {
			_, readErr := fileio.LoadJSON(l.FS, l.SelectPack(entry.PackName).GetRulesPath(), MaxRulesFileSize, &consent)
			consentByPack[entry.PackName], err = consent, cmp.Or(err, readErr)
		}
		_, hasConsent := slices.BinarySearch(consent.Paths, entry.Path)
		return !hasConsent
	})
	return err
}
