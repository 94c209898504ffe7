package fork

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/operator/config"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// replayPacks takes the higher version of each pack, because members follow no lower one.
func (r *replay) replayPacks() {
	r.next.MinPackVersion = max(r.next.MinPackVersion, r.Lost.Catalog.MinPackVersion)
	for _, lost := range r.Lost.Catalog.ListPacks() {
		own, exists := r.next.FindPack(lost.Name)
		if !exists {
			r.adoptVersion(lost, lost)
			continue
		}
		isHigher, revision := lost.Manifest.Version > own.Manifest.Version, state.FormatPackRevision(lost)
		// A version's files were published for its audience. An edition always has that of its full pack.
		if !own.IsEdition() && (r.hasLostChanged(state.FormatAudienceRevision(lost)) || isHigher) {
			own.Group = r.intersectAudiences(own, lost.Group)
		}
		switch kept, dropped := own.Manifest, lost.Manifest; {
		case isHigher, r.hasOnlyLostChanged(revision):
			if r.adoptVersion(own, lost); r.Lost.Revisions != nil && !r.hasOnlyLostChanged(revision) {
				r.addNote("pack %q has version %d of the other branch instead of %d; publish it again if those are the wrong files", own.Name, dropped.Version, kept.Version)
			}
			continue
		case !r.hasLostChanged(revision):
		case kept.ContentID() != dropped.ContentID():
			r.addNote("pack %q keeps version %d instead of version %d of the other branch; publish it again if those are the wrong files", own.Name, kept.Version, dropped.Version)
		case !kept.Deadline.Equal(dropped.Deadline):
			r.addNote(`pack %q keeps its deadline instead of %v; "pollen publish --deadline" changes that`, own.Name, config.Instant(dropped.Deadline.Unix()))
		}
		r.next.SetPack(own)
	}
}

// adoptVersion sets pack with the version of lost. If the winner has given that number to other files, the version gets a new one.
func (r *replay) adoptVersion(pack, lost catalog.Pack) {
	version, own := lost.Manifest.Version, r.transaction.Base
	record, hasRecord := r.Lost.FindPackRecord(version)
	ownRecord, hasOwnRecord := own.FindPackRecord(version)
	isOwnVersion := func(other catalog.Pack) bool { return other.Manifest.Version == version }
	ownPack, _ := own.Catalog.FindPack(pack.Name)
	isUsed := hasOwnRecord && !bytes.Equal(ownRecord, record) || slices.ContainsFunc(own.Catalog.ListPacks(), isOwnVersion)
	if pack.Manifest, pack.Edition = lost.Manifest, lost.Edition; isUsed && !isOwnVersion(ownPack) {
		pack.Manifest.Version = max(r.next.NextPackVersion(), r.Lost.Catalog.NextPackVersion())
		record, hasRecord = replaceRecordHeader(record, pack.Manifest)
		r.addNote("version %d of pack %q is now version %d, because both branches had used that number", version, pack.Name, pack.Manifest.Version)
	}
	if r.next.SetPack(pack); hasRecord {
		r.transaction.PutPackRecord(pack.Manifest.Version, record)
	}
}

// replaceRecordHeader reports false if record is absent or damaged.
func replaceRecordHeader(record []byte, header manifest.Header) ([]byte, bool) {
	const headerKey = 2
	var fields map[int]any
	if cbor.Unmarshal(record, &fields) != nil || fields == nil {
		return nil, false
	}
	fields[headerKey] = header
	encoded, err := cbor.Marshal(fields)
	return encoded, err == nil
}

// intersectAudiences returns the group with the members that are in both group and that of pack. The empty name is everybody.
func (r *replay) intersectAudiences(pack catalog.Pack, group string) string {
	name := cmp.Or(pack.Group, group)
	if pack.Group != "" && group != "" && pack.Group != group {
		name = min(pack.Group, group) + " & " + max(pack.Group, group)
		isOutside := func(member identity.MemberID) bool { return !r.next.Groups[group].Contains(member) }
		members := slices.DeleteFunc(slices.Clone(r.next.Groups[pack.Group]), isOutside)
		r.next.ChangeSet(name, catalog.SetChange{Removed: r.next.Groups[name]})
		r.next.ChangeSet(name, catalog.SetChange{Added: members})
	}
	if pack.Group != group {
		r.addNote(`pack %q is for %q, because one branch had it for %q and the other for %q; "pollen publish --group" changes that`,
			pack.Name, name, cmp.Or(pack.Group, roster.Everybody), cmp.Or(group, roster.Everybody))
	}
	return name
}

