package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// renameFiles takes pairs of an old and a new path, and renames them all at once.
func renameFiles(files map[string][]byte, pairs ...string) map[string][]byte {
	renamed := maps.Clone(files)
	for pair := range slices.Chunk(pairs, 2) {
		delete(renamed, pair[0])
	}
	for pair := range slices.Chunk(pairs, 2) {
		renamed[pair[1]] = files[pair[0]]
	}
	return renamed
}

// followCorrection publishes files as the next version, and fetches what the member selects.
func (m *member) followCorrection(files map[string][]byte) {
	m.t.Helper()
	m.switchVersion(publishPack(m.t, files, manifest.BuildOptions{Previous: m.source.Source}))
	m.fetchSelection()
	requireSuccess(m.t, m.Flush()) // A file is removed by the scan after its hashing.
}

func TestPreferencesFollowContents(t *testing.T) {
	t.Parallel()
	type contents map[string]string // the seed of each file, by path; all files have one size
	original := contents{"audio/English": "en", "audio/German": "de", "extras/interview": "interview", "film": "film"}
	for name, test := range map[string]struct {
		preference selection.Preference
		path       string
		versions   []contents
		absent     []string
	}{
		"renames reverse the order":                 {selection.PreferRemove, "audio/German", []contents{{"audio/de": "de", "audio/en": "en"}}, []string{"audio/de"}},
		"names are exchanged":                       {selection.PreferRemove, "audio/German", []contents{{"audio/English": "de", "audio/German": "en"}}, []string{"audio/English"}},
		"kept file takes the name":                  {selection.PreferRemove, "audio/German", []contents{{"audio/German": "en"}}, nil},
		"unrelated file is added":                   {selection.PreferRemove, "audio/German", []contents{{"audio/English": "en", "audio/French": "fr"}}, nil},
		"former name is reused":                     {selection.PreferRemove, "film", []contents{{"old": "film"}, {"old": "film", "film": "new"}}, []string{"old"}},
		"former name is reused in the same version": {selection.PreferRemove, "film", []contents{{"old": "film", "film": "new"}}, []string{"old"}},
		"directory takes the former name":           {selection.PreferRemove, "film", []contents{{"old": "film", "film/notes": "new"}}, []string{"old"}},
		"file is replaced":                          {selection.PreferRemove, "film", []contents{{"film": "new", "notes": "notes"}}, []string{"film"}},
		"file returns renamed":                      {selection.PreferRemove, "film", []contents{{"notes": "notes"}, {"feature": "film", "notes": "notes"}}, []string{"feature"}},
		"kept file enters":                          {selection.PreferRemove, "extras", []contents{{"extras/film": "film", "extras/interview": "interview"}}, []string{"extras/interview"}},
		"directory later gains a file": {
			selection.PreferRemove, "extras", []contents{{"new/bonus/talk": "interview"}, {"new/bonus/panel": "panel", "new/bonus/talk": "interview", "new/x": "x"}},
			[]string{"new/bonus/panel", "new/bonus/talk"},
		},
		"directory replaces a file": {selection.PreferRemove, "audio", []contents{{"sound/English": "en", "sound/German": "new"}}, []string{"sound/English", "sound/German"}},
		"directory changes case":    {selection.PreferRemove, "extras", []contents{{"Extras/interview": "new", "film": "film"}}, []string{"Extras/interview"}},
		"directories merge":         {selection.PreferRemove, "extras", []contents{{"all/en": "en", "all/new": "new", "all/talk": "interview"}}, []string{"all/talk"}},
		"unrelated directory":       {selection.PreferRemove, "extras", []contents{{"premiere/interview": "new"}}, nil},
		"skip, rename":              {selection.PreferSkip, "extras", []contents{{"bonus/interview": "interview", "bonus/panel": "panel"}}, []string{"bonus/panel"}},
		"skip, undone withdrawal":   {selection.PreferSkip, ".", []contents{{"notes": "notes"}, original}, nil},
		"skip, undone replacement":  {selection.PreferSkip, ".", []contents{{"film": "mistake"}, original}, nil},
		"skip, return renamed":      {selection.PreferSkip, ".", []contents{{"notes": "notes"}, {"feature": "film"}}, nil},
	} {
		for _, size := range []int{300, 3000, 12_345} {
			t.Run(fmt.Sprint(name, ", size ", size), func(t *testing.T) {
				generate := func(seeds contents) map[string][]byte {
					files := map[string][]byte{}
					for path, seed := range seeds {
						files[path] = generateBytes(seed, size)
					}
					return files
				}
				m := newCompleteMember(t, sparseFS{disktest.New()}, publishPack(t, generate(original), manifest.BuildOptions{PieceSize: testPieceSize}))
				m.applyPreference(test.preference, test.path)
				for _, version := range test.versions {
					m.followCorrection(generate(version))
				}
				m.expectAllFilesExcept(test.absent...)
			})
		}
	}
}

