package origin

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pollen/internal/origin/superseed"
	"pollen/internal/peer/originclient"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

// waitForVersion returns the distribution of the fixture's current pack.
func (f *fixture) waitForVersion(server *Origin) (current *distribution) {
	f.Helper()
	f.waitUntil("the origin serves the version", func() bool {
		current = f.findDistribution(server)
		return current != nil && current.header.Version == f.source.Header().Version
	})
	return current
}

// deliverFirstCopy returns when one member has completed and left.
func (f *fixture) deliverFirstCopy(server *Origin) {
	f.Helper()
	f.waitUntil("the first copy is out", f.startMember(1, nil, originclient.Demand{}).isComplete)
	f.waitUntil("no session is open", func() bool { return server.Status().SessionCount == 0 })
}

func TestRestartedOriginRemembersReleasedMembers(t *testing.T) {
	t.Parallel()
	const memberCount, maxSessions = 24, 4
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	server, stop := f.startOrigin(Config{MaxSessions: maxSessions})
	f.deliverFirstCopy(server)
	members := map[identity.MemberID]*memoryConsumer{}
	for member := identity.MemberID(2); member < 2+memberCount; member++ {
		held := bitmap.NewFull(f.source.Header().PieceCount())
		held.Clear(int(member))
		members[member] = f.startMember(member, held, originclient.Demand{UploadRate: int64(member)}) // too slow to stall during the test
	}
	f.waitUntil("the excess members are released", func() bool { return countAbsences(server) == memberCount-maxSessions })
	stop()
	for member, consumer := range members {
		if _, isReleased := server.logs[""].content.absenceExpiries[member]; !isReleased {
			f.checkError(consumer.WritePiece(int(member), nil, nil))
		}
	}

	server, _ = f.startOrigin(Config{MaxSessions: maxSessions})
	time.Sleep(superseed.ReconnectPeriod) // After it, an origin without members takes the swarm for gone.
	newMember := f.startMember(100, nil, originclient.Demand{UploadRate: 1})
	f.waitUntil("the new member has a piece", func() bool { return newMember.Demand().HeldCount > 0 })
	if status := server.Status(); status.UnassignedCount > 0 || status.GrantedBytes[superseed.GrantSeeding] > 0 {
		t.Errorf("actual %+v, expected no second first copy", status)
	}
}

func TestRestoredVersionIsNotAssignedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	server, stop := f.startOrigin(Config{})
	f.deliverFirstCopy(server)
	originalPath := f.sourcePath
	f.sourcePath = t.TempDir()
	f.writeFile("mistake", 100)
	f.publishPack()
	f.waitForVersion(server)
	stop()
	f.sourcePath = originalPath
	f.publishPack()
	server, _ = f.startOrigin(Config{})
	if actual := server.Status().UnassignedCount; actual != 0 {
		t.Errorf("unassigned pieces: actual %d, expected 0", actual)
	}
}

func TestUnwritableStateStopsNeitherServingNorCorrections(t *testing.T) {
	t.Parallel()
	f, obstacle := newFixture(t, smallPackSize, "100MB/s", 1), filepath.Join(t.TempDir(), "state")
	f.checkError(os.WriteFile(obstacle, nil, 0o600)) // Permissions would not stop root.
	config := Config{StateDirectory: filepath.Join(obstacle, "origin")}
	server, stop := f.startOrigin(config)
	f.deliverFirstCopy(server)
	f.writeFile("subtitle", 100)
	f.publishPack()
	f.waitForVersion(server)
	expected := server.Status().UnassignedCount
	if expected < 1 || expected > 3 {
		t.Errorf("unassigned pieces of the correction: actual %d, expected 1 to 3", expected)
	}
	f.checkError(os.Remove(obstacle))
	f.waitUntil("the log is written", func() bool {
		_, err := os.Stat(server.logs[""].path)
		return err == nil
	})
	stop()
	server, _ = f.startOrigin(config)
	if actual := server.Status().UnassignedCount; actual != expected {
		t.Errorf("unassigned pieces after a restart: actual %d, expected %d", actual, expected)
	}
}

func TestIdleOriginReportsAFileThatGrows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	server, _ := f.startOrigin(Config{})
	f.checkError(os.Truncate(filepath.Join(f.sourcePath, "film2"), smallPackSize))
	f.waitUntil("the alert names the file", func() bool { return strings.Contains(server.Status().SourceError, `["film2"]`) })
	f.publishPack()
	f.waitForVersion(server)
	if actual := server.Status().SourceError; actual != "" {
		t.Errorf("alert after publishing again: actual %q, expected none", actual)
	}
}

