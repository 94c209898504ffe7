package superseed

import (
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
)

func TestFastestIdleSessionsAreKeptWhileOthersWait(t *testing.T) {
	var sessions []SessionState
	for member := range identity.MemberID(8) {
		sessions = append(sessions, SessionState{Member: member, UploadRate: int64(member), HasNeed: member < 5})
	}
	sessions[0].IsReceiving = true
	// A piece takes 2 s of the budget and a handshake 1 s.
	limit, now := NewSessionLimit(4, 2*ReconnectBytes), time.Unix(0, 0)
	actual := limit.ReleaseExcess(now, sessions, ReconnectBytes)
	newRelease := func(member identity.MemberID, retryAfter time.Duration) SessionRelease {
		return SessionRelease{member, retryAfter, now.Add(retryAfter + minAbsence)}
	}
	expected := []SessionRelease{newRelease(5, 0), newRelease(1, 5*time.Second), newRelease(2, 8*time.Second), newRelease(3, 11*time.Second)}
	if !slices.Equal(actual, expected) {
		t.Errorf("releases %v, expected %v", actual, expected)
	}
	limit.RecordConnection(1)
	if before, after := limit.CountAbsent(now), limit.CountAbsent(now.Add(2*minAbsence)); before != 3 || after != 0 {
		t.Errorf("%d members are absent, and %d after their expiry; expected 3 and 0", before, after)
	}
}

func TestSlowMembersKeepSessionsDuringTheFirstCopyOfEntrySwaps(t *testing.T) {
	const memberCount, maxSessions = 1000, 100
	var sessions []SessionState
	for member := range identity.MemberID(memberCount) {
		sessions = append(sessions, SessionState{Member: member, UploadRate: int64(member)})
	}
	limit, slowCount := NewSessionLimit(maxSessions, 1<<18), memberCount/2
	limit.SetMinRetryAfter(time.Hour)
	for _, release := range limit.ReleaseExcess(time.Unix(0, 0), sessions, 20e6) {
		if release.Member >= memberCount-maxSessions/2 || release.RetryAfter != time.Hour {
			t.Errorf("actual release %+v, expected one of a slower member for an hour", release)
		}
		if release.Member < memberCount/2 {
			slowCount--
		}
	}
	if slowCount < maxSessions/5 {
		t.Errorf("%d of the slower half keep a session, expected about %d", slowCount, maxSessions/4)
	}
}
