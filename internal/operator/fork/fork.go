// Package fork joins two branches of the change log.
//
// There is one rule. The branch with the highest (epoch, index) wins. Every invitation and every restriction
// that it lacks is appended again, and so is every higher pack version. What loosens is dropped, and listed.
// If both branches have changed a value, the stricter one therefore holds. The package does no I/O.
package fork

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// replay is one run of Replay.
type replay struct {
	state.Fork
	transaction *state.Transaction
	next        *catalog.Catalog // that of transaction
	notes       []string
}

// Replay adds branch.Lost to transaction, which must still equal its Base. It returns a sentence for each
// change that it drops, and for each value of the winner that it makes stricter.
func Replay(transaction *state.Transaction, authority *identity.Authority, branch state.Fork) ([]string, error) {
	r := &replay{Fork: branch, transaction: transaction, next: transaction.Catalog}
	r.notes = roster.NewEditor(transaction, authority).ReplayFork(branch)
	r.next.RevokedKeys = slices.Concat(r.next.RevokedKeys, slices.DeleteFunc(slices.Clone(r.Lost.Catalog.RevokedKeys), r.next.IsKeyRevoked))
	r.noteInferredRemovals()
	r.replayShopKey()
	r.replayRecords()
	r.replayPacks()
	r.replayEmbargoes()
	r.replayTakedowns()
	err := errors.Join(r.replayUnlistedMembers(), r.replayRollout(authority), r.replaySettings())
	transaction.KeepAdoptedRevisions(branch)
	return r.notes, err
}

// DescribeOrphan returns the branch of which only the catalog orphan is known. It has no revisions, so each of its values
// counts as changed, and each member that one of its groups lacks as removed.
func DescribeOrphan(winner *state.State, orphan *catalog.Catalog) state.Fork {
	lost := &state.State{Catalog: orphan, Exclusions: map[state.ExclusionKey]state.Exclusion{}}
	for name, members := range orphan.Groups {
		for _, member := range winner.Catalog.Groups[name] {
			member = findKnownPredecessor(winner, orphan, member)
			if key := (state.ExclusionKey{Set: name, Member: member}); (orphan.HasMember(member) || orphan.UnlistedCount > 0) && !members.Contains(member) && !orphan.IsRevoked(member) {
				lost.Exclusions[key] = state.Exclusion{Key: key}
			}
		}
	}
	isMissed := func(changelog.ID) bool { return true }
	return state.Fork{Lost: lost, IsMissedByWinner: isMissed, IsMissedByLost: isMissed}
}

// findKnownPredecessor returns the first of member and its predecessors in winner that orphan shows, or else the last.
func findKnownPredecessor(winner *state.State, orphan *catalog.Catalog, member identity.MemberID) identity.MemberID {
	for range winner.Links {
		link, isLinked := winner.FindLink(member)
		isShown := orphan.HasMember(member) || slices.ContainsFunc(slices.Collect(maps.Values(orphan.Groups)), func(members catalog.MemberSet) bool { return members.Contains(member) })
		if !isLinked || isShown {
			break
		}
		member = link.Predecessor
	}
	return member
}

func (r *replay) addNote(format string, arguments ...any) {
	r.notes = append(r.notes, fmt.Sprintf(format, arguments...))
}

// hasLostChanged reports whether the lost branch has set the value with key without the winner's knowledge. Such a value
// gets a new revision even if it stays, so that a third branch, which knew only the winner's, cannot loosen it.
func (r *replay) hasLostChanged(key string) bool {
	isChanged := r.IsMissedByWinner(r.Lost.Revisions[key])
	if isChanged {
		r.transaction.RenewRevision(key)
	}
	return isChanged
}

// hasOnlyLostChanged is hasLostChanged for a value that the winner has left as both knew it.
func (r *replay) hasOnlyLostChanged(key string) bool {
	return r.hasLostChanged(key) && !r.IsMissedByLost(r.transaction.Base.Revisions[key])
}

// noteInferredRemovals lists the members that an orphan has taken from each group. It may never have had them.
func (r *replay) noteInferredRemovals() {
	for _, name := range slices.Sorted(maps.Keys(r.Lost.Catalog.Groups)) {
		removed := catalog.SubtractMembers(catalog.SubtractMembers(r.transaction.Base.Catalog.Groups[name], r.next.Groups[name]), r.next.Revoked)
		if r.Lost.Revisions == nil && len(removed) > 0 {
			r.addNote(`group %q has lost %d members that the other branch may have removed, such as #%d; "pollen group" adds them`, name, len(removed), removed[0])
		}
	}
}

// replayUnlistedMembers allows for the members that an orphan only counts. A member that has seen that count accepts no lower one,
// so revoked numbers that were never issued make up the difference.
func (r *replay) replayUnlistedMembers() error {
	orphan := r.Lost.Catalog
	missingCount := orphan.MemberCount - r.next.MemberCount
	if missingCount <= 0 {
		return nil
	}
	first, err := roster.StartRange(r.next, false)
	if err != nil {
		return err
	}
	r.next.GrowRange(first, missingCount)
	placeholders := make([]identity.MemberID, missingCount)
	for index := range placeholders {
		placeholders[index] = first + identity.MemberID(index)
	}
	r.next.Revoked = catalog.UniteMembers(r.next.Revoked, placeholders)
	r.addNote(`the other branch has %d more invitations, whose numbers its catalog omits; they stay valid, and "pollen invite" with the mailed list records them`, missingCount)
	return nil
}

// replayShopKey keeps every revocation. Of two keys that are in force, it revokes that of the lost branch.
func (r *replay) replayShopKey() {
	for _, key := range r.Lost.Catalog.FormerShopKeys {
		r.next.RevokeShopKey(catalog.ShopKey{PublicKey: key})
	}
	switch lost := r.Lost.Catalog.ShopKey; {
	case lost == catalog.ShopKey{} || lost == r.next.ShopKey || slices.Contains(r.next.FormerShopKeys, lost.PublicKey):
	case r.next.ShopKey == catalog.ShopKey{}:
		r.next.ShopKey = lost
	default:
		r.next.RevokeShopKey(lost)
		r.addNote(`the shop key of the other branch is revoked; "pollen shop issue-key" writes the one in force, and prints its token`)
	}
}

func (r *replay) replayRecords() {
	base := r.transaction.Base
	isKept := map[string]bool{state.SettingsRecord: true}
	for _, own := range base.Catalog.ListPacks() { // The other branch may have given its version number to other files.
		lost, _ := r.Lost.Catalog.FindPack(own.Name)
		isKept[state.FormatPackRecord(own.Manifest.Version)] = lost.Manifest.Version != own.Manifest.Version || lost.Manifest.ContentID() != own.Manifest.ContentID()
	}
	for name, data := range r.Lost.Records {
		if _, exists := base.Records[name]; !exists || !isKept[name] && r.hasOnlyLostChanged(state.FormatRecordRevision(name)) {
			r.transaction.PutRecord(name, data)
		}
	}
	for name, data := range r.Lost.PrivateRecords {
		if _, exists := base.PrivateRecords[name]; !exists {
			r.transaction.PutPrivateRecord(name, data)
		}
	}
}
