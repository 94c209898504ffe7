package dashboard

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// TakedownSummary counts the confirmations of a takedown that is due.
type TakedownSummary struct {
	// Number is the takedown's position in the catalog, from 1.
	Number int `json:"number"`
	// Files names some of its files by their paths in the output directory. Time is the Unix time of one that is not due yet.
	Files string `json:"files"`
	Time  int64  `json:"time,omitempty"`
	// MemberCount has the present and former audience of the packs with its files, revoked members too.
	// The dashboard has no report of UnseenCount of them. RevokedCount of the unconfirmed are revoked or replaced invitations.
	ConfirmedCount int `json:"confirmed_count"`
	MemberCount    int `json:"member_count"`
	UnseenCount    int `json:"unseen_count"`
	RevokedCount   int `json:"revoked_count"`
	// MayLackFiles means that its digests may omit files at its paths. ConfirmedCount is then zero.
	MayLackFiles bool `json:"may_lack_files"`
}

// takedownRecords has what the catalog forgets, or never states, about takedowns.
type takedownRecords struct {
	// Digests has those of each takedown as it was last seen before any cancellation, by ID.
	Digests map[uint32][]manifest.Digest `cbor:"1,keyasint"`
	// IsIncomplete has each takedown with OmitsLaterFiles, by ID. It is true if that was first seen before its time.
	IsIncomplete map[uint32]bool `cbor:"2,keyasint"`
	// Audiences has everybody that a pack has been for, by its name. A pack without an entry may have been for any member.
	Audiences map[string]catalog.MemberSet `cbor:"3,keyasint"`
	// PackNames has every pack that was seen. Sequence, Revoked and Revisions, which is by the pack's name, describe the last catalog that Audiences covers.
	PackNames []string                     `cbor:"4,keyasint,omitempty"`
	Sequence  uint64                       `cbor:"5,keyasint,omitempty"`
	Revoked   catalog.MemberSet            `cbor:"6,keyasint,omitzero"`
	Revisions map[string]audienceRevisions `cbor:"7,keyasint,omitempty"`

	// mayLackAudience is set while catalogs were skipped that the change log has yet to show.
	mayLackAudience bool
}

// recordTakedowns applies current to Digests and IsIncomplete.
func (r *takedownRecords) recordTakedowns(current *catalog.Catalog, now time.Time) {
	for _, takedown := range current.Takedowns {
		if len(takedown.Digests) > 0 {
			r.Digests[takedown.ID] = takedown.Digests
		}
		if _, isRecorded := r.IsIncomplete[takedown.ID]; !takedown.OmitsLaterFiles {
			delete(r.IsIncomplete, takedown.ID)
		} else if !isRecorded {
			r.IsIncomplete[takedown.ID] = !takedown.IsDue(now)
		}
	}
}

// mayLackFiles reports whether takedown has MayLackFiles, or omits files that were seen before its time.
func (r *takedownRecords) mayLackFiles(takedown catalog.Takedown) bool {
	return takedown.MayLackFiles || r.IsIncomplete[takedown.ID]
}

// cover compares the files of one takedown with those of the takedowns that are due.
type cover struct{ isAllDown, mayBeAnyDown bool }

// compareTakedowns returns the cover of a takedown by its ID, given the ascending dueDigests. The result takes constant time.
func (r *takedownRecords) compareTakedowns(dueDigests []manifest.Digest) func(id uint32) cover {
	covers := map[uint32]cover{}
	for id, digests := range r.Digests {
		downCount := 0
		for _, digest := range digests {
			_, isDue := slices.BinarySearch(dueDigests, digest)
			downCount += countIf(isDue)
		}
		covers[id] = cover{isAllDown: downCount == len(digests), mayBeAnyDown: downCount > 0}
	}
	return func(id uint32) cover {
		if known, exists := covers[id]; exists {
			return known
		}
		return cover{mayBeAnyDown: len(dueDigests) > 0}
	}
}

// listRestoringIDs returns the takedowns that current has cancelled, and that have a file which no other takes down at the Unix time now.
func (r *takedownRecords) listRestoringIDs(current *catalog.Catalog, now int64) map[uint32]bool {
	_, dueDigests := catalog.FindDueTakedowns(current.Takedowns, time.Unix(now, 0))
	ids, findCover := map[uint32]bool{}, r.compareTakedowns(dueDigests)
	for _, takedown := range current.Takedowns {
		if len(takedown.Digests) == 0 && !findCover(takedown.ID).isAllDown {
			ids[takedown.ID] = true
		}
	}
	return ids
}

// lacksRestoredFile reports whether the last period of record omits the files of one of v.restoringIDs.
func (v *view) lacksRestoredFile(record *memberRecord) bool {
	return len(v.restoringIDs) > 0 && slices.ContainsFunc(record.getLastPeriod(v.job.Pack.Key).TakedownIDs, func(id uint32) bool { return v.restoringIDs[id] })
}

// findConfirmedTakedowns returns a bit for each takedown of current. After a recovery, the bits
// of an earlier report may refer to other takedowns. r may be nil.
func (r *memberRecord) findConfirmedTakedowns(current *catalog.Catalog) bitmap.Mask {
	if r == nil || r.Report.TakedownList != current.ComputeTakedownChecksum(r.Report.Takedowns) {
		return bitmap.Mask{}
	}
	return r.Report.Takedowns
}

// clone shares only what is replaced and never modified.
func (r *takedownRecords) clone() takedownRecords {
	return takedownRecords{Digests: maps.Clone(r.Digests), IsIncomplete: maps.Clone(r.IsIncomplete), Audiences: maps.Clone(r.Audiences), mayLackAudience: r.mayLackAudience}
}

