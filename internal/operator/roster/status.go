package roster

import (
	"errors"
	"fmt"
	"slices"

	"pollen/internal/protocol/identity"
)

// StatusColumn declares what the statuses in a ticket export mean. A person may have several rows there, and is refunded only if none is valid.
type StatusColumn struct {
	// Title is empty for a plain member list.
	Title                    string
	Valid, Refunded, Ignored []string
	// AreRefundsConfirmed allows InviteList to revoke.
	AreRefundsConfirmed bool
}

// ErrUnconfirmedRefunds reports that InviteList would revoke the list's RefundedMembers.
var ErrUnconfirmedRefunds = errors.New("nothing was changed, because the refunds are not confirmed")

type rowStatus int

const (
	statusUndeclared rowStatus = iota
	statusValid
	statusRefunded
	statusIgnored
)

// statusReader sorts the rows of a ticket export.
type statusReader struct {
	StatusColumn
	column   int
	statuses map[string]rowStatus
	// refunds has the first refunded row of each person.
	refunds     MemberList
	lineByLabel map[string]int
	// revoked is the result of RefundedMembers.
	revoked []identity.MemberID
}

func newStatusReader(declared StatusColumn, list *MemberList) (*statusReader, error) {
	reader := &statusReader{StatusColumn: declared, column: findKeyColumn(list.header, declared.Title), statuses: map[string]rowStatus{}, lineByLabel: map[string]int{}}
	if reader.column < 0 || reader.column == list.keyColumn || findKeyColumn(list.header[reader.column+1:], declared.Title) >= 0 {
		return nil, fmt.Errorf("%s: expected one status column named %q beside the key column, but the header is %.200q", list.path, declared.Title, list.header)
	}
	for status, values := range [][]string{statusValid: declared.Valid, statusRefunded: declared.Refunded, statusIgnored: declared.Ignored} {
		for _, value := range values {
			if other := reader.statuses[NormalizeLabel(value)]; other != statusUndeclared && other != rowStatus(status) {
				return nil, fmt.Errorf("the status %q is declared with two meanings", value)
			}
			reader.statuses[NormalizeLabel(value)] = rowStatus(status)
		}
	}
	reader.refunds = MemberList{path: list.path, header: slices.Clone(list.header), keyColumn: list.keyColumn, separator: list.separator}
	return reader, nil
}

// takeRow reports false for a valid row, which the list must take. r may be nil.
func (r *statusReader) takeRow(row []string, line int) (isTaken bool, err error) {
	if r == nil || len(row) > len(r.refunds.header) || r.refunds.hasMergedRows(row) { // The list refuses a row whose cells may have shifted.
		return false, nil
	}
	switch cell := getCell(row, r.column); r.statuses[NormalizeLabel(cell)] {
	case statusValid:
		return false, nil
	case statusUndeclared:
		return true, fmt.Errorf("the status %.80q is not declared; add it to --valid, --refunded or --ignored", cell)
	case statusRefunded:
		if err = r.refunds.validateRow(row, line, r.lineByLabel); err == nil {
			r.refunds.rows, r.refunds.lines = append(r.refunds.rows, row), append(r.refunds.lines, line)
		} else if errors.Is(err, errDuplicateRow) {
			err = nil
		}
	case statusIgnored:
	}
	return true, err
}

// listRefundedLabels includes people that also have a valid row.
func (l *MemberList) listRefundedLabels() []string {
	if l.status == nil {
		return nil
	}
	return l.status.refunds.Labels()
}

// RefundedMembers returns the members that the last InviteList has revoked, or would have after a confirmation.
func (l *MemberList) RefundedMembers() []identity.MemberID {
	if l.status == nil {
		return nil
	}
	return l.status.revoked
}

// revokeRefunds revokes each valid person of list that has no valid row.
func (e *Editor) revokeRefunds(list *MemberList) (err error) {
	if list.status == nil {
		return nil
	}
	refunds, hasValidRow, hashAddress := &list.status.refunds, map[string]bool{}, e.newAddressHasher()
	for _, label := range list.Labels() {
		hasValidRow[NormalizeLabel(label)] = true
	}
	selected := MemberList{path: refunds.path, header: refunds.header, keyColumn: refunds.keyColumn, separator: refunds.separator}
	var badRows []badRow
	list.status.revoked = nil
	for index, label := range refunds.Labels() {
		members := e.listAddressMembers(label)
		if former := e.transaction.Base.FormerAddresses[hashAddress(label)].Member; members == nil && former != 0 {
			// The refund would otherwise miss that person.
			address := e.getAddress(former)
			if valid := e.findUnrevoked(append(e.listAddressMembers(address), former)); valid != 0 && !hasValidRow[NormalizeLabel(address)] {
				err := fmt.Errorf("the refunded %q was changed or erased; update the row, or revoke %s", label, e.describeMember(valid))
				badRows = append(badRows, badRow{refunds.lines[index], refunds.rows[index], err})
			}
		}
		switch valid := slices.DeleteFunc(slices.Clone(members), e.catalog.IsRevoked); {
		case hasValidRow[NormalizeLabel(label)]:
		case len(valid) > 0:
			selected.rows, selected.lines = append(selected.rows, refunds.rows[index]), append(selected.lines, refunds.lines[index])
			list.status.revoked = append(list.status.revoked, valid...)
		case list.status.AreRefundsConfirmed:
			e.excludeAddress(members)
		}
	}
	switch {
	case badRows != nil || selected.rows == nil:
		return refunds.joinBadRows(badRows)
	case !list.status.AreRefundsConfirmed:
		return ErrUnconfirmedRefunds
	}
	_, err = e.RevokeMembers(&selected)
	return err
}
