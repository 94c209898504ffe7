package roster

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

const (
	maxLabelSize    = 320
	maxReportedRows = 100
)

var errDuplicateRow = errors.New("duplicates")

// MemberList is a validated spreadsheet export with one member in each row.
type MemberList struct {
	path   string
	header []string
	rows   [][]string
	lines  []int // the line number of each row
	// listedRows and listedLines are those of the file, once visitDevices has repeated rows. A command may run twice.
	listedRows  [][]string
	listedLines []int
	keyColumn   int
	separator   rune
	// invitations has each row's pollen_invitation, if InviteList wrote the list.
	invitations []string
	// deviceInvitations has, by row, those of the further rows that a mail merge has for the other devices of an address.
	deviceInvitations map[int][]string
	// status is nil unless the list is a ticket export. rows then has the first valid row of each person.
	status *statusReader
	// HasUnrecordedColumns means that the last InviteList has recorded only the names, because of MaxColumnsSize.
	HasUnrecordedColumns bool
}

// LoadMemberList reads a CSV file separated by commas, semicolons, tabs or
// vertical bars. The column named keyColumn identifies a member; if keyColumn is
// empty, the email column does, and a file of one address per line needs no
// header. Bad and duplicate rows give a *BadRowsError.
func LoadMemberList(path, keyColumn string) (*MemberList, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return ReadMemberList(path, file, keyColumn, StatusColumn{})
}

// NewAddressList returns the list with one row, or false if address is not one email address. name may be empty.
func NewAddressList(address, name string) (*MemberList, bool) {
	address, isAddress := ParseEmailAddress(address)
	list := &MemberList{path: "ADDRESS", header: []string{"email"}, rows: [][]string{{address}}, lines: []int{1}, separator: ','}
	if name != "" {
		list.header, list.rows[0] = append(list.header, NameColumn), append(list.rows[0], name)
	}
	return list, isAddress
}

// ReadMemberList is LoadMemberList for input, which path names in messages, and which may be a ticket export.
func ReadMemberList(path string, input io.Reader, keyColumn string, status StatusColumn) (*MemberList, error) {
	text, err := readListText(path, input)
	if err != nil {
		return nil, err
	}
	list, headerRowCount := findHeader(text, keyColumn)
	if list == nil && keyColumn != "" {
		return nil, fmt.Errorf("%s: no header row has a column named %q", path, keyColumn)
	}
	if list == nil {
		if text = quoteAddressLines(text); text == nil {
			return nil, fmt.Errorf(`%s: no header row has an "email" column; add one, or name the column that identifies a member with --key-column`, path)
		}
		list = &MemberList{header: []string{"email"}, separator: ','}
	}
	if laterNames := list.header[list.keyColumn+1:]; findKeyColumn(laterNames, keyColumn) >= 0 {
		return nil, fmt.Errorf("%s: the columns %q and %q could both identify a member; rename one, or choose with --key-column",
			path, list.header[list.keyColumn], laterNames[findKeyColumn(laterNames, keyColumn)])
	}
	lineCount := bytes.Count(text, []byte("\n")) + 1
	list.path, list.rows, list.lines = path, make([][]string, 0, lineCount), make([]int, 0, lineCount)
	if status.Title != "" {
		if list.status, err = newStatusReader(status, list); err != nil {
			return nil, err
		}
	}
	if err := list.readRows(newListReader(text, list.separator), headerRowCount); err != nil {
		return nil, err
	}
	if len(list.rows) == 0 && list.status == nil {
		return nil, fmt.Errorf("%s has no rows below its header", path)
	}
	list.removeGeneratedColumns()
	if len(list.rows)*(len(list.header)-1) > maxSeparatorCount { // A mail merge fills every row up.
		return nil, newCellLimitError(path)
	}
	return list, nil
}

func newListReader(text []byte, separator rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma, reader.FieldsPerRecord = separator, -1
	reader.TrimLeadingSpace = separator != '\t' // it would drop empty cells between tabs
	return reader
}

// readTrimmedRow returns a row without spaces around cells or empty cells at its end.
func readTrimmedRow(reader *csv.Reader) ([]string, error) {
	row, err := reader.Read()
	if err != nil {
		return nil, err
	}
	length := 0
	for index, cell := range row {
		row[index] = strings.TrimSpace(cell)
		if strings.TrimSpace(removeInvisible(cell)) != "" {
			length = index + 1
		}
	}
	return row[:length], nil
}

