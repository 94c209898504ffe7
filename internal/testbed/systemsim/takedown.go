package systemsim

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/bitmap"
)

// signedTakedown is one run of "pollen takedown".
type signedTakedown struct {
	// contents are those of the file. possibleContents were no longer published, and may be earlier versions of it.
	contents, possibleContents contentList
	isCancelled                bool
	time                       time.Time // no later than its signing
}

type contentList [][]byte

func (l contentList) contains(data []byte) bool {
	return slices.ContainsFunc(l, func(listed []byte) bool { return bytes.Equal(listed, data) })
}

// takeDownFile takes down one path, and sometimes cancels that after duration.
func (s *swarm) takeDownFile(random *rand.Rand, duration time.Duration) {
	versions := s.listVersions()
	newest := versions[len(versions)-1]
	path, added := drawElement(random, newest.listPaths()), signedTakedown{isCancelled: random.IntN(3) == 0, time: time.Now()}
	if len(newest.findPaths(newest[path])) != 1 {
		return
	}
	for _, version := range versions {
		for name, data := range version.selectPacks(getPackName(path)) {
			if newest.hasFile(path, data) || name == path && isPathStable(versions, path) {
				added.contents = append(added.contents, data)
			} else if !newest.hasFile(name, data) && len(newest.findPaths(data)) == 0 {
				added.possibleContents = append(added.possibleContents, data)
			}
		}
	}
	if number := s.addTakedown(path, added); added.isCancelled {
		time.Sleep(duration)
		s.runCommand("cancel the takedown of "+path, func() error { return takedown.Cancel(s.operator, number) })
	}
}

func (s *swarm) addTakedown(path string, added signedTakedown) (number int) {
	s.runCommand("take down "+path, func() error {
		plan, err := takedown.NewPlan(s.operator, []string{path})
		if err != nil {
			return err
		}
		if err := takedown.Add(s.operator, plan, time.Time{}); err != nil {
			return err
		}
		number, err = s.recordTakedownLocked(path, added)
		return err
	})
	return number
}

// recordTakedownLocked returns the number of the takedown of path, which is an earlier one if the command has repeated that.
func (s *swarm) recordTakedownLocked(path string, added signedTakedown) (number int, err error) {
	paths, err := takedown.LoadPaths(s.operator)
	for index, signed := range slices.Backward(s.operator.Catalog().Takedowns) {
		if len(signed.Digests) == 0 || !slices.Equal(paths[signed.ID], []string{path}) {
			continue
		}
		if index == len(s.takedowns) {
			s.takedowns = append(s.takedowns, added)
			return index + 1, nil
		}
		s.takedowns = slices.Clone(s.takedowns) // Callers of listTakedowns read it without the lock.
		repeated := &s.takedowns[index]
		repeated.contents, repeated.isCancelled = slices.Concat(repeated.contents, added.contents), repeated.isCancelled || added.isCancelled
		return index + 1, nil
	}
	return 0, errors.Join(errors.New("the catalog has no takedown of that path"), err)
}

func (s *swarm) listTakedowns() []signedTakedown {
	s.operatorMutex.Lock()
	defer s.operatorMutex.Unlock()
	return s.takedowns
}

// computeFinalExpectation is computeExpectation at the end of the history, when every takedown has arrived.
func (m *member) computeFinalExpectation(path string, data []byte) expectation {
	choices := m.listChoices(time.Now())
	expected := computeExpectation(m.swarm.listVersions(), choices, path, data)
	for _, signed := range m.swarm.listTakedowns() {
		switch {
		case !signed.contents.contains(data) && !signed.possibleContents.contains(data):
		case !signed.isCancelled && signed.contents.contains(data):
			return expectRemoved
		case !signed.isCancelled:
			expected.mayBeAbsent = true
		case slices.ContainsFunc(choices, func(made choice) bool { return made.preference.IsSkipped() }):
			expected.mayBeAbsent = true // A skipped file is not fetched again.
		}
	}
	return expected
}

// checkConfirmations requires that no file of a takedown that m reports as applied is in its output.
func (m *member) checkConfirmations(appliedMask bitmap.Mask) {
	for index, signed := range m.swarm.listTakedowns() {
		if signed.isCancelled || !appliedMask.Has(index) {
			continue
		}
		contents := m.swarm.appendEncodings(signed.contents)
		for path, data := range m.readAllVisibleFiles() {
			if contents.contains(data) {
				m.swarm.evidence.addViolation(Choices, "%s at %v confirmed takedown %d, but has %q", m.name, time.Since(m.swarm.start), index+1, path)
			}
		}
	}
}
