package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

// sparseFS hides that the fake disk allocates unwritten bytes.
type sparseFS struct{ disk.FS }

func (sparseFS) AllocatedSize(string) (int64, error) { return 0, nil }

// linkedFS reports linkCount hard links to every file.
type linkedFS struct {
	disk.FS
	linkCount int
}

func (l linkedFS) CountLinks(string) (int, error) { return l.linkCount, nil }

func (m *member) setPreference(preference Preference, paths ...string) {
	m.t.Helper()
	requireSuccess(m.t, SetPreference(m.settings.FS(), m.settings.StateDirectory, preference, paths...))
	m.ReloadPreferences()
}

func (m *member) applyPreference(preference Preference, paths ...string) {
	m.t.Helper()
	m.setPreference(preference, paths...)
	requireSuccess(m.t, m.Flush())
}

func (m *member) deliverTable() {
	m.t.Helper()
	for piece := range m.source.header.TablePieceCount() {
		requireSuccess(m.t, m.deliverPieces(piece))
	}
}

// fetchSelection delivers the pieces that are neither held nor skipped, and returns their count.
func (m *member) fetchSelection() int {
	m.t.Helper()
	m.deliverTable()
	pieces := slices.Collect(m.Held().Union(m.Selection().Skipped).Missing())
	requireSuccess(m.t, m.deliverPieces(pieces...))
	return len(pieces)
}

// expectAllFilesExcept checks the state, the output and Verify of a member that skips paths.
func (m *member) expectAllFilesExcept(paths ...string) {
	m.t.Helper()
	expected := m.source.files
	var problems []Problem
	for _, path := range paths {
		expected, problems = changeFile(expected, path, nil), append(problems, Problem{path, reasonSkipped})
	}
	m.expectOutput(expected)
	if len(paths) == 0 {
		m.expectState(Complete)
		return
	}
	m.expectState(Partial)
	requireSuccess(m.t, m.checkHeldPieces())
	report, err := Verify(m.t.Context(), m.settings.FS(), m.settings.StateDirectory, "")
	if err != nil || report.Verified || !slices.Equal(report.Problems, problems) || m.Status().SkippedFileCount != len(paths) {
		m.t.Fatalf("Verify = %+v, %v with status %+v, expected problems %v", report, err, m.Status(), problems)
	}
}

// listStoredFilmPieces returns the pieces that have a nonzero byte in the partial file of filmPath, or its bytes in the spool.
func (m *member) listStoredFilmPieces() (pieces []int) {
	index, _ := m.pack.findFile(filmPath)
	data, _ := m.readOutput(fmt.Sprintf("%s/%s%d/%d", DefaultStateName, partialPrefix, m.version.generation, index))
	for offset, value := range data {
		if value != 0 {
			pieces = append(pieces, (int(m.pack.table.Files[index].Offset)+offset)/testPieceSize)
		}
	}
	requireSuccess(m.t, m.version.useSpool(func(stored *spool) error {
		pieces = append(pieces, slices.DeleteFunc(m.pack.appendPieces(nil, index), func(piece int) bool { return !stored.held.Has(piece) })...)
		return nil
	}))
	return sortUnique(pieces)
}

func (m *member) getFilmPieces() (first, last int) {
	index, _ := m.pack.findFile(filmPath)
	first, end := m.source.header.PieceRange(m.pack.table.Files[index])
	return first, end - 1
}

func (m *member) expectStoredFilmPieces(expected ...int) {
	m.t.Helper()
	if actual := m.listStoredFilmPieces(); !slices.Equal(actual, expected) {
		m.t.Fatalf("the removed film has bytes of pieces %v, expected %v", actual, expected)
	}
}