func TestKeptFileStaysIfATableHasNoDigests(t *testing.T) {
	files := map[string][]byte{"en": generateBytes("en", 3000), "removed/de": generateBytes("de", 3000)}
	m := newCompleteMember(t, disktest.New(), publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize}).removeDigests(t))
	m.applyPreference(selection.PreferRemove, "removed")
	m.followCorrection(renameFiles(files, "en", "removed/z", "removed/de", "removed/a"))
	requireSuccess(t, m.compareFiles(map[string][]byte{"removed/z": files["en"]}))
}

func TestWasCompleteLastsUntilAnUnseenFileIsSkipped(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.applyPreference(selection.PreferRemove, "films")
	for _, path := range []string{"a.srt", "notes", "films/new"} {
		m.followCorrection(changeFile(m.source.files, path, generateBytes("corrected", 5000)))
		if actual, expected := m.Status().WasComplete, path != "films/new"; actual != expected {
			t.Errorf("WasComplete after a correction of %s = %t, expected %t", path, actual, expected)
		}
	}
}

func TestPreviousVersionIsReportedUntilTheTableArrives(t *testing.T) {
	m := newCompleteMember(t, sparseFS{disktest.New()}, publishDefaultPack(t))
	m.followCorrection(changeFile(m.source.files, "a.srt", []byte("second")))
	m.applyPreference(selection.PreferRemove, filmPath, "z.mp4")
	expectedBytes := m.source.header.PieceOffset(m.Held().Count())
	expected, err := m.ListFiles()
	m.switchVersion(publishCorrection(t, m.source))
	inside, insideErr := m.ListFiles()
	outside, outsideErr := inventory.ListFiles(m.settings.FS(), m.settings.StateDirectory)
	requireSuccess(t, errors.Join(err, insideErr, outsideErr))
	if status := m.Status(); status.CarriedBytes != expectedBytes || status.SkippedFileCount != 2 || !slices.Equal(inside, expected) || !slices.Equal(outside, expected) {
		t.Errorf("status %+v and lists %v and %v, expected %d bytes, 2 skipped files and %v", status, inside, outside, expectedBytes, expected)
	}
	m.applyPreference(selection.PreferNormal, "z.mp4")
	m.fetchSelection()
	m.expectAllFilesExcept(filmPath)
	if actual, expected := m.Status().Correction, (lineage.Correction{AddedCount: 1, ReplacedCount: 2, RenamedCount: 1, WithdrawnCount: 1}); actual != expected {
		t.Errorf("Correction = %+v, expected %+v", actual, expected)
	}
}

