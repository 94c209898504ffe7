package operator

import (
	"strings"
	"testing"
)

// This is an expected failure: journal/bug-mail-merge-exceeds-the-list-limit.md. It extrapolates from one row.
func TestKnownIssueMailMergeExceedsTheMemberListLimit(t *testing.T) {
	rows := inviteText(t, initDirectory(t), "email\na@example.org\n", InviteResult{NewCount: 1})
	rowSize := len(strings.Join(rows[len(rows)-1], ",") + "\n")
	if rowCount := maxMemberListSize / rowSize; rowCount >= MaxMemberCount {
		t.Errorf("maxMemberListSize admits %d rows of %d bytes, expected the known issue's fewer than %d", rowCount, rowSize, MaxMemberCount)
	}
}