func TestSkippedFilesAreNeitherFetchedNorCreated(t *testing.T) {
	runOnBothDisks(t, func(t *testing.T, m *member) {
		m.deliverTable()
		m.applyPreference(PreferSkip, "films")
		m.applyPreference(PreferRemove, "empty")
		m.applyPreference(PreferNormal, "films/extras/c")
		m.fetchSelection()
		m.expectAllFilesExcept("empty", filmPath, "films/extras/b")
		if m.Status().WasComplete {
			t.Error("WasComplete is set, but the member never had every file")
		}
		m.applyPreference(PreferNormal, ".")
		m.completeDownload()
	})
}

func TestHoldingEveryPieceIsNotCompleteWithoutEveryFile(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.applyPreference(PreferSkip, "a.srt")
	m.expectState(Complete)
	m.applyPreference(PreferRemove, "a.srt")
	m.expectAllFilesExcept("a.srt")
	m.applyPreference(PreferNormal, "a.srt")
	if count := m.completeDownload(); count != 0 {
		t.Errorf("fetched %d pieces for a file within its neighbor's piece, expected none", count)
	}
}

func TestRemovalLastsAcrossRestartsAndCorrections(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.applyPreference(PreferRemove, filmPath, "z.mp4")
	m.expectStoredFilmPieces(m.getFilmPieces())
	m.reopenStore()
	if count := m.fetchSelection(); count != 0 || !m.Status().WasComplete {
		t.Errorf("fetched %d pieces with status %+v, expected none and WasComplete", count, m.Status())
	}
	m.expectAllFilesExcept(filmPath, "z.mp4")

	m.switchVersion(publishCorrection(t, m.source))
	m.fetchSelection()
	m.expectAllFilesExcept(filmPath, "y.mp4") // the new name of z.mp4
	m.applyPreference(PreferNormal, ".")
	m.completeDownload()
}

func TestRemovalKeepsEditsAndTheMembersOwnFiles(t *testing.T) {
	runOnBothDisks(t, func(_ *testing.T, m *member) {
		m.completeDownload()
		edited := slices.Clone(m.source.files[filmPath])
		edited[5000]++
		m.overwriteFile(m.getPath(filmPath), 0, edited)
		m.overwriteFile(m.getPath("films/notes"), 0, []byte("notes"))
		m.applyPreference(PreferRemove, ".")
		m.expectOutput(map[string][]byte{filmPath: edited, "films/notes": []byte("notes")})
		m.expectState(Partial)
	})
}

func TestRemovalKeepsPiecesWhilePartnersMayAskForThem(t *testing.T) {
	source := publishDefaultPack(t)
	synctest.Test(t, func(t *testing.T) {
		m, owed := newMember(t, sparseFS{disktest.New()}, source), bitmap.New(len(source.pieces))
		m.settings.FindOwedPieces = func(manifest.Header) (*bitmap.Bitmap, bool) { return owed, true }
		m.reopenStore()
		m.completeDownload()
		first, last := m.getFilmPieces()
		m.applyPreference(PreferRemove, filmPath)
		m.expectAllFilesExcept(filmPath)
		if !m.Held().IsFull() {
			t.Error("pieces were deleted while a request was unanswered")
		}
		owed.Set(first + 3)
		time.Sleep(answerTimeout)
		requireSuccess(t, m.Flush())
		m.expectStoredFilmPieces(first, first+3, last)
		_, _, err := m.ReadPiece(first+3, nil)
		requireSuccess(t, err)
		owed.Clear(first + 3)
		requireSuccess(t, m.Flush())
		m.expectStoredFilmPieces(first, last)
	})
}

func TestRemovalDoesNotAwaitAnAbsentPartnerForever(t *testing.T) {
	original := publishDefaultPack(t)
	for _, version := range []*testPack{original, original.publishChange(t, filmPath, []byte("corrected"))} {
		synctest.Test(t, func(t *testing.T) {
			m := newMember(t, sparseFS{disktest.New()}, original)
			m.settings.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
				return bitmap.NewFull(header.PieceCount()), false
			}
			for _, source := range []*testPack{original, version} {
				m.switchVersion(source)
				m.completeDownload()
			}
			partialDirectory := DefaultStateName + "/" + partialPrefix + "1"
			if m.applyPreference(PreferRemove, "."); len(m.listOutput(partialDirectory)) == 0 {
				t.Errorf("version %d: owed pieces were deleted before settlementTimeout", version.header.Version)
			}
			time.Sleep(settlementTimeout)
			requireSuccess(t, m.Flush())
			if actual := m.listOutput(partialDirectory); len(actual) > 0 {
				t.Errorf("version %d: %q exist after settlementTimeout, expected no file", version.header.Version, actual)
			}
		})
	}
}

