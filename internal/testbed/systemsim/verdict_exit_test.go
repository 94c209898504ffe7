package systemsim

import (
	"context"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/operator/takedown"
	"pollen/internal/peer"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/wire"
	"pollen/internal/server/dashboard"
)

// observedFS calls onOpen before it opens a file.
type observedFS struct {
	disk.FS
	onOpen func()
}

func (f observedFS) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	f.onOpen()
	return f.FS.OpenFile(path, flag, permissions)
}

// The store's last step is under way when the member quits.
func TestMemberThatFinishesWhileItQuitsIsOnTime(t *testing.T) {
	checkOutcomeAfterExit(t, dashboard.OutcomeOnTime, func(status peer.Status) bool { return status.State == wire.StateVerifying.String() })
}

// The member has every file when it returns, so it could be complete before a coordinator answers.
func TestMemberThatIsStoppedWithoutThePackAtTheDeadlineIsLate(t *testing.T) {
	checkOutcomeAfterExit(t, dashboard.OutcomeLate, func(status peer.Status) bool { return status.FinishedFileCount > 0 })
}

// checkOutcomeAfterExit stops the only member when shouldQuit is true. After the deadline it copies the missing files and restarts it.
func checkOutcomeAfterExit(t *testing.T, expected dashboard.Outcome, shouldQuit func(peer.Status) bool) {
	plan, directory := drawVerdictPlan(1, false), t.TempDir()
	plan.PackLifetime, plan.Members = 5*time.Minute, plan.Members[:1]
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		h := &verdictHistory{swarm: s, t: t, deadline: s.start.Add(plan.PackLifetime)}
		h.replaceNodes()
		m := h.members[0]
		runNode := m.runNode
		m.runNode = func(ctx context.Context, machine host.Host) error {
			ctx, quit := context.WithCancel(ctx)
			defer quit()
			machine.FileSystem = observedFS{machine.FileSystem, func() {
				if node := m.node.Load(); node != nil && time.Now().Before(h.deadline) && shouldQuit(node.CachedStatus()) {
					quit()
				}
			}}
			return runNode(ctx, machine)
		}
		s.runSchedule()
		time.Sleep(time.Until(h.deadline) + time.Minute)
		files := m.readFinishedFiles()
		if hasPack := len(files) == len(h.listVersions()[0]); !m.awaitExit(time.Second) || hasPack != (expected == dashboard.OutcomeOnTime) {
			t.Errorf("the member has %d files at the deadline, expected it to have exited as %s", len(files), expected)
		}
		for path, data := range h.listVersions()[0] {
			if _, exists := files[path]; !exists {
				if err := disk.ReplaceFile(m.disk, filepath.Join(m.getOutputDirectory(), path), data, 0o600); err != nil {
					t.Error(err)
				}
			}
		}
		m.stopProcess()
		m.startProcess()
		time.Sleep(time.Minute)
		if actual := h.exportRows("status=complete")[m.invitation.Member]; actual != string(expected) {
			t.Errorf("actual outcome %q of the complete member, expected %s", actual, expected)
		}
		for _, m := range slices.Backward(s.machines) {
			m.stopProcess()
		}
		s.network.Close()
	})
}

// A takedown leaves the member with every required file, while its packets to the server are lost until 2 s after the deadline.
func TestCompletionWhoseReportIsRetransmittedAfterTheDeadlineIsOnTime(t *testing.T) {
	plan, directory := drawVerdictPlan(1, false), t.TempDir()
	plan.PackLifetime, plan.Members, plan.Coordinators = time.Minute, plan.Members[:1], plan.Coordinators[:1]
	plan.PackSize, plan.FileCount, plan.EqualSizeFileCount, plan.Budget = 4<<20, 1, 0, 20e3
	for name, exitsOnComplete := range map[string]bool{"runs on": false, "exits": true} {
		t.Run(name, func(t *testing.T) {
			plan.Members[0].ExitsOnComplete = exitsOnComplete
			synctest.Test(t, func(t *testing.T) {
				s, err := newSwarm(plan, filepath.Join(directory, name), newLogger(t))
				if err != nil {
					t.Fatal(err)
				}
				h, m := &verdictHistory{swarm: s, t: t, deadline: s.start.Add(plan.PackLifetime)}, s.members[0]
				h.replaceNodes()
				s.runSchedule()
				time.Sleep(time.Until(h.deadline) - time.Second)
				if status := m.status.Load(); status.IsComplete() {
					t.Errorf("actual status %+v, expected the member to lack the file", status)
				}
				m.network.BlockReceiver(s.servers[0].network)
				s.addTakedown(s.listVersions()[0].listPaths()[0], signedTakedown{})
				time.Sleep(time.Until(h.deadline) + 2*time.Second)
				m.network.BlockReceiver(nil)
				time.Sleep(time.Minute)
				if actual := h.exportRows("")[m.invitation.Member]; actual != string(dashboard.OutcomeOnTime) {
					t.Errorf("actual outcome %q, expected on time", actual)
				}
				for _, m := range slices.Backward(s.machines) {
					m.stopProcess()
				}
				s.network.Close()
			})
		})
	}
}

func TestMemberDoesNotExitWithoutAFileWhoseTakedownIsCancelled(t *testing.T) {
	plan := buildOutagePlan(1)
	plan.PackSize, plan.FileCount, plan.EqualSizeFileCount, plan.Members[0].ExitsOnComplete = 64<<10, 0, 2, true
	runWithSeparateServers(t, plan, func(t *testing.T, s *swarm) {
		m, name := s.members[0], s.listVersions()[0].listPaths()[0]
		number := s.addTakedown(name, signedTakedown{})
		for _, isCancelled := range []bool{false, true} {
			if isCancelled {
				s.runCommand("cancel the takedown", func() error { return takedown.Cancel(s.operator, number) })
			}
			m.startProcess()
			hasExited := m.awaitExit(5 * time.Minute)
			if _, hasFile := m.readFinishedFiles()[name]; !hasExited || hasFile != isCancelled {
				t.Errorf("actual exit %t and file %t, expected an exit and file %t", hasExited, hasFile, isCancelled)
				return
			}
		}
	})
}
