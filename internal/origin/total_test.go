package origin

import (
	"testing"
	"time"

	"pollen/internal/operator/roster"
	"pollen/internal/origin/budget"
	"pollen/internal/origin/egress"
	"pollen/internal/origin/superseed"
	"pollen/internal/peer/demand"
	"pollen/internal/peer/originclient"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
)

// unsyncedHost skips the sync of each assisted piece, which on a busy disk could outlast the stall timeout.
var unsyncedHost = host.Host{FileSystem: disktest.UnsyncedOS{}}

func TestAssistStartsOnlyIfTheTotalCoversTheShortfall(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	f.directory.Config.EgressLimit = new(units.Size(2*smallPackSize + 1e6))
	f.checkError(f.directory.Apply())
	self, err := f.directory.LoadIdentity(identity.RoleOrigin)
	f.checkError(err)
	limiter := budget.NewLimiter(0, nil)
	account := egress.Open(t.Context(), egress.Config{
		Catalogs: f.directory.Catalogs, Limiter: limiter, Identity: self, Address: f.directory.Catalog().Origins[0].Address,
		StateDirectory: f.directory.IndexedStateDirectory(identity.RoleOrigin, 0),
	})
	f.startTask(limiter.Run)
	f.startTask(account.Run)
	server, _ := f.startOrigin(Config{Limiter: limiter, Account: account, Host: unsyncedHost})
	f.waitForAssistDecision(server, f.startLateMember())
	if actual := server.Status().GrantedBytes[superseed.GrantAssist]; actual != 0 {
		t.Errorf("assist bytes: actual %d, expected 0, because one copy is kept for rescue", actual)
	}
}

func (f *fixture) waitForAssistDecision(server *Origin, late *memoryConsumer) {
	d := f.findDistribution(server)
	f.waitUntil("the origin has decided on the shortfall", func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return late.isComplete() || d.sessions[1] != nil && d.sessions[1].demand.Shortfall > 0 && !d.superSeeder.HasDemand() && d.sendingCount == 0
	})
}

// startLateMember returns a named member that cannot swap and that arrives after the first copy.
func (f *fixture) startLateMember() *memoryConsumer {
	_, err := roster.SetPriority(f.directory, roster.Reference("1"), true)
	f.checkError(err)
	f.waitUntil("the first copy is out", f.startMember(2, nil, originclient.Demand{}).isComplete)
	held := bitmap.New(f.source.Header().PieceCount())
	held.Set(0)
	return f.startMember(1, held, originclient.Demand{
		UploadRate:   1, // too slow to stall, and so to be rescued, during the test
		PartnerCount: 8, SwapRate: demand.SwapRate{MeasuredTime: 24 * time.Hour}, HasPriority: true,
	})
}

func TestAssistGivesANamedMemberItsWholeShortfall(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	server, _ := f.startOrigin(Config{Host: unsyncedHost})
	f.waitUntil("the named member is complete", f.startLateMember().isComplete)
	if actual := server.Status().GrantedBytes[superseed.GrantAssist]; actual != smallPackSize {
		t.Errorf("assist bytes: actual %d, expected %d", actual, smallPackSize)
	}
}

func TestAssistCapOfAMemberSurvivesARestartAndACorrection(t *testing.T) {
	f := newFixture(t, smallPackSize, "100MB/s", 1)
	for step, name := range []string{"first process", "restart", "correction"} {
		if name == "correction" {
			f.writeFile("subtitles", 100)
			f.publishPack()
		}
		server, stop := f.startOrigin(Config{})
		f.waitUntil("the first copy is out", f.startMember(identity.MemberID(10+step), nil, originclient.Demand{IsStarved: true}).isComplete)
		if step == 0 {
			server.logs[""].recordAssist(1, int64(f.source.Header().PieceSize))
		} else if f.claimAssist(server, 1) || !f.claimAssist(server, 2) {
			t.Errorf("after a %s: expected a tenth of the pack only for the member that has had no assist", name)
		}
		stop()
	}
}

// claimAssist reports whether an origin without sessions assists member with a tenth of the pack.
func (f *fixture) claimAssist(server *Origin, member identity.MemberID) bool {
	d := f.findDistribution(server)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	defer d.superSeeder.Remove(member)
	d.superSeeder.Update(time.Now(), member, superseed.Demand{MissingCount: 1, Shortfall: f.source.Header().PieceCount() / 10, Candidates: []int{1}})
	grant, isGranted := d.superSeeder.Next(time.Now().Add(time.Hour - time.Minute))
	return isGranted && grant.Reason == superseed.GrantAssist
}
