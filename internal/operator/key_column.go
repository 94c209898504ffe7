package operator

import (
	"errors"
	"fmt"
	"strings"

	"pollen/internal/protocol/catalog"
)

// ErrOtherKeyColumn reports a list whose new rows may be members that were invited by another column.
var ErrOtherKeyColumn = errors.New("nobody was invited, because earlier lists seem to have had another key column")

// checkKeyColumn returns an error that wraps ErrOtherKeyColumn if inviting list could give
// a known person, even a revoked one, a second invitation.
func checkKeyColumn(current *catalog.Catalog, roster Roster, list *MemberList) error {
	known := newMemberIndex(current, roster)
	if len(known.byLabel) == 0 { // The roster of an interrupted command has members that were never issued.
		return nil
	}
	isAddress := func(label string) bool { return strings.Contains(label, "@") }
	hasKind := make(map[bool]bool)
	for label := range known.byLabel {
		hasKind[isAddress(label)] = true
	}
	// A member that has a row of its own is not also the person in a new row.
	var newRows []int
	for index, label := range list.Labels() {
		if key := NormalizeLabel(label); known.byLabel[key] == nil {
			newRows = append(newRows, index)
		} else {
			delete(known.byLabel, key)
		}
	}
	for _, index := range newRows {
		for column, cell := range list.rows[index] {
			if members := known.findByLabel(cell); members != nil {
				return fmt.Errorf("%w: %s:%d is new by column %q, but its column %q names %s",
					ErrOtherKeyColumn, list.path, list.lines[index], list.header[list.keyColumn], list.header[column], roster.DescribeMember(members[0]))
			}
		}
		if label := list.rows[index][list.keyColumn]; !hasKind[isAddress(label)] {
			return fmt.Errorf("%w: of %q at %s:%d and the earlier keys, one is an email address and the other is not",
				ErrOtherKeyColumn, label, list.path, list.lines[index])
		}
	}
	return nil
}
