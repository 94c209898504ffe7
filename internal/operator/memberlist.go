package operator

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"pollen/internal/operator/config"
)

// Limits of a member list.
const (
	maxMemberListSize = 256 << 20
	maxLineSize       = 64 << 10
	maxLabelSize      = 320
	maxTitleRowCount  = 20 // rows above the header
	maxReportedRows   = 100
)

// MemberList is a validated spreadsheet export with one member in each row.
type MemberList struct {
	path      string
	header    []string
	rows      [][]string
	lines     []int // the line number of each row
	keyColumn int
	separator rune
	// invitations has each row's pollen_invitation, if InviteList wrote the list.
	invitations []string
}

// LoadMemberList reads a CSV file separated by commas, semicolons, tabs or
// vertical bars. The column named keyColumn identifies a member; if keyColumn is
// empty, the email column does, and a file of one address per line needs no
// header. Bad and duplicate rows give a *BadRowsError.
func LoadMemberList(path, keyColumn string) (*MemberList, error) {
	text, err := config.ReadTextFile(path, maxMemberListSize)
	if err != nil {
		return nil, err
	}
	text = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)))
	if err := validateLines(path, text); err != nil {
		return nil, err
	}
	list, reader := findHeader(text, keyColumn)
	if list == nil && keyColumn != "" {
		return nil, fmt.Errorf("%s: no header row has a column named %q", path, keyColumn)
	}
	if list == nil {
		list, reader = openAddressLines(text)
	}
	if list == nil {
		return nil, fmt.Errorf(`%s: no header row has an "email" column; add one, or name the column that identifies a member with --key-column`, path)
	}
	list.path = path
	if err := list.readRows(reader); err != nil {
		return nil, err
	}
	if len(list.rows) == 0 {
		return nil, fmt.Errorf("%s has no rows below its header", path)
	}
	list.removeGeneratedColumns()
	return list, nil
}

func validateLines(path string, text []byte) error {
	lineNumber := 0
	for line := range bytes.Lines(text) {
		lineNumber++
		switch {
		case !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0:
			return fmt.Errorf(`%s:%d: not UTF-8 text; save the spreadsheet as "CSV UTF-8"`, path, lineNumber)
		case len(line) > maxLineSize:
			return fmt.Errorf("%s:%d: the line exceeds the limit of %d bytes", path, lineNumber, maxLineSize)
		case lineNumber > 2*MaxMemberCount:
			return fmt.Errorf("%s exceeds the limit of %d lines", path, 2*MaxMemberCount)
		}
	}
	return nil
}

// findHeader returns an empty list and a reader positioned after its header,
// or nil. Of the first rows that name the key column under any separator, the
// header is the one with the most column names; a title has only one.
func findHeader(text []byte, keyColumn string) (*MemberList, *csv.Reader) {
	var best *MemberList
	var bestNameCount, bestRowCount int
	for _, separator := range ",;\t|" {
		reader := newListReader(text, separator)
		for rowCount := 1; rowCount <= maxTitleRowCount+1; rowCount++ {
			row, _ := readTrimmedRow(reader) // a malformed title row is skipped
			nameCount := len(slices.DeleteFunc(slices.Clone(row), func(cell string) bool { return cell == "" }))
			if column := findKeyColumn(row, keyColumn); column >= 0 && nameCount > bestNameCount {
				best = &MemberList{header: row, keyColumn: column, separator: separator}
				bestNameCount, bestRowCount = nameCount, rowCount
			}
		}
	}
	if best == nil {
		return nil, nil
	}
	reader := newListReader(text, best.separator)
	for range bestRowCount {
		_, _ = reader.Read()
	}
	return best, reader
}

// openAddressLines is findHeader for text whose first line is an address. Each
// line is one cell, because a display name may contain commas and quotation marks.
func openAddressLines(text []byte) (*MemberList, *csv.Reader) {
	firstLine, _, _ := bytes.Cut(bytes.TrimSpace(text), []byte("\n"))
	if !isEmailAddress(string(firstLine)) {
		return nil, nil
	}
	quoted := `"` + strings.NewReplacer(`"`, `""`, "\n", "\"\n\"").Replace(string(text)) + `"`
	return &MemberList{header: []string{"email"}, separator: ','}, newListReader([]byte(quoted), ',')
}

func findKeyColumn(row []string, keyColumn string) int {
	if keyColumn != "" {
		return slices.IndexFunc(row, func(name string) bool { return NormalizeLabel(name) == NormalizeLabel(keyColumn) })
	}
	if slices.ContainsFunc(row, isEmailAddress) {
		return -1
	}
	return slices.IndexFunc(row, isEmailColumn)
}

func isEmailColumn(name string) bool {
	words := strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return !unicode.IsLetter(r) })
	return slices.Contains([]string{"email", "emailaddress", "mail"}, strings.Join(words, ""))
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

func (l *MemberList) readRows(reader *csv.Reader) error {
	var badRows []badRow
	lineByLabel := make(map[string]int)
	hasAddresses := isEmailColumn(l.header[l.keyColumn])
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
		if err := l.validateRow(row, line, lineByLabel); err != nil {
			badRows = append(badRows, badRow{line, row, err})
			continue
		}
		if hasAddresses {
			row[l.keyColumn] = extractAddress(row[l.keyColumn])
		}
		l.rows, l.lines = append(l.rows, row), append(l.lines, line)
	}
}

func (l *MemberList) validateRow(row []string, line int, lineByLabel map[string]int) error {
	column := l.header[l.keyColumn]
	if len(row) > len(l.header) {
		return fmt.Errorf("the row has %d cells but the header has %d; name every column, and quote values that contain %q", len(row), len(l.header), l.separator)
	}
	if len(row) <= l.keyColumn || extractAddress(row[l.keyColumn]) == "" {
		return fmt.Errorf("column %q is empty; fill it in or delete the row", column)
	}
	label := row[l.keyColumn]
	key := NormalizeLabel(label)
	switch {
	case len(label) > maxLabelSize:
		return fmt.Errorf("column %q exceeds the limit of %d bytes", column, maxLabelSize)
	case isEmailColumn(column) && !isEmailAddress(label):
		return fmt.Errorf("%q is not an email address; correct it or delete the row", label)
	case lineByLabel[key] != 0:
		return fmt.Errorf("%q duplicates line %d; delete one of the rows", label, lineByLabel[key])
	}
	lineByLabel[key] = line
	return nil
}

// Labels returns the key column's value in each row.
func (l *MemberList) Labels() []string {
	labels := make([]string, len(l.rows))
	for index, row := range l.rows {
		labels[index] = row[l.keyColumn]
	}
	return labels
}