func TestMovedFileIsRemovedAfterItsNeighbourIsGone(t *testing.T) {
	m := newCompleteMember(t, twoVolumeDisk{disktest.New()}, publishDefaultPack(t))
	m.setPreference(PreferRemove, ".")
	m.closeStore()
	requireSuccess(t, m.moveOutput(m.settings.OutputDirectory+otherVolumeSuffix))
	requireSuccess(t, m.settings.FS().Remove(m.getPath("a.srt")))
	m.reopenStore()
	requireSuccess(t, errors.Join(m.Flush(), m.Flush())) // A file is removed by the scan after its hashing.
	m.expectOutput(nil)
}

func TestCrashAtEveryWriteOfARemoval(t *testing.T) {
	skipIfShort(t)
	source := publishDefaultPack(t)
	for seed := range uint64(12) {
		for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
			fileSystem := disktest.New()
			m := newCompleteMember(t, sparseFS{linkedFS{fileSystem, 1 + int(seed/6)}}, source)
			m.setPreference(PreferRemove, filmPath)
			fileSystem.CrashAt(writeNumber)
			hasCrashed = errors.Is(m.Flush(), disktest.ErrCrashed)
			if seed%6 == 0 {
				fileSystem.Restart()
			} else {
				fileSystem.LosePower(rand.New(rand.NewPCG(seed, uint64(writeNumber))))
			}
			fileSystem.CrashAt(0)
			t.Logf("seed %d, crash at write %d", seed, writeNumber)
			m.reopenStore()
			requireSuccess(t, errors.Join(m.checkHeldPieces(), m.Flush()))
			requireSuccess(t, m.Flush()) // A file whose timestamps changed is removed by the scan after its hashing.
			m.expectAllFilesExcept(filmPath)
			m.expectStoredFilmPieces(m.getFilmPieces())
		}
	}
}

func TestRunAppliesThePreferenceOfAnotherProcessEvenWhilePaused(t *testing.T) {
	source := publishDefaultPack(t)
	synctest.Test(t, func(t *testing.T) {
		m := newMember(t, disktest.New(), source)
		m.reopenStore()
		m.deliverTable()
		m.overwriteFile(m.getPath("z.mp4"), 0, []byte("the member's own"))
		m.reopenStore()
		defer m.startRun()()
		for _, step := range []struct {
			path     string
			expected State
		}{{"films", Paused}, {"z.mp4", Downloading}, {".", Partial}} {
			requireSuccess(t, SetPreference(m.settings.FS(), m.settings.StateDirectory, PreferSkip, step.path))
			time.Sleep(2 * rulesPollInterval)
			m.expectState(step.expected)
		}
	})
}

func TestMembersOrderPrecedesTheOperators(t *testing.T) {
	m := newMember(t, disktest.New(), publishDefaultPack(t))
	m.reopenStore()
	m.deliverTable()
	m.SetOrder([]string{"*.srt", "c", "b"})
	m.applyPreference(PreferRemove, "FILMS\\Ame\u0301lie.mp4")
	m.applyPreference(PreferFirst, "./films/")
	m.applyPreference(PreferFirst, m.getPath("z.mp4"), "stills")
	selection, previousRank := m.Selection(), -1000
	for _, path := range []string{"z.mp4", "stills/d", "films/extras/c", "films/extras/b", "a.srt", "empty"} {
		index, _ := m.pack.findFile(path)
		if selection.Ranks[index] <= previousRank {
			t.Errorf("%s has rank %d, expected more than %d", path, selection.Ranks[index], previousRank)
		}
		previousRank = selection.Ranks[index]
	}
	if selection.Removed.Count() == 0 {
		t.Error("moving a directory to the front undid a removal in it")
	}
}

