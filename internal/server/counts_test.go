package server

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/platform/units"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

func TestFirstTotalCountsOnlyTheLaterBytesOfAServerThatIsOff(t *testing.T) {
	f := newFixture(t, 0.5, 0.5)
	path := f.copyDirectory()
	second, stopSecond := f.startOrigin(path, OriginConfig{Index: 1})
	second.AdoptEgressCount(2e7)
	f.waitForRate(second, testBudget/2)
	first, stopFirst := f.startOrigin(f.directory.Path, OriginConfig{})
	waittest.Until(t, "the first origin has the other's count", func() bool { return first.Status().Others[1].SentBytes >= 2e7 })
	first.recordPolledCounts()
	stopSecond()
	stopFirst()
	f.applyTotal(3e7)
	second, stopSecond = f.startOrigin(path, OriginConfig{Index: 1})
	second.limiter.ChargeBytes(1e7) // It has yet to learn of the total.
	stopSecond()
	first, _ = f.startOrigin(f.directory.Path, OriginConfig{})
	if actual := first.Status().Egress; actual.RemainingBytes < 2.9e7 || actual.StopCause != nil {
		t.Errorf("actual %+v, expected that no byte from before the signing counts", actual)
	}
	f.waitForRate(first, testBudget/2)
	f.startOrigin(path, OriginConfig{Index: 1})
	waittest.Until(t, "the total includes the later bytes", func() bool {
		actual := first.Status().Egress
		return actual.RemainingBytes+actual.LeasedBytes < 2e7 && actual.RemainingBytes+actual.LeasedBytes > 1.9e7
	})
}

func TestLeaseSurvivesARestartWhileTheFirstOriginIsOff(t *testing.T) {
	f := newFixture(t, 0.5, 0.5)
	f.applyTotal(1e9)
	path := f.copyDirectory()
	first, stopFirst := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(first, testBudget/2)
	second, stopSecond := f.startOrigin(path, OriginConfig{Index: 1})
	f.waitForRate(second, testBudget/2)
	stopFirst()
	stopSecond()
	second, _ = f.startOrigin(path, OriginConfig{Index: 1})
	f.checkError(second.Status().Egress.StopCause)
}

func TestAssistOfOtherOriginsIsKept(t *testing.T) {
	f := newFixture(t, 0.75, 0.25)
	f.directory.Config.AssistLimit = units.Volume{Bytes: 8000}
	f.checkError(f.directory.Apply())
	first, stop := f.startOrigin(f.directory.Path, OriginConfig{})
	first.recordCounts(catalogsync.Server{Role: identity.RoleOrigin, Address: f.second}, &wire.ServerStatus{AssistBytes: 7000})
	stop()
	first, _ = f.startOrigin(f.directory.Path, OriginConfig{})
	waittest.Until(t, "the origin has the rest of the limit", func() bool { return first.Status().Origin.AssistLimit == 1000 })
}

func TestFirstTotalIncludesARemovedFirstOrigin(t *testing.T) {
	f := newFixture(t, 0.5, 0.5)
	first, stopFirst := f.startOrigin(f.copyDirectory(), OriginConfig{})
	first.AdoptEgressCount(2e7)
	f.waitForRate(first, testBudget/2)
	second, _ := f.startOrigin(f.directory.Path, OriginConfig{Index: 1})
	waittest.Until(t, "the second origin has the other's count", func() bool { return second.Status().Others[1].SentBytes >= 2e7 })
	second.recordPolledCounts()
	stopFirst()
	f.applyOrigins(newOrigin(f.second, 1))
	f.directory.FirstOriginAccount = second.Status().Egress.Account
	f.applyTotal(3e7)
	waittest.Until(t, "the origin follows the total", func() bool { return second.Status().Egress.RemainingBytes <= 3e7 })
	if actual := second.Status().Egress; actual.RemainingBytes > 1e7 || actual.StopCause != nil {
		t.Errorf("actual %+v, expected at most 1e7 remaining bytes", actual)
	}
}

func TestReplacementOriginLearnsTheAssistOfTheReplacedOne(t *testing.T) {
	f := newFixture(t, 0.25, 0.75)
	f.directory.Config.AssistLimit = units.Volume{Bytes: 8000}
	f.checkError(f.directory.Apply())
	first, _ := f.startOrigin(f.directory.Path, OriginConfig{})
	first.recordCounts(catalogsync.Server{Role: identity.RoleOrigin, Address: f.second}, &wire.ServerStatus{AssistBytes: 5000})
	f.applyOrigins(newOrigin(buildAlias(f.second), 0.75), newOrigin(f.first, 0.25))
	f.waitForRate(first, testBudget/4)
	path := f.copyDirectory()
	f.checkError(os.RemoveAll(filepath.Join(path, "state")))
	replacement, _ := f.startOrigin(path, OriginConfig{})
	waittest.Until(t, "the replacement has the rest of the limit", func() bool { return replacement.Status().Origin.AssistLimit == 3000 })
}

func TestReplacementUnderTheSameAddressContinuesTheAssistCount(t *testing.T) {
	f := newFixture(t, 0.25, 0.75)
	path := f.copyDirectory()
	first, stopFirst := f.startOrigin(f.directory.Path, OriginConfig{})
	first.recordCounts(catalogsync.Server{Role: identity.RoleOrigin, Address: f.second}, &wire.ServerStatus{AssistBytes: 5000})
	f.waitForRate(first, testBudget/4)
	for range 2 { // The second process has only its own state.
		replacement, stop := f.startOrigin(path, OriginConfig{Index: 1})
		waittest.Until(t, "the replacement has its predecessor's count", func() bool { return replacement.Status().Origin.AssistBytes == 5000 })
		stop()
		stopFirst()
	}
}

