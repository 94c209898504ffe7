package operator

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMailMergeLimitAdmitsEveryMember(t *testing.T) {
	rows := inviteText(t, initDirectory(t), "email\na@example.org\n", InviteResult{NewCount: 1})
	addedSize := len(",4294967295," + rows[len(rows)-1][2])
	if expected := maxMemberListSize + MaxMemberCount*addedSize; maxMailMergeSize < expected {
		t.Errorf("maxMailMergeSize is %d, expected at least %d", maxMailMergeSize, expected)
	}
}

func TestOnlyAMailMergeMayExceedTheLimitsOfAMemberList(t *testing.T) {
	const rowSize = 10_000
	for cell, totalSize := range map[string]int{"a": maxMemberListSize, ",": maxSeparatorCount} {
		path := filepath.Join(t.TempDir(), "members.csv")
		text := bytes.Repeat([]byte(strings.Repeat(cell, rowSize)+"\n"), totalSize/rowSize+2)
		for _, column := range []string{"name", invitationColumn} {
			copy(text, "\uFEFFemail,"+column+"\n")
			if err := os.WriteFile(path, text, 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := readListText(path); (err == nil) != (column == invitationColumn) {
				t.Errorf("over %d of %q below the column %s: actual error %v", totalSize, cell, column, err)
			}
		}
	}
}