func TestInvalidPreferencesAreRefusedAndChangeNothing(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	for _, path := range []string{"", "film", "..", "/", "z.mp4/a"} {
		err := SetPreference(m.settings.FS(), m.settings.StateDirectory, PreferRemove, "a.srt", path)
		if err == nil || !strings.Contains(err.Error(), "no file at or below") {
			t.Errorf("SetPreference(%q) = %v, expected an error about the path", path, err)
		}
	}
	if err := SetPreference(m.settings.FS(), m.settings.StateDirectory, "", "a.srt"); err == nil {
		t.Error("SetPreference accepted an empty preference")
	}
	requireSuccess(t, m.Flush())
	m.expectState(Complete)

	m.overwriteFile(m.version.getRulesPath(), 0, []byte(`{"format":1,"rules":[{"path":"a.srt","preference":"other"}]}`))
	if err := m.openStore(); err == nil || !strings.Contains(err.Error(), rulesFileName) {
		t.Errorf("Open = %v, expected an error that names %s", err, rulesFileName)
	}
}

func TestOmittedFileTakesNoSpaceWithoutSparseFiles(t *testing.T) {
	for _, preference := range []Preference{PreferSkip, PreferRemove} {
		m, _ := openWithTable(t, disktest.New(), publishDefaultPack(t))
		if preference == PreferRemove {
			m.completeDownload()
		}
		m.applyPreference(preference, filmPath)
		m.fetchSelection()
		for _, version := range []*testPack{m.source, m.source.republish(2)} {
			m.switchVersion(version)
			if count := m.fetchSelection(); count > 0 {
				t.Errorf("%s, version %d: fetched %d pieces, expected none", preference, version.header.Version, count)
			}
			m.expectAllFilesExcept(filmPath)
			if index, _ := m.pack.findFile(filmPath); m.pack.getPartialSize(index) > testPieceSize {
				t.Errorf("%s: the partial file has %d bytes, expected at most one piece", preference, m.pack.getPartialSize(index))
			}
		}
		m.applyPreference(PreferNormal, ".")
		m.completeDownload()
	}
}

func TestTrimmedRetainedFileSuppliesOnlyItsRemainingPieces(t *testing.T) {
	original := publishDefaultPack(t)
	m := newMember(t, sparseFS{disktest.New()}, original)
	m.settings.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
		owed := bitmap.New(header.PieceCount())
		owed.Set(5)
		return owed, false
	}
	m.reopenStore()
	m.completeDownload()
	m.followCorrection(changeFile(original.files, filmPath, []byte("corrected")))
	m.applyPreference(PreferRemove, filmPath)
	m.applyPreference(PreferNormal, filmPath)
	m.switchVersion(original.republish(3))
	requireSuccess(t, m.checkHeldPieces())
}

func TestRandomPreferencesDeliveriesRestartsAndCorrections(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	original := publishDefaultPack(t)
	versions := []*testPack{original, publishCorrection(t, original), original.republish(3)}
	for seed := range uint64(300) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, fileSystem := rand.New(rand.NewPCG(seed, 0)), disktest.New()
			m := newMember(t, fileSystem, original)
			for _, version := range versions {
				m.switchVersion(version)
				m.deliverTable()
				for range 8 {
					m.takeRandomStep(random, fileSystem)
					requireSuccess(t, m.checkHeldPieces())
				}
			}
			m.applyPreference(PreferNormal, ".")
			m.completeDownload()
			m.expectOutput(original.files)
		})
	}
}

