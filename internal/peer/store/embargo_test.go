package store

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

const premierePath = "z.mp4"

var filmsKey, premiereKey = embargo.Key{1}, embargo.Key{2}

// selectTestEmbargo leaves "a.srt" in the clear, so that one piece has files of every kind.
func selectTestEmbargo(file manifest.File) (*embargo.Key, error) {
	switch file.Path {
	case "a.srt":
		return nil, nil
	case premierePath, "films/extras/b":
		return &premiereKey, nil
	}
	return &filmsKey, nil
}

func publishEncrypted(t testing.TB, files map[string][]byte, previous *manifest.Source) *testPack {
	return publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize, Previous: previous, SelectEmbargo: selectTestEmbargo})
}

func newPreloadedMember(t testing.TB, fileSystem disk.FS, source *testPack) *member {
	m := newMember(t, fileSystem, source)
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(source.shufflePieces(1)...))
	m.expectState(Preloaded)
	return m
}

func (m *member) receiveKeys(keys ...embargo.Key) error {
	m.settings.EmbargoKeys = append(m.settings.EmbargoKeys, keys...)
	m.SetEmbargoKeys(m.settings.EmbargoKeys)
	return m.Flush()
}

func (m *member) expectDelivered(paths ...string) {
	m.t.Helper()
	expected := maps.Clone(m.source.files)
	maps.DeleteFunc(expected, func(path string, _ []byte) bool { return !slices.Contains(paths, path) })
	m.expectOutput(expected)
	requireSuccess(m.t, m.checkHeldPieces())
}

func TestEachKeyDeliversOnlyTheFilesOfItsEmbargo(t *testing.T) {
	m := newPreloadedMember(t, disk.OS{}, publishEncrypted(t, generateFiles(), nil))
	m.expectDelivered("a.srt")
	requireSuccess(t, filepath.WalkDir(filepath.Dir(m.settings.OutputDirectory), func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path) // empty for a directory
		for _, secret := range []string{"films", "Amélie", premierePath, string(m.source.files[filmPath][2000:2016])} {
			if strings.Contains(path+string(data), secret) {
				t.Errorf("%s reveals %q before the release", path, secret)
			}
		}
		return err
	}))
	requireSuccess(t, m.receiveKeys(embargo.Key{9}, premiereKey))
	m.expectState(Preloaded)
	m.expectDelivered("a.srt", "films/extras/b", premierePath)
	report, err := inventory.Verify(t.Context(), disk.OS{}, m.settings.StateDirectory, "")
	if status := m.Status(); err != nil || report.EmbargoedCount != 4 || len(report.Problems) != 4 || status.EmbargoedFileCount != 4 {
		t.Errorf("report %+v, status %+v and error %v, expected 4 files under embargo", report, status, err)
	}
	requireSuccess(t, m.receiveKeys(filmsKey))
	m.expectState(Complete)
	m.settings.EmbargoKeys = nil // The store has saved them.
	m.reopenStore()
	if fetchedCount := m.completeDownload(); fetchedCount != 0 {
		t.Errorf("fetched %d pieces after the release, expected 0", fetchedCount)
	}
	requireSuccess(t, m.checkHeldPieces())
	if report, err := inventory.Verify(t.Context(), disk.OS{}, m.settings.StateDirectory, ""); !report.Verified {
		t.Errorf("report %+v and error %v, expected a verified pack", report, err)
	}
}

func TestKeysThatArriveDuringTheDownloadKeepEveryPiece(t *testing.T) {
	source := publishEncrypted(t, generateFiles(), nil)
	for heldCount := range len(source.pieces) {
		m := newMember(t, disktest.New(), source)
		m.reopenStore()
		requireSuccess(t, m.deliverPieces(source.shufflePieces(uint64(heldCount))[:heldCount]...))
		requireSuccess(t, errors.Join(m.receiveKeys(filmsKey, premiereKey), m.checkHeldPieces()))
		if actual, expected := m.completeDownload(), len(source.pieces)-heldCount; actual != expected {
			t.Errorf("with %d pieces before the release: fetched %d, expected %d", heldCount, actual, expected)
		}
	}
}

