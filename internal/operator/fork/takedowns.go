package fork

import (
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
)

func (r *replay) replayTakedowns() {
	own, lost := r.next.Takedowns, r.Lost.Catalog.Takedowns
	isWinnerAhead, isLostAhead := hasMissedVersion(r.transaction.Base, r.Lost), hasMissedVersion(r.Lost, r.transaction.Base)
	r.next.Takedowns = joinNumbered(own, lost, catalog.Takedown{IsRetired: true}, catalog.MaxTakedownCount, func(entry catalog.Takedown) (uint32, bool) { return entry.ID, entry.IsRetired })
	digestCount := 0
	for _, takedown := range r.next.Takedowns {
		digestCount += len(takedown.Digests)
	}
	exceedsLimit := digestCount > catalog.MaxTakedownDigestCount
	var cancelledIndexes []int
	for index, takedown := range r.next.Takedowns {
		if takedown.IsRetired {
			continue
		}
		hasID := func(other catalog.Takedown) bool { return other.ID == takedown.ID && !other.IsRetired }
		ownIndex, lostIndex := slices.IndexFunc(own, hasID), slices.IndexFunc(lost, hasID)
		r.noteNumber("takedown", index, ownIndex, lostIndex)
		isRepetition := func(other catalog.Takedown) bool {
			return other.Time == takedown.Time && slices.Equal(other.Digests, takedown.Digests)
		}
		if repetitionIndex := slices.IndexFunc(r.next.Takedowns[:index], isRepetition); ownIndex < 0 && len(takedown.Digests) > 0 && repetitionIndex >= 0 && exceedsLimit {
			r.next.Takedowns[index] = catalog.Takedown{ID: takedown.ID}
			r.addNote("takedown %d is cancelled, because takedown %d has the same files and time", index+1, repetitionIndex+1)
			continue
		}
		if len(takedown.Digests) > 0 && (ownIndex < 0 && isWinnerAhead || lostIndex < 0 && isLostAhead) {
			r.next.Takedowns[index].MayLackFiles, takedown.MayLackFiles = true, true
			r.next.SuspendEditions()
			r.addNote("takedown %d was signed without knowledge of a version, so it may lack files; repeat it with its paths, and then cancel it", index+1)
		}
		switch {
		case lostIndex < 0 || len(takedown.Digests) == 0:
		case len(lost[lostIndex].Digests) == 0:
			cancelledIndexes = append(cancelledIndexes, index)
		case !r.hasLostChanged(state.FormatTakedownRevision(takedown)):
		case isLostAhead: // Only a version adds files.
			r.next.Takedowns[index] = uniteTakedowns(takedown, lost[lostIndex])
		default:
			r.next.Takedowns[index].Time = min(takedown.Time, lost[lostIndex].Time)
		}
	}
	for _, index := range cancelledIndexes {
		r.repeatTakedown(index)
	}
}

// repeatTakedown cancels the takedown at index, as the lost branch has, and appends it again under another ID. A member that
// has seen a cancellation accepts no catalog without it. The ID is derived, so that every join appends the same takedown.
func (r *replay) repeatTakedown(index int) {
	repeated, formerID := r.next.Takedowns[index], r.next.Takedowns[index].ID
	r.next.Takedowns[index] = catalog.Takedown{ID: formerID}
	repeatedIndex := index
	for repeatedIndex >= 0 && len(r.next.Takedowns[repeatedIndex].Digests) == 0 {
		repeated.ID++
		repeatedIndex = slices.IndexFunc(r.next.Takedowns, func(other catalog.Takedown) bool { return other.ID == repeated.ID && !other.IsRetired })
	}
	switch {
	case repeatedIndex >= 0:
		r.next.Takedowns[repeatedIndex] = uniteTakedowns(r.next.Takedowns[repeatedIndex], repeated)
	case len(r.next.Takedowns) >= catalog.MaxTakedownCount:
		r.addNote("takedown %d is cancelled as in the other branch, because the limit of %d takedowns leaves no room to repeat it", index+1, catalog.MaxTakedownCount)
		return
	default:
		repeatedIndex, r.next.Takedowns = len(r.next.Takedowns), append(r.next.Takedowns, repeated)
		if target := r.transaction.Base.PrivateRecords[state.FormatTakedownRecord(formerID)]; target != nil {
			r.transaction.PutPrivateRecord(state.FormatTakedownRecord(repeated.ID), target)
		}
	}
	r.addNote(`takedown %d is in force as takedown %d, though the other branch cancelled it; "pollen takedown --cancel %[2]d" ends it`, index+1, repeatedIndex+1)
}

// hasMissedVersion reports whether branch has a current version that other has never had.
func hasMissedVersion(branch, other *state.State) bool {
	return slices.ContainsFunc(branch.Catalog.ListPacks(), func(pack catalog.Pack) bool {
		otherPack, _ := other.Catalog.FindPack(pack.Name)
		if pack.Manifest.Version >= otherPack.Manifest.Version {
			return pack.Manifest.ContentID() != otherPack.Manifest.ContentID()
		}
		name := state.FormatPackRecord(pack.Manifest.Version)
		return other.Records != nil && branch.Records[name] != nil && other.Records[name] == nil // An orphan has no records.
	})
}

// uniteTakedowns returns takedown with the earlier time, and with the files of both.
func uniteTakedowns(takedown, other catalog.Takedown) catalog.Takedown {
	hasSizes := len(takedown.Sizes) == len(takedown.Digests) && len(other.Sizes) == len(other.Digests)
	takedown.Time, takedown.MayLackFiles = min(takedown.Time, other.Time), takedown.MayLackFiles || other.MayLackFiles
	if !slices.Equal(takedown.PackVersions, other.PackVersions) { // Neither branch has the versions of both.
		takedown.PackVersions = nil
	}
	for otherIndex, digest := range other.Digests {
		if slices.Contains(takedown.Digests, digest) {
			continue
		}
		if takedown.Digests = append(slices.Clip(takedown.Digests), digest); hasSizes {
			takedown.Sizes = append(slices.Clip(takedown.Sizes), other.Sizes[otherIndex])
		}
	}
	return takedown
}
