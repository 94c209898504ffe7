package operator_test

import (
	"maps"
	"slices"

	"pollen/internal/protocol/identity"
)

type memberSet = map[identity.MemberID]bool

// modelMember is the ground truth of one invitation.
type modelMember struct {
	person                       int
	predecessor                  identity.MemberID
	isReplacement, isReadmission bool
	// known has the commands that preceded it.
	known directiveSet
}

// addressCommand is a command that named a person. It also concerns the invitations that were issued without knowledge of it.
type addressCommand struct {
	index, person int
	group         string // empty unless it is a removal from that
}

// modelAddress is an address, and the command that set it.
type modelAddress struct {
	text  string
	index int
}

// rosterModel is what docs/design/recovery.md promises for one branch. It knows which commands that has seen, and has no revisions.
type rosterModel struct {
	known     directiveSet
	members   map[identity.MemberID]modelMember
	addresses map[int]modelAddress
	// revoked has the members that a command has named, or that a replacement in a winning branch has superseded.
	revoked                             memberSet
	revocations, replacements, removals map[addressCommand]bool
	groups                              map[string]memberSet
}

func newRosterModel() *rosterModel {
	return &rosterModel{
		directiveSet{}, map[identity.MemberID]modelMember{}, map[int]modelAddress{}, memberSet{},
		map[addressCommand]bool{}, map[addressCommand]bool{}, map[addressCommand]bool{}, map[string]memberSet{},
	}
}

func (m *rosterModel) clone() *rosterModel {
	groups := map[string]memberSet{}
	for name, members := range m.groups {
		groups[name] = maps.Clone(members)
	}
	return &rosterModel{
		maps.Clone(m.known), maps.Clone(m.members), maps.Clone(m.addresses), maps.Clone(m.revoked),
		maps.Clone(m.revocations), maps.Clone(m.replacements), maps.Clone(m.removals), groups,
	}
}

// isValid depends on no order of joins, apart from the replacements in revoked.
func (m *rosterModel) isValid(member identity.MemberID) bool {
	for revocation := range m.revocations {
		if issued := m.members[member]; issued.person == revocation.person && !issued.known[revocation.index] {
			return false
		}
	}
	return !m.revoked[member]
}

// listValid returns the ascending valid members that satisfy predicate.
func (m *rosterModel) listValid(predicate func(identity.MemberID) bool) []identity.MemberID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.members)), func(member identity.MemberID) bool { return !m.isValid(member) || !predicate(member) })
}

func (m *rosterModel) listValidOfPerson(person int) []identity.MemberID {
	return m.listValid(func(member identity.MemberID) bool { return m.members[member].person == person })
}

func (m *rosterModel) listGroup(name string) []identity.MemberID {
	return m.listValid(func(member identity.MemberID) bool { return m.groups[name][member] })
}

func (m *rosterModel) addMember(member identity.MemberID, added modelMember) {
	added.known = maps.Clone(m.known)
	m.members[member] = added
	for _, members := range m.groups {
		members[member] = members[added.predecessor] && !added.isReadmission
	}
	if added.isReplacement {
		m.revoked[added.predecessor] = true
	}
}

func (m *rosterModel) setGroup(command addressCommand, isIncluded bool) {
	if m.groups[command.group] == nil {
		m.groups[command.group] = memberSet{}
	}
	for _, member := range m.listValidOfPerson(command.person) {
		m.groups[command.group][member] = isIncluded
	}
	if m.removals[command] = true; isIncluded {
		maps.DeleteFunc(m.removals, func(removal addressCommand, _ bool) bool {
			return removal.person == command.person && removal.group == command.group
		})
	}
}

// join returns the result of m, the winner, and lost.
func (m *rosterModel) join(lost *rosterModel) *rosterModel {
	joined := m.clone()
	maps.Copy(joined.known, lost.known)
	maps.Copy(joined.members, lost.members)
	maps.Copy(joined.revoked, lost.revoked)
	maps.Copy(joined.revocations, lost.revocations)
	for person, address := range lost.addresses {
		if own, exists := m.addresses[person]; !exists || !m.known[address.index] && lost.known[own.index] {
			joined.addresses[person] = address
		}
	}
	for replacement := range m.replacements {
		for _, member := range lost.listValidOfPerson(replacement.person) {
			if _, isShared := m.members[member]; !isShared && !lost.known[replacement.index] {
				joined.revoked[member] = true
			}
		}
	}
	for name := range lost.groups {
		joined.groups[name] = lost.extendGroup(name, m)
	}
	for name := range m.groups {
		joined.groups[name] = m.extendGroup(name, lost)
	}
	joined.applyRemovals(m, lost)
	joined.applyRemovals(lost, m)
	return joined
}

// extendGroup returns the group of m called name, with the members that only other has.
func (m *rosterModel) extendGroup(name string, other *rosterModel) memberSet {
	members := maps.Clone(m.groups[name])
	for member := range other.members {
		if _, isShared := m.members[member]; isShared {
			continue
		}
		ancestor := member
		for isShared := false; !isShared && ancestor != 0; _, isShared = m.members[ancestor] {
			if other.members[ancestor].isReadmission {
				ancestor = 0
			}
			ancestor = other.members[ancestor].predecessor
		}
		holders := m.listValid(func(holder identity.MemberID) bool {
			for holder != ancestor && m.members[holder].isReplacement {
				holder = m.members[holder].predecessor
			}
			return holder == ancestor
		})
		members[member] = slices.ContainsFunc(holders, func(holder identity.MemberID) bool { return m.groups[name][holder] }) ||
			ancestor != 0 && len(holders) == 0 && other.groups[name][member]
	}
	return members
}

// applyRemovals applies those of source that other has missed.
func (m *rosterModel) applyRemovals(source, other *rosterModel) {
	for removal := range source.removals {
		if other.known[removal.index] {
			continue
		}
		m.removals[removal] = true
		for _, member := range m.listValidOfPerson(removal.person) {
			m.groups[removal.group][member] = m.groups[removal.group][member] && source.groups[removal.group][member]
		}
	}
}
