package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/testbed/longtest"
)

// crashTest takes a member through a list of versions, with crashes.
type crashTest struct {
	*member
	fileSystem *disktest.FS
	random     *rand.Rand
	seed       uint64
	versions   []*testPack
	announced  []int // of the current version
	complete   bool
}

func newCrashTest(t *testing.T, seed uint64, versions []*testPack) *crashTest {
	c := &crashTest{fileSystem: disktest.New(), seed: seed, versions: versions}
	c.member = newMember(t, c.fileSystem, versions[0])
	c.settings.OnHeld = func(pieces []int) { c.announced = append(c.announced, pieces...) }
	c.settings.OnStateChange = func(status Status) { c.complete = status.State == Complete }
	return c
}

func (c *crashTest) downloadRemainingVersions() error {
	for _, version := range c.versions[slices.Index(c.versions, c.source):] {
		if version != c.source {
			c.closeStore()
			c.source, c.announced, c.complete = version, nil, false
		}
		if err := c.openStore(); err != nil {
			return err
		}
		if lost := slices.DeleteFunc(c.announced, c.Held().Has); len(lost) > 0 {
			return fmt.Errorf("lost announced pieces %v", lost)
		}
		c.announced = slices.Collect(c.Held().All())
		if err := c.checkHeldPieces(); err != nil {
			return err
		}
		if version != c.versions[0] && version.Header().Root == c.versions[0].Header().Root {
			if err := c.Flush(); err != nil || !c.complete {
				return cmp.Or(err, errors.New("undoing the correction needs a transfer"))
			}
		}
		for batch := range slices.Chunk(version.shufflePieces(c.seed), 4) {
			if err := c.deliverPieces(batch...); err != nil {
				return err
			}
		}
		if !c.complete {
			return errors.New("not complete after all pieces")
		}
		if actual := c.listOutput("."); len(actual) != len(version.files) {
			return fmt.Errorf("output has %q, expected only the files of version %d", actual, version.Header().Version)
		}
		for _, superseded := range c.versions[:slices.Index(c.versions, version)] {
			if err := c.checkSupersededPieces(superseded, superseded.shufflePieces(0)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkVisibleFiles checks that each final path has the contents of some
// version, and of the current one if that was reported complete. The film that no
// correction changes must never leave its name.
func (c *crashTest) checkVisibleFiles() error {
	for path := range c.source.files {
		actual, err := c.readOutput(path)
		isVersion := func(version *testPack) bool {
			expected, exists := version.files[path]
			return exists && bytes.Equal(actual, expected)
		}
		if err == nil && !slices.ContainsFunc(c.versions, isVersion) {
			return fmt.Errorf("%s is visible but not whole", path)
		}
	}
	if _, err := c.readOutput(filmPath); err != nil && c.source != c.versions[0] {
		return err
	}
	if c.complete {
		return c.compareOutput()
	}
	return nil
}

// runWithCrashes crashes at writeNumber, then during the recovery, then after
// the end. It reports whether writeNumber was reached.
func (c *crashTest) runWithCrashes(writeNumber int) (crashed bool, err error) {
	c.random = rand.New(rand.NewPCG(c.seed, uint64(writeNumber)))
	for attempt, crashPoint := range []int{writeNumber, 1 + c.random.IntN(20), 0} {
		c.fileSystem.CrashAt(crashPoint)
		if err := c.downloadRemainingVersions(); errors.Is(err, disktest.ErrCrashed) {
			crashed = crashed || attempt == 0
		} else if err != nil {
			return false, err
		}
		switch {
		case attempt == 0 && c.seed%3 == 0:
			c.fileSystem.Restart()
		case c.seed%3 == 1:
			c.fileSystem.LosePower(c.random)
		default:
			c.fileSystem.LosePower(nil)
		}
		if err := c.checkVisibleFiles(); err != nil {
			return false, err
		}
	}
	return crashed, nil
}

func TestCrashAtEveryWriteOfADownloadItsCorrectionAndTheUndoing(t *testing.T) {
	longtest.Require(t)
	skipIfShort(t)
	original := publishDefaultPack(t)
	versions := []*testPack{original, publishCorrection(t, original), original.republish(3)}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			for writeNumber := 1; ; writeNumber++ {
				crashed, err := newCrashTest(t, seed, versions).runWithCrashes(writeNumber)
				if err != nil {
					t.Fatalf("crash at write %d: %v", writeNumber, err)
				}
				if !crashed {
					t.Logf("%d crash points", writeNumber-1)
					return
				}
			}
		})
	}
}

func skipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("an exhaustive test with no concurrency")
	}
}