func (l *MemberList) readRows(reader *csv.Reader, headerRowCount int) error {
	badRows := l.skipHeader(reader, headerRowCount)
	lineByLabel := make(map[string]int)
	for {
		row, err := readTrimmedRow(reader)
		if syntaxError, ok := errors.AsType[*csv.ParseError](err); ok {
			badRows = append(badRows, badRow{line: syntaxError.StartLine, err: fmt.Errorf("%w; fix the quotation marks", syntaxError.Err)})
		} else if err != nil { // io.EOF: the input is in memory
			return l.joinBadRows(badRows)
		}
		if len(row) == 0 {
			continue
		}
		if l.keyColumn < len(row) {
			row[l.keyColumn] = unescapeCell(row[l.keyColumn])
		}
		line, _ := reader.FieldPos(0)
		isTaken, err := l.status.takeRow(row, line)
		if !isTaken {
			err = l.addRow(row, line, lineByLabel)
		}
		if err != nil {
			badRows = append(badRows, badRow{line, row, err})
		}
	}
}

func (l *MemberList) addRow(row []string, line int, lineByLabel map[string]int) error {
	err := l.validateRow(row, line, lineByLabel)
	if errors.Is(err, errDuplicateRow) && (l.addDeviceRow(row, lineByLabel[NormalizeLabel(row[l.keyColumn])], slices.Index(l.header, invitationColumn)) || l.status != nil) {
		return nil
	}
	if err != nil {
		return err
	}
	if isEmailColumn(l.header[l.keyColumn]) {
		row[l.keyColumn] = extractAddress(row[l.keyColumn])
	}
	l.rows, l.lines = append(l.rows, row), append(l.lines, line)
	return nil
}

func (l *MemberList) validateRow(row []string, line int, lineByLabel map[string]int) error {
	column := l.header[l.keyColumn]
	if len(row) > len(l.header) {
		return fmt.Errorf("the row has %d cells but the header has %d; name every column, and quote values that contain %q", len(row), len(l.header), l.separator)
	}
	if len(row) <= l.keyColumn || extractAddress(row[l.keyColumn]) == "" {
		return fmt.Errorf("column %q is empty; fill it in or delete the row", column)
	}
	if l.hasMergedRows(row) {
		return errors.New("a quoted cell contains other rows; fix the quotation marks")
	}
	label := row[l.keyColumn]
	key := NormalizeLabel(label)
	switch {
	case len(label) > maxLabelSize:
		return fmt.Errorf("column %q exceeds the limit of %d bytes", column, maxLabelSize)
	case isEmailColumn(column) && !isEmailAddress(label):
		return fmt.Errorf("%q is not an email address; correct it or delete the row", label)
	case lineByLabel[key] != 0:
		return fmt.Errorf("%q %w line %d; delete one of the rows", label, errDuplicateRow, lineByLabel[key])
	}
	lineByLabel[key] = line
	return nil
}

// hasMergedRows reports whether a cell has an address and the separators of whole rows, as the text between two stray quotation marks does.
func (l *MemberList) hasMergedRows(row []string) bool {
	return slices.ContainsFunc(row, func(cell string) bool {
		breakCount := strings.Count(cell, "\n")
		if breakCount == 0 || strings.Count(cell, string(l.separator)) != breakCount*(len(l.header)-1) {
			return false
		}
		lines := strings.Split(strings.Repeat(string(l.separator), slices.Index(row, cell))+cell, "\n")
		return slices.ContainsFunc(lines, func(line string) bool {
			cells := strings.Split(line, string(l.separator))
			return len(cells) > max(l.keyColumn, 1) && isEmailAddress(strings.TrimSpace(cells[l.keyColumn]))
		})
	})
}

// addDeviceRow reports whether row has another invitation than those for the row at firstLine, and adds it to them if so.
func (l *MemberList) addDeviceRow(row []string, firstLine, invitationIndex int) bool {
	index, _ := slices.BinarySearch(l.lines, firstLine)
	if invitationIndex < 0 || invitationIndex >= min(len(row), len(l.rows[index])) {
		return false
	}
	invitations := append([]string{l.rows[index][invitationIndex]}, l.deviceInvitations[index]...)
	if added := row[invitationIndex]; added == "" || invitations[0] == "" || slices.Contains(invitations, added) || len(invitations) == maxDeviceCount {
		return false
	}
	if l.deviceInvitations == nil {
		l.deviceInvitations = make(map[int][]string)
	}
	l.deviceInvitations[index] = append(l.deviceInvitations[index], row[invitationIndex])
	return true
}

// Labels returns the key column's value in each row.
func (l *MemberList) Labels() []string {
	labels := make([]string, len(l.rows))
	for index, row := range l.rows {
		labels[index] = row[l.keyColumn]
	}
	return labels
}