func (r *replay) replayEmbargoes() {
	own, lost := r.next.Embargoes, r.Lost.Catalog.Embargoes
	findIndex := func(entries []catalog.Embargo, entry catalog.Embargo) int {
		return slices.IndexFunc(entries, func(other catalog.Embargo) bool { return other.ID == entry.ID })
	}
	// Two embargoes that the branches have added to one pack may have the same film.
	hasRival := func(entry catalog.Embargo, known, others []catalog.Embargo) bool {
		return slices.ContainsFunc(others, func(other catalog.Embargo) bool {
			return !other.IsRetired && other.Pack == entry.Pack && findIndex(known, other) < 0
		})
	}
	r.next.Embargoes = joinNumbered(own, lost, catalog.Embargo{IsRetired: true}, embargo.MaxCount, func(entry catalog.Embargo) (embargo.ID, bool) { return entry.ID, entry.IsRetired })
	for index, entry := range r.next.Embargoes {
		ownIndex, lostIndex, joined := findIndex(own, entry), findIndex(lost, entry), &r.next.Embargoes[index]
		if entry.IsRetired {
			continue
		}
		otherTime := entry.Time
		switch {
		case ownIndex < 0 && hasRival(entry, lost, own), lostIndex < 0 && hasRival(entry, own, lost):
			joined.Time = 0
		case ownIndex >= 0 && lostIndex >= 0:
			if r.hasLostChanged(state.FormatReleaseRevision(entry)) {
				otherTime = lost[lostIndex].Time
				joined.Time = selectLaterRelease(entry.Time, otherTime)
			}
			joined.MayBeReleased = entry.MayBeReleased || lost[lostIndex].MayBeReleased
		}
		if joined.Time != entry.Time {
			otherTime = entry.Time
		}
		if joined.Time != otherTime {
			r.addNote(`embargo %d is %s, and was %s; "pollen release" changes that`, index+1, DescribeReleaseTime(joined.Time), DescribeReleaseTime(otherTime))
		}
		r.noteNumber("embargo", index, ownIndex, lostIndex)
	}
}

// selectLaterRelease takes Unix times, of which zero is a hold.
func selectLaterRelease(left, right int64) int64 {
	if left == 0 || right == 0 {
		return 0
	}
	return max(left, right)
}

// DescribeReleaseTime takes a catalog.Embargo.Time.
func DescribeReleaseTime(unixTime int64) string {
	if unixTime == 0 {
		return "held"
	}
	return fmt.Sprintf("scheduled for %v", config.Instant(unixTime))
}

func (r *replay) noteNumber(kind string, index int, formerIndexes ...int) {
	for _, formerIndex := range slices.Compact(formerIndexes) {
		if formerIndex >= 0 && formerIndex != index {
			r.addNote("%s %d had the number %d, which also named another %[1]s", kind, index+1, formerIndex+1)
		}
	}
}

// joinNumbered returns the entries of own, and those that only lost has. The operator names an entry by its index, so an
// index at which the lists differ gets retired, and both entries are appended. Above maxCount, own keeps its indexes instead.
func joinNumbered[Entry any, ID comparable](own, lost []Entry, retired Entry, maxCount int, identify func(Entry) (id ID, isRetired bool)) []Entry {
	appendMissing := func(joined []Entry) []Entry {
		for _, entry := range slices.Concat(own, lost) {
			id, isRetired := identify(entry)
			if !isRetired && !slices.ContainsFunc(joined, func(other Entry) bool {
				otherID, isOtherRetired := identify(other)
				return otherID == id && !isOtherRetired
			}) {
				joined = append(joined, entry)
			}
		}
		return joined
	}
	numbered := slices.Clone(own)
	for index, entry := range lost {
		if index >= len(own) {
			numbered = append(numbered, entry)
		}
		id, _ := identify(entry)
		ownIndex := slices.IndexFunc(own, func(other Entry) bool { otherID, _ := identify(other); return otherID == id })
		if ownIndex != index && (index < len(own) || ownIndex >= 0) {
			numbered[index] = retired
		}
	}
	if joined := appendMissing(numbered); len(joined) <= maxCount {
		return joined
	}
	return appendMissing(slices.Clone(own))
}
