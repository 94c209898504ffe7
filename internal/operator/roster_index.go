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
	// laterDevices has the labels with a deviceSuffix, by normalized address.
	laterDevices map[string][]string
	// acceptsBareNumbers is set by newSelectionIndex.
	acceptsBareNumbers bool
}

func newMemberIndex(current *catalog.Catalog, roster Roster) *memberIndex {
	m := &memberIndex{current, roster, make(map[string][]identity.MemberID, len(roster)), make(map[string][]string), false}
	for _, member := range slices.Sorted(maps.Keys(roster)) {
		key := NormalizeLabel(roster[member])
		if key == "" || !mayBeIssued(current, member) {
			continue
		}
		if address, suffix := splitLabel(roster[member]); suffix != "" && m.byLabel[key] == nil {
			address = NormalizeLabel(address)
			m.laterDevices[address] = append(m.laterDevices[address], roster[member])
		}
		m.byLabel[key] = append(m.byLabel[key], member)
	}
	return m
}

// newSelectionIndex is newMemberIndex for the methods of a Selection.
func (d *Directory) newSelectionIndex(current *catalog.Catalog, roster Roster) *memberIndex {
	known := newMemberIndex(current, roster)
	known.acceptsBareNumbers = len(roster) == 0 && !d.mayHaveFormerAddresses()
	return known
}

// listDeviceLabels returns address, followed by the labels of its other devices.
func (m *memberIndex) listDeviceLabels(address string) []string {
	return append([]string{address}, m.laterDevices[NormalizeLabel(address)]...)
}

// listUnrevokedDevices is listDeviceLabels without the revoked ones, or only address if all are.
func (m *memberIndex) listUnrevokedDevices(address string) []string {
	if len(m.laterDevices) > 0 {
		isRevoked := func(label string) bool { return m.findUnrevoked(m.findByLabel(label)) == 0 }
		if labels := slices.DeleteFunc(m.listDeviceLabels(address), isRevoked); len(labels) > 0 {
			return labels
		}
	}
	return []string{address}
}

// addMember adds a member to the catalog and, unless label is empty, to the roster.
func (m *memberIndex) addMember(label string) identity.MemberID {
	member := m.catalog.AddMember()
	m.setLabel(member, label)
	return member
}

// setLabel takes a member that has no label.
func (m *memberIndex) setLabel(member identity.MemberID, label string) {
	if key := NormalizeLabel(label); key != "" {
		m.roster[member], m.byLabel[key] = label, append(m.byLabel[key], member)
	}
}

// registerLabels returns the member of each label, and adds those that are new.
func (m *memberIndex) registerLabels(labels []string) []identity.MemberID {
	members := make([]identity.MemberID, len(labels))
	for index, label := range labels {
		if matches := m.findByLabel(label); len(matches) > 0 {
			members[index] = cmp.Or(m.findUnrevoked(matches), matches[0])
		} else {
			members[index] = m.addMember(label)
		}
	}
	return members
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
	// visitDevices is visitEntries with one entry for each unrevoked device of an address.
	visitDevices(known *memberIndex, visit func(matches []identity.MemberID) error) error
	// listTypedLabels returns the entries that may be labels.
	listTypedLabels() []string
}

// Reference is a label, or a member number after "#". The "#" is optional only if no member
// has ever had a label, because a festival with a member list has numbers of its own.
type Reference string

func (r Reference) visitEntries(known *memberIndex, visit func([]identity.MemberID) error) error {
	labelled, numbered := known.findByLabel(string(r)), known.findByNumber(string(r))
	hasPrefix := strings.HasPrefix(NormalizeLabel(string(r)), "#")
	switch {
	case numbered == nil && labelled == nil:
		return fmt.Errorf(`no member matches %q; give an invited address, or "#" and the %s number of one of the %d members`, r, memberColumn, known.catalog.MemberCount)
	case numbered == nil || slices.Contains(labelled, numbered[0]):
		return visit(labelled)
	case labelled == nil && (hasPrefix || known.acceptsBareNumbers):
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

func (r Reference) visitDevices(known *memberIndex, visit func([]identity.MemberID) error) error {
	for _, label := range known.listUnrevokedDevices(string(r)) {
		if err := Reference(label).visitEntries(known, visit); err != nil {
			return err
		}
	}
	return nil
}

func (r Reference) listTypedLabels() []string { return []string{string(r)} }

func (l *MemberList) listTypedLabels() []string {
	if l.header[l.keyColumn] == memberColumn {
		return nil
	}
	return l.Labels()
}

// visitDevices repeats the row of an address for each device, as its mail merge needs.
func (l *MemberList) visitDevices(known *memberIndex, visit func([]identity.MemberID) error) error {
	if len(known.laterDevices) == 0 || l.header[l.keyColumn] == memberColumn {
		return l.visitEntries(known, visit)
	}
	var labels []string
	rows, lines := l.rows, l.lines
	l.rows, l.lines = nil, nil
	for index, row := range rows {
		for _, label := range known.listUnrevokedDevices(row[l.keyColumn]) {
			labels, l.rows, l.lines = append(labels, label), append(l.rows, row), append(l.lines, lines[index])
		}
	}
	return l.visitLabels(known, labels, visit)
}

func (l *MemberList) visitEntries(known *memberIndex, visit func([]identity.MemberID) error) error {
	return l.visitLabels(known, l.Labels(), visit)
}

// Only the column pollen_member holds member numbers. A card number that was never
// invited must not select the member with the same digits.
func (l *MemberList) visitLabels(known *memberIndex, labels []string, visit func([]identity.MemberID) error) error {
	findMatches := known.findByLabel
	if l.header[l.keyColumn] == memberColumn {
		findMatches = known.findByNumber
	}
	badRows := make([]badRow, 0, len(l.rows))
	for index, label := range labels {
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
