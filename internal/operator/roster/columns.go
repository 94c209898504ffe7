package roster

import (
	"slices"
	"strings"

	"pollen/internal/operator/state"
	"pollen/internal/platform/page"
)

// NameColumn is the title of a member's name in state.Label.Columns.
const NameColumn = "name"

// Limits of the columns that are recorded besides the name. Sizes are in bytes.
const (
	MaxTitleSize = 64
	MaxCellSize  = 256
	// maxListColumnCount is the number of a list's first columns that are recorded.
	maxListColumnCount = 32
	// MaxColumnsSize is for all members together, because every command reads them.
	MaxColumnsSize = 64 << 20
)

// columnSelection names what is recorded of each row of a list.
type columnSelection struct {
	nameColumns, columns []int
	// titles has NameColumn, if there are nameColumns, and then those of columns.
	titles []string
}

func selectColumns(list *MemberList, maxCount int) (s columnSelection) {
	for column, title := range list.header {
		if isNameColumn(title) && column != list.keyColumn {
			s.nameColumns, s.titles = append(s.nameColumns, column), []string{NameColumn}
		}
	}
	for column, title := range list.header[:min(len(list.header), maxCount)] {
		isReserved := column == list.keyColumn || strings.EqualFold(title, NameColumn) || title == memberColumn
		if title != "" && len(title) <= MaxTitleSize && !isReserved && !slices.Contains(s.titles, title) {
			s.columns, s.titles = append(s.columns, column), append(s.titles, title)
		}
	}
	return s
}

// applyRow returns former with the cells of row.
func (s columnSelection) applyRow(former state.Columns, row []string) state.Columns {
	var words []string
	cells := make([]string, 0, len(s.titles))
	for _, column := range s.nameColumns {
		words = append(words, strings.Fields(getCell(row, column))...)
	}
	if s.nameColumns != nil {
		cells = append(cells, strings.Join(words, " "))
	}
	for _, column := range s.columns {
		cell := unescapeCell(getCell(row, column))
		cells = append(cells, strings.ToValidUTF8(cell[:min(len(cell), MaxCellSize)], ""))
	}
	return former.SetAll(s.titles, cells)
}

// recordColumns gives the cells in each row of list to the members of its address. It records only the names if the rest has no room.
func (e *Editor) recordColumns(list *MemberList) {
	selection := selectColumns(list, maxListColumnCount)
	if list.HasUnrecordedColumns = selection.columns != nil && !e.hasRoomForColumns(list, selection); list.HasUnrecordedColumns {
		selection = selectColumns(list, 0)
	}
	if selection.titles == nil {
		return
	}
	for _, row := range list.rows {
		for _, member := range e.listAddressMembers(row[list.keyColumn]) {
			label, _ := e.transaction.FindLabel(member)
			label.Columns = selection.applyRow(label.Columns, row)
			e.setLabel(label)
		}
	}
}

func (e *Editor) hasRoomForColumns(list *MemberList, selection columnSelection) bool {
	size := 0
	for _, label := range e.transaction.Base.Labels {
		size += len(label.Columns)
	}
	for _, row := range list.rows {
		former, _ := e.transaction.Base.FindLabel(e.findUnrevoked(e.findByLabel(row[list.keyColumn])))
		size += len(selection.applyRow(former.Columns, row)) - len(former.Columns)
	}
	return size <= MaxColumnsSize
}

func getCell(row []string, column int) string {
	if column < len(row) {
		return row[column]
	}
	return ""
}

func isNameColumn(title string) bool {
	kind, isName := strings.CutSuffix(normalizeColumnName(title), "name")
	return isName && slices.Contains([]string{"", "full", "member", "first", "given", "fore", "last", "family", "sur"}, kind)
}

// FoldCells returns the text in which a search looks for its words: every cell, or that of the column title unless that is empty.
func FoldCells(columns state.Columns, title string) string {
	var cells []string
	for other, cell := range columns.All() {
		if title == "" || strings.EqualFold(other, title) {
			cells = append(cells, cell)
		}
	}
	return page.FoldText(removeInvisible(strings.Join(cells, " ")))
}