// Each version gives random paths to a random subset of the same contents.
func FuzzPreferencesThroughRenamesAndCrashes(f *testing.F) {
	addSeeds(f, 60)
	f.Fuzz(func(t *testing.T, seed uint64) {
		h := &historyTest{fileSystem: disktest.New(), random: rand.New(rand.NewPCG(seed, 0))}
		files, isRemoved := map[string][]byte{}, map[string]bool{}
		for range 8 {
			files[h.choosePath()] = h.generateContents()
		}
		h.member = newCompleteMember(t, sparseFS{h.fileSystem}, publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize}))
		paths := slices.Sorted(maps.Keys(files))
		for _, path := range paths {
			preference := []selection.Preference{selection.PreferNormal, selection.PreferSkip, selection.PreferRemove}[h.random.IntN(3)]
			h.setPreference(preference, path)
			isRemoved[path] = preference == selection.PreferRemove
		}
		for round := range 5 {
			next, absent := map[string][]byte{}, []string{}
			for index, number := range h.random.Perm(9)[:len(paths)] {
				if path := fmt.Sprint(number/3, "/", number%3); index == 0 || h.random.IntN(6) > 0 {
					if next[path] = files[paths[index]]; isRemoved[paths[index]] {
						absent = append(absent, path)
					}
				}
			}
			h.source = publishPack(t, next, manifest.BuildOptions{Previous: h.source.Source, PieceSize: testPieceSize << h.random.IntN(2)})
			if h.downloadUntilCrash(); round%2 == 0 {
				h.reopenStore()
				h.fetchSelection()
				requireSuccess(t, h.Flush())
				h.expectAllFilesExcept(sorted.Unique(absent)...)
			}
		}
	})
}

func TestSkipDuringACorrectionKeepsWhatWasDeliveredAndNotRemoved(t *testing.T) {
	original := publishDefaultPack(t)
	renamed := renameFiles(original.files, "z.mp4", "b.mp4")
	for _, preference := range []selection.Preference{selection.PreferNormal, selection.PreferRemove} {
		m := newCompleteMember(t, disktest.New(), original)
		m.switchVersion(publishPack(t, changeFile(renamed, filmPath, nil), manifest.BuildOptions{Previous: original.Source}))
		requireSuccess(t, errors.Join(m.writePiece(0), m.runStep(true)))
		m.setPreference(preference, "b.mp4")
		expected := original.files
		if preference == selection.PreferRemove {
			requireSuccess(t, m.Flush())
			expected = changeFile(expected, "z.mp4", nil)
		}
		m.setPreference(selection.PreferSkip, ".")
		m.followCorrection(original.files)
		m.expectOutput(expected)
	}
}

func TestKeptCopyOfIdenticalFilesStays(t *testing.T) {
	trailer := generateBytes("trailer", 5000)
	files := map[string][]byte{"a/film": generateBytes("a", 5000), "a/trailer": trailer, "b/film": generateBytes("b", 5000), "b/trailer": trailer}
	for _, test := range []struct{ renames, absent []string }{
		{[]string{"a/trailer", "a/z", "b/trailer", "0"}, []string{"0", "b/film"}},
		{[]string{"a/trailer", "d/trailer", "a/film", "d/film", "b/trailer", "c/trailer", "b/film", "c/film"}, []string{"c/film"}},
		{[]string{"a/trailer", "z", "b/trailer", "0"}, []string{"b/film"}},
	} {
		m := newCompleteMember(t, disktest.New(), publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize}))
		m.applyPreference(selection.PreferRemove, "b")
		m.followCorrection(renameFiles(files, test.renames...))
		m.expectAllFilesExcept(test.absent...)
	}
}

func TestSkipDuringAMigrationKeepsADeliveredFile(t *testing.T) {
	film, notes := generateBytes("film", 3000), generateBytes("notes", 300)
	m := newCompleteMember(t, disktest.New(), publishPack(t, map[string][]byte{"film": film}, manifest.BuildOptions{PieceSize: testPieceSize}))
	listed := m.pack.Layout
	m.followCorrection(map[string][]byte{"feature": film})
	requireSuccess(t, selection.AddRules(listed, []selection.Rule{{Path: "film", Choice: selection.Choice{Preference: selection.PreferSkip}}}))
	m.followCorrection(map[string][]byte{"notes": notes})
	stored, err := selection.ReadRulesFile(m.pack.Location)
	if !slices.ContainsFunc(stored.Rules, func(entry selection.Rule) bool { return entry.IsWithdrawn && entry.IsDelivered }) {
		t.Errorf("actual rules %+v, %v, expected one that records the delivery of the withdrawn film", stored.Rules, err)
	}
	expected := map[string][]byte{"notes": notes, "premiere": film}
	m.followCorrection(expected)
	m.expectOutput(expected)
}

