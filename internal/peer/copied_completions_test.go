package peer

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer/download"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// completeAsMember starts member in stateDirectory, and finds the pack complete at the Unix time now.
func completeAsMember(member identity.MemberID, stateDirectory string, now int64) *completionLog {
	log := openCompletionLog(host.Host{}, stateDirectory, slog.New(slog.DiscardHandler))
	log.assignMember(member)
	recordStatus(log, now, download.Status{State: wire.StateComplete})
	return log
}

func TestCopiedCompletionLogKeepsItsTimesOnlyForItsMember(t *testing.T) {
	for member, expected := range map[identity.MemberID]int64{1: 10, 2: 200} {
		original, copied := t.TempDir(), t.TempDir()
		completeAsMember(1, original, 10)
		if err := os.CopyFS(copied, os.DirFS(original)); err != nil {
			t.Fatal(err)
		}
		expectDetail(t, completeAsMember(member, copied, 200), wire.PackDetail{CompletionTime: expected})
		expectDetail(t, completeAsMember(3, copied, 300), wire.PackDetail{CompletionTime: expected, CompletionMember: member})
	}
}

func TestInheritedCompletionNamesTheMemberThatRecordedIt(t *testing.T) {
	directory := t.TempDir()
	completeAsMember(1, directory, 10)
	for _, member := range []identity.MemberID{2, 2, 3} {
		expectDetail(t, completeAsMember(member, directory, 200), wire.PackDetail{CompletionTime: 10, CompletionMember: 1})
	}
	expectDetail(t, completeAsMember(1, directory, 200), wire.PackDetail{CompletionTime: 10})
}

func TestCompletionLogWithoutAMemberBelongsToAnInactiveOne(t *testing.T) {
	for name, expected := range map[string]identity.MemberID{identityFileName: 0, getInactivePath(identityFileName, 1): 1} {
		directory := t.TempDir()
		completeAsMember(0, directory, 10)
		if err := os.WriteFile(filepath.Join(directory, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		expectDetail(t, completeAsMember(2, directory, 200), wire.PackDetail{CompletionTime: 10, CompletionMember: expected})
	}
}

// Member 2 replaces member 1, and should state its CompletionTime of 10.
func TestKnownIssueReplacementOnAnotherVolumeLosesItsCompletionTime(t *testing.T) {
	original, moved := t.TempDir(), t.TempDir()
	completeAsMember(1, original, 10)
	if err := os.CopyFS(moved, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	expectDetail(t, completeAsMember(2, moved, 200), wire.PackDetail{CompletionTime: 200})
}

// Member 2 should also state its own time of 20, since the dashboard ignores that of an unrevoked member.
func TestKnownIssueInheritedCompletionTimeHidesTheMembersOwn(t *testing.T) {
	directory := t.TempDir()
	completeAsMember(1, directory, 10)
	expectDetail(t, completeAsMember(2, directory, 20), wire.PackDetail{CompletionTime: 10, CompletionMember: 1})
}
