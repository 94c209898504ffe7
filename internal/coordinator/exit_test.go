package coordinator_test

import (
	"testing"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func TestOlderReportDoesNotReplaceANewerOne(t *testing.T) {
	t.Parallel()
	cluster, observer := coordinatortest.NewCluster(t, 1), new(lastRowObserver)
	cluster.Start(0, observer)
	member := dialCoordinator(t, cluster, 0, 1)
	member.sendMessages(&wire.Register{}, &wire.Report{Sequence: 59, State: wire.StateComplete}, &wire.Report{Sequence: 58, State: wire.StateDownloading}, &wire.CandidateRequest{})
	receiveNext[*wire.Candidates](member)
	member.conn.Close()
	observer.waitForRow(t, false, func(row wire.StatusRow) bool {
		if !row.Online && row.Report.Sequence != 59 {
			t.Fatalf("actual last report %+v, expected that of sequence 59", row.Report)
		}
		return !row.Online
	})
}

// A member also closes its connection when its registration has timed out.
func TestAbandonedRegistrationIsNoExit(t *testing.T) {
	t.Parallel()
	cluster, observer := coordinatortest.NewCluster(t, 1), new(lastRowObserver)
	cluster.Start(0, observer)
	member := dialCoordinator(t, cluster, 0, 1)
	member.sendMessages(&wire.Register{Report: wire.Report{Sequence: 1}})
	receiveNext[*wire.RegisterResponse](member)
	member.conn.Close()
	observer.waitForRow(t, false, func(row wire.StatusRow) bool {
		if row.Report.HasExited {
			t.Fatalf("actual last report %+v, expected no exit", row.Report)
		}
		return !row.Online
	})
}

func TestPreviewGetsTheCatalogAndLeavesNoRow(t *testing.T) {
	t.Parallel()
	cluster, observer := coordinatortest.NewCluster(t, 1), new(lastRowObserver)
	cluster.Start(0, observer)
	registerMember(t, cluster, 0, 1, wire.Report{ClientVersion: "1.0.0"})
	preview := dialCoordinator(t, cluster, 0, 1)
	preview.sendMessages(&wire.Register{Report: wire.Report{IsPreview: true}})
	preview.waitForCatalog(1)
	preview.expectDisconnection()
	observer.waitForRow(t, false, func(row wire.StatusRow) bool { return row.Online && row.Report.ClientVersion == "1.0.0" })
}

func TestRevokedMemberHasExitedOnlyAfterItsLastReport(t *testing.T) {
	t.Parallel()
	cluster, observer := coordinatortest.NewCluster(t, 1), new(lastRowObserver)
	cluster.Start(0, observer)
	member := registerMember(t, cluster, 0, 1, tradingReport)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, MemberCount: 1, Revoked: []identity.MemberID{1}})
	member.waitForCatalog(2)
	member.sendMessages(&wire.Report{Sequence: 9, HasExited: true, Periods: []wire.Period{{ID: 1}, {ID: 2, Content: 7}}})
	member.conn.Close()
	observer.waitForRow(t, false, func(row wire.StatusRow) bool {
		periods := row.Report.Periods
		return row.Report.HasExited && len(periods) == 2 && !periods[0].LacksReceipt() && periods[1].VerifyReceipt(cluster.Authority.PublicKey(), 1) == nil
	})
}

func TestMemberThatRegistersAfterItsRevocationGetsNoSignedReceipt(t *testing.T) {
	t.Parallel()
	cluster, observer := coordinatortest.NewCluster(t, 1), new(lastRowObserver)
	cluster.Start(0, observer)
	cluster.PublishCatalog(0, catalog.Catalog{Sequence: 2, MemberCount: 1, Revoked: []identity.MemberID{1}})
	member := dialCoordinator(t, cluster, 0, 1)
	member.sendMessages(&wire.Register{Report: wire.Report{Periods: []wire.Period{{ID: 1}, {ID: 2, Content: 7}}}})
	member.waitForCatalog(2)
	observer.waitForRow(t, false, func(row wire.StatusRow) bool {
		periods := row.Report.Periods
		return len(periods) == 2 && !periods[0].LacksReceipt() && periods[1].LacksReceipt()
	})
}

func TestRowSaysWhetherAnExitHadALastReport(t *testing.T) {
	t.Parallel()
	for _, isAnnounced := range []bool{false, true} {
		cluster, observer := coordinatortest.NewCluster(t, 1), new(lastRowObserver)
		cluster.Start(0, observer)
		member := registerMember(t, cluster, 0, 1, tradingReport)
		member.sendMessages(&wire.Report{Sequence: 9, HasExited: isAnnounced}, &wire.CandidateRequest{})
		receiveNext[*wire.Candidates](member)
		member.conn.Close()
		observer.waitForRow(t, false, func(row wire.StatusRow) bool {
			return row.Report.HasExited && row.Report.LacksLastReport != isAnnounced
		})
	}
}
