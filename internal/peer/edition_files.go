package peer

import (
	"errors"
	"slices"
	"strings"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/selection"
	"pollen/internal/protocol/wire"
)

// editionRevision has the values of a full pack and of its edition that change together with their files.
type editionRevision [2]struct {
	version                                     uint64
	state                                       wire.MemberState
	finishedCount, skippedCount, embargoedCount int
	isStale                                     bool
}

// compareEdition updates plan from the files of full and of its edition, if they have changed. It removes each small
// file whose original is ready or removed, and skips each whose original is skipped.
func (p *Peer) compareEdition(full packProgress, plan *editionPlan) {
	listings := p.ListPacks()
	editionIndex := slices.IndexFunc(listings, func(listing PackListing) bool { return listing.Name == full.edition.Name })
	if editionIndex < 0 {
		return
	}
	small, revision := listings[editionIndex], editionRevision{}
	for index, pack := range []packProgress{full, *full.edition} {
		entry := &revision[index]
		entry.version, entry.state, entry.isStale = pack.Manifest.Version, pack.State, small.IsStaleEdition
		entry.finishedCount, entry.skippedCount, entry.embargoedCount = pack.FinishedFileCount, pack.SkippedFileCount, pack.EmbargoedFileCount
	}
	if revision == plan.compared && !plan.hasReplacedFiles && !plan.hasPlayedFiles {
		return
	}
	files, originals := small.ListFiles(), listings[editionIndex+1].ListFiles()
	small.LinkOriginals(files, originals)
	comparison := compareFiles(slices.Concat(files, originals), small.Name, p.Playback().IsInUse)
	var err error
	for preference, paths := range comparison.changes {
		err = errors.Join(err, selection.SetDerivedPreference(p.config.Host.FS(), p.config.StateDirectory, preference, paths...))
	}
	plan.isHeld, plan.hasReplacedFiles, plan.hasPlayedFiles = full.edition.hasSelectedFiles() && comparison.isHeld, comparison.hasReplacedFiles, comparison.hasPlayedFiles
	if full.edition.State == wire.StateVerifying { // It also removes files in that state.
		plan.isHeld = full.editionPlan.isHeld && comparison.isHeld
	}
	if err == nil && len(files) > 0 && len(originals) > 0 {
		plan.compared = revision
	}
}

// fileComparison is the result of compareFiles.
type fileComparison struct {
	isHeld, hasReplacedFiles, hasPlayedFiles bool
	// changes has the paths that need each preference.
	changes map[selection.Preference][]string
}

// compareFiles takes the files of all packs. It never undoes a preference, because the member may have set it.
func compareFiles(files []inventory.FileProgress, editionName string, isInUse func(path string) bool) fileComparison {
	isInEdition := func(file inventory.FileProgress) bool {
		return strings.HasPrefix(file.Path, editionName+"/") && !file.IsTakenDown
	}
	result, byPath := fileComparison{isHeld: slices.ContainsFunc(files, isInEdition), changes: map[selection.Preference][]string{}}, map[string]inventory.FileProgress{}
	for _, file := range files {
		byPath[file.Path] = file
	}
	for _, file := range files {
		if !isInEdition(file) {
			continue
		}
		original := byPath[file.Original]
		isPreloaded := file.IsEmbargoed && file.HeldBytes == file.Size
		result.isHeld = result.isHeld && (file.IsReady || isPreloaded || original.IsReady)
		if original.IsReady && file.Preference != selection.PreferRemove && isInUse(file.Path) {
			result.hasPlayedFiles = true
			continue
		}
		result.hasReplacedFiles = result.hasReplacedFiles || file.IsReady && original.IsReady
		switch {
		case file.Preference == selection.PreferRemove || original.IsTakenDown:
		case original.IsReady || original.Preference == selection.PreferRemove:
			result.changes[selection.PreferRemove] = append(result.changes[selection.PreferRemove], file.Path)
		case original.Preference == selection.PreferSkip && file.Preference != selection.PreferSkip && !file.IsReady:
			result.changes[selection.PreferSkip] = append(result.changes[selection.PreferSkip], file.Path)
		}
	}
	return result
}
