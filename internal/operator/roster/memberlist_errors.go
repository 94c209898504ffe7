package roster

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

// BadRowsError holds every row for which a member list was refused.
type BadRowsError struct {
	list *MemberList
	rows []badRow
}

type badRow struct {
	line  int
	cells []string // nil after a syntax error
	err   error
}

// unknownLabelError is formatted only on demand, because every row of a wrong list has one.
type unknownLabelError string

func (e unknownLabelError) Error() string {
	return fmt.Sprintf("no member matches %q; correct it or delete the row", string(e))
}

// joinBadRows returns a *BadRowsError, or nil if rows is empty.
func (l *MemberList) joinBadRows(rows []badRow) error {
	if len(rows) == 0 {
		return nil
	}
	return &BadRowsError{l, rows}
}

// Error lists the first maxReportedRows rows.
func (e *BadRowsError) Error() string {
	lines := []string{"nothing was changed, because the list has bad rows:"}
	for _, row := range e.rows[:min(len(e.rows), maxReportedRows)] {
		lines = append(lines, fmt.Sprintf("%s:%d: %v", e.list.path, row.line, row.err))
	}
	if len(e.rows) > maxReportedRows {
		lines = append(lines, fmt.Sprintf("and %d more bad rows; --bad-rows FILE exports all of them", len(e.rows)-maxReportedRows))
	}
	return strings.Join(lines, "\n")
}

// WriteCSV writes every bad row, preceded by its line number and its error.
func (e *BadRowsError) WriteCSV(output io.Writer) error {
	records := [][]string{slices.Concat([]string{"pollen_line", "pollen_error"}, e.list.header)}
	for _, row := range e.rows {
		records = append(records, slices.Concat([]string{strconv.Itoa(row.line), row.err.Error()}, row.cells))
	}
	for _, record := range records {
		for index, cell := range record {
			record[index] = EscapeCell(cell)
		}
	}
	writer, err := e.list.startCSV(output)
	if err != nil {
		return err
	}
	return writer.WriteAll(records)
}
