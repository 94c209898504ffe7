package roster

import (
	"bytes"
	"encoding/csv"
	"errors"
	"slices"
	"strings"
	"unicode"
)

// maxTitleRowCount limits the rows above the header.
const maxTitleRowCount = 20

// findHeader returns an empty list and the number of rows up to and including its
// header, or nil. Of the first rows that name the key column under any separator, the
// header is the one with the most column names; a title has only one.
func findHeader(text []byte, keyColumn string) (best *MemberList, bestRowCount int) {
	bestNameCount := 0
	isBetter := func(row []string, rowCount int) bool { // Another separator may take an unnamed column for a part of a name.
		nameCount := countFilledCells(row)
		return nameCount > bestNameCount || nameCount == bestNameCount && rowCount == bestRowCount && len(row) > len(best.header)
	}
	for _, separator := range listSeparators {
		reader := newListReader(text, separator)
		for rowCount := 1; rowCount <= maxTitleRowCount+1; rowCount++ {
			row, _ := readTrimmedRow(reader) // a malformed title row is skipped
			if column := findKeyColumn(row, keyColumn); column >= 0 && isBetter(row, rowCount) {
				best = &MemberList{header: row, keyColumn: column, separator: separator}
				bestNameCount, bestRowCount = countFilledCells(row), rowCount
			}
		}
	}
	return best, bestRowCount
}

func countFilledCells(row []string) int {
	return len(slices.DeleteFunc(slices.Clone(row), func(cell string) bool { return cell == "" }))
}

// quoteAddressLines turns text whose first line is an address into a CSV of one column,
// because a display name may contain commas and quotation marks. It returns nil for other text.
func quoteAddressLines(text []byte) (quoted []byte) {
	if firstLine, _, _ := bytes.Cut(bytes.TrimSpace(text), []byte("\n")); !isEmailAddress(string(firstLine)) {
		return nil
	}
	return []byte(`"` + strings.NewReplacer(`"`, `""`, "\n", "\"\n\"").Replace(string(text)) + `"`)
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
	return slices.Contains([]string{"email", "emailaddress", "mail"}, normalizeColumnName(name))
}

// normalizeColumnName keeps only the letters of name, in lower case.
func normalizeColumnName(name string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return !unicode.IsLetter(r) }), "")
}

// skipHeader reads rowCount rows, of which the last is the header. It returns those above
// the header that may be members, as they are after sorting a list with its header.
func (l *MemberList) skipHeader(reader *csv.Reader, rowCount int) (badRows []badRow) {
	for index := range rowCount {
		if row, _ := readTrimmedRow(reader); index < rowCount-1 && l.mayBeMember(row) {
			line, _ := reader.FieldPos(0)
			err := errors.New("the row is above the header; move the header to the top, or delete the row if it is a title")
			badRows = append(badRows, badRow{line, row, err})
		}
	}
	return badRows
}

// mayBeMember is false only for a row that is recognizable as a title.
func (l *MemberList) mayBeMember(row []string) bool {
	if slices.ContainsFunc(row[min(l.keyColumn, len(row)):], isEmailAddress) { // A comma in a name shifts the cells.
		return true
	}
	if len(row) <= l.keyColumn || row[l.keyColumn] == "" {
		return false
	}
	key := row[l.keyColumn]
	isOneWord := len(strings.Fields(key)) == 1
	if isOneWord && strings.Contains(key, "@") {
		return true
	}
	if isEmailColumn(l.header[l.keyColumn]) {
		return false
	}
	isIdentifier := !strings.ContainsFunc(key, unicode.IsLetter) || (isOneWord && strings.ContainsFunc(key, unicode.IsDigit))
	return isIdentifier || countFilledCells(row) > 1 || countFilledCells(l.header) == 1
}
