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

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/sorted"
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

func (m *member) setPreference(preference selection.Preference, paths ...string) {
	m.t.Helper()
	requireSuccess(m.t, selection.SetPreference(m.settings.FS(), m.settings.StateDirectory, preference, paths...))
	m.ReloadPreferences()
}

func (m *member) applyPreference(preference selection.Preference, paths ...string) {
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
	pieceIndexes := slices.Collect(m.Held().Union(m.Selection().Skipped).Missing())
	requireSuccess(m.t, m.deliverPieces(pieceIndexes...))
	return len(pieceIndexes)
}

// expectAllFilesExcept checks the state, the output and Verify of a member that skips paths.
func (m *member) expectAllFilesExcept(paths ...string) {
	m.t.Helper()
	expected := m.source.files
	takedowns := takedown.Read(layout.Location{FS: m.settings.FS(), StateDirectory: m.settings.StateDirectory})
	var problems []inventory.Problem
	for _, path := range paths {
		reason := inventory.ReasonSkipped
		if index, exists := m.source.Table().FindPath(path); exists && takedowns.Contains(m.source.Table().Files[index]) {
			reason = inventory.ReasonTakenDown
		}
		expected, problems = changeFile(expected, path, nil), append(problems, inventory.Problem{Path: path, Reason: reason})
	}
	m.expectOutput(expected)
	if len(paths) == 0 {
		m.expectState(Complete)
		return
	}
	m.expectState(Partial)
	requireSuccess(m.t, m.checkHeldPieces())
	report, err := inventory.Verify(m.t.Context(), m.settings.FS(), m.settings.StateDirectory, "")
	if err != nil || report.Verified || !slices.Equal(report.Problems, problems) || m.Status().SkippedFileCount != len(paths) {
		m.t.Fatalf("Verify = %+v, %v with status %+v, expected problems %v", report, err, m.Status(), problems)
	}
}

// listStoredFilmPieces returns the pieces that have a nonzero byte in the partial file of filmPath, or its bytes in the spool.
func (m *member) listStoredFilmPieces() (pieceIndexes []int) {
	index, _ := m.pack.FindFile(filmPath)
	data, _ := m.readOutput(fmt.Sprintf("%s/%s%d/%d", layout.DefaultStateName, layout.PartialPrefix, m.version.Generation, index))
	for offset, value := range data {
		if value != 0 {
			pieceIndexes = append(pieceIndexes, (int(m.pack.Table.Files[index].Offset)+offset)/testPieceSize)
		}
	}
	requireSuccess(m.t, pieces.UseSpool(m.version, func(stored *pieces.Spool) error {
		pieceIndexes = append(pieceIndexes, slices.DeleteFunc(m.pack.AppendPieces(nil, index), func(piece int) bool { return !stored.Held.Has(piece) })...)
		return nil
	}))
	return sorted.Unique(pieceIndexes)
}

func (m *member) getFilmPieces() (first, last int) {
	index, _ := m.pack.FindFile(filmPath)
	first, end := m.source.header.PieceRange(m.pack.Table.Files[index])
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
		m.applyPreference(selection.PreferSkip, "films")
		m.applyPreference(selection.PreferRemove, "empty")
		m.applyPreference(selection.PreferNormal, "films/extras/c")
		m.fetchSelection()
		m.expectAllFilesExcept("empty", filmPath, "films/extras/b")
		if m.Status().WasComplete {
			t.Error("WasComplete is set, but the member never had every file")
		}
		m.applyPreference(selection.PreferNormal, ".")
		m.completeDownload()
	})
}

func TestHoldingEveryPieceIsNotCompleteWithoutEveryFile(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.applyPreference(selection.PreferSkip, "a.srt")
	m.expectState(Complete)
	m.applyPreference(selection.PreferRemove, "a.srt")
	m.expectAllFilesExcept("a.srt")
	m.applyPreference(selection.PreferNormal, "a.srt")
	if count := m.completeDownload(); count != 0 {
		t.Errorf("fetched %d pieces for a file within its neighbor's piece, expected none", count)
	}
}

func TestRemovalLastsAcrossRestartsAndCorrections(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.applyPreference(selection.PreferRemove, filmPath, "z.mp4")
	m.expectStoredFilmPieces(m.getFilmPieces())
	m.reopenStore()
	if count := m.fetchSelection(); count != 0 || !m.Status().WasComplete {
		t.Errorf("fetched %d pieces with status %+v, expected none and WasComplete", count, m.Status())
	}
	m.expectAllFilesExcept(filmPath, "z.mp4")

	m.switchVersion(publishCorrection(t, m.source))
	m.fetchSelection()
	m.expectAllFilesExcept(filmPath, "y.mp4") // the new name of z.mp4
	m.applyPreference(selection.PreferNormal, ".")
	m.completeDownload()
}

