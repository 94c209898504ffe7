package peer

import (
	"errors"
	"slices"
	"strings"
	"time"

	"pollen/internal/peer/store"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/edition"
	"pollen/internal/protocol/wire"
)

// editionPlan is the part of a full pack's state that concerns its smaller edition. Only planEditions changes it.
type editionPlan struct {
	choice edition.Choice
	// isPreferred means that the edition goes first, and that the full pack follows all others.
	isPreferred bool
	// isHeld means that the member has each file of the edition or its original, except those that are taken down.
	isHeld bool
	// hasReplacedFiles means that a file of the edition is ready although its original is too.
	hasReplacedFiles bool
	// compared is the progress at the last successful compareEdition.
	compared editionRevision
}

// editionRevision has the values of a full pack and of its edition that change together with their files.
type editionRevision [2]struct {
	version                                     uint64
	state                                       wire.MemberState
	finishedCount, skippedCount, embargoedCount int
}

// SetEditionChoice is store.SetEditionChoice, with immediate effect.
func (p *Peer) SetEditionChoice(choice edition.Choice) error {
	defer p.statusChanged.Notify()
	return store.SetEditionChoice(p.config.Host.FS(), p.config.StateDirectory, choice)
}

// findEdition returns the edition of the pack called fullName if current gives it to the member.
func (p *Peer) findEdition(current *catalog.Catalog, fullName string) (catalog.Pack, bool) {
	pack, exists := current.FindEdition(fullName)
	return pack, exists && current.IsInAudience(pack, p.identity.Member())
}

// listStoredEditions returns the names of the editions of current that the member has ever chosen.
func (p *Peer) listStoredEditions(current *catalog.Catalog) (names []string) {
	for _, pack := range current.Packs {
		if pack.IsEdition() && store.HasEdition(p.config.Host.FS(), p.config.StateDirectory, pack.Name) {
			names = append(names, pack.Name)
		}
	}
	return names
}

// listPacksLocked returns the member's packs in current, each after its edition if that is open or in editionNames.
// Any other edition has no store, so it costs the member nothing.
func (p *Peer) listPacksLocked(current *catalog.Catalog, editionNames []string) (packs []catalog.Pack) {
	for _, full := range current.ListPacksOf(p.identity.Member()) {
		if pack, exists := p.findEdition(current, full.Name); exists && (slices.Contains(editionNames, pack.Name) || p.findPackLocked(pack.Name) != nil) {
			packs = append(packs, pack)
		}
		packs = append(packs, full)
	}
	return packs
}

func listEditionNames(packs []*memberPack) (names []string) {
	for _, pack := range packs {
		if pack.isEdition {
			names = append(names, pack.name)
		}
	}
	return names
}

// findPackLocked returns nil unless the pack called name is open.
func (p *Peer) findPackLocked(name string) *memberPack {
	if index := slices.IndexFunc(p.packs, func(pack *memberPack) bool { return pack.name == name }); index >= 0 {
		return p.packs[index]
	}
	return nil
}

// findTurnLocked returns the index in p.packs of the first that satisfies predicate, or -1. It omits an edition that is not preferred.
// The full pack of one that is comes last, so that a member that cannot finish it gets the later packs in time.
func (p *Peer) findTurnLocked(predicate func(*memberPack) bool) int {
	for index, pack := range p.packs {
		isSelected := !pack.editionPlan.isPreferred
		if pack.isEdition {
			isSelected = p.packs[index+1].editionPlan.isPreferred
		}
		if isSelected && predicate(pack) {
			return index
		}
	}
	return slices.IndexFunc(p.packs, func(pack *memberPack) bool { return pack.editionPlan.isPreferred && predicate(pack) })
}

// planEditions decides which of packs, the result of readProgress, follow their edition. Its calls must not overlap.
func (p *Peer) planEditions(current *catalog.Catalog, packs []packProgress) {
	var earlierBytes int64
	for _, pack := range packs {
		var plan editionPlan
		if published, exists := p.findEdition(current, pack.Name); exists {
			plan = p.planEdition(pack, published, earlierBytes)
		}
		if plan != pack.editionPlan {
			p.setEditionPlan(pack.Name, plan)
		}
		if !plan.isPreferred {
			earlierBytes += pack.countMissingBytes()
		} else if pack.edition != nil {
			earlierBytes += pack.edition.countMissingBytes()
		}
	}
}

