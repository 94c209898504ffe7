package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestCorrectionKeepsAnImportedFile(t *testing.T) {
	original := publishDefaultPack(t)
	ownPath, own := "z.mp4", original.files["z.mp4"]
	renamed := publishPack(t, renameFiles(original.files, ownPath, "zz.mp4"), manifest.BuildOptions{Previous: original.Source})
	prepared := disktest.New()
	m := newMember(t, prepared, original)
	m.reopenStore()
	m.saveFile(ownPath, own)
	m.completeDownload()
	m.switchVersion(renamed)
	m.completeDownload()
	m.expectOutput(renamed.files)
	for keptPath, contents := range map[string][]byte{"zz.mp4": nil, "zz (edited).mp4": slices.Concat(own[:5000], []byte("edit"), own[5004:])} {
		correction := renamed.publishChange(t, "zz.mp4", contents)
		for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
			fileSystem := prepared.Clone()
			m := newMember(t, fileSystem, correction)
			m.reopenStore()
			fileSystem.CrashAt(writeNumber)
			hasCrashed = errors.Is(m.deliverPieces(0), disktest.ErrCrashed)
			fileSystem.LosePower(rand.New(rand.NewPCG(uint64(writeNumber), 0)))
			m.reopenStore()
			if count := m.completeDownload(); !hasCrashed && count > edgePieceCount {
				t.Errorf("%s: fetched %d pieces, expected at most %d", keptPath, count, edgePieceCount)
			}
			m.expectOutput(changeFile(correction.files, keptPath, own))
		}
	}
}

func TestImportedFileSuppliesItsSuccessorAndLaterYieldsItsPath(t *testing.T) {
	original := publishDefaultPack(t)
	own := original.files["z.mp4"]
	files := changeFile(changeFile(original.files, "z.mp4", nil), "zz.mp4", slices.Concat(own[:5000], []byte("edit"), own[5004:]))
	renamed := publishPack(t, files, manifest.BuildOptions{Previous: original.Source})
	m := newMember(t, disktest.New(), original)
	m.reopenStore()
	m.saveFile("z.mp4", own)
	m.completeDownload()
	m.switchVersion(renamed)
	m.expectFetchedCount(renamed.header.TablePieceCount() + 1)
	m.expectOutput(changeFile(files, "z.mp4", own))
	m.switchVersion(renamed.publishChange(t, "z.mp4", []byte("new cut")))
	m.completeDownload()
	m.expectOutput(changeFile(m.source.files, "z (edited).mp4", own))
}

// fixedTimesDisk has the timestamps of exFAT after a program has restored the modification time.
type fixedTimesDisk struct{ disk.FS }

func (d fixedTimesDisk) Lstat(path string) (disk.Info, error) {
	info, err := d.FS.Lstat(path)
	if err == nil {
		info.Modified, info.Changed = 1, 1
	}
	return info, err
}

func TestEditThatRestoresTheTimestampsIsNeverDeleted(t *testing.T) {
	original := publishDefaultPack(t)
	for keptPath, deleteFile := range map[string]func(*member){
		"z.mp4": func(m *member) { m.applyPreference(PreferRemove, "z.mp4", filmPath) },
		"z (edited).mp4": func(m *member) {
			m.switchVersion(original.publishChange(t, "z.mp4", nil).publishChange(t, filmPath, nil))
			m.fetchSelection()
		},
	} {
		m := newCompleteMember(t, fixedTimesDisk{disktest.New()}, original)
		m.overwriteFile(m.getPath("z.mp4"), 5000, []byte("edit"))
		edit, err := m.readOutput("z.mp4")
		deleteFile(m)
		requireSuccess(t, errors.Join(err, m.Flush(), m.Flush()))
		m.expectOutput(changeFile(changeFile(changeFile(original.files, filmPath, nil), "z.mp4", nil), keptPath, edit))
	}
}
