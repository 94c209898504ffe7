package fork

import (
	"bytes"
	"cmp"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/release"
)

// replayRollout keeps the winner's builds, with the smaller share of one version, or else none. It signs them with a later time than either branch
// has, because a member keeps the latest rollout that it has seen.
func (r *replay) replayRollout(authority *identity.Authority) error {
	own, lost := r.next.GetRollout(), r.Lost.Catalog.GetRollout()
	if lost == nil || bytes.Equal(r.next.SignedRollout, lost.Signed()) || !r.hasLostChanged(state.RolloutRevision) {
		return nil
	}
	merged := *cmp.Or(own, &release.Rollout{Offers: lost.Offers})
	merged.Time, merged.Percent = max(own.GetTime(), lost.Time)+1, min(merged.Percent, lost.Percent)
	if merged.Version() != lost.Version() { // The other branch may have stopped this version before it offered its own.
		merged.Percent = 0
	}
	signed, err := release.SignRollout(authority, merged)
	if err != nil {
		return err
	}
	r.next.SetRollout(signed)
	r.addNote(`the other branch offered version %s to %d%% of the members; version %s is now offered to %d%%, which "pollen update" changes`,
		lost.Version(), lost.Percent, signed.Version(), signed.Percent)
	return nil
}
