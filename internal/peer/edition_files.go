package peer

import (
	"slices"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/selection"
	"pollen/internal/protocol/wire"
)

// editionRevision has the values of a full pack and of its edition that change together with their files.
type editionRevision struct {
	packs [2]struct {
		version                                     uint64
		state                                       wire.MemberState
		finishedCount, skippedCount, embargoedCount int
		selection                                   *selection.Selection
	}
	isStale bool
	limit   editionLimit
}

// compareEdition updates plan and the edition's derived preferences from the files of full and of its edition, if they have changed.
func (p *Peer) compareEdition(full packProgress, plan *editionPlan, limit editionLimit) {
	listings := p.ListPacks()
	editionIndex := slices.IndexFunc(listings, func(listing PackListing) bool { return listing.Name == full.edition.Name })
	if editionIndex < 0 {
		return
	}
	small := listings[editionIndex]
	revision := editionRevision{isStale: small.IsStaleEdition, limit: limit}
	for index, pack := range []packProgress{full, *full.edition} {
		entry := &revision.packs[index]
		entry.version, entry.state, entry.selection = pack.Manifest.Version, pack.State, listings[editionIndex+1-index].Selection
		entry.finishedCount, entry.skippedCount, entry.embargoedCount = pack.FinishedFileCount, pack.SkippedFileCount, pack.EmbargoedFileCount
	}
	if revision == plan.compared && !plan.hasReplacedFiles && !plan.hasPlayedFiles {
		return
	}
	files, originals := small.ListFiles(), listings[editionIndex+1].ListFiles()
	hasListings := len(files) > 0 && len(originals) > 0
	if small.LinkOriginals(files, originals); small.IsStaleEdition {
		originals = nil
	}
	var comparison fileComparison
	compare := func(present map[string]selection.Preference) map[string]selection.Preference {
		comparison = compareFiles(files, originals, present, p.Playback().IsInUse)
		if limit.isLimited && small.Selection != nil {
			limit.restrictFiles(comparison.preferences, small.Manifest, small.Selection.Files, files, p.Playback().IsInUse)
		}
		return comparison.preferences
	}
	var err error
	if small.Selection != nil && len(files) > 0 {
		location := layout.Location{FS: p.config.Host.FS(), StateDirectory: p.config.StateDirectory, PackName: small.Name}
		err = selection.UpdateDerivedPreferences(location, small.Selection.Files, compare)
	} else {
		compare(nil)
	}
	plan.isHeld, plan.hasReplacedFiles, plan.hasPlayedFiles = full.edition.hasSelectedFiles() && comparison.isHeld, comparison.hasReplacedFiles, comparison.hasPlayedFiles
	if full.edition.State == wire.StateVerifying { // It also removes files in that state.
		plan.isHeld = full.editionPlan.isHeld && comparison.isHeld
	}
	if err == nil && hasListings {
		plan.compared = revision
	}
}

// fileComparison is the result of compareFiles.
type fileComparison struct {
	isHeld, hasReplacedFiles, hasPlayedFiles bool
	// preferences has the derived preference of each small file that is not to be fetched, by path.
	preferences map[string]selection.Preference
}

// compareFiles derives the preferences of files, those of an edition, from the present state of originals. A small
// file is removed once its original is ready, and skipped while it is unfinished and the member does not want its
// original. Without originals, each file keeps its entry in present.
func compareFiles(files, originals []inventory.FileProgress, present map[string]selection.Preference, isInUse func(path string) bool) fileComparison {
	files = slices.DeleteFunc(slices.Clone(files), func(file inventory.FileProgress) bool { return file.IsTakenDown })
	result, byPath := fileComparison{isHeld: len(files) > 0, preferences: map[string]selection.Preference{}}, map[string]inventory.FileProgress{}
	for _, file := range originals {
		byPath[file.Path] = file
	}
	for _, file := range files {
		original, isKnown := byPath[file.Original]
		isPreloaded := file.IsEmbargoed && file.HeldBytes == file.Size
		result.isHeld = result.isHeld && (file.IsReady || isPreloaded || original.IsReady)
		switch {
		case original.IsReady && file.Preference != selection.PreferRemove && isInUse(file.Path):
			result.hasPlayedFiles = true
		case (len(originals) == 0 || original.IsTakenDown) && present[file.Path] != "":
			result.preferences[file.Path] = present[file.Path]
		case !isKnown || original.IsTakenDown:
		case original.IsReady:
			result.preferences[file.Path], result.hasReplacedFiles = selection.PreferRemove, result.hasReplacedFiles || file.IsReady
		case original.Preference.IsSkipped() && !file.IsReady:
			result.preferences[file.Path] = selection.PreferSkip
		}
	}
	return result
}
