package roster

import (
	"slices"
	"strings"
)

// NameColumn is the title of a member's name in state.Label.Columns.
const NameColumn = "name"

// recordNames gives the name in each row of list to the members of its address.
func (e *Editor) recordNames(list *MemberList) {
	var columns []int
	for column, title := range list.header {
		if isNameColumn(title) && column != list.keyColumn {
			columns = append(columns, column)
		}
	}
	if len(columns) == 0 {
		return
	}
	for _, row := range list.rows {
		var words []string
		for _, column := range columns {
			if column < len(row) {
				words = append(words, strings.Fields(row[column])...)
			}
		}
		for _, member := range e.listAddressMembers(row[list.keyColumn]) {
			label, _ := e.transaction.FindLabel(member)
			label.Columns = label.Columns.Set(NameColumn, strings.Join(words, " "))
			e.setLabel(label)
		}
	}
}

func isNameColumn(title string) bool {
	kind, isName := strings.CutSuffix(normalizeColumnName(title), "name")
	return isName && slices.Contains([]string{"", "full", "member", "first", "given", "fore", "last", "family", "sur"}, kind)
}
