package dashboard

import (
	"cmp"
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
)

// audienceRevisions names the entries of the change log that last changed which group a pack is for, and that group's members.
type audienceRevisions struct {
	Group   changelog.ID `cbor:"1,keyasint,omitempty"`
	Members changelog.ID `cbor:"2,keyasint,omitempty"`
}

// recordAudiences adds to r.Audiences those of current, and those of the catalogs that were skipped since the last call, which log shows.
// While log is older than current, r.Sequence stays behind.
func (r *takedownRecords) recordAudiences(current *catalog.Catalog, log *state.State) {
	r.addAudiences(current)
	if log.Catalog == nil || log.Catalog.Sequence < current.Sequence {
		r.mayLackAudience = current.Sequence > r.Sequence+1
		return
	}
	current, r.mayLackAudience = log.Catalog, false
	r.addAudiences(current)
	for _, pack := range current.ListFullPacks() {
		previous := r.Revisions[pack.Name]
		next := audienceRevisions{log.Revisions[state.FormatAudienceRevision(pack)], log.Revisions[state.FormatSetRevision(pack.Group)]}
		r.Revisions[pack.Name] = next
		audience, isRestricted := r.Audiences[pack.Name]
		switch firstGroup := log.Revisions[state.FormatRecordRevision(state.FormatCreationRecord(pack.Name))]; {
		case !isRestricted || current.Sequence <= r.Sequence+1:
		case next.Group == 0 || next.Group != cmp.Or(previous.Group, firstGroup):
			delete(r.Audiences, pack.Name) // It may have been for another group, or for everybody.
		case next.Members != previous.Members:
			r.Audiences[pack.Name] = catalog.UniteMembers(audience, r.listFormerMembers(log, pack.Group))
		}
	}
	r.Sequence, r.Revoked = current.Sequence, current.Revoked
}

func (r *takedownRecords) addAudiences(current *catalog.Catalog) {
	for _, pack := range current.ListFullPacks() {
		former, isRestricted := r.Audiences[pack.Name]
		if !slices.Contains(r.PackNames, pack.Name) {
			r.PackNames, isRestricted = append(r.PackNames, pack.Name), true
		}
		if delete(r.Audiences, pack.Name); isRestricted && pack.Group != "" {
			r.Audiences[pack.Name] = catalog.UniteMembers(former, current.Groups[pack.Group])
		}
	}
}

// listFormerMembers returns everybody who may have joined and left group since r.Sequence. A change of a group drops its revoked members without an exclusion.
func (r *takedownRecords) listFormerMembers(log *state.State, group string) catalog.MemberSet {
	members := slices.DeleteFunc(slices.Clone(log.Catalog.Revoked), r.Revoked.Contains)
	for key := range log.Exclusions {
		if key.Set == group {
			members = append(members, key.Member)
		}
	}
	slices.Sort(members)
	return slices.Compact(members)
}
