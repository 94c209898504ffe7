package roster

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
)

func TestMailMergeLimitAdmitsEveryMember(t *testing.T) {
	addedSize := len(",4294967295," + newAuthority(t).Invite(1, []string{"127.0.0.1:7400"}).Encode())
	if expected := maxMemberListSize + state.MaxMemberCount*addedSize; maxMailMergeSize < expected {
		t.Errorf("maxMailMergeSize is %d, expected at least %d", maxMailMergeSize, expected)
	}
}

func TestOnlyAMailMergeMayExceedTheLimitsOfAMemberList(t *testing.T) {
	const rowSize = 10_000
	t.Parallel()
	for cell, totalSize := range map[string]int{"a": maxMemberListSize, ",": maxSeparatorCount} {
		text := bytes.Repeat([]byte(strings.Repeat(cell, rowSize)+"\n"), totalSize/rowSize+2)
		for _, column := range []string{"name", invitationColumn} {
			copy(text, "\uFEFFemail,"+column+"\n")
			if _, err := readListText("members.csv", bytes.NewReader(text)); (err == nil) != (column == invitationColumn) {
				t.Errorf("over %d of %q below the column %s: actual error %v", totalSize, cell, column, err)
			}
		}
	}
}

func TestMailMergeOfAListAtTheLimitsCanBeRead(t *testing.T) {
	const rowCount = 2000
	t.Parallel()
	var text strings.Builder
	text.WriteString("email" + strings.Repeat(",c", maxSeparatorCount/rowCount) + "\n")
	for index := range rowCount {
		noteSize := 2500 // Quoted separators count as cells, in addition to those that fill the row up.
		if index == 0 {
			noteSize = maxLineSize - 100
		}
		fmt.Fprintf(&text, "m%d@example.org,\"%s\"\n", index, strings.Repeat(",", noteSize))
	}
	list, err := loadList(t, text.String(), "")
	requireNoError(t, err)
	var output bytes.Buffer
	requireNoError(t, writeMailMerge(newAuthority(t), &catalog.Catalog{Coordinators: []string{"a.example.org:7400"}}, list, slices.Collect((&catalog.Catalog{MemberCount: rowCount}).Members()), &output))
	if list, err = loadList(t, output.String(), ""); err != nil || len(list.rows) != rowCount {
		t.Errorf("actual error %v, expected %d rows", err, rowCount)
	}
}

func TestListBeyondTheRoomForColumnsKeepsItsNames(t *testing.T) {
	list, err := loadList(t, "Email,Name,Order\na@example.org,Ann,A-17\n", "")
	requireNoError(t, err)
	for size, expected := range map[int]string{0: "A-17", MaxColumnsSize: ""} {
		transaction := (&state.State{Catalog: &catalog.Catalog{MemberCount: 1}, Labels: []state.Label{{Member: 1, Columns: make(state.Columns, size)}}}).Begin()
		_, err = NewEditor(transaction, newAuthority(t)).InviteList(list, true)
		label, _ := transaction.FindLabel(2)
		if requireNoError(t, err); label.Columns.Find(NameColumn) != "Ann" || label.Columns.Find("Order") != expected || list.HasUnrecordedColumns != (expected == "") {
			t.Errorf("after %d bytes: actual columns %q, expected the name and the order %q", size, label.Columns, expected)
		}
	}
}
