package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// historyTest takes a member through random corrections, edits, locks and crashes.
type historyTest struct {
	*member
	fileSystem *disktest.FS
	lockedPath string
	random     *rand.Rand
	published  []*testPack
	edits      [][]byte

	hasLostPower bool
}

func (h *historyTest) generateContents() []byte {
	size := []int{50, 700, 3 * testPieceSize, 9500}[h.random.IntN(4)]
	return generateBytes(fmt.Sprint(h.random.Uint64()), size)
}

// changeContents changes four bytes, or else everything.
func (h *historyTest) changeContents(contents []byte) []byte {
	if contents == nil || h.random.IntN(2) == 0 {
		return h.generateContents()
	}
	contents = bytes.Clone(contents)
	copy(contents[h.random.IntN(len(contents)-4):], h.generateContents()[:4])
	return contents
}

func (h *historyTest) choosePath() string { return fmt.Sprint(h.random.IntN(2), "/", h.random.IntN(4)) }

func (h *historyTest) publishVersion() {
	files, options := maps.Clone(h.source.files), manifest.BuildOptions{Previous: h.source.Source}
	switch path, otherPath := h.choosePath(), h.choosePath(); h.random.IntN(6) {
	case 0:
		h.source = h.published[h.random.IntN(len(h.published))].republish(uint64(100 + h.random.IntN(1000)))
		return
	case 1:
		delete(files, path)
	case 2:
		files = changeFile(changeFile(files, path, files[otherPath]), otherPath, files[path])
	case 3:
		options.PieceSize = testPieceSize << h.random.IntN(3)
	default:
		files[path] = h.changeContents(files[path])
	}
	h.source = publishPack(h.t, files, options)
	if h.random.IntN(2) == 0 {
		h.source = h.source.removeDigests(h.t)
	}
	h.published = append(h.published, h.source)
}

// editFile edits a delivered file, unless it is absent or already edited.
func (h *historyTest) editFile(path string) {
	contents, err := h.readOutput(path)
	if err == nil && !h.isEdit(contents) && h.getPath(path) != h.lockedPath {
		h.edits = append(h.edits, h.changeContents(contents))
		h.saveFile(path, h.edits[len(h.edits)-1])
	}
}

func (h *historyTest) isEdit(contents []byte) bool {
	return slices.ContainsFunc(h.edits, func(edit []byte) bool { return bytes.Equal(edit, contents) })
}

// downloadUntilCrash delivers a random share of the pieces, and may crash before that.
func (h *historyTest) downloadUntilCrash() {
	h.fileSystem.CrashAt(h.random.IntN(600))
	err := h.openStore()
	pieces := h.source.shufflePieces(h.random.Uint64())
	for batch := range slices.Chunk(pieces[:min(len(pieces), h.random.IntN(2*len(pieces)))], 8) {
		if err == nil {
			err = h.deliverPieces(batch...)
		}
	}
	if !errors.Is(err, disktest.ErrCrashed) {
		requireSuccess(h.t, err)
	}
	if h.random.IntN(2) == 0 {
		h.fileSystem.Restart()
	} else {
		h.fileSystem.LosePower(h.random)
		h.hasLostPower = true
	}
}

// checkOutput expects each edit beside the files of the current version. The neighbour of
// an edited file is kept as well if its edits.Stamp was lost.
func (h *historyTest) checkOutput() {
	paths := slices.DeleteFunc(h.listOutput("."), func(path string) bool { return h.source.files[path] != nil })
	editCount := 0
	for _, path := range paths {
		contents, err := h.readOutput(path)
		if h.isEdit(contents) {
			editCount++
		} else if len(h.edits) == 0 || !h.hasLostPower {
			h.t.Fatalf("%s is not an edit (read error: %v)", path, err)
		}
	}
	if editCount != len(h.edits) {
		h.t.Fatalf("output has the extra files %q, expected %d edits", paths, len(h.edits))
	}
}

func FuzzHistoryOfCorrectionsEditsAndCrashes(f *testing.F) {
	addSeeds(f, 120)
	f.Fuzz(func(t *testing.T, seed uint64) { runHistory(t, seed, false) })
}

func FuzzHistoryWithLockedFiles(f *testing.F) {
	addSeeds(f, 60)
	f.Fuzz(func(t *testing.T, seed uint64) { runHistory(t, seed, true) })
}

func newHistoryTest(t *testing.T, seed uint64) *historyTest {
	h := &historyTest{fileSystem: disktest.New(), random: rand.New(rand.NewPCG(seed, 0))}
	files := map[string][]byte{"fixed": h.generateContents()}
	for range 6 {
		files[h.choosePath()] = h.generateContents()
	}
	h.published = []*testPack{publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize})}
	h.member = newMember(t, h.fileSystem, h.published[0])
	return h
}

func runHistory(t *testing.T, seed uint64, hasLocks bool) {
	t.Parallel()
	h := newHistoryTest(t, seed)
	for range 8 {
		if hasLocks && h.random.IntN(2) == 0 {
			h.lockedPath = h.getPath(h.choosePath())
			h.fileSystem.OpenElsewhere(h.lockedPath, h.random.IntN(2) == 0)
		}
		h.downloadUntilCrash()
		if h.random.IntN(3) == 0 {
			h.editFile(h.choosePath())
		}
		if h.random.IntN(4) > 0 {
			h.publishVersion()
		}
	}
	h.fileSystem.OpenElsewhere("", false)
	h.reopenStore()
	if len(h.edits) == 0 {
		requireSuccess(t, h.checkHeldPieces())
	}
	h.completeDownload()
	h.checkOutput()
}

// addSeeds adds a tenth of count with -short.
func addSeeds(f *testing.F, count uint64) {
	if testing.Short() {
		count /= 10
	}
	for seed := range count {
		f.Add(seed)
	}
}
