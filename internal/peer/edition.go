package peer

import (
	"slices"
	"time"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/selection"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/edition"
)

// A member that holds 1/tradedShareDivisor of a pack has used its uplink, even if it now lacks partners.
const tradedShareDivisor = 128

// editionPlan is the part of a full pack's state that concerns its smaller edition. Only planEditions changes it.
type editionPlan struct {
	choice edition.Choice
	// isPreferred means that the edition goes first, and that the full pack follows all others.
	isPreferred bool
	// isHeld means that the member has each file of the edition or its original, except those that are taken down.
	isHeld bool
	// hasReplacedFiles means that a file of the edition is being deleted for its original, and hasPlayedFiles that a player delays that for one.
	hasReplacedFiles, hasPlayedFiles bool
	// compared is the progress at the last successful compareEdition.
	compared editionRevision
}

// SetEditionChoice is selection.SetEditionChoice, with immediate effect.
func (p *Peer) SetEditionChoice(choice edition.Choice) error {
	defer p.statusChanged.Notify()
	return selection.SetEditionChoice(p.config.Host.FS(), p.config.StateDirectory, choice)
}

// listStoredEditions has the name of each edition of current that the member has ever chosen. Its value says whether that version's file table is stored.
func (p *Peer) listStoredEditions(current *catalog.Catalog) map[string]bool {
	fileSystem, hasTable := p.config.Host.FS(), map[string]bool{}
	for _, pack := range current.Packs {
		if pack.IsEdition() && layout.HasEdition(fileSystem, p.config.StateDirectory, pack.Name) {
			hasTable[pack.Name] = layout.HasTable(fileSystem, p.config.StateDirectory, pack.Name, pack.Manifest)
		}
	}
	return hasTable
}

// listPacksLocked returns the member's packs in current, each after its edition if that is open or in stored, the result of listStoredEditions.
// Any other edition has no store, so it costs the member nothing. A suspended one stays open, unless it lacks its file table:
// nobody would supply that, and an open store needs it for a takedown. readClosedEditionPiece then settles its swaps.
func (p *Peer) listPacksLocked(current *catalog.Catalog, stored map[string]bool) (packs []catalog.Pack) {
	for _, full := range current.ListPacksOf(p.identity.Member()) {
		if pack, exists := current.FindEdition(full.Name); exists {
			hasTable, isChosen := stored[pack.Name]
			if open := p.findPackLocked(pack.Name); open != nil {
				isChosen, hasTable = true, hasTable || open.download != nil && open.hasVersion(&pack.Manifest) && open.download.Store().Selection() != nil
			}
			if isChosen && (hasTable || !current.IsSuspended(pack)) {
				packs = append(packs, pack)
			}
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
	for index, pack := range packs {
		var plan editionPlan
		if published, exists := current.FindEdition(pack.Name); exists {
			getAllowance := func() (int64, error) { return p.measureEditionAllowance(packs, index, published.Manifest.TotalSize) }
			plan = p.planEdition(pack, published, current.IsSuspended(published), earlierBytes, getAllowance)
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

// planEdition returns the next plan of full, and opens published, its edition, when that is first preferred. getAllowance
// returns the result of measureEditionAllowance.
func (p *Peer) planEdition(full packProgress, published catalog.Pack, isSuspended bool, earlierBytes int64, getAllowance func() (int64, error)) editionPlan {
	plan := full.editionPlan
	if choice, err := selection.ReadEditionChoice(p.config.Host.FS(), p.config.StateDirectory); err == nil {
		plan.choice = choice
	}
	switch {
	case isSuspended || plan.choice == edition.ChoiceNever || full.hasSelectedFiles():
		plan.isPreferred = false
	case full.lacksPieces():
		isAdmitted := func() bool {
			allowedBytes, err := getAllowance()
			return err == nil && allowedBytes >= published.Manifest.TotalSize
		}
		plan.isPreferred = plan.choice == edition.ChoiceAlways || p.needsEdition(full, published, earlierBytes) && (full.edition != nil || isAdmitted())
	}
	if full.edition != nil {
		var limit editionLimit
		if plan.choice != edition.ChoiceAlways {
			// If the packs do not fit even without the edition, the member keeps it until it has chosen what to skip.
			if allowedBytes, err := getAllowance(); err == nil && allowedBytes >= 0 && allowedBytes < published.Manifest.TotalSize {
				limit = editionLimit{true, allowedBytes, p.lacksSpace()}
			}
		}
		p.compareEdition(full, &plan, limit)
		return plan
	}
	return editionPlan{choice: plan.choice, isPreferred: plan.isPreferred && p.openEdition(published)} // The rest describes an open edition.
}

// needsEdition begins no edition until the member has traded full for long enough to know its uplink.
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
	hasTraded := prospect.HasBegun || full.SwapRate > 0 || full.HeldBytes >= full.Manifest.TotalSize/tradedShareDivisor
	if capacity := p.endpoint.Uplink().Rate(); capacity > 0 && hasTraded {
		prospect.Rate = max(capacity, full.SwapRate)
	}
	return prospect.NeedsEdition()
}

// openEdition reports whether published is now one of the member's packs.
func (p *Peer) openEdition(published catalog.Pack) bool {
	if err := layout.AddEdition(p.config.Host.FS(), p.config.StateDirectory, published.Name, published.Edition.FullName); err != nil {
		p.config.Logger.Debug("could not begin the smaller edition", "pack", published.Name, "error", err)
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.setCatalogLocked(p.catalog, map[string]bool{published.Name: false})
	return true
}

func (p *Peer) setEditionPlan(fullName string, plan editionPlan) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pack := p.findPackLocked(fullName)
	if pack == nil {
		return
	}
	if pack.editionPlan.compared = plan.compared; pack.editionPlan != plan {
		p.notifyProgress()
	}
	pack.editionPlan = plan
}