// planEdition returns the next plan of full, and opens published, its edition, when that is first preferred.
func (p *Peer) planEdition(full packProgress, published catalog.Pack, earlierBytes int64) editionPlan {
	plan := full.editionPlan
	if choice, err := store.ReadEditionChoice(p.config.Host.FS(), p.config.StateDirectory); err == nil {
		plan.choice = choice
	}
	switch {
	case plan.choice == edition.ChoiceNever || full.hasSelectedFiles():
		plan.isPreferred = false
	case full.lacksPieces():
		plan.isPreferred = plan.choice == edition.ChoiceAlways || p.needsEdition(full, published, earlierBytes)
	}
	if full.edition != nil {
		p.compareEdition(full, &plan)
	} else if plan.isPreferred {
		plan.isPreferred = p.openEdition(published)
	}
	return plan
}

// needsEdition is false until the member has traded full for long enough to know its uplink, unless it has chosen published before.
func (p *Peer) needsEdition(full packProgress, published catalog.Pack, earlierBytes int64) bool {
	hours := p.describeHours()
	prospect := edition.Prospect{
		FullBytes: full.countMissingBytes(), EarlierBytes: earlierBytes, HasUnevenSwaps: p.getCatalog().DonorPercent > 0,
		EditionBytes: edition.EstimateMissingBytes(published.Manifest.TotalSize, full.countMissingBytes(), full.Manifest.TotalSize),
		Outlook:      hours.Predict(time.Now(), full.Manifest.Deadline), HasBegun: full.edition != nil,
	}
	if full.edition != nil {
		prospect.EditionBytes = min(prospect.EditionBytes, full.edition.countMissingBytes())
	}
	if capacity := p.endpoint.Uplink().Rate(); capacity > 0 && (prospect.HasBegun || full.SwapRate > 0) {
		prospect.Rate = max(capacity, full.SwapRate)
	}
	return prospect.NeedsEdition()
}

// openEdition reports whether published is now one of the member's packs.
func (p *Peer) openEdition(published catalog.Pack) bool {
	if err := store.AddEdition(p.config.Host.FS(), p.config.StateDirectory, published.Name, published.Edition.FullName); err != nil {
		p.config.Logger.Debug("could not begin the smaller edition", "pack", published.Name, "error", err)
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.setCatalogLocked(p.catalog, []string{published.Name})
	return true
}

func (p *Peer) setEditionPlan(fullName string, plan editionPlan) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pack := p.findPackLocked(fullName)
	if pack == nil {
		return
	}
	if former := pack.editionPlan; former.compared == plan.compared || former.isPreferred != plan.isPreferred || former.isHeld != plan.isHeld || former.hasReplacedFiles != plan.hasReplacedFiles {
		p.notifyProgress()
	}
	pack.editionPlan = plan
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
	if revision == plan.compared && !plan.hasReplacedFiles {
		return
	}
	files, err := p.ListFiles()
	comparison := compareFiles(files, full.edition.Name)
	for preference, paths := range comparison.changes {
		err = errors.Join(err, store.SetDerivedPreference(p.config.Host.FS(), p.config.StateDirectory, preference, paths...))
	}
	plan.isHeld, plan.hasReplacedFiles = full.edition.hasSelectedFiles() && comparison.isHeld, comparison.hasReplacedFiles
	if full.edition.State == wire.StateVerifying { // It also removes files in that state.
		plan.isHeld = full.editionPlan.isHeld && comparison.isHeld
	}
	if err == nil {
		plan.compared = revision
	}
}

// fileComparison is the result of compareFiles.
type fileComparison struct {
	isHeld, hasReplacedFiles bool
	// changes has the paths that need each preference.
	changes map[store.Preference][]string
}

// compareFiles takes the files of all packs. It never undoes a preference, because the member may have set it.
func compareFiles(files []store.FileProgress, editionName string) fileComparison {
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
