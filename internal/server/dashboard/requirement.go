package dashboard

import (
	"maps"
	"slices"

	"pollen/internal/operator/packhistory"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// requirement decides whether what a member has reported shows that it lacked a file that the terms require. A member may have
// observed its lack under another version, or before a takedown, and a file that it lacked may no longer be required.
type requirement struct {
	*deadlineTerms
	*packhistory.Requirement
}

// findRequirement assumes the least that is certain if the change log lacks the version of terms.
func (d *Dashboard) findRequirement(terms *deadlineTerms) requirement {
	if found, isCached := d.requirements.Load(terms); isCached {
		return requirement{terms, found.(*packhistory.Requirement)}
	}
	takenDown := terms.listTakenDown()
	found, err := d.config.FindRequirement(terms.Version, takenDown)
	if err != nil {
		return requirement{terms, &packhistory.Requirement{HasTakedown: len(takenDown) > 0, FileCount: countIf(len(takenDown) == 0)}}
	}
	d.requirements.Store(terms, found)
	return requirement{terms, found}
}

// listTakenDown returns ascending digests.
func (t *deadlineTerms) listTakenDown() []manifest.Digest {
	return slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(t.Takedowns))...)))
}

// isMetBy reports whether held, a period with Content, is of a version that has every required file.
func (r requirement) isMetBy(held wire.Period) bool {
	return held.Content == r.Content || slices.Contains(r.SufficientVersions, held.Version)
}

// isLackedIn reports whether lack, a period without Content, shows the lack of a required file. Version 0 stands for a member without any file.
func (r requirement) isLackedIn(lack wire.Period) bool {
	mayHaveSufficed := r.FirstPossibleVersion != 0 && r.FirstPossibleVersion <= lack.Version
	switch {
	case r.FileCount == 0:
		return false
	case lack.Version < r.Version:
		return !mayHaveSufficed
	case lack.Version > r.Version || lack.CheckedSequence >= max(r.TakedownSequence, 1):
		return true
	default:
		return !mayHaveSufficed && (!r.HasTakedown || lack.NoTableTime >= r.Deadline)
	}
}

// subtractProgress returns at least how many required bytes a member lacked when it reported pack.
func (r requirement) subtractProgress(pack wire.PackReport) float64 {
	packBytes, isKnown := r.PackBytes[uint64(pack.Content)]
	if !isKnown || pack.SkipsFiles { // Progress omits removed files, which count as held.
		return 0
	}
	return max(float64(r.Bytes)-float64(pack.Progress+1)/wire.FullProgress*float64(packBytes), 0)
}
