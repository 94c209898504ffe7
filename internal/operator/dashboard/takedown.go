package dashboard

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"pollen/internal/operator"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// TakedownSummary counts the confirmations of a takedown that is due.
type TakedownSummary struct {
	// Number is the takedown's position in the catalog, from 1.
	Number int `json:"number"`
	// MemberCount has the present and former audience of the packs with its files, revoked members too.
	// The dashboard has no report of UnseenCount of them.
	ConfirmedCount int `json:"confirmed_count"`
	MemberCount    int `json:"member_count"`
	UnseenCount    int `json:"unseen_count"`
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
	// PackNames and Sequence describe the last catalog that was seen.
	PackNames []string `cbor:"4,keyasint,omitempty"`
	Sequence  uint64   `cbor:"5,keyasint,omitempty"`
}

// recordCatalog applies current, whose packs jobs describes. isAfterOutage means that members may have had the catalogs since the last call.
func (r *takedownRecords) recordCatalog(current *catalog.Catalog, jobs []Job, isAfterOutage bool, now time.Time) {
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
	hasMissedCatalog := isAfterOutage && (r.Sequence == 0 || current.Sequence > r.Sequence+1)
	for _, job := range jobs {
		name := job.Pack.Name
		former, isRestricted := r.Audiences[name]
		if !slices.Contains(r.PackNames, name) {
			r.PackNames, isRestricted = append(r.PackNames, name), true
		}
		if delete(r.Audiences, name); isRestricted && job.Pack.Group != "" && !hasMissedCatalog {
			r.Audiences[name] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(former, job.listInvited()))))
		}
	}
	r.Sequence = current.Sequence
}

// mayLackFiles reports whether takedown has MayLackFiles, or omits files that were seen before its time.
func (r *takedownRecords) mayLackFiles(takedown catalog.Takedown) bool {
	return takedown.MayLackFiles || r.IsIncomplete[takedown.ID]
}

// lacksRestoredFile reports whether held omits a file of a takedown that current has cancelled, and that no other has taken down again.
func (r *takedownRecords) lacksRestoredFile(held wire.Period, current *catalog.Catalog, now int64) bool {
	return slices.ContainsFunc(held.TakedownIDs, func(id uint32) bool {
		if !slices.ContainsFunc(current.Takedowns, func(other catalog.Takedown) bool { return other.ID == id && len(other.Digests) == 0 }) {
			return false
		}
		_, dueDigests := catalog.FindDueTakedowns(current.Takedowns, time.Unix(now, 0))
		isAllDown, _ := findCover(r.Digests[id], dueDigests)
		return !isAllDown
	})
}

// findConfirmedTakedowns returns a bit for each takedown of current. After a recovery, the bits
// of an earlier report may refer to other takedowns. r may be nil.
func (r *memberRecord) findConfirmedTakedowns(current *catalog.Catalog) bitmap.Mask {
	if r == nil || r.Report.TakedownList != current.ComputeTakedownChecksum(r.Report.Takedowns) {
		return bitmap.Mask{}
	}
	return r.Report.Takedowns
}

// hasConfirmedOmissions reports whether the member has confirmed each takedown whose files it omits from the pack of job.
func (r *memberRecord) hasConfirmedOmissions(job *Job) bool {
	ids, confirmed := r.getLastPeriod(job.Pack.Key).TakedownIDs, r.findConfirmedTakedowns(job.Catalog)
	for index, takedown := range job.Catalog.Takedowns {
		if len(takedown.Digests) > 0 && slices.Contains(ids, takedown.ID) && !confirmed.Has(index) {
			return false
		}
	}
	return true
}

// listPossibleHoldersLocked returns the present and former audience of the packs with the files of takedown, in ascending order.
func (d *Dashboard) listPossibleHoldersLocked(current *catalog.Catalog, takedown catalog.Takedown) (members []identity.MemberID) {
	names, isCached := d.takedownPacks[takedown.ID]
	if !isCached {
		names = d.config.ListPacksWithFiles(takedown.Digests)
		d.takedownPacks[takedown.ID] = names
	}
	isForEverybody := len(names) == 0 || d.state.Takedowns.mayLackFiles(takedown)
	for _, name := range names {
		if pack, _ := current.FindPack(name); pack.IsEdition() {
			name = pack.Edition.FullName
		}
		audience, isRestricted := d.state.Takedowns.Audiences[name]
		members, isForEverybody = append(members, audience...), isForEverybody || !isRestricted
	}
	if isForEverybody { // A member that the catalog lacks was invited by a lost one.
		members = slices.AppendSeq(slices.Collect(current.Members()), maps.Keys(d.state.Members))
	}
	slices.Sort(members)
	return slices.Compact(members)
}

// listUnconfirmedLocked returns those of holders that have not confirmed the takedown of current at index.
func (d *Dashboard) listUnconfirmedLocked(current *catalog.Catalog, index int, holders []identity.MemberID) []identity.MemberID {
	if takedown := current.Takedowns[index]; takedown.CountFiles() == 0 || d.state.Takedowns.mayLackFiles(takedown) {
		return holders
	}
	return slices.DeleteFunc(holders, func(member identity.MemberID) bool {
		return d.findDeletedTakedownsLocked(current, member).Has(index)
	})
}

func (d *Dashboard) summarizeTakedownsLocked(current *catalog.Catalog, now time.Time) (summaries []TakedownSummary) {
	for index, takedown := range current.Takedowns {
		summary := TakedownSummary{Number: index + 1, MayLackFiles: d.state.Takedowns.mayLackFiles(takedown)}
		if !takedown.IsDue(now) || takedown.CountFiles() == 0 && !summary.MayLackFiles {
			continue
		}
		holders := d.listPossibleHoldersLocked(current, takedown)
		unconfirmed := d.listUnconfirmedLocked(current, index, holders)
		summary.MemberCount, summary.ConfirmedCount = len(holders), len(holders)-len(unconfirmed)
		for _, member := range unconfirmed {
			summary.UnseenCount += countIf(d.state.Members[member] == nil)
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

// addTakedownWarnings names each pending takedown that lacks files, while a publication can still add them.
func (j *Job) addTakedownWarnings(now time.Time) {
	for index, takedown := range j.Catalog.Takedowns {
		if takedown.OmitsLaterFiles && !takedown.IsDue(now) {
			j.addWarning(fmt.Sprintf("takedown %d %s", index+1, operator.OmittedFilesNotice))
		}
	}
}
