package operator

import (
	"encoding/csv"
	"io"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// The columns that InviteList appends.
const (
	memberColumn     = "pollen_member"
	invitationColumn = "pollen_invitation"
)

// invitationBatchSize bounds the invitations that are in memory at once.
const invitationBatchSize = 10_000

// InviteResult counts the rows of a member list by outcome.
type InviteResult struct {
	NewCount      int // received a new member number
	ExistingCount int // received the same invitation as before
	RevokedCount  int // left out
}

// InviteList registers the members of list and writes it to output as a CSV for
// mail merge, with the columns pollen_member and pollen_invitation appended.
// areNewRowsConfirmed skips the checks that a new row is no existing member.
func (d *Directory) InviteList(list *MemberList, areNewRowsConfirmed bool, output io.Writer) (InviteResult, error) {
	var result InviteResult
	if !areNewRowsConfirmed {
		if err := d.checkFormerAddresses(list); err != nil {
			return result, err
		}
	}
	if err := d.restoreLabels(list); err != nil {
		return result, err
	}
	if !areNewRowsConfirmed {
		if err := d.checkKeyColumn(list); err != nil {
			return result, err
		}
	}
	previous := d.Catalog()
	members, err := d.RegisterLabels(list.Labels())
	if err == nil {
		err = d.recordNames(list)
	}
	if err != nil {
		return result, err
	}
	for _, member := range members {
		switch {
		case d.Catalog().IsRevoked(member):
			result.RevokedCount++
		case !previous.HasMember(member):
			result.NewCount++
		default:
			result.ExistingCount++
		}
	}
	return result, d.WriteMailMerge(list, members, output)
}

// WriteMailMerge writes each row of list with the number and the invitation of the
// member at the same index. It leaves out revoked members.
func (d *Directory) WriteMailMerge(list *MemberList, members []identity.MemberID, output io.Writer) error {
	writer, err := list.startCSV(output)
	if err != nil {
		return err
	}
	records := [][]string{list.formatRecord(list.header, memberColumn, invitationColumn)}
	for start := 0; start < len(members); start += invitationBatchSize {
		batch := members[start:min(start+invitationBatchSize, len(members))]
		invitations, err := d.IssueInvitations(batch)
		if err != nil {
			return err
		}
		for index, member := range batch {
			if !d.Catalog().IsRevoked(member) {
				records = append(records, list.formatRecord(list.rows[start+index], strconv.Itoa(int(member)), invitations[index]))
			}
		}
		if err := writer.WriteAll(records); err != nil {
			return err
		}
		records = records[:0]
	}
	return nil
}

// startCSV returns a writer with the list's separator.
func (l *MemberList) startCSV(output io.Writer) (*csv.Writer, error) {
	// Without a byte-order mark, Excel reads UTF-8 in the system's code page.
	_, err := io.WriteString(output, "\uFEFF")
	writer := csv.NewWriter(output)
	writer.Comma = l.separator
	return writer, err
}

// restoreLabels gives a recovered directory the labels that its backup lacked,
// from the invitations in list.
func (d *Directory) restoreLabels(list *MemberList) error {
	if list.invitations == nil {
		return nil
	}
	authority, err := d.LoadAuthority()
	if err != nil {
		return err
	}
	return d.updateMembers(func(next *catalog.Catalog, roster Roster) error {
		known, labels := newMemberIndex(next, roster), list.Labels()
		members := make([]identity.MemberID, len(labels))
		err := parallel.Run(runtime.GOMAXPROCS(0), len(labels), func(_, index int) error {
			// After a recovery, a known label may have a replacement that the backup lacked.
			if len(next.LaterRanges) == 0 && len(known.findByLabel(labels[index])) > 0 {
				return nil
			}
			if invitation, err := identity.ParseInvitation(list.invitations[index]); err == nil && invitation.OperatorKey.Equal(authority.PublicKey()) {
				members[index] = invitation.Member
			}
			return nil
		})
		if err != nil {
			return err
		}
		for index, member := range members {
			if mayBeIssued(next, member) && roster[member] == "" {
				roster[member] = labels[index]
			}
		}
		return d.writeRoster(roster)
	})
}

func (l *MemberList) formatRecord(row []string, appended ...string) []string {
	record := slices.Concat(make([]string, len(l.header)), appended)
	for index, cell := range row {
		record[index] = EscapeCell(cell)
	}
	return record
}

// removeGeneratedColumns restores the member list from which InviteList wrote l,
// so that an operator can add rows to its output and invite again.
func (l *MemberList) removeGeneratedColumns() {
	invitationIndex := slices.Index(l.header, invitationColumn)
	if invitationIndex < 0 {
		return
	}
	l.invitations = make([]string, len(l.rows))
	for index, row := range l.rows {
		if invitationIndex < len(row) {
			l.invitations[index] = row[invitationIndex]
		}
	}
	for column, name := range slices.Backward(slices.Clone(l.header)) {
		if column != l.keyColumn && (name == memberColumn || name == invitationColumn) {
			l.removeColumn(column)
		}
	}
}

func (l *MemberList) removeColumn(column int) {
	l.header = slices.Delete(l.header, column, column+1)
	for index, row := range l.rows {
		if column < len(row) {
			l.rows[index] = slices.Delete(row, column, column+1)
		}
	}
	if column < l.keyColumn {
		l.keyColumn--
	}
}

// EscapeCell keeps a spreadsheet from evaluating a CSV cell as a formula.
func EscapeCell(cell string) string {
	if cell != "" && strings.IndexByte("=+-@\t\r", cell[0]) >= 0 {
		return "'" + cell
	}
	return cell
}

// unescapeCell reverses EscapeCell.
func unescapeCell(cell string) string {
	if original := strings.TrimPrefix(cell, "'"); EscapeCell(original) == cell {
		return original
	}
	return cell
}
