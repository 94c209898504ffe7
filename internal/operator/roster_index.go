package operator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// memberIndex finds the members of a catalog by label. A label has several members
// after a replacement, or if an earlier release registered two spellings of it.
type memberIndex struct {
	catalog *catalog.Catalog
	roster  Roster
	byLabel map[string][]identity.MemberID
}

func newMemberIndex(current *catalog.Catalog, roster Roster) *memberIndex {
	byLabel := make(map[string][]identity.MemberID, len(roster))
	for _, member := range slices.Sorted(maps.Keys(roster)) {
		if key := NormalizeLabel(roster[member]); key != "" && mayBeIssued(current, member) {
			byLabel[key] = append(byLabel[key], member)
		}
	}
	return &memberIndex{current, roster, byLabel}
}

// addMember adds a member to the catalog and, unless label is empty, to the roster.
func (m *memberIndex) addMember(label string) identity.MemberID {
	member := m.catalog.AddMember()
	if key := NormalizeLabel(label); key != "" {
		m.roster[member], m.byLabel[key] = label, append(m.byLabel[key], member)
	}
	return member
}

func (m *memberIndex) findByLabel(label string) []identity.MemberID {
	return m.byLabel[NormalizeLabel(label)]
}

// findByNumber returns the one member whose number is text, after an optional "#", or nil.
// Pollen never prints leading zeros, so a number with them is somebody else's.
func (m *memberIndex) findByNumber(text string) []identity.MemberID {
	digits := strings.TrimPrefix(NormalizeLabel(text), "#")
	number, err := strconv.ParseUint(digits, 10, 32)
	if err != nil || digits[0] == '0' || !mayBeIssued(m.catalog, identity.MemberID(number)) {
		return nil
	}
	return []identity.MemberID{identity.MemberID(number)}
}

// findUnrevoked returns the first of members that is not revoked, or 0.
func (m *memberIndex) findUnrevoked(members []identity.MemberID) identity.MemberID {
	for _, member := range members {
		if !m.catalog.IsRevoked(member) {
			return member
		}
	}
	return 0
}

// Selection names existing members. It is a Reference, which has one entry, or a
// *MemberList, which has one in each row.
type Selection interface {
	// visitEntries calls visit with the members that match each entry, in order.
	// An entry without a match is an error.
	visitEntries(known *memberIndex, visit func(matches []identity.MemberID) error) error
}

// Reference is a label, or a member number after "#". The "#" is optional only while no
// member has a label, because a festival with a member list has numbers of its own.
type Reference string

func (r Reference) visitEntries(known *memberIndex, visit func([]identity.MemberID) error) error {
	labelled, numbered := known.findByLabel(string(r)), known.findByNumber(string(r))
	hasPrefix := strings.HasPrefix(NormalizeLabel(string(r)), "#")
	switch {
	case numbered == nil && labelled == nil:
		return fmt.Errorf(`no member matches %q; give an invited address, or "#" and the %s number of one of the %d members`, r, memberColumn, known.catalog.MemberCount)
	case numbered == nil || slices.Contains(labelled, numbered[0]):
		return visit(labelled)
	case labelled == nil && (hasPrefix || len(known.roster) == 0):
		return visit(numbered)
	case labelled == nil:
		return fmt.Errorf(`%q may be a number of your own; give the address, or write "#%d" if you mean %s`, r, numbered[0], known.roster.DescribeMember(numbered[0]))
	}
	other := cmp.Or(known.findUnrevoked(labelled), labelled[0])
	if hasPrefix {
		return fmt.Errorf("%q is both a member number and the label of member %d; use --file with --key-column", r, other)
	}
	return fmt.Errorf(`%q is both a member number and the label of member %d; write "#%d" or "#%d"`, r, other, numbered[0], other)
}

// Only the column pollen_member holds member numbers. A card number that was never
// invited must not select the member with the same digits.
func (l *MemberList) visitEntries(known *memberIndex, visit func([]identity.MemberID) error) error {
	findMatches := known.findByLabel
	if l.header[l.keyColumn] == memberColumn {
		findMatches = known.findByNumber
	}
	badRows := make([]badRow, 0, len(l.rows))
	for index, label := range l.Labels() {
		var err error
		if matches := findMatches(label); matches != nil {
			err = visit(matches)
		} else {
			err = unknownLabelError(label)
		}
		if err != nil {
			badRows = append(badRows, badRow{l.lines[index], l.rows[index], err})
		}
	}
	return l.joinBadRows(badRows)
}