// describeFiles names the first of files, and counts the others.
func describeFiles(files packhistory.Files) string {
	const maxNamedCount = 3
	if otherCount := len(files.Paths) - maxNamedCount; otherCount > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(files.Paths[:maxNamedCount], ", "), otherCount)
	}
	return strings.Join(files.Paths, ", ")
}

func (v *view) listScheduledTakedowns() (summaries []TakedownSummary) {
	for index, takedown := range v.job.Catalog.Takedowns {
		if len(takedown.Digests) > 0 && !takedown.IsDue(time.Unix(v.now, 0)) {
			summaries = append(summaries, TakedownSummary{Number: index + 1, Files: describeFiles(v.takenDown[index]), Time: takedown.Time})
		}
	}
	return summaries
}

// holderSet is the present and former audience of the packs with the files of a takedown.
type holderSet struct {
	members catalog.MemberSet
	// hasEverybody adds every invited member, and every one that has joined, which a lost catalog may have invited.
	hasEverybody bool
}

// hasMember takes the flags of h.members for the block of entry.
func (h *holderSet) hasMember(entry *memberEntry, flags *blockFlags, current *catalog.Catalog) bool {
	return flags[entry.member%blockSize] || h.hasEverybody && (entry.record != nil || current.HasMember(entry.member))
}

// listHolderSets takes view.takenDown. Takedowns of the same packs get the same pointer.
func (r *takedownRecords) listHolderSets(current *catalog.Catalog, filesByIndex []packhistory.Files) (sets []*holderSet) {
	known := map[string]*holderSet{}
	for index, files := range filesByIndex {
		names, mayLackFiles := files.PackNames, r.mayLackFiles(current.Takedowns[index])
		key := fmt.Sprintf("%t %q", mayLackFiles, names)
		if known[key] == nil {
			known[key] = r.buildHolderSet(current, names, mayLackFiles)
		}
		sets = append(sets, known[key])
	}
	return sets
}

func (r *takedownRecords) buildHolderSet(current *catalog.Catalog, packNames []string, mayLackFiles bool) *holderSet {
	holders := &holderSet{hasEverybody: len(packNames) == 0 || mayLackFiles || r.mayLackAudience}
	for _, name := range packNames {
		if pack, _ := current.FindPack(name); pack.IsEdition() {
			name = pack.Edition.FullName
		}
		audience, isRestricted := r.Audiences[name]
		holders.members, holders.hasEverybody = append(holders.members, audience...), holders.hasEverybody || !isRestricted
	}
	slices.Sort(holders.members)
	holders.members = slices.Compact(holders.members)
	return holders
}

// listDistinct keeps the first of equal values. There are few distinct ones.
func listDistinct[T comparable](values []T) (distinct []T) {
	for _, value := range values {
		if !slices.Contains(distinct, value) {
			distinct = append(distinct, value)
		}
	}
	return distinct
}

// isConfirmable is false if no report can confirm takedown.
func (v *view) isConfirmable(takedown catalog.Takedown) bool {
	return takedown.CountFiles() > 0 && !v.takedowns.mayLackFiles(takedown)
}

// confirmation is what a possible holder has reported about all takedowns. Most members have the same few.
type confirmation struct {
	holders   *holderSet
	takedowns bitmap.Mask
	// checksum is wire.Report.TakedownList.
	checksum            uint32
	isUnseen, isRevoked bool
}

func (v *view) describeConfirmation(entry *memberEntry, holders *holderSet) confirmation {
	switch {
	case entry.record == nil || entry.isInherited:
		return confirmation{holders: holders, isUnseen: true, isRevoked: entry.isRevoked}
	case entry.isRevoked && v.successors[entry.member] != 0:
		deleted := v.findDeletedTakedowns(entry.member)
		return confirmation{holders, deleted, v.job.Catalog.ComputeTakedownChecksum(deleted), false, true}
	default:
		return confirmation{holders, entry.record.Report.Takedowns, entry.record.Report.TakedownList, false, entry.isRevoked}
	}
}

// findConfirmed is findConfirmedTakedowns.
func (c confirmation) findConfirmed(current *catalog.Catalog) bitmap.Mask {
	return (&memberRecord{Report: wire.Report{Takedowns: c.takedowns, TakedownList: c.checksum}}).findConfirmedTakedowns(current)
}

// summarizeTakedowns takes the number of holders with each confirmation.
func (v *view) summarizeTakedowns(counts map[confirmation]int) (summaries []TakedownSummary) {
	current := v.job.Catalog
	for index, takedown := range current.Takedowns {
		mayLackFiles := v.takedowns.mayLackFiles(takedown)
		if takedown.IsDue(time.Unix(v.now, 0)) && (takedown.CountFiles() > 0 || mayLackFiles) {
			summaries = append(summaries, TakedownSummary{Number: index + 1, Files: describeFiles(v.takenDown[index]), MayLackFiles: mayLackFiles})
		}
	}
	for reported, count := range counts {
		confirmed := reported.findConfirmed(current)
		for position := range summaries {
			summary := &summaries[position]
			if index := summary.Number - 1; v.holders[index] == reported.holders {
				summary.MemberCount += count
				summary.ConfirmedCount += count * countIf(!summary.MayLackFiles && confirmed.Has(index))
				summary.UnseenCount += count * countIf(reported.isUnseen)
				summary.RevokedCount += count * countIf(reported.isRevoked && !confirmed.Has(index))
			}
		}
	}
	return summaries
}

// addTakedownWarnings names each pending takedown that lacks files, while a publication can still add them.
func (j *Job) addTakedownWarnings(now time.Time) {
	for index, signed := range j.Catalog.Takedowns {
		if signed.OmitsLaterFiles && !signed.IsDue(now) {
			j.addWarning(fmt.Sprintf("takedown %d %s", index+1, takedown.OmittedFilesNotice))
		}
	}
}
