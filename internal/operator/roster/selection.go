package roster

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/identity"
)

// findByNumber returns the one member whose number is text, after an optional "#", or nil.
// Pollen never prints leading zeros, so a number with them is somebody else's.
func (e *Editor) findByNumber(text string) []identity.MemberID {
	digits := strings.TrimPrefix(NormalizeLabel(text), "#")
	number, err := strconv.ParseUint(digits, 10, 32)
	if err != nil || digits[0] == '0' || !mayBeIssued(e.catalog, identity.MemberID(number)) {
		return nil
	}
	return []identity.MemberID{identity.MemberID(number)}
}

// visitor takes the members that match one entry, and whether that is a label or a number.
type visitor func(matches []identity.MemberID, scope state.Scope) error

// Selection names existing members. It is a Reference, which has one entry, or a
// *MemberList, which has one in each row.
type Selection interface {
	// visitEntries calls visit with the members that match each entry, in order.
	// An entry without a match is an error.
	visitEntries(known *Editor, visit visitor) error
	// visitDevices is visitEntries with one entry for each unrevoked device of an address.
	visitDevices(known *Editor, visit visitor) error
}

// Reference is a label, or a member number after "#". The "#" is optional only if no member
// has ever had a label, because a festival with a member list has numbers of its own.
type Reference string

func (r Reference) visitEntries(known *Editor, visit visitor) error {
	labelled, numbered := known.findByLabel(string(r)), known.findByNumber(string(r))
	hasPrefix := strings.HasPrefix(NormalizeLabel(string(r)), "#")
	switch {
	case numbered == nil && labelled == nil:
		return fmt.Errorf(`no member matches %q; give an invited address, or "#" and the %s number of one of the %d members`, r, memberColumn, known.catalog.MemberCount)
	case numbered == nil || slices.Contains(labelled, numbered[0]):
		return visit(labelled, getLabelScope(string(r)))
	case labelled == nil && (hasPrefix || !known.hasHadLabels()):
		return visit(numbered, state.ScopeNumber)
	case labelled == nil:
		return fmt.Errorf(`%q may be a number of your own; give the address, or write "#%d" if you mean %s`, r, numbered[0], known.describeMember(numbered[0]))
	}
	other := cmp.Or(known.findUnrevoked(labelled), labelled[0])
	if hasPrefix {
		return fmt.Errorf("%q is both a member number and the label of member %d; use --file with --key-column", r, other)
	}
	return fmt.Errorf(`%q is both a member number and the label of member %d; write "#%d" or "#%d"`, r, other, numbered[0], other)
}

// getLabelScope returns the scope of a typed label. One with a deviceSuffix names only that device.
func getLabelScope(label string) state.Scope {
	if _, suffix := splitLabel(label); suffix != "" {
		return state.ScopeNumber
	}
	return state.ScopeAddress
}

func (r Reference) visitDevices(known *Editor, visit visitor) error {
	for _, label := range known.listUnrevokedDevices(string(r)) {
		visitDevice := visit
		if label != string(r) {
			visitDevice = func(matches []identity.MemberID, _ state.Scope) error { return visit(matches, state.ScopeAddress) }
		}
		if err := Reference(label).visitEntries(known, visitDevice); err != nil {
			return err
		}
	}
	return nil
}

// visitDevices repeats the row of an address for each device, as its mail merge needs.
func (l *MemberList) visitDevices(known *Editor, visit visitor) error {
	if len(known.getIndex().laterDevices) == 0 || l.header[l.keyColumn] == memberColumn {
		return l.visitEntries(known, visit)
	}
	var labels []string
	if l.listedRows == nil {
		l.listedRows, l.listedLines = l.rows, l.lines
	}
	rows, lines := l.listedRows, l.listedLines
	l.rows, l.lines = nil, nil
	for index, row := range rows {
		for _, label := range known.listUnrevokedDevices(row[l.keyColumn]) {
			labels, l.rows, l.lines = append(labels, label), append(l.rows, row), append(l.lines, lines[index])
		}
	}
	return l.visitLabels(known, labels, visit)
}

func (l *MemberList) visitEntries(known *Editor, visit visitor) error {
	return l.visitLabels(known, l.Labels(), visit)
}

// Only the column pollen_member holds member numbers. A card number that was never
// invited must not select the member with the same digits.
func (l *MemberList) visitLabels(known *Editor, labels []string, visit visitor) error {
	findMatches, scope := known.findByLabel, state.ScopeAddress
	if l.header[l.keyColumn] == memberColumn {
		findMatches, scope = known.findByNumber, state.ScopeNumber
	}
	badRows := make([]badRow, 0, len(l.rows))
	for index, label := range labels {
		var err error
		if matches := findMatches(label); matches != nil {
			err = visit(matches, scope)
		} else {
			err = unknownLabelError(label)
		}
		if err != nil {
			badRows = append(badRows, badRow{l.lines[index], l.rows[index], err})
		}
	}
	return l.joinBadRows(badRows)
}
