package peer

import (
	"math"
	"slices"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/wire"
)

// StateQueued is the PackStatus.State of a pack that waits for one with an earlier deadline.
const StateQueued = "queued"

// PackStatus is the part of a Status that concerns one pack.
type PackStatus struct {
	// Name is empty for the default pack.
	Name              string    `json:"name"`
	State             string    `json:"state"`
	Version           uint64    `json:"version"`
	Deadline          time.Time `json:"deadline"`
	TotalBytes        int64     `json:"total_bytes"`
	HeldBytes         int64     `json:"held_bytes"`
	CarriedBytes      int64     `json:"carried_bytes"`
	SkippedBytes      int64     `json:"skipped_bytes"`
	FileCount         int       `json:"files"`
	FinishedFileCount int       `json:"finished_files"`
	// Fingerprint lets another process check a complete pack.
	Fingerprint inventory.Fingerprint `json:"fingerprint,omitempty"`
}

// packProgress is a snapshot of one pack.
type packProgress struct {
	catalog.Pack
	download.Status
	isCurrent bool
	// edition is nil unless the pack has a smaller edition that is open.
	edition     *packProgress
	editionPlan editionPlan
	// mayHaveUnknownFiles and takedownSequence are set by inspectPacks.
	mayHaveUnknownFiles bool
	takedownSequence    uint64
}

func (p packProgress) countMissingBytes() int64 {
	return max(p.Manifest.TotalSize-p.SkippedBytes-p.HeldBytes, 0)
}

func (p packProgress) isQueued() bool { return !p.isCurrent && p.Stall == wire.StallUserPaused }

// rankState is lowest for the pack whose state is the member's.
func (p packProgress) rankState() int {
	isFinished := p.State == wire.StateComplete || p.State == wire.StatePartial || p.State == wire.StatePreloaded
	return slices.Index([]bool{p.StorageError != nil, p.isCurrent && !isFinished, !isFinished, p.State == wire.StatePreloaded, p.State == wire.StatePartial, true}, true)
}

// readProgress returns the catalog, which may be nil, and the member's full packs in it, earliest deadline first.
func (p *Peer) readProgress(getStatus func(*download.Download) download.Status) (current *catalog.Catalog, packs []packProgress) {
	current, states := p.getPackStates()
	currentIndex := max(0, slices.IndexFunc(states, func(state packState) bool { return state.isCurrent }))
	for index, state := range states {
		packs = append(packs, packProgress{Pack: state.published, Status: state.readProgress(getStatus), isCurrent: index == currentIndex, editionPlan: state.editionPlan})
		packs[index].applyLedgerError(p.ledger.GetSyncError())
	}
	return current, attachEditions(packs)
}

// applyLedgerError pauses a downloading pack unless err is nil, because every swap needs a sync of the ledger.
func (p *packProgress) applyLedgerError(err *ledger.SyncError) {
	if err != nil && p.State == wire.StateDownloading {
		p.State, p.Stall, p.StorageError = wire.StatePaused, wire.StallStorageUnavailable, err
		if disk.IsFull(err) {
			p.Stall = wire.StallDiskFull
		}
	}
}

// sumProgress returns the progress on all of packs, which is complete only if each is.
func sumProgress(packs []packProgress) download.Status {
	if len(packs) == 0 {
		return download.Status{State: wire.StateStarting}
	}
	leading := slices.MinFunc(packs, func(a, b packProgress) int { return a.rankState() - b.rankState() })
	sum, fingerprints := leading.Status, []inventory.Fingerprint{}
	sum.CarriedBytes = leading.CountCarriedBytes()
	if leading.isQueued() { // It is about to become the current one.
		sum.State, sum.Stall = wire.StateDownloading, wire.StallNone
	}
	for _, pack := range packs {
		fingerprints = append(fingerprints, pack.Fingerprint)
		if pack.Name == leading.Name {
			continue
		}
		sum.Correction.AddedCount += pack.Correction.AddedCount
		sum.Correction.ReplacedCount += pack.Correction.ReplacedCount
		sum.Correction.RenamedCount += pack.Correction.RenamedCount
		sum.Correction.WithdrawnCount += pack.Correction.WithdrawnCount
		sum.HeldBytes += pack.HeldBytes
		sum.CarriedBytes += pack.CountCarriedBytes()
		sum.FinishedFileCount += pack.FinishedFileCount
		sum.SkippedBytes += pack.SkippedBytes
		sum.SkippedFileCount += pack.SkippedFileCount
		sum.TakenDownCount += pack.TakenDownCount
		sum.EmbargoedFileCount += pack.EmbargoedFileCount
		sum.UnlockingFileCount += pack.UnlockingFileCount
		sum.WasComplete = sum.WasComplete && (pack.WasComplete || pack.State == wire.StateComplete)
		sum.AwaitsLeftover = sum.AwaitsLeftover || pack.AwaitsLeftover
		sum.RefusedFiles = slices.Concat(sum.RefusedFiles, pack.RefusedFiles)
		sum.LockedFiles, sum.EditedFiles = slices.Concat(sum.LockedFiles, pack.LockedFiles), slices.Concat(sum.EditedFiles, pack.EditedFiles)
	}
	if sum.State == wire.StateComplete {
		sum.Fingerprint = inventory.JoinFingerprints(fingerprints)
	}
	return sum
}

// addPacks sets the sizes of s, and the deadline by which a member that is on time is so for every pack: the
// first that it has missed, or else the one that needs the highest rate within hours.
func (s *Status) addPacks(packs []packProgress, isConfirmed bool, hours completion.Hours) {
	dueBytes, highestRate := int64(0), 0.0
	for _, pack := range packs {
		header := pack.Manifest
		s.Version, s.TotalBytes, s.FileCount = max(s.Version, header.Version), s.TotalBytes+header.TotalSize, s.FileCount+header.FileCount
		dueBytes, s.LaterBytes = dueBytes+pack.countMissingBytes(), s.LaterBytes+pack.countMissingBytes()
		due := Status{Time: s.Time, Deadline: header.Deadline, TotalBytes: dueBytes, OfflineSeconds: computeOfflineTime(hours, s.Time, header.Deadline).Seconds()}
		rate := due.RequiredRate()
		if pack.countMissingBytes() > 0 && !header.Deadline.After(s.Time) {
			rate = math.Inf(1)
		}
		if rate >= highestRate && !math.IsInf(highestRate, 1) {
			highestRate, s.Deadline, s.OfflineSeconds, s.LaterBytes = rate, header.Deadline, due.OfflineSeconds, 0
		}
		state := pack.State.String()
		if pack.isQueued() {
			state = StateQueued
		} else if pack.State == wire.StateComplete && !isConfirmed {
			state = StateUnconfirmed
		}
		if len(packs) > 1 || pack.Name != "" {
			s.Packs = append(s.Packs, PackStatus{
				pack.Name, state, header.Version, header.Deadline, header.TotalSize, pack.HeldBytes - pack.CountCarriedBytes(), pack.CountCarriedBytes(),
				pack.SkippedBytes, header.FileCount, pack.FinishedFileCount, pack.Fingerprint,
			})
		}
	}
}

// PreviewStatus returns the sizes and the deadline for a member that has nothing yet.
func PreviewStatus(current *catalog.Catalog, member identity.MemberID, now time.Time) Status {
	var packs []packProgress
	for _, pack := range current.ListPacksOf(member) {
		packs = append(packs, packProgress{Pack: pack})
	}
	status := Status{Time: now, Name: current.Name}
	status.addPacks(packs, false, completion.Hours{})
	return status
}
