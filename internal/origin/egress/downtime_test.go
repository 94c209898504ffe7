package egress

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/catalog"
)

func TestRestoredServerDoesNotSpendALeaseThatItHasReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		servers := f.startServers()
		for range rampRequestCount {
			f.checkError(f.exchangeLease(servers[0], servers[1]))
		}
		image := readImage(f, servers[1])
		request, err := servers[1].buildRequest(0)
		f.checkError(err)
		_, err = servers[0].grantLease(request)
		f.checkError(err)
		f.checkError(disk.ReplaceFile(servers[1].fileSystem, "/state/egress", image, 0o600))
		servers[1].volatileFileSystem = disktest.New()
		f.startProcess(servers[1])
		for range 200 {
			f.sendDatagrams(servers[0], 30)
			f.sendDatagrams(servers[1], 30)
		}
		if f.sentBytes > testLimit {
			t.Errorf("actual %d bytes, expected at most %d", f.sentBytes, testLimit)
		}
	})
}

func TestDowntimeCountsAtABudgetThatWasRaisedDuringIt(t *testing.T) {
	for name, test := range map[string]struct {
		raiseOffset   time.Duration
		recoveryCount int
		expected      int64
	}{
		"during the downtime": {-time.Second, 0, 180 * testBudget},
		"afterwards":          {time.Second, 0, 60 * testBudget},
		"after a recovery":    {time.Second, 1, 180 * testBudget},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			first := f.startServers()[0]
			f.checkError(first.Close())
			time.Sleep(time.Minute)
			first.volatileFileSystem = disktest.New()
			f.checkError(f.startProcess(first).Close())
			f.signCatalog(func(next *catalog.Catalog) {
				next.Budget, next.BudgetRaiseTime, next.RecoveryCount = 3*testBudget, time.Now().Add(test.raiseOffset).Unix(), test.recoveryCount
			})
			for range 2 {
				if actual := f.startProcess(first).Status().SentBytes; actual != test.expected {
					t.Errorf("%s: actual %d bytes, expected %d", name, actual, test.expected)
				}
				f.checkError(first.Close())
			}
		})
	}
}

func TestDowntimeCountsUnderATotalThatWasSignedDuringIt(t *testing.T) {
	for offset, expected := range map[time.Duration]int64{-time.Second: 60 * testBudget, time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			first := f.startProcess(newSimulatedServer(0))
			f.checkError(first.Close())
			time.Sleep(time.Minute)
			first.volatileFileSystem = disktest.New()
			f.startProcess(first)
			f.signCatalog(func(next *catalog.Catalog) { next.BudgetRaiseTime = time.Now().Add(offset).Unix() })
			f.signTotal(testLimit, first.Status().Account)
			if f.sendDatagrams(first, 0); first.Status().SentBytes != expected {
				t.Errorf("signed %v after the start: actual %+v, expected %d bytes", offset, first.Status(), expected)
			}
		})
	}
}

func TestRestoredFirstOriginCountsTheLeasesThatItMayHaveForgotten(t *testing.T) {
	for _, isReachable := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			servers := f.startServers()
			servers[0].reserveLocked()
			image := readImage(f, servers[0])
			for count := 0; count < rampRequestCount && !isReachable; count++ {
				f.checkError(errors.Join(f.exchangeLease(servers[0], servers[1]), f.exchangeLease(servers[0], servers[2])))
			}
			time.Sleep(time.Second)
			f.checkError(disk.ReplaceFile(servers[0].fileSystem, "/state/egress", image, 0o600))
			servers[0].volatileFileSystem = disktest.New()
			f.startProcess(servers[0])
			for range 200 {
				for _, server := range servers {
					if isReachable && server != servers[0] {
						_ = f.exchangeLease(servers[0], server) // It fails at the total.
					}
					f.sendDatagrams(server, 30)
				}
			}
			if f.sentBytes > testLimit || f.sentBytes < 0.95*testLimit {
				t.Errorf("isReachable %v: actual %d bytes, expected 95%% to 100%% of %d", isReachable, f.sentBytes, testLimit)
			}
		})
	}
}

func TestStatementEndsTheAssumedLeasesOfRemovedServers(t *testing.T) {
	removeServers := func(next *catalog.Catalog) { next.Origins, next.Coordinators = []catalog.Origin{newOrigin(0, 1)}, nil }
	stateSpent := func(next *catalog.Catalog) { next.EgressStart.StatementTime = time.Now().UnixNano() }
	for name, test := range map[string]struct {
		changes    []func(*catalog.Catalog)
		isWithheld bool
	}{
		"removal, then statement": {[]func(*catalog.Catalog){removeServers, stateSpent}, false},
		"statement, then removal": {[]func(*catalog.Catalog){stateSpent, removeServers}, true},
		"only a statement":        {[]func(*catalog.Catalog){stateSpent}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			first := f.startServers()[0]
			first.reserveLocked()
			time.Sleep(time.Second)
			first.volatileFileSystem = disktest.New()
			f.startProcess(first)
			for _, change := range test.changes {
				f.signCatalog(change)
				first.reserveLocked()
			}
			for range 200 {
				f.sendDatagrams(first, 30)
			}
			if isWithheld := f.sentBytes < 0.9*testLimit; isWithheld != test.isWithheld {
				t.Errorf("%s: actual %d bytes of %d, expected a part to be withheld: %v", name, f.sentBytes, testLimit, test.isWithheld)
			}
		})
	}
}

func TestDowntimeCountsAtABudgetThatHasBeenReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		// The budget is tripled at raiseOffset from the end of the downtime, and is laterBudget from changeOffset on.
		raiseOffset, changeOffset, laterBudget, expected int64
	}{
		"undone during the downtime": {-30, -20, testBudget, 180 * testBudget},
		"undone afterwards":          {-30, 20, testBudget, 180 * testBudget},
		"raised again afterwards":    {-30, 20, 4 * testBudget, 180 * testBudget},
		"undone before the downtime": {-90, -80, testBudget, 60 * testBudget},
		"raised only afterwards":     {10, 20, testBudget, 60 * testBudget},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			first := f.startServers()[0]
			f.checkError(first.Close())
			time.Sleep(time.Minute)
			first.volatileFileSystem = disktest.New()
			f.checkError(f.startProcess(first).Close())
			for _, change := range [][2]int64{{3 * testBudget, test.raiseOffset}, {test.laterBudget, test.changeOffset}} {
				f.signCatalog(func(next *catalog.Catalog) {
					former := *next
					next.Budget = change[0]
					next.RecordBudgetChange(&former, time.Now().Unix()+change[1])
				})
			}
			for range 2 {
				if actual := f.startProcess(first).Status().SentBytes; actual != test.expected {
					t.Errorf("%s: actual %d bytes, expected %d", name, actual, test.expected)
				}
				f.checkError(first.Close())
			}
		})
	}
}
