package roster

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/identity"
)

// ErrOtherKeyColumn reports a list whose new rows may be members that were invited by another column.
var ErrOtherKeyColumn = errors.New("nobody was invited, because earlier lists seem to have had another key column")

// checkKeyColumn returns an error if inviting list could give an invitation to a row that is no
// person, give a second one to a known person, even a revoked one, or miss a refund.
func (e *Editor) checkKeyColumn(list *MemberList) error {
	// A member that has a row of its own is not also the person in a new row.
	known, isListed := e.getIndex().byLabel, map[string]bool{}
	var newRows []int
	keys := list.Labels()
	for index, label := range keys {
		if keys[index] = NormalizeLabel(label); known[keys[index]] == nil {
			newRows = append(newRows, index)
		} else {
			isListed[keys[index]] = true
		}
	}
	for _, label := range list.listRefundedLabels() {
		isListed[NormalizeLabel(label)] = true
	}
	for _, index := range newRows {
		if list.mayBeFooter(keys, index) {
			return fmt.Errorf("nobody was invited, because %s seems to be a total or a footer; delete the row, or add --new-people if it is a member", list.describeKey(index))
		}
	}
	if err := list.checkNewAddresses(newRows); err != nil {
		return err
	}
	if err := e.checkUnmatchedRefunds(list, isListed); err != nil || len(newRows) == 0 || len(known) == 0 {
		return err
	}
	earlier := newKeyIndex(maps.Keys(known), func(key string) bool { return isListed[key] })
	for _, index := range newRows {
		for column, cell := range list.rows[index] {
			if key := NormalizeLabel(cell); known[key] != nil && !isListed[key] {
				return fmt.Errorf("%w: %s:%d is new by column %q, but its column %q names %s",
					ErrOtherKeyColumn, list.path, list.lines[index], list.header[list.keyColumn], list.header[column], e.describeMember(known[key][0]))
			}
		}
		if !earlier.hasKind(keys[index]) {
			return fmt.Errorf("%w: of %s and the earlier keys, one is an email address and the other is not", ErrOtherKeyColumn, list.describeKey(index))
		}
		if original := earlier.findOriginal(keys[index]); original != "" {
			return fmt.Errorf("nobody was invited, because %s may be an earlier key, such as %q, that a spreadsheet has reformatted; "+
				"open the original list with column %q as text, or add --new-people if nobody in the new rows was invited before",
				list.describeKey(index), original, list.header[list.keyColumn])
		}
	}
	return nil
}

// checkNewAddresses refuses each of the rows at newRows whose key is no email address, if most keys of l are, whatever their column's title.
func (l *MemberList) checkNewAddresses(newRows []int) error {
	addressCount := 0
	for _, row := range l.rows {
		if strings.IndexByte(row[l.keyColumn], '@') > 0 {
			addressCount++
		}
	}
	if 2*addressCount <= len(l.rows) || isEmailColumn(l.header[l.keyColumn]) { // Reading has checked such a column.
		return nil
	}
	var badRows []badRow
	for _, index := range newRows {
		if label := l.rows[index][l.keyColumn]; !isEmailAddress(ExtractLabelAddress(label)) {
			badRows = append(badRows, badRow{l.lines[index], l.rows[index],
				fmt.Errorf("%q is not an email address, unlike most keys; correct it, delete the row, or add --new-people if it is a member's key", label)})
		}
	}
	return l.joinBadRows(badRows)
}

// checkUnmatchedRefunds returns an error if a refunded row that matches nobody may mean a valid member without a row of
// its own. isListed has the normalized keys of the rows.
func (e *Editor) checkUnmatchedRefunds(list *MemberList, isListed map[string]bool) error {
	if list.status == nil {
		return nil
	}
	refunds, known := &list.status.refunds, e.getIndex().byLabel
	findAbsentMember := func(key string) identity.MemberID {
		if isListed[NormalizeAddress(key)] {
			return 0
		}
		return e.findUnrevoked(e.listAddressMembers(key))
	}
	hashAddress, hasAbsentMember := e.newAddressHasher(), sync.OnceValue(func() bool {
		return slices.ContainsFunc(e.transaction.ListLabels(), func(label state.Label) bool {
			return !e.catalog.IsRevoked(label.Member) && !isListed[NormalizeAddress(label.Text)]
		})
	})
	indexKeys := sync.OnceValue(func() *keyIndex {
		return newKeyIndex(maps.Keys(known), func(key string) bool { return findAbsentMember(key) == 0 })
	})
	for index, label := range refunds.Labels() {
		if len(known) == 0 || e.listAddressMembers(label) != nil {
			continue
		}
		// Releases before 0.5.0 did not record whose address they changed.
		if former, isFormer := e.transaction.Base.FormerAddresses[hashAddress(label)]; isFormer && former.Member == 0 && hasAbsentMember() {
			return fmt.Errorf(`nothing was changed, because the refunded %s was changed or erased; update the row, or add --new-people if that member is revoked`, refunds.describeKey(index))
		}
		for column, cell := range refunds.rows[index] {
			if member := findAbsentMember(cell); member != 0 {
				return fmt.Errorf("%w: the refunded %s matches nobody, but its column %q names %s",
					ErrOtherKeyColumn, refunds.describeKey(index), refunds.header[column], e.describeMember(member))
			}
		}
		key := NormalizeLabel(label)
		if !indexKeys().hasKind(key) {
			return fmt.Errorf("%w: of the refunded %s and the earlier keys, one is an email address and the other is not", ErrOtherKeyColumn, refunds.describeKey(index))
		}
		if original := indexKeys().findOriginal(key); findAbsentMember(original) != 0 {
			return fmt.Errorf("nothing was changed, because the refunded %s matches nobody, and may be an earlier key, such as %q, that a spreadsheet has reformatted; "+
				"open the original list with column %q as text, or add --new-people if that buyer was never invited",
				refunds.describeKey(index), original, refunds.header[refunds.keyColumn])
		}
	}
	return nil
}

func (l *MemberList) describeKey(index int) string {
	return fmt.Sprintf("%q at %s:%d", l.rows[index][l.keyColumn], l.path, l.lines[index])
}

// maxFooterRowCount is the number of last rows whose keys' formats may be those of a footer.
const maxFooterRowCount = 3

var totalKey = regexp.MustCompile(`(^| )(sub)?totals?($|[ :])`)

// mayBeFooter reports whether the row at index names a total, or is the last one and unlike the
// others. keys has the normalized key of each row.
func (l *MemberList) mayBeFooter(keys []string, index int) bool {
	if isAddressKey(keys[index]) {
		return false
	}
	if totalKey.MatchString(keys[index]) {
		return true
	}
	const minBodyRowCount = 2
	if index != len(keys)-1 || index < minBodyRowCount {
		return false
	}
	bodyRowCount, format := max(len(keys)-maxFooterRowCount, minBodyRowCount), getKeyFormat(keys[index])
	hasSameFormat := func(key string) bool { return getKeyFormat(key) == format }
	hasOnlyKey := func(row []string) bool { return countFilledCells(row) == 1 }
	return !slices.ContainsFunc(keys[:bodyRowCount], hasSameFormat) || slices.IndexFunc(l.rows, hasOnlyKey) == index
}
