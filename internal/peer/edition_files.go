package peer

import (
	"errors"
	"slices"
	"strings"

	"pollen/internal/peer/store"
	"pollen/internal/protocol/wire"
)

// editionRevision has the values of a full pack and of its edition that change together with their files.
type editionRevision [2]struct {
	version                                     uint64
	state                                       wire.MemberState
	finishedCount, skippedCount, embargoedCount int
}

// compareEdition updates plan from the files of full and of its edition, if they have changed. It removes each small
// file whose original is ready or removed, and skips each whose original is skipped.
func (p *Peer) compareEdition(full packProgress, plan *editionPlan) {
	var revision editionRevision
	for index, pack := range []packProgress{full, *full.edition} {
		entry := &revision[index]
		entry.version, entry.state = pack.Manifest.Version, pack.State
		entry.finishedCount, entry.skippedCount, entry.embargoedCount = pack.FinishedFileCount, pack.SkippedFileCount, pack.EmbargoedFileCount
	}
	if revision == plan.compared && !plan.hasReplacedFiles && !plan.hasPlayedFiles {
		return
	}
	files, err := p.ListFiles()
	comparison := compareFiles(files, full.edition.Name, p.Playback().IsInUse)
	for preference, paths := range comparison.changes {
		err = errors.Join(err, store.SetDerivedPreference(p.config.Host.FS(), p.config.StateDirectory, preference, paths...))
	}
	plan.isHeld, plan.hasReplacedFiles, plan.hasPlayedFiles = full.edition.hasSelectedFiles() && comparison.isHeld, comparison.hasReplacedFiles, comparison.hasPlayedFiles
	if full.edition.State == wire.StateVerifying { // It also removes files in that state.
		plan.isHeld = full.editionPlan.isHeld && comparison.isHeld
	}
	if err == nil {
		plan.compared = revision
	}
}

// fileComparison is the result of compareFiles.
type fileComparison struct {
	isHeld, hasReplacedFiles, hasPlayedFiles bool
	// changes has the paths that need each preference.
	changes map[store.Preference][]string
}

// compareFiles takes the files of all packs. It never undoes a preference, because the member may have set it.
func compareFiles(files []store.FileProgress, editionName string, isInUse func(path string) bool) fileComparison {
	isInEdition := func(file store.FileProgress) bool {
		return strings.HasPrefix(file.Path, editionName+"/") && !file.IsTakenDown
	}
	result, byPath := fileComparison{isHeld: slices.ContainsFunc(files, isInEdition), changes: map[store.Preference][]string{}}, map[string]store.FileProgress{}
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
		if original.IsReady && file.Preference != store.PreferRemove && isInUse(file.Path) {
			result.hasPlayedFiles = true
			continue
		}
		result.hasReplacedFiles = result.hasReplacedFiles || file.IsReady && original.IsReady
		switch {
		case file.Preference == store.PreferRemove || original.IsTakenDown:
		case original.IsReady || original.Preference == store.PreferRemove:
			result.changes[store.PreferRemove] = append(result.changes[store.PreferRemove], file.Path)
		case original.Preference == store.PreferSkip && file.Preference != store.PreferSkip && !file.IsReady:
			result.changes[store.PreferSkip] = append(result.changes[store.PreferSkip], file.Path)
		}
	}
	return result
}
