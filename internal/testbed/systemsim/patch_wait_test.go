package systemsim

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/store/selection"
)

func TestMemberThatAwaitsItsPatchMaintainsItsFilesAndGetsOtherPacks(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	t.Parallel()
	directory, plan := t.TempDir(), buildOutagePlan(12)
	plan.PackSize, plan.Budget = 128<<10, 10e3
	plan.Faults = []Fault{{Kind: Restart, Machine: formatName(coordinatorRole, 0), Start: 6 * time.Minute, Duration: time.Second}} // It prolongs the history.
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, newLogger(t))
		if err != nil {
			t.Fatal(err)
		}
		paths := s.versions[0].listPaths()
		removedPath, deletedPath := paths[0], paths[1]
		time.AfterFunc(3*time.Minute, func() {
			files := maps.Clone(s.versions[0])
			files["poster.jpg"] = drawBytes(rand.New(rand.NewPCG(1, 1)), 88_000)
			s.publishVersion("", files)
			time.Sleep(10 * time.Second)
			for _, m := range s.members {
				if err := selection.SetPreference(m.getFileSystem(), m.getStateDirectory(), selection.PreferRemove, removedPath); err != nil {
					t.Error(err)
				}
				if err := m.disk.Remove(path.Join(m.getOutputDirectory(), deletedPath)); err != nil {
					t.Error(err)
				}
			}
			s.publishVersion(publicPack, fileSet{"programme.txt": []byte("Tuesday")})
			time.Sleep(50 * time.Second)
			waitingCount := 0
			for _, m := range s.members {
				if status := m.node.Load().Status(); status.Cause == "waiting for this member's turn to get a correction" {
					waitingCount++
					checkWaitingMember(t, m, status.FinishedFileCount, removedPath, slices.Index(paths, deletedPath))
				}
			}
			if waitingCount == 0 {
				t.Error("no member says that it waits for its patch, expected some")
			}
		})
		s.runHistory()
	})
}

func checkWaitingMember(t *testing.T, m *member, finishedCount int, removedPath string, deletedIndex int) {
	finished := m.readFinishedFiles()
	if finished[removedPath] != nil || finished[path.Join(publicPack, "programme.txt")] == nil {
		t.Errorf("%s has %v, expected the other pack without %s", m.name, finished.listPaths(), removedPath)
	}
	if listed := m.listFiles(); listed[deletedIndex].IsReady || finishedCount != len(finished) {
		t.Errorf("%s lists %v and counts %d files, expected %d without file %d", m.name, listed, finishedCount, len(finished), deletedIndex)
	}
}

// With these invitations, the first requests for a patch are spread over five minutes.
func TestMemberThatPlaysAnUnfinishedFilmAsksForItsPatchAtOnce(t *testing.T) {
	t.Parallel()
	directory, plan := t.TempDir(), buildOutagePlan(4)
	plan.AbsentMemberCount, plan.Budget = 3000, 30e3
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, newLogger(t))
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(20*time.Second, func() {
			files := maps.Clone(s.versions[0])
			filmPath := slices.MaxFunc(files.listPaths(), func(a, b string) int { return len(files[a]) - len(files[b]) })
			for _, m := range s.members {
				prepareFilm(t, m, filmPath)
			}
			files["film.srt"] = []byte("subtitle")
			s.publishVersion("", files)
			time.Sleep(20 * time.Second)
			for _, m := range s.members {
				if m.readFinishedFiles()["film.srt"] == nil {
					t.Errorf("%s lacks its patch: %+v", m.name, m.node.Load().Status())
				}
			}
		})
		s.runHistory()
	})
}

func prepareFilm(t *testing.T, m *member, filePath string) {
	library := m.node.Load().Playback()
	file, err := library.FindFile(filePath)
	if err == nil {
		_, err = library.Prepare(file, 0)
	}
	if err != nil {
		t.Error(err)
	}
}