func TestEmbargoedFileTakesTheSkipOfItsPathOnlyAsAReplacement(t *testing.T) {
	files := map[string][]byte{"a.srt": generateBytes("a", 5000), premierePath: generateBytes("premiere", 9000)}
	publish := func(files map[string][]byte, previous *manifest.Source) *testPack {
		return publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize, Previous: previous, SelectEmbargo: func(file manifest.File) (*embargo.Key, error) {
			if file.Size == 5000 {
				return nil, nil
			}
			return &premiereKey, nil
		}})
	}
	renamed, withdrawn := map[string][]byte{"a.srt": files[premierePath]}, changeFile(files, premierePath, nil)
	replaced, other := changeFile(files, "a.srt", generateBytes("new", 6000)), map[string][]byte{"b": generateBytes("b", 5000)}
	for name, test := range map[string]struct {
		versions      []map[string][]byte
		expectedPaths []string
	}{
		"renamed":               {[]map[string][]byte{renamed}, []string{"a.srt"}},
		"renamed and corrected": {[]map[string][]byte{renamed, changeFile(renamed, "b", []byte("added"))}, []string{"a.srt", "b"}},
		"withdrawn and renamed": {[]map[string][]byte{withdrawn, renamed}, []string{"a.srt"}},
		"renamed and restored":  {[]map[string][]byte{renamed, other, renamed}, []string{"a.srt"}},
		"replaced and restored": {[]map[string][]byte{replaced, other, replaced}, []string{premierePath}},
		"replaced":              {[]map[string][]byte{replaced}, []string{premierePath}},
	} {
		for keyIndex := range len(test.versions) + 1 { // of the version that the key precedes
			t.Run(fmt.Sprint(name, "/", keyIndex), func(t *testing.T) {
				m := newPreloadedMember(t, disktest.New(), publish(files, nil))
				m.applyPreference(selection.PreferSkip, "a.srt")
				for index, version := range test.versions {
					if index == keyIndex {
						requireSuccess(t, m.receiveKeys(premiereKey))
					}
					m.switchVersion(publish(version, m.source.Source))
					m.fetchSelection()
					m.applyPreference(selection.PreferFirst, ".")
				}
				requireSuccess(t, m.receiveKeys(premiereKey))
				m.fetchSelection()
				m.expectDelivered(test.expectedPaths...)
				m.applyPreference(selection.PreferRemove, test.expectedPaths[0])
				m.expectDelivered(test.expectedPaths[1:]...)
			})
		}
	}
}

func TestSkippedFileIsNotFetchedAfterItsTakedownIsCancelled(t *testing.T) {
	for _, correctionCounts := range [][2]int{{0, 0}, {1, 0}, {1, 1}} {
		m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
		correct := func(count int) {
			for range count {
				m.followCorrection(changeFile(m.source.files, "z.mp4", append([]byte("+"), m.source.files["z.mp4"]...)))
			}
		}
		m.applyPreference(selection.PreferSkip, filmPath)
		correct(correctionCounts[0])
		m.takeDown(m.source.getDigest(filmPath))
		requireSuccess(t, m.Flush())
		correct(correctionCounts[1])
		requireSuccess(t, errors.Join(purge.SetTakedowns(m.settings.FS(), m.settings.StateDirectory, takedown.Set{ID: 9}, nil), m.Flush()))
		if actual := m.fetchSelection(); actual != 0 {
			t.Errorf("with %v corrections before and after the takedown: fetched %d pieces, expected 0", correctionCounts, actual)
		}
	}
}
