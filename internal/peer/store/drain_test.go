package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// Both films end in a piece that the next file needs, which a removal moves to the spool.
func TestSpooledPiecesSurviveAPowerLossAtEveryWrite(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	files := map[string][]byte{}
	for path, size := range map[string]int{"a.mp4": 10_500, "a.srt": 100, "b.mp4": 10_500, "b.srt": 100} {
		files[path] = generateBytes(path, size)
	}
	source := publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize})
	before := disktest.New()
	complete := newCompleteMember(t, before, source)
	shared := complete.pack.AppendPieces(complete.pack.AppendPieces(nil, 1), 3)
	for _, step := range []struct {
		name    string
		prepare func(*member)
	}{
		{"removal", func(m *member) { m.setPreference(selection.PreferRemove, "a.mp4", "b.mp4") }},
		{"correction", func(m *member) { m.source = m.source.republish(2) }},
		{"drain and compaction", func(m *member) { m.setPreference(selection.PreferNormal, "a.mp4") }},
		{"load with sparse files", func(m *member) { m.settings.FileSystem = sparseFS{m.settings.FileSystem} }},
	} {
		for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
			for seed := range uint64(4) {
				fileSystem := before.Clone()
				m := newMember(t, fileSystem, source)
				m.reopenStore()
				step.prepare(m)
				fileSystem.CrashAt(writeNumber)
				err := m.openStore()
				for round := 0; round < 2 && err == nil; round++ {
					err = m.Flush()
				}
				if hasCrashed = errors.Is(err, disktest.ErrCrashed); !hasCrashed {
					requireSuccess(t, err)
				}
				fileSystem.LosePower(rand.New(rand.NewPCG(seed, uint64(writeNumber))))
				m.reopenStore()
				if err := m.checkHeldPieces(); err != nil || !m.Held().Has(shared[0]) || !m.Held().Has(shared[1]) {
					t.Fatalf("%s, write %d, seed %d: held %v with error %v, expected %v", step.name, writeNumber, seed, slices.Collect(m.Held().All()), err, shared)
				}
				if !hasCrashed {
					before, source = fileSystem, m.source
					break
				}
			}
		}
	}
}