func TestFirstTotalIncludesAReplacedFirstOrigin(t *testing.T) {
	t.Parallel()
	for name, isPolled := range map[string]bool{"poll": true, "lease request": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0.5, 0.5)
			second, stopSecond := f.startOrigin(f.copyDirectory(), OriginConfig{Index: 1})
			f.waitForRate(second, testBudget/2)
			replacement, _ := f.startOrigin(f.directory.Path, OriginConfig{})
			second.recordCounts(catalogsync.Server{Role: identity.RoleOrigin, Address: f.first}, &wire.ServerStatus{Account: "REPLACED", SentBytes: 2e7})
			if isPolled {
				_, err := replacement.offerCatalog(t.Context(), confirmationTimeout, f.second, f.directory.Catalog())
				f.checkError(err)
				stopSecond()
			}
			f.directory.FirstOriginAccount = replacement.Status().Egress.Account
			f.applyTotal(3e7)
			second.config.Directory.Catalogs.Add(f.directory.Catalog())
			waittest.Until(t, "the total includes the replaced origin", func() bool { return replacement.Status().Egress.RemainingBytes <= 1e7 })
			f.checkError(replacement.Status().Egress.StopCause)
		})
	}
}

func TestMovedOriginLearnsTheAssistFromTheCoordinatorOfServe(t *testing.T) {
	f := newFixture(t, 1)
	f.directory.Config.AssistLimit = units.Volume{Bytes: 8000}
	first, stop := f.startServe()
	f.waitForRate(first, testBudget)
	first.origin.Load().RaiseAssistCount(5000)
	f.applyOrigins(newOrigin(buildAlias(f.second), 1))
	f.waitForCoordinatorOnly(first)
	stop()
	path := f.copyDirectory()
	f.checkError(os.RemoveAll(filepath.Join(path, "state")))
	first, _ = f.startServe()
	f.waitForCoordinatorOnly(first)
	second, _ := f.startOrigin(path, OriginConfig{})
	waittest.Until(t, "the origin has the rest of the limit", func() bool { return second.Status().Origin.AssistLimit == 3000 })
}

func TestAssistOfARenamedOriginIsKeptAndCountsOnce(t *testing.T) {
	f := newFixture(t, 0.5, 0.5)
	f.directory.Config.AssistLimit = units.Volume{Bytes: 8000}
	first, stop := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(first, testBudget/2)
	first.recordCounts(catalogsync.Server{Role: identity.RoleOrigin, Address: f.second}, &wire.ServerStatus{OtherAssistBytes: map[string]int64{f.first: 2000}})
	first.origin.Load().RaiseAssistCount(3000) // Neither its delivery log nor another origin has this sum.
	stop()
	f.applyOrigins(newNamedOrigin(f.first, buildAlias(f.first), 0.5), newOrigin(f.second, 0.5))
	for index, expected := range []int64{3000, 0} {
		process, _ := f.startOrigin(f.directory.Path, OriginConfig{Index: index})
		f.waitForRate(process, testBudget/2)
		if actual := process.Status().Origin; actual.AssistBytes != expected || actual.AssistLimit != int64(8000*(1-index)) {
			t.Errorf("origin %d: actual %d of %d bytes, expected %d of %d", index, actual.AssistBytes, actual.AssistLimit, expected, 8000*(1-index))
		}
	}
}

func TestEachStatementStartsTheCountOfAssistAgain(t *testing.T) {
	f := newFixture(t, 1)
	f.directory.Config.AssistLimit = units.Volume{Bytes: 8000}
	f.applyTotal(1e9)
	process, stop := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(process, testBudget)
	waitForRemainder := func(expected int64) {
		t.Helper()
		waittest.Until(t, fmt.Sprintf("%d bytes of assist remain", expected), func() bool {
			status := process.Status().Origin
			return status.Rate > 0 && max(status.AssistLimit-status.AssistBytes, 0) == expected
		})
	}
	process.origin.Load().RaiseAssistCount(500)
	for _, stated := range []int64{1e6, 1000} {
		f.checkError(f.directory.RestartTotal(nil, &catalog.EgressStart{SpentBytes: 1e6, AssistBytes: stated}))
		f.waitForRate(process, testBudget)
		waitForRemainder(max(8000-stated, 0))
	}
	process.origin.Load().RaiseAssistCount(2500)
	stop()
	process, _ = f.startOrigin(f.directory.Path, OriginConfig{})
	waitForRemainder(5000)
}

func TestStatementOfAnEarlierReleaseStillRaisesTheCountOfAssist(t *testing.T) {
	f := newFixture(t, 1)
	f.applyTotal(1e9)
	f.checkError(f.directory.UpdateCatalog(func(next *catalog.Catalog) error {
		next.EgressStart = catalog.EgressStart{SpentBytes: 5000, AssistBytes: 5000, AssistOrigin: f.first}
		return nil
	}))
	process, _ := f.startOrigin(f.directory.Path, OriginConfig{})
	waittest.Until(t, "the origin continues the stated assist", func() bool { return process.Status().Origin.AssistBytes == 5000 })
}
