package systemsim

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/testbed/simnet"
)

const remuxSeedCount, shortRemuxSeedCount = 18, 3

func TestRemuxHistories(t *testing.T) {
	runSeeds(t, remuxSeedCount, shortRemuxSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawRemuxPlan(seed)) })
}

// insertTrack returns data with a few bytes after each interval, so that no piece keeps its hash or its offset.
func insertTrack(data []byte, interval int) []byte {
	return bytes.Join(slices.Collect(slices.Chunk(data, interval)), []byte("subtitle"))
}

// correctionCase is a correction of one film that complete members miss while they restart.
type correctionCase struct {
	versions         []fileSet // after that with the film
	hasNewcomer      bool
	maxSentPerMember float64 // share of the film
	maxOriginCopies  float64
}

func TestCorrectionTransfersOnlyChangedBlocks(t *testing.T) {
	t.Parallel()
	film := drawBytes(rand.New(rand.NewPCG(1, 1)), 6<<20)
	withTrack := insertTrack(film, 200_000)
	for name, test := range map[string]correctionCase{
		"new title":           {versions: []fileSet{{"film": slices.Concat([]byte("title"), film)}}, maxSentPerMember: 0.03, maxOriginCopies: 0.1},
		"edit in every piece": {versions: []fileSet{{"film": withTrack}}, maxSentPerMember: 0.15, maxOriginCopies: 0.25},
		"new name":            {versions: []fileSet{{"renamed": withTrack}}, maxSentPerMember: 0.15, maxOriginCopies: 0.25},
		"two versions behind": {versions: []fileSet{{"film": withTrack}, {"film": insertTrack(withTrack, 2<<20)}}, maxSentPerMember: 0.2, maxOriginCopies: 0.35},
		"newcomer":            {versions: []fileSet{{"film": insertTrack(film, 2<<20)}}, hasNewcomer: true, maxSentPerMember: 0.3, maxOriginCopies: 1.3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test.checkTraffic(t, film) })
		})
	}
}

// checkTraffic counts every byte that the complete members and the origin send after the correction.
func (c correctionCase) checkTraffic(t *testing.T, film []byte) {
	const memberCount, correctionTime = 4, time.Minute
	link := simnet.Link{Delay: 10 * time.Millisecond, UplinkBytesPerSecond: 1e6, QueueDuration: time.Second}
	plan := Plan{
		Seed: 3, PackSize: 1, PieceSize: 256 << 10, FileCount: 1, Budget: 2e6, Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1),
		Members: slices.Repeat([]MachinePlan{{Link: link, HasSparseFiles: true}}, memberCount),
	}
	for index := range plan.Members {
		plan.Faults = append(plan.Faults, Fault{Kind: Restart, Machine: formatName(memberRole, index+1), Start: correctionTime - 3*time.Second, Duration: 7 * time.Second})
	}
	if c.hasNewcomer {
		plan.Members = append(plan.Members, MachinePlan{Link: link, Arrival: correctionTime + 4*time.Second})
	}
	s, err := newSwarm(plan, t.TempDir(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	s.publishVersion("", fileSet{"film": film})
	var correction sync.WaitGroup
	var formerSentBytes, formerOriginBytes int64
	correction.Go(func() {
		s.sleepUntil(correctionTime)
		formerSentBytes, formerOriginBytes = sumSentBytes(s.members[:memberCount]), s.servers[0].network.SentBytes()
		for _, files := range c.versions {
			s.publishVersion("", files)
		}
		if expected, hasSamePath := c.versions[len(c.versions)-1]["film"]; hasSamePath {
			checkFilmStaysUsable(t, s.members[0], film, expected)
		}
	})
	s.runHistory()
	correction.Wait()
	if result, err := s.auditHistory(); err != nil || len(result.Violations) > 0 {
		t.Fatalf("violations %v, error %v", result.Violations, err)
	}
	sentShare := float64(sumSentBytes(s.members[:memberCount])-formerSentBytes) / memberCount / float64(len(film))
	originCopies := float64(s.servers[0].network.SentBytes()-formerOriginBytes) / float64(len(film))
	t.Logf("%.3f of the film for each member, %.3f origin copies", sentShare, originCopies)
	if sentShare > c.maxSentPerMember || originCopies > c.maxOriginCopies {
		t.Errorf("expected at most %v for each member and %v origin copies", c.maxSentPerMember, c.maxOriginCopies)
	}
}

func sumSentBytes(members []*member) (byteCount int64) {
	for _, m := range members {
		byteCount += m.network.SentBytes()
	}
	return byteCount
}

// checkFilmStaysUsable requires that "film" is former until it is expected.
func checkFilmStaysUsable(t *testing.T, m *member, former, expected []byte) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		synctest.Wait()
		actual := fileSet{}
		if err := readOutput(m.disk, m.getOutputDirectory(), "film", actual); actual.hasFile("film", expected) {
			return
		} else if !actual.hasFile("film", former) {
			t.Errorf("the film has %d bytes and the error %v, expected either version", len(actual["film"]), err)
			return
		}
	}
	t.Error("the corrected film did not arrive")
}

// The urgent pack fits beside the corrected film, but not beside the former one.
func TestReplacedFileYieldsItsSpaceToAPackWithAnEarlierDeadline(t *testing.T) {
	const correctionTime, urgentTime = time.Minute, time.Minute + 3*time.Second
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	plan := Plan{
		Seed: 4, PackSize: 1, PieceSize: 64 << 10, FileCount: 1, Budget: 200e3, Origins: make([]MachinePlan, 1), Coordinators: make([]MachinePlan, 1),
		Members: []MachinePlan{{Link: simnet.Link{Delay: 10 * time.Millisecond}, HasSparseFiles: true, Capacity: 11 << 20}},
		Faults:  []Fault{{Kind: Restart, Machine: formatName(coordinatorRole, 0), Start: 2 * time.Minute}}, // The history lasts until then.
	}
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, err := newSwarm(plan, directory, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		former, corrected, urgent := drawBytes(random, 4<<20), drawBytes(random, 2<<20), drawBytes(random, 8<<20)
		s.publishVersion("", fileSet{"film": former})
		var publications sync.WaitGroup
		publications.Go(func() {
			s.sleepUntil(correctionTime)
			s.publishVersion("", fileSet{"film": corrected})
			s.sleepUntil(urgentTime)
			if !s.members[0].readFinishedFiles().hasFile("film", former) {
				t.Error("the former film has left its path before the urgent pack is published")
			}
			s.plan.PackLifetime = 10 * time.Minute
			s.publishVersion(publicPack, fileSet{"urgent": urgent})
			for range 100 {
				time.Sleep(time.Second)
				if files := s.members[0].readFinishedFiles(); files.hasFile(publicPack+"/urgent", urgent) {
					return
				} else if files.hasFile("film", corrected) {
					break
				}
			}
			t.Error("the urgent pack is not complete before the corrected film")
		})
		s.runHistory()
		publications.Wait()
		if result, err := s.auditHistory(); err != nil || len(result.Violations) > 0 {
			t.Errorf("violations %v, error %v", result.Violations, err)
		}
	})
}