func (m *member) takeRandomStep(random *rand.Rand, fileSystem *disktest.FS) {
	files := m.source.Table().Files
	switch random.IntN(5) {
	case 0:
		requireSuccess(m.t, m.deliverPieces(m.source.shufflePieces(random.Uint64())[:6]...))
	case 1:
		fileSystem.LosePower(random)
		m.reopenStore()
	case 2:
		m.fetchSelection()
		requireSuccess(m.t, m.Flush()) // A file is removed by the scan after its hashing.
		expectedState := Complete
		for index, file := range files {
			err, preference := m.compareFiles(map[string][]byte{file.Path: m.source.files[file.Path]}), m.Selection().preferences[index]
			if err != nil && !preference.IsSkipped() || err == nil && preference == PreferRemove {
				m.t.Fatalf("%s has preference %s, and comparing it gives %v", file.Path, preference, err)
			} else if err != nil {
				expectedState = Partial
			}
		}
		if state := m.Status().State; state != expectedState && (state != Partial || len(m.Selection().skippedFiles) == 0) {
			m.t.Fatalf("state = %s, expected %s", state, expectedState)
		}
	default:
		m.applyPreference([]Preference{PreferNormal, PreferFirst, PreferSkip, PreferRemove}[random.IntN(4)], files[random.IntN(len(files))].Path)
	}
}

func TestSkippedFileReturnsAfterAPowerLossUndoesItsRename(t *testing.T) {
	fileSystem := disktest.New()
	m, _ := newUnfinishedMember(t, fileSystem, publishDefaultPack(t))
	expected := m.listOutput(".")
	m.setPreference(PreferSkip, ".")
	for range 2 {
		fileSystem.LosePower(nil)
		m.reopenStore()
	}
	if requireSuccess(t, m.Flush()); !slices.Equal(m.listOutput("."), expected) {
		t.Errorf("output has %q, expected %q", m.listOutput("."), expected)
	}
}

func TestRemovalThatACorrectionInterruptsIsCompleted(t *testing.T) {
	m := newMember(t, sparseFS{disktest.New()}, publishDefaultPack(t))
	m.settings.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
		return bitmap.New(header.PieceCount()), header.Version == 1
	}
	m.reopenStore()
	m.completeDownload()
	m.applyPreference(PreferRemove, filmPath)
	requireSuccess(t, m.withdrawPieces([]int{5}))
	m.followCorrection(changeFile(m.source.files, "notes", []byte("notes")))
	m.expectStoredFilmPieces(m.getFilmPieces())
}

func TestGetFirstKeepsAFileThatWasExceptedFromARemoval(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.setPreference(PreferRemove, "films")
	m.setPreference(PreferNormal, filmPath)
	m.applyPreference(PreferFirst, ".")
	m.expectAllFilesExcept("films/extras/b", "films/extras/c")
}

func TestSkippedFileStaysReadyAfterItsNeighbourIsDeleted(t *testing.T) {
	for _, isSkippedFirst := range []bool{false, true} {
		runOnBothDisks(t, func(t *testing.T, m *member) {
			m.completeDownload()
			if isSkippedFirst {
				m.applyPreference(PreferSkip, ".")
			}
			requireSuccess(t, errors.Join(m.settings.FS().Remove(m.getPath(filmPath)), m.Flush()))
			if !isSkippedFirst {
				m.setPreference(PreferSkip, ".")
			}
			requireSuccess(t, m.Flush())
			if count := m.fetchSelection(); count != edgePieceCount {
				t.Errorf("isSkippedFirst %v: fetched %d pieces, expected the %d shared ones", isSkippedFirst, count, edgePieceCount)
			}
			m.expectAllFilesExcept(filmPath)
		})
	}
}

func TestEditedSkippedFileIsNotDisplacedForItsSkippedNeighbour(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.applyPreference(PreferSkip, ".")
	edited := generateBytes("edit", len(m.source.files["films/extras/c"]))
	m.overwriteFile(m.getPath("films/extras/c"), 0, edited)
	requireSuccess(t, errors.Join(m.settings.FS().Remove(m.getPath(filmPath)), m.Flush(), m.Flush()))
	m.fetchSelection()
	m.expectOutput(changeFile(changeFile(m.source.files, filmPath, nil), "films/extras/c", edited))
	m.expectState(Partial)
}