func TestCrashAtEveryWriteOfADecryptionLosesNoPiece(t *testing.T) {
	t.Parallel()
	source, preloaded := publishEncrypted(t, generateFiles(), nil), disktest.New()
	correction := publishEncrypted(t, changeFile(source.files, "zz.srt", []byte("added")), source.Source)
	newPreloadedMember(t, preloaded, source).closeStore()
	for seed := range uint64(8) {
		for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
			fileSystem, random := preloaded.Clone(), rand.New(rand.NewPCG(seed, uint64(writeNumber)))
			m := newMember(t, fileSystem, source)
			m.reopenStore()
			fileSystem.CrashAt(writeNumber)
			hasCrashed = m.receiveKeys(filmsKey, premiereKey) != nil
			if fileSystem.Restart(); seed%2 == 0 { // The power fails during the recovery from a SIGKILL.
				fileSystem.CrashAt(1 + random.IntN(60))
				_ = m.openStore()
			}
			fileSystem.LosePower(random)
			expectedCount := 0
			if seed >= 4 {
				m.source, expectedCount = correction, correction.header.TablePieceCount()+1
			}
			m.reopenStore()
			if actual := m.completeDownload(); actual != expectedCount {
				t.Fatalf("seed %d, crash at write %d: fetched %d pieces, expected %d", seed, writeNumber, actual, expectedCount)
			}
		}
	}
}

func TestRemovalAndTakedownApplyToEmbargoedFiles(t *testing.T) {
	m := newPreloadedMember(t, disktest.New(), publishEncrypted(t, generateFiles(), nil))
	index, _ := m.source.Table().FindPath(premierePath)
	takedowns := takedown.Set{ID: 1, Digests: []manifest.Digest{m.source.Table().Files[index].PublicDigest()}}
	requireSuccess(t, errors.Join(purge.SetTakedowns(m.settings.FS(), m.settings.StateDirectory, takedowns, nil), m.Flush()))
	if status := m.Status(); status.State != Preloaded || status.TakedownsID != 1 || status.HeldCount > len(m.source.pieces)-8 {
		t.Fatalf("status %+v, expected a preloaded store that has deleted the pieces of %s", status, premierePath)
	}
	requireSuccess(t, m.receiveKeys(filmsKey, premiereKey))
	requireSuccess(t, errors.Join(selection.SetPreference(m.settings.FS(), m.settings.StateDirectory, selection.PreferRemove, "films"), m.Flush()))
	m.expectState(Partial)
	m.expectDelivered("a.srt", "empty", "stills/d")
}

func TestCiphertextAtAFinalPathIsDamage(t *testing.T) {
	m := newPreloadedMember(t, disktest.New(), publishEncrypted(t, generateFiles(), nil))
	index, _ := m.source.Table().FindPath(filmPath)
	ciphertext, err := disk.ReadFile(m.settings.FS(), m.pack.GetPartialPath(index), 1<<20)
	requireSuccess(t, errors.Join(err, m.receiveKeys(filmsKey, premiereKey)))
	m.overwriteFile(m.getPath(filmPath), 0, ciphertext)
	if report, _ := inventory.Verify(t.Context(), m.settings.FS(), m.settings.StateDirectory, ""); report.Verified {
		t.Error("Verify accepts ciphertext at a final path")
	}
	m.completeDownload()
}

func TestCorrectionAndReleaseDoNotReadTheFilesOfAnotherEmbargo(t *testing.T) {
	const filmSize = 1 << 20
	publish := func(files map[string][]byte, previous *manifest.Source) *testPack {
		return publishPack(t, files, manifest.BuildOptions{Previous: previous, SelectEmbargo: selectTestEmbargo})
	}
	fileSystem := disktest.New()
	m := newPreloadedMember(t, fileSystem, publish(changeFile(generateFiles(), filmPath, generateBytes("film", filmSize)), nil))
	m.settings.Cache = m.config.Cache
	before := fileSystem.Counters().ReadByteCount
	m.switchVersion(publish(changeFile(m.source.files, "a.srt", []byte("corrected")), m.source.Source))
	requireSuccess(t, errors.Join(m.deliverPieces(0), m.deliverPieces(m.source.shufflePieces(0)...), m.receiveKeys(premiereKey)))
	m.expectState(Preloaded)
	if actual := fileSystem.Counters().ReadByteCount - before; actual > filmSize/2 {
		t.Errorf("read %d bytes, expected at most %d", actual, filmSize/2)
	}
	index, _ := m.source.Table().FindPath(filmPath)
	m.overwriteFile(m.pack.GetPartialPath(index), filmSize/2, []byte("damage"))
	requireSuccess(t, m.Flush())
	m.expectState(Downloading)
}

// BenchmarkUnlockFilm measures the time from a key to a finished film on the real disk.
func BenchmarkUnlockFilm(b *testing.B) {
	const filmSize = 1 << 30
	source := publishPack(b, map[string][]byte{filmPath: generateBytes("film", filmSize)}, manifest.BuildOptions{SelectEmbargo: selectTestEmbargo})
	b.SetBytes(filmSize)
	for b.Loop() {
		b.StopTimer()
		m := newPreloadedMember(b, disk.OS{}, source)
		b.StartTimer()
		requireSuccess(b, m.receiveKeys(filmsKey))
		m.expectState(Complete)
	}
}
