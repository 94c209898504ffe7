package coordinator_test

import (
	"testing"
	"time"

	"pollen/internal/coordinator/coordinatortest"
	"pollen/internal/protocol/wire"
)

func TestCompletionGetsOneReceiptThatOnlyItsMemberCanUse(t *testing.T) {
	t.Parallel()
	cluster, observer := coordinatortest.NewCluster(t, 1), new(lastRowObserver)
	cluster.Start(0, observer)
	member, startTime := dialCoordinator(t, cluster, 0, 1), time.Now()
	member.sendMessages(&wire.Register{})
	if actual := receiveNext[*wire.Receipts](member).TimeMilli; actual < startTime.UnixMilli() {
		t.Errorf("actual time %d at the registration, expected at least %d", actual, startTime.UnixMilli())
	}
	held := wire.Period{ID: 5, Version: 1, Content: 7, TakedownIDs: []uint32{9}, LastTime: 1 << 40}
	member.sendMessages(&wire.Report{Sequence: 1, Periods: []wire.Period{held}}, &wire.Report{Sequence: 2, Periods: []wire.Period{held, {ID: 6}}})
	held.Receipt = receiveNext[*wire.Receipts](member).ByPeriod[held.ID]
	if actual := receiveNext[*wire.Receipts](member).ByPeriod; len(actual) != 1 || actual[6].Time < startTime.Unix() || actual[6].Proof != nil {
		t.Errorf("actual second answer %+v, expected only an unsigned time for period 6", actual)
	}
	operatorKey := cluster.Authority.PublicKey()
	if err := held.VerifyReceipt(operatorKey, 1); err != nil || held.VerifyReceipt(operatorKey, 2) == nil {
		t.Errorf("actual error %v for member 1, expected one for member 2 only", err)
	}
	for name, change := range map[string]func(*wire.Period){
		"time":      func(period *wire.Period) { period.Receipt.Time-- },
		"catalog":   func(period *wire.Period) { period.Receipt.CatalogSequence++ },
		"content":   func(period *wire.Period) { period.Content++ },
		"takedowns": func(period *wire.Period) { period.TakedownIDs = nil },
	} {
		changed := held
		if change(&changed); changed.VerifyReceipt(operatorKey, 1) == nil {
			t.Errorf("the receipt is valid with another %s", name)
		}
	}
	member.conn.Close()
	observer.waitForRow(t, false, func(row wire.StatusRow) bool {
		periods := row.Report.Periods
		return row.Report.HasExited && len(periods) == 2 && periods[0].Receipt.Time == held.Receipt.Time && periods[0].LastTime <= time.Now().Unix()
	})
}

func TestRowMarksOnlyTheReceiptsThatItsCoordinatorHasSigned(t *testing.T) {
	t.Parallel()
	cluster, observer := coordinatortest.NewCluster(t, 1), new(lastRowObserver)
	cluster.Start(0, observer)
	member := dialCoordinator(t, cluster, 0, 1)
	periods := []wire.Period{{ID: 1, Content: 7}, {ID: 2, Content: 7}, {ID: 3, Content: 7}, {ID: 4, Content: 7}}
	member.sendMessages(&wire.Register{Report: wire.Report{Periods: periods}})
	receipts := receiveNext[*wire.Receipts](member).ByPeriod
	periods[0].Receipt, periods[1].Receipt = receipts[1], receipts[2]
	periods[1].Receipt.Time--                                                                 // predated
	periods[3].Content++                                                                      // changed before its receipt has arrived
	periods = append(periods, wire.Period{ID: 5, Content: 7, Receipt: wire.Receipt{Time: 1}}) // invented
	for index := range periods {
		periods[index].IsOwnReceipt = true
	}
	member.sendMessages(&wire.Report{Sequence: 1, Periods: periods}, &wire.CandidateRequest{})
	receiveNext[*wire.Candidates](member)
	member.conn.Close()
	observer.waitForRow(t, false, func(row wire.StatusRow) bool {
		for _, period := range row.Report.Periods {
			if expected := period.ID == 1 || period.ID == 3; !row.Online && period.IsOwnReceipt != expected {
				t.Errorf("period %d has IsOwnReceipt %v, expected %v", period.ID, period.IsOwnReceipt, expected)
			}
		}
		return !row.Online && len(row.Report.Periods) == len(periods)
	})
}

func TestAgeDatesAReceiptEarlierButNotBeforeItsSession(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.NewCluster(t, 1)
	cluster.Start(0, nil)
	member, startTime := dialCoordinator(t, cluster, 0, 1), time.Now().Unix()
	member.sendMessages(&wire.Register{})
	registrationTime := receiveNext[*wire.Receipts](member).TimeMilli / 1000
	coordinatortest.WaitUntil(t, "the next second has begun", func() bool { return time.Now().Unix() > registrationTime })
	held := wire.Period{ID: 5, Version: 1, Content: 7}
	member.sendMessages(&wire.Report{Sequence: 1, Periods: []wire.Period{held}})
	first := receiveNext[*wire.Receipts](member).ByPeriod[held.ID]
	held.Age = wire.MaxPeriodAge
	member.sendMessages(&wire.Report{Sequence: 2, Periods: []wire.Period{held}})
	held.Receipt = receiveNext[*wire.Receipts](member).ByPeriod[held.ID]
	if actual := held.Receipt; actual.Time < startTime || actual.Time >= first.Time || actual.CatalogSequence != 0 || held.VerifyReceipt(cluster.Authority.PublicKey(), 1) != nil {
		t.Errorf("actual receipt %+v after %+v, expected a valid, earlier one from %d or later, without a catalog", actual, first, startTime)
	}
}