func TestRemovalKeepsEditsAndTheMembersOwnFiles(t *testing.T) {
	runOnBothDisks(t, func(_ *testing.T, m *member) {
		m.completeDownload()
		edited := slices.Clone(m.source.files[filmPath])
		edited[5000]++
		m.overwriteFile(m.getPath(filmPath), 0, edited)
		m.overwriteFile(m.getPath("films/notes"), 0, []byte("notes"))
		m.applyPreference(selection.PreferRemove, ".")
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
		m.applyPreference(selection.PreferRemove, filmPath)
		m.expectAllFilesExcept(filmPath)
		if !m.Held().IsFull() {
			t.Error("pieces were deleted while a request was unanswered")
		}
		owed.Set(first + 3)
		time.Sleep(purge.AnswerTimeout)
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
			partialDirectory := layout.DefaultStateName + "/" + layout.PartialPrefix + "1"
			if m.applyPreference(selection.PreferRemove, "."); len(m.listOutput(partialDirectory)) == 0 {
				t.Errorf("version %d: owed pieces were deleted before SettlementTimeout", version.header.Version)
			}
			time.Sleep(purge.SettlementTimeout)
			requireSuccess(t, m.Flush())
			if actual := m.listOutput(partialDirectory); len(actual) > 0 {
				t.Errorf("version %d: %q exist after SettlementTimeout, expected no file", version.header.Version, actual)
			}
		})
	}
}

func TestMovedFileIsRemovedAfterItsNeighbourIsGone(t *testing.T) {
	m := newCompleteMember(t, twoVolumeDisk{disktest.New()}, publishDefaultPack(t))
	m.setPreference(selection.PreferRemove, ".")
	m.closeStore()
	requireSuccess(t, m.moveOutput(m.settings.OutputDirectory+otherVolumeSuffix))
	requireSuccess(t, m.settings.FS().Remove(m.getPath("a.srt")))
	m.reopenStore()
	requireSuccess(t, errors.Join(m.Flush(), m.Flush())) // A file is removed by the scan after its hashing.
	m.expectOutput(nil)
}

func TestCrashAtEveryWriteOfARemoval(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	source := publishDefaultPack(t)
	for seed := range uint64(12) {
		for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
			fileSystem := disktest.New()
			m := newCompleteMember(t, sparseFS{linkedFS{fileSystem, 1 + int(seed/6)}}, source)
			m.setPreference(selection.PreferRemove, filmPath)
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
			requireSuccess(t, selection.SetPreference(m.settings.FS(), m.settings.StateDirectory, selection.PreferSkip, step.path))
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
	m.applyPreference(selection.PreferRemove, "FILMS\\Ame\u0301lie.mp4")
	m.applyPreference(selection.PreferFirst, "./films/")
	m.applyPreference(selection.PreferFirst, m.getPath("z.mp4"), "stills")
	selected, previousRank := m.Selection(), -1000
	for _, path := range []string{"z.mp4", "stills/d", "films/extras/c", "films/extras/b", "a.srt", "empty"} {
		index, _ := m.pack.FindFile(path)
		if selected.Ranks[index] <= previousRank {
			t.Errorf("%s has rank %d, expected more than %d", path, selected.Ranks[index], previousRank)
		}
		previousRank = selected.Ranks[index]
	}
	if selected.Removed.Count() == 0 {
		t.Error("moving a directory to the front undid a removal in it")
	}
}

func TestInvalidPreferencesAreRefusedAndChangeNothing(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	for _, path := range []string{"", "film", "..", "/", "z.mp4/a"} {
		err := selection.SetPreference(m.settings.FS(), m.settings.StateDirectory, selection.PreferRemove, "a.srt", path)
		if err == nil || !strings.Contains(err.Error(), "no file at or below") {
			t.Errorf("SetPreference(%q) = %v, expected an error about the path", path, err)
		}
	}
	if err := selection.SetPreference(m.settings.FS(), m.settings.StateDirectory, "", "a.srt"); err == nil {
		t.Error("SetPreference accepted an empty preference")
	}
	requireSuccess(t, m.Flush())
	m.expectState(Complete)

	m.overwriteFile(m.version.GetRulesPath(), 0, []byte(`{"format":2,"rules":[{"path":"a.srt","preference":"other"}]}`))
	if err := m.openStore(); err == nil || !strings.Contains(err.Error(), "selection.json") {
		t.Errorf("Open = %v, expected an error that names %s", err, "selection.json")
	}
}

func TestOmittedFileTakesNoSpaceWithoutSparseFiles(t *testing.T) {
	for _, preference := range []selection.Preference{selection.PreferSkip, selection.PreferRemove} {
		m, _ := openWithTable(t, disktest.New(), publishDefaultPack(t))
		if preference == selection.PreferRemove {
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
			if index, _ := m.pack.FindFile(filmPath); m.pack.getPartialSize(index) > testPieceSize {
				t.Errorf("%s: the partial file has %d bytes, expected at most one piece", preference, m.pack.getPartialSize(index))
			}
		}
		m.applyPreference(selection.PreferNormal, ".")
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
	m.applyPreference(selection.PreferRemove, filmPath)
	m.applyPreference(selection.PreferNormal, filmPath)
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
			m.applyPreference(selection.PreferNormal, ".")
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
			err, preference := m.compareFiles(map[string][]byte{file.Path: m.source.files[file.Path]}), m.Selection().Preferences[index]
			if err != nil && !preference.IsSkipped() || err == nil && preference == selection.PreferRemove {
				m.t.Fatalf("%s has preference %s, and comparing it gives %v", file.Path, preference, err)
			} else if err != nil {
				expectedState = Partial
			}
		}
		if state := m.Status().State; state != expectedState && (state != Partial || len(m.Selection().SkippedFiles) == 0) {
			m.t.Fatalf("state = %s, expected %s", state, expectedState)
		}
	default:
		m.applyPreference([]selection.Preference{selection.PreferNormal, selection.PreferFirst, selection.PreferSkip, selection.PreferRemove}[random.IntN(4)], files[random.IntN(len(files))].Path)
	}
}

