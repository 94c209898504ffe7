package operator

import (
	"cmp"
	"fmt"
	"slices"

	"pollen/internal/protocol/identity"
)

// The roster links a replacement to its predecessor only while they have a label. This private table always does.
const (
	successorsFileName = "replacements.csv"
	successorsHeader   = "replaced_v1,replacement\n"
)

// successorMap gives the member that has replaced a revoked one.
type successorMap map[identity.MemberID]identity.MemberID

func (d *Directory) loadSuccessors() (successorMap, error) {
	return d.readMemberMap(successorsFileName, successorsHeader)
}

// LoadReplacements returns, for each member that ReplaceMembers has revoked, the member that it added.
func (d *Directory) LoadReplacements() (map[identity.MemberID]identity.MemberID, error) {
	return d.loadSuccessors()
}

func (d *Directory) writeSuccessors(successors successorMap) error {
	return d.writeMemberMap(successorsFileName, successorsHeader, successors)
}

// findReplacement returns the unrevoked member that has replaced the revoked member, or 0.
func (s successorMap) findReplacement(known *memberIndex, member identity.MemberID) identity.MemberID {
	var chain []identity.MemberID
	for successor := s[member]; known.catalog.HasMember(successor) && !slices.Contains(chain, successor); successor = s[successor] {
		chain = append(chain, successor)
	}
	return cmp.Or(known.findUnrevoked(known.findByLabel(known.roster[member])), known.findUnrevoked(chain))
}

// checkNotReplaced refuses revoked members that stand for a valid one. A command would change
// nothing for that person, and the operator may instead have meant a leaked invitation.
func (s successorMap) checkNotReplaced(known *memberIndex, matches []identity.MemberID) error {
	if known.findUnrevoked(matches) != 0 {
		return nil
	}
	if replacement := s.findReplacement(known, matches[0]); replacement != 0 {
		return fmt.Errorf(`%s was replaced by member %d; write "#%[2]d" if you mean that person`, known.roster.DescribeMember(matches[0]), replacement)
	}
	return nil
}
