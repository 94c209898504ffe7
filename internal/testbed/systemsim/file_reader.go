package systemsim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/playback"
	"pollen/internal/platform/wait"
	"pollen/internal/testbed/audit"
)

// ServedReads counts the reads of playback.Reader whose bytes were compared with the published ones.
const ServedReads audit.Evidence = "served_reads"

// maxReadTime ends a reader. A member that is complete throughout must not have kept it waiting.
const maxReadTime = 10 * time.Second

// DrawReaderPlan returns an urgent, embargo or remux plan in which every member plays files, with more corrections and takedowns.
func DrawReaderPlan(seed uint64) Plan {
	plan, random := []func(uint64) Plan{DrawUrgentPlan, DrawEmbargoPlan, DrawEmbargoPlan, DrawRemuxPlan}[seed%4](seed/2), rand.New(rand.NewPCG(seed, math.MaxUint64-220))
	const period = 15 * time.Second
	plan.Seed, plan.PlaysFiles = seed, true
	plan.addAction(random, Correction, "", drawInstant(random, period))
	plan.addTakedowns(random, period)
	plan.sortFaults()
	return plan
}

// servedContents has, for each playback.File.Version, the published contents that match every byte that any member has served for it.
type servedContents struct {
	mutex     sync.Mutex
	byVersion map[string]contentList
}

// playFiles reads parts of random files until ctx is done. It keeps m.playedFile through corrections and restarts, as a player keeps its address.
func (m *member) playFiles(ctx context.Context, node *peer.Peer) {
	random := rand.New(rand.NewPCG(m.entropy.Uint64(), 0))
	for wait.Sleep(ctx, drawLogUniform(random, 10*time.Millisecond, 2*time.Second)) {
		if m.playedFile.Version == "" || random.IntN(3) == 0 {
			paths := drawElement(random, m.swarm.listVersions()).listPaths()
			listed, _ := node.ListFiles() // It has the placeholders of embargoed files.
			for _, file := range listed {
				paths = append(paths, file.Path)
			}
			m.playedFile, _ = node.Playback().FindFile(drawElement(random, append(paths, "absent")))
		}
		if m.playedFile.Version == "" {
			continue
		}
		if random.IntN(4) == 0 {
			_, _ = node.Playback().Prepare(m.playedFile, 0) // It fails whenever Open does.
		}
		m.readFile(ctx, node, random)
	}
}

func (m *member) readFile(ctx context.Context, node *peer.Peer, random *rand.Rand) {
	readContext, cancel := context.WithTimeout(ctx, maxReadTime)
	defer cancel()
	reader, err := node.Playback().Open(readContext, m.playedFile)
	if err != nil {
		return
	}
	defer reader.Close()
	offset, _ := reader.Seek(random.Int64N(m.playedFile.Size+1), io.SeekStart) // The offset is valid.
	data := make([]byte, drawLogUniform(random, m.swarm.plan.PieceSize/8, 2*m.swarm.plan.PieceSize))
	for range drawLogUniform(random, 1, 100) {
		status, start := m.status.Load(), time.Now()
		count, err := reader.Read(data)
		hasWaited := errors.Is(err, context.DeadlineExceeded) && time.Since(start) > maxReadTime/2
		if later := m.status.Load(); hasWaited && later != nil && later.IsComplete() && isSameCompletion(status, later) {
			m.swarm.evidence.addViolation(Liveness, "%s at %v is complete, but does not serve %+v", m.name, time.Since(m.swarm.start), m.playedFile)
		}
		if err != nil {
			return
		}
		m.checkServedBytes(offset, data[:count], status)
		if offset += int64(count); !wait.Sleep(readContext, drawInstant(random, 100*time.Millisecond)) {
			return
		}
	}
}

// checkServedBytes takes the status from before the read, which may be nil.
func (m *member) checkServedBytes(offset int64, data []byte, status *peer.Status) {
	s := m.swarm
	report := func(rule audit.Rule, problem string) {
		s.evidence.addViolation(rule, "%s at %v served offset %d of %+v, %s", m.name, time.Since(s.start), offset, m.playedFile, problem)
	}
	s.evidence.countObservation(ServedReads)
	candidates := s.narrowCandidates(m.playedFile, offset, data)
	if len(candidates) == 0 {
		report(audit.Integrity, "but no published contents match all bytes that were served for that version")
		return
	}
	if !slices.ContainsFunc(candidates, s.isReleased) {
		report(audit.Embargo, "which is under embargo")
	}
	for index, signed := range s.listTakedowns() {
		isSpared := func(contents []byte) bool { return !signed.contents.contains(contents) }
		if status != nil && status.AppliedTakedowns.Has(index) && !signed.isCancelled && !slices.ContainsFunc(candidates, isSpared) {
			report(Choices, "after it had confirmed its takedown")
		}
	}
}

// narrowCandidates starts from all contents of the right size that file.Path has had.
func (s *swarm) narrowCandidates(file playback.File, offset int64, data []byte) contentList {
	versions := s.listVersions()
	s.served.mutex.Lock()
	defer s.served.mutex.Unlock()
	if s.served.byVersion == nil {
		s.served.byVersion = map[string]contentList{}
	}
	candidates, isKnown := s.served.byVersion[file.Version]
	for _, version := range versions {
		if contents, exists := version[file.Path]; exists && !isKnown && int64(len(contents)) == file.Size {
			candidates = append(candidates, contents)
		}
	}
	s.served.byVersion[file.Version] = slices.DeleteFunc(slices.Clone(candidates), func(contents []byte) bool { return !bytes.HasPrefix(contents[offset:], data) })
	return s.served.byVersion[file.Version]
}

// isReleased reports whether contents have been published without an embargo, or under one that has ended.
func (s *swarm) isReleased(contents []byte) bool {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	for index, published := range s.publications {
		for _, file := range published.Table().Files {
			isOpen := file.Encryption == nil || !time.Now().Before(s.embargoes.releaseTimes[uint64(file.Encryption.Embargo)])
			if isOpen && s.versions[index].hasFile(path.Join(published.packName, file.Path), contents) {
				return true
			}
		}
	}
	return false
}