func TestSkippedFileReturnsAfterAPowerLossUndoesItsRename(t *testing.T) {
	fileSystem := disktest.New()
	m, _ := newUnfinishedMember(t, fileSystem, publishDefaultPack(t))
	expected := m.listOutput(".")
	m.setPreference(selection.PreferSkip, ".")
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
	m.applyPreference(selection.PreferRemove, filmPath)
	requireSuccess(t, m.withdrawPieces([]int{5}))
	m.followCorrection(changeFile(m.source.files, "notes", []byte("notes")))
	m.expectStoredFilmPieces(m.getFilmPieces())
}

func TestGetFirstKeepsAFileThatWasExceptedFromARemoval(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.setPreference(selection.PreferRemove, "films")
	m.setPreference(selection.PreferNormal, filmPath)
	m.applyPreference(selection.PreferFirst, ".")
	m.expectAllFilesExcept("films/extras/b", "films/extras/c")
}

func TestSkippedFileStaysReadyAfterItsNeighbourIsDeleted(t *testing.T) {
	for _, isSkippedFirst := range []bool{false, true} {
		runOnBothDisks(t, func(t *testing.T, m *member) {
			m.completeDownload()
			if isSkippedFirst {
				m.applyPreference(selection.PreferSkip, ".")
			}
			requireSuccess(t, errors.Join(m.settings.FS().Remove(m.getPath(filmPath)), m.Flush()))
			if !isSkippedFirst {
				m.setPreference(selection.PreferSkip, ".")
			}
			requireSuccess(t, m.Flush())
			if count := m.fetchSelection(); count != layout.EdgePieceCount {
				t.Errorf("isSkippedFirst %v: fetched %d pieces, expected the %d shared ones", isSkippedFirst, count, layout.EdgePieceCount)
			}
			m.expectAllFilesExcept(filmPath)
		})
	}
}

func TestEditedSkippedFileIsNotDisplacedForItsSkippedNeighbour(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.applyPreference(selection.PreferSkip, ".")
	edited := generateBytes("edit", len(m.source.files["films/extras/c"]))
	m.overwriteFile(m.getPath("films/extras/c"), 0, edited)
	requireSuccess(t, errors.Join(m.settings.FS().Remove(m.getPath(filmPath)), m.Flush(), m.Flush()))
	m.fetchSelection()
	m.expectOutput(changeFile(changeFile(m.source.files, filmPath, nil), "films/extras/c", edited))
	m.expectState(Partial)
}
