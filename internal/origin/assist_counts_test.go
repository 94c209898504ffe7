package origin

import (
	"sync/atomic"
	"testing"

	"pollen/internal/operator/operatortest"
	"pollen/internal/peer/originclient"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// newAssistFixture returns two equal origins, of which the first has delivered the pack and has then assisted member 1.
func newAssistFixture(t *testing.T) (f *fixture, first *Origin, stopFirst func()) {
	t.Parallel()
	f = newFixture(t, smallPackSize, "100MB/s", 2)
	stale := *f
	stale.directory = operatortest.CopyDirectory(t, f.directory)
	first, stopFirst = stale.startOrigin(Config{})
	f.deliverPack(first, 10)
	if !f.claimAssist(first, 1) {
		t.Fatal("the first origin does not assist")
	}
	return f, first, stopFirst
}

// deliverPack returns when server has no first copy left, and assists.
func (f *fixture) deliverPack(server *Origin, member identity.MemberID) {
	f.waitUntil("the pack is out", f.startMember(member, nil, originclient.Demand{IsStarved: true}).isComplete)
	f.waitUntil("the origin assists", func() bool {
		return server.Status().AssistLimit > 0 && !f.findDistribution(server).isAwaitingAssistCounts()
	})
}

func (f *fixture) checkTenths(server *Origin, description string) {
	f.Helper()
	if f.claimAssist(server, 1) || !f.claimAssist(server, 2) {
		f.Errorf("%s: expected a tenth of the pack only for the member that has had no assist", description)
	}
}

func (f *fixture) countAssistedMembers(server *Origin) int {
	d := f.findDistribution(server)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.superSeeder.ListAssistedBytes())
}

func TestOriginTakesOverAssistOnlyWithTheFinalCounts(t *testing.T) {
	f, first, stopFirst := newAssistFixture(t)
	f.directory.Config.Origins[0].Share, f.directory.Config.Origins[1].Share = 0.4, 0.6
	f.checkError(f.directory.Apply())
	var answerCount atomic.Int64
	second, stopSecond := f.startOrigin(Config{Index: 1, RecordAssistBytes: func(string, int64) { answerCount.Add(1) }})
	f.waitUntil("the second origin has asked twice", func() bool { return answerCount.Load() > 1 || !f.findDistribution(second).isAwaitingAssistCounts() })
	if !f.findDistribution(second).isAwaitingAssistCounts() {
		t.Fatal("both origins assist, since the first lacks the catalog")
	}
	others := map[identity.MemberID]int64{}
	for member := range identity.MemberID(2 * wire.MaxAssistPageLength) {
		others[1<<31+member] = 1 << 40
	}
	f.findDistribution(first).raiseAssistCounts(others)
	first.config.Catalogs.Add(f.directory.Catalog())
	f.waitUntil("the second origin assists", func() bool { return !f.findDistribution(second).isAwaitingAssistCounts() })
	stopFirst()
	stopSecond()
	second, _ = f.startOrigin(Config{Index: 1})
	if actual := f.countAssistedMembers(second); actual != len(others)+1 || second.Status().AssistBytes != 0 {
		t.Errorf("actual %d members and %d own bytes, expected %d and 0", actual, second.Status().AssistBytes, len(others)+1)
	}
	f.deliverPack(second, 11)
	f.checkTenths(second, "after new shares and a restart")
}

func TestOriginThatReplacesALostOneHasItsCounts(t *testing.T) {
	f, _, stopFirst := newAssistFixture(t)
	second, _ := f.startOrigin(Config{Index: 1, ComputeAssistOffset: func(*catalog.Catalog) int64 { return 1 }})
	f.waitUntil("the second origin has a copy", func() bool { return f.countAssistedMembers(second) == 1 })
	stopFirst()
	f.directory.Config.Origins = f.directory.Config.Origins[1:]
	f.checkError(f.directory.Apply())
	f.deliverPack(second, 11)
	f.checkTenths(second, "after the removal of the first origin")
}

// See the known issues in README.md.
func TestKnownIssueAssistThatNoOtherOriginHasCopiedIsGivenAgain(t *testing.T) {
	f, _, stopFirst := newAssistFixture(t)
	stopFirst()
	f.directory.Config.Origins = f.directory.Config.Origins[1:]
	f.checkError(f.directory.Apply())
	second, _ := f.startOrigin(Config{StateDirectory: t.TempDir()})
	if f.deliverPack(second, 11); !f.claimAssist(second, 1) {
		t.Error("the member gets no second tenth; remove this limit")
	}
}

func TestMemberGetsNoAssistCounts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	f.startOrigin(Config{})
	if replies := f.exchangeMessages(1, &wire.AssistCountsRequest{}); len(replies) > 0 {
		t.Errorf("actual replies %+v, expected none", replies)
	}
}