// The origin no longer counts such a member as absent, so it must hear from it.
func TestMemberThatReturnedAfterAReleaseReconnectsAfterARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	server, stop := f.startOrigin(Config{MaxSessions: 1})
	f.deliverFirstCopy(server)
	held := bitmap.New(f.source.Header().PieceCount())
	held.Set(0)
	slow, fast := f.startMember(2, held.Clone(), originclient.Demand{UploadRate: 1}), f.startMember(3, held, originclient.Demand{UploadRate: 2})
	f.waitUntil("the slow member is released", func() bool { return countAbsences(server) == 1 })
	fast.setDemand(originclient.Demand{IsPaused: true})
	stop()

	server, stop = f.startOrigin(Config{Budget: units.Budget{BytesPerSecond: 100_000}})
	slow.setDemand(originclient.Demand{UploadRate: 1, IsStarved: true})
	f.waitUntil("it is rescued", func() bool { return slow.Demand().HeldCount > 1 })
	slow.setDemand(originclient.Demand{UploadRate: 1})
	stop()

	server, _ = f.startOrigin(Config{})
	f.waitUntil("it reconnects", func() bool { return server.Status().SessionCount == 1 && countAbsences(server) == 0 })
}

func countAbsences(server *Origin) int {
	server.logs[""].mutex.Lock()
	defer server.logs[""].mutex.Unlock()
	return len(server.logs[""].content.absenceExpiries)
}

func TestCorrectionKeepsUnchangedPiecesInTheShareOfTheirOrigin(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallPackSize, "100MB/s", 2)
	first, _ := f.startOrigin(Config{Index: 0})
	second, _ := f.startOrigin(Config{Index: 1})
	f.deliverFirstCopy(first)
	f.waitUntil("no session is open", func() bool { return second.Status().SessionCount == 0 })
	f.writeFile("subtitle", 100)
	f.publishPack()
	f.waitForVersion(first)
	f.waitForVersion(second)
	// Up to 3 pieces change, and each can move one other across the boundary of the shares.
	if actual := first.Status().UnassignedCount + second.Status().UnassignedCount; actual > 6 {
		t.Errorf("unassigned pieces: actual %d of %d, expected at most 6", actual, f.source.Header().PieceCount())
	}
}

// Only a write shows an idle member that the origin's machine has restarted.
func TestIdleMemberRepeatsItsDemandAfterANewRegistration(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	server, _ := f.startOrigin(Config{})
	f.deliverFirstCopy(server)
	held, served := bitmap.New(f.source.Header().PieceCount()), f.waitForVersion(server)
	for piece := range held.Len() / 2 {
		held.Set(piece)
	}
	served.mutex.Lock()
	served.sessionLimit.RestoreAbsences(time.Now(), map[identity.MemberID]time.Time{3: time.Now().Add(time.Hour)}) // No sample finds a loss.
	served.mutex.Unlock()
	member := f.startMember(2, held, originclient.Demand{UploadRate: 1})
	waitForUploadRate := func(expected int64) {
		f.waitUntil("the origin has the member's demand", func() bool {
			served.mutex.Lock()
			defer served.mutex.Unlock()
			return served.sessions[2] != nil && served.sessions[2].demand.UploadRate == expected
		})
	}
	waitForUploadRate(1)
	unlock := member.lock()
	member.demand.UploadRate, member.registrationTime = 2, time.Now()
	unlock()
	waitForUploadRate(2)
}

func TestPiecesKeepTheirOriginAcrossNewShares(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallPackSize, "100MB/s", 2)
	first, stop := f.startOrigin(Config{Index: 0})
	second, _ := f.startOrigin(Config{Index: 1})
	f.deliverFirstCopy(first)
	f.directory.Config.Origins[0].Share, f.directory.Config.Origins[1].Share = 0.9, 0.1
	f.checkError(f.directory.Apply())
	stop()
	first, _ = f.startOrigin(Config{Index: 0})
	// The first origin may lack the receipts of a member that has completed.
	if actual, limit := first.Status().UnassignedCount, f.source.Header().PieceCount()/10; actual > limit {
		t.Errorf("after a restart: actual %d unassigned pieces, expected at most %d", actual, limit)
	}
	f.writeFile("subtitle", 100)
	f.publishPack()
	f.waitForVersion(first)
	f.waitForVersion(second)
	if actual, limit := first.Status().UnassignedCount+second.Status().UnassignedCount, f.source.Header().PieceCount()/5; actual == 0 || actual > limit {
		t.Errorf("after a correction: actual %d unassigned pieces, expected 1 to %d", actual, limit)
	}
}

func TestUnfinishedFirstCopyTakesOverThePiecesOfARemovedOrigin(t *testing.T) {
	f := newFixture(t, 1<<20, "1MB/s", 1)
	log, pieceCount := newDeliveryLog(disktest.New(), "/state", slog.New(slog.DiscardHandler)), f.source.Header().PieceCount()
	log.startVersion(f.source)
	own := log.selectOwnPieces(superseed.Config{PieceCount: pieceCount, ShareEnd: 0.5, OriginCount: 2})
	log.recordPiece(f.source, own.FindNext(0))
	if actual := log.selectOwnPieces(superseed.Config{PieceCount: pieceCount, ShareEnd: 0.1, OriginCount: 2}).Count(); actual != own.Count() {
		t.Errorf("with a lower share: actual %d pieces, expected %d", actual, own.Count())
	}
	if actual := log.selectOwnPieces(superseed.Config{PieceCount: pieceCount, ShareEnd: 1, OriginCount: 1}).Count(); actual != pieceCount {
		t.Errorf("as the only origin: actual %d pieces, expected %d", actual, pieceCount)
	}
}
