package state

import (
	"fmt"

	"pollen/internal/protocol/catalog"
)

// Keys of State.Revisions.
const (
	// MembersRevision changes with catalog.Catalog.LastMemberRange.
	MembersRevision = "members"
	// LabelsRevision changes with every label. Only a reader of the labels has it.
	LabelsRevision = "labels"
	// AccountRevision is that of the account that counts the total, and of from where it counts.
	AccountRevision = "account"
	RolloutRevision = "rollout"
	// These change only together with SettingsRecord, and not when a limit in copies follows the packs' size.
	BudgetRevision      = "budget"
	AssistLimitRevision = "assist_limit"
	TotalRevision       = "total"
)

// FormatPackRevision returns the key for the version and the deadline of pack.
func FormatPackRevision(pack catalog.Pack) string { return "pack/" + pack.Name }

// FormatAudienceRevision returns the key for the group of pack.
func FormatAudienceRevision(pack catalog.Pack) string { return "audience/" + pack.Name }

// FormatReleaseRevision returns the key for the time of entry.
func FormatReleaseRevision(entry catalog.Embargo) string {
	return fmt.Sprintf("release/%x", uint64(entry.ID))
}

// FormatTakedownRevision returns the key for the time and the digests of takedown.
func FormatTakedownRevision(takedown catalog.Takedown) string {
	return fmt.Sprintf("takedown/%x", takedown.ID)
}

// FormatRecordRevision returns the key for the public record called name.
func FormatRecordRevision(name string) string { return "record/" + name }

// FormatSetRevision returns the key for the members of a group or of catalog.PrioritySet.
func FormatSetRevision(name string) string { return "set/" + name }

// listValues returns a comparable form of the values of current that have a revision, except the sets.
func listValues(current *catalog.Catalog, includesLimits bool) map[string]string {
	values := map[string]string{MembersRevision: fmt.Sprint(current.LastMemberRange()), AccountRevision: fmt.Sprint(current.EgressAccount, current.EgressStart)}
	if includesLimits {
		values[BudgetRevision], values[AssistLimitRevision] = fmt.Sprint(current.Budget), fmt.Sprint(current.AssistLimit)
		values[TotalRevision] = fmt.Sprint(current.EgressLimit)
	}
	if rollout := current.GetRollout(); rollout != nil {
		values[RolloutRevision] = fmt.Sprint(rollout.Time)
	}
	for _, pack := range current.ListPacks() {
		values[FormatPackRevision(pack)] = fmt.Sprint(pack.Manifest.ContentID(), pack.Manifest.Deadline.Unix())
		values[FormatAudienceRevision(pack)] = pack.Group
	}
	for _, entry := range current.Embargoes {
		values[FormatReleaseRevision(entry)] = fmt.Sprint(entry.Time)
	}
	for _, takedown := range current.Takedowns {
		values[FormatTakedownRevision(takedown)] = fmt.Sprint(takedown.Time, takedown.ComputeDigestChecksum())
	}
	return values
}
