package audit

import (
	"path"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
)

// HeldEditions counts the reports of a held edition that were compared with the disk.
const HeldEditions Evidence = "held_editions"

// NamedPack is a pack other than the default one.
type NamedPack struct {
	Name string `json:"name"`
	// Contents lists the content ID of every version.
	Contents []uint64  `json:"contents"`
	Deadline time.Time `json:"deadline"`
	// Files is the source of the last version, with paths that do not start with Name.
	Files []File `json:"files"`
	// Audience lists the members that could have the pack at any time. It is nil for all.
	Audience []identity.MemberID `json:"audience"`
	// IsEdition marks a smaller edition. It is no part of a completion, and a member deletes its files as their originals arrive.
	IsEdition bool `json:"edition,omitempty"`
	// IsBuild marks a build of the program. It is no part of a completion.
	IsBuild bool `json:"build,omitempty"`
}

func (p NamedPack) admits(member identity.MemberID) bool {
	return p.Audience == nil || slices.Contains(p.Audience, member)
}

// findPack returns the zero NamedPack for the default pack and for a stream.
func (r *Run) findPack(content uint64) NamedPack {
	if index := slices.IndexFunc(r.NamedPacks, func(p NamedPack) bool { return slices.Contains(p.Contents, content) }); index >= 0 {
		return r.NamedPacks[index]
	}
	return NamedPack{}
}

// listPacksOf includes the default pack, unless the run has only named ones.
func (r *Run) listPacksOf(member identity.MemberID) []NamedPack {
	packs := slices.DeleteFunc(slices.Clone(r.NamedPacks), func(p NamedPack) bool { return !p.admits(member) || p.IsEdition || p.IsBuild })
	if len(r.Files) > 0 || len(r.NamedPacks) == 0 {
		packs = append(packs, NamedPack{Deadline: r.Deadline, Files: r.Files})
	}
	return packs
}

// packState is one member's progress through the versions of one pack.
type packState struct {
	contents      []uint64      // of the versions whose store has opened
	diskVersions  []diskVersion // oldest first
	diskContent   uint64        // the newest on the disk when the store was last opened
	newestVersion uint64
	newestContent uint64
	lastActive    time.Time // of the last StoreOpened or PieceHeld
	firstComplete time.Time // of the newest version
	lastComplete  time.Time // zero once the report is withdrawn
}

func (h *history) getPackState(content uint64) *packState {
	name := h.run.findPack(content).Name
	if h.packStates[name] == nil {
		h.packStates[name] = &packState{}
	}
	return h.packStates[name]
}

// diskVersion is the newest version of the pack that a member's disk has had, from start on.
// Only a wipe or a rollback lowers it.
type diskVersion struct {
	start            time.Time
	version, content uint64
}

func (p *packState) findDiskVersion(instant time.Time) diskVersion {
	for _, candidate := range slices.Backward(p.diskVersions) {
		if !candidate.start.After(instant) {
			return candidate
		}
	}
	return diskVersion{}
}

func (p *packState) openVersion(now time.Time, version, content uint64) {
	if !slices.Contains(p.contents, content) {
		p.contents = append(p.contents, content)
	}
	if version > p.newestVersion {
		p.newestVersion, p.newestContent, p.firstComplete, p.lastComplete = version, content, time.Time{}, time.Time{}
	}
	if version > p.findDiskVersion(now).version {
		p.diskVersions = append(p.diskVersions, diskVersion{now, version, content})
	}
	p.diskContent, p.lastActive = p.findDiskVersion(now).content, now
}

// checkAudience checks both ends of a transfer, because one of them may be dishonest.
func (h *history) checkAudience(event trace.Event) {
	switch pack := h.run.findPack(event.Content); {
	case event.Kind == trace.BlockSent && !pack.admits(event.Partner):
		h.addViolation(Audience, "sent piece %d of pack %q to member %d, which is outside its audience", event.Piece, pack.Name, event.Partner)
	case (event.Kind == trace.BlockReceived || event.Kind == trace.PieceGranted) && !pack.admits(h.member.ID):
		h.addViolation(Audience, "is outside the audience of pack %q, but received piece %d", pack.Name, event.Piece)
	}
}

func (h *history) reportComplete(content uint64) {
	pack := h.getPackState(content)
	if content != pack.diskContent {
		h.addViolation(Completion, "reported content %x complete, but its newest version is %x", content, pack.diskContent)
		return
	}
	for piece := range uint64(h.packs[content]) {
		if h.pieces[pieceKey{content, piece}]&pieceHeld == 0 {
			h.addViolation(Completion, "reported complete without piece %d", piece)
			return
		}
	}
	if named := h.run.findPack(content); !named.IsEdition && !named.IsBuild {
		h.result.TracedCompletions.Merge(CompletionTimes{h.member.ID: h.now.UnixMilli()})
	}
	if content != pack.newestContent {
		return
	}
	pack.lastComplete = h.now
	if pack.firstComplete.IsZero() {
		pack.firstComplete = h.now
	}
}

// checkOutput compares the disk with the source if every pack was last reported
// complete, unless the test bed changed the disk after one of those reports.
func (h *history) checkOutput() {
	var files []File
	faults, isCurrent, isOnTime := h.member.DiskFaults, true, true
	for _, pack := range h.run.listPacksOf(h.member.ID) {
		state := h.packStates[pack.Name]
		if state == nil {
			return
		}
		isCurrent = isCurrent && !state.lastComplete.IsZero() && (len(faults) == 0 || faults[len(faults)-1].Time.Before(state.lastComplete))
		isOnTime = isOnTime && !state.firstComplete.IsZero() && !state.firstComplete.After(pack.Deadline)
		for _, file := range pack.Files {
			files = append(files, File{path.Join(pack.Name, file.Path), file.SHA256})
		}
	}
	if isCurrent && !h.member.OutputVerified {
		if err := h.member.CompareOutput(files, h.run.NamedPacks...); err != nil {
			h.addViolation(Completion, "reported complete, but %v", err)
			return
		}
	}
	if isOnTime {
		h.result.CompleteCount++
	}
}
