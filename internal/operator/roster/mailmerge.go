package roster

import (
	"cmp"
	"encoding/csv"
	"io"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/platform/parallel"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// The columns that writeMailMerge appends.
const (
	memberColumn     = "pollen_member"
	invitationColumn = "pollen_invitation"
)

// invitationBatchSize bounds the invitations that are in memory at once.
const invitationBatchSize = 10_000

// issueInvitations returns the encoded invitation of each member, signing on all cores. A member's
// invitation is the same every time, as long as the coordinator addresses, the invitation page and the shop key of current are.
func issueInvitations(authority *identity.Authority, current *catalog.Catalog, members []identity.MemberID) []string {
	invitations := make([]string, len(members))
	shop := authority.NewIssuer(current.ShopKey.Nonce)
	_ = parallel.Run(runtime.GOMAXPROCS(0), len(members), func(_, index int) error {
		var inviter identity.Inviter = authority
		isSold := func(numbers catalog.MemberRange) bool { return numbers.IsDelegated && numbers.Contains(members[index]) }
		if shop.PublicKey() == current.ShopKey.PublicKey && slices.ContainsFunc(current.LaterRanges, isSold) {
			inviter = shop // The buyer has had this text.
		}
		invitations[index] = current.Notice.FormatInvitation(inviter.Invite(members[index], current.Coordinators).Encode())
		return nil
	})
	return invitations
}

// writeMailMerge writes each row of list with the number and the invitation of the
// member at the same index. It leaves out revoked members.
func writeMailMerge(authority *identity.Authority, current *catalog.Catalog, list *MemberList, members []identity.MemberID, output io.Writer) error {
	writer, err := list.startCSV(output)
	if err != nil {
		return err
	}
	err = writer.Write(list.formatRecord(list.header, memberColumn, invitationColumn))
	for start := 0; err == nil && start < len(members); start += invitationBatchSize {
		batch := members[start:min(start+invitationBatchSize, len(members))]
		invitations := issueInvitations(authority, current, batch)
		for index, member := range batch {
			if err == nil && !current.IsRevoked(member) {
				err = writer.Write(list.formatRecord(list.rows[start+index], strconv.Itoa(int(member)), invitations[index]))
			}
		}
	}
	writer.Flush()
	return cmp.Or(err, writer.Error())
}

// startCSV returns a writer with the list's separator.
func (l *MemberList) startCSV(output io.Writer) (*csv.Writer, error) {
	// Without a byte-order mark, Excel reads UTF-8 in the system's code page.
	_, err := io.WriteString(output, "\uFEFF")
	writer := csv.NewWriter(output)
	writer.Comma = l.separator
	return writer, err
}

func (l *MemberList) formatRecord(row []string, appended ...string) []string {
	record := slices.Concat(make([]string, len(l.header)), appended)
	for index, cell := range row {
		record[index] = EscapeCell(cell)
	}
	return record
}

// removeGeneratedColumns restores the member list from which writeMailMerge wrote l,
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
	isGenerated, keyName := make([]bool, len(l.header)), l.header[l.keyColumn]
	for column, name := range l.header {
		isGenerated[column] = column != l.keyColumn && (name == memberColumn || name == invitationColumn)
	}
	removeCells := func(row []string) []string {
		kept := row[:0]
		for column, cell := range row {
			if !isGenerated[column] {
				kept = append(kept, cell)
			}
		}
		return kept
	}
	for index, row := range l.rows {
		l.rows[index] = removeCells(row)
	}
	l.header = removeCells(l.header)
	l.keyColumn = slices.Index(l.header, keyName)
}

// formulaCharacters make a spreadsheet evaluate a cell that starts with one.
const formulaCharacters = "=+@-"

// A spreadsheet that expects another separator than the file's ignores the quotation
// marks round a cell, and starts another at each separator or line break inside it.
var (
	innerFormula        = regexp.MustCompile(`([` + listSeparators + `\r\n])([" ]*[` + formulaCharacters + `])`)
	escapedInnerFormula = regexp.MustCompile(`([` + listSeparators + `\r\n])'([" ]*[` + formulaCharacters + `])`)
)

// EscapeCell keeps a spreadsheet from evaluating a CSV cell, or a part of it, as a formula.
func EscapeCell(cell string) string {
	if strings.ContainsAny(cell, listSeparators+"\r\n") {
		cell = innerFormula.ReplaceAllString(cell, "$1'$2")
	}
	if cell != "" && strings.IndexByte(formulaCharacters+"\t\r", cell[0]) >= 0 {
		return "'" + cell
	}
	return cell
}

// unescapeCell reverses EscapeCell.
func unescapeCell(cell string) string {
	if !strings.Contains(cell, "'") {
		return cell
	}
	unescaped := escapedInnerFormula.ReplaceAllString(cell, "$1$2")
	for _, original := range []string{strings.TrimPrefix(unescaped, "'"), unescaped} {
		if EscapeCell(original) == cell {
			return original
		}
	}
	return cell
}
