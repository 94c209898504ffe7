package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/peer/store/takedown"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// findBytes returns the path of a file at or below path that contains data, or "".
func findBytes(fileSystem disk.FS, path string, data []byte) string {
	if contents, _ := disk.ReadFile(fileSystem, path, 1<<30); bytes.Contains(contents, data) {
		return path
	}
	names, _ := fileSystem.ListDirectory(path)
	for _, name := range names {
		if found := findBytes(fileSystem, filepath.Join(path, name), data); found != "" {
			return found
		}
	}
	return ""
}

func TestTakedownIsConfirmedOnlyWhenNoCopyOutlastsAPowerLoss(t *testing.T) {
	original := publishDefaultPack(t)
	takedowns, sample := takedown.Set{ID: 1, Digests: []manifest.Digest{original.Table().Files[2].Digest}}, original.files[filmPath][5000:5100]
	for name, version := range map[string]*testPack{
		"current":   original,
		"renamed":   publishPack(t, renameFiles(original.files, filmPath, "renamed"), manifest.BuildOptions{Previous: original.Source}),
		"withdrawn": original.publishChange(t, filmPath, nil),
		"replaced":  original.publishChange(t, filmPath, generateBytes("another cut", 9999)),
		"removed":   original,
	} {
		for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
			fileSystem := disktest.New()
			m := newCompleteMember(t, fileSystem, original)
			m.switchVersion(version)
			if m.completeDownload(); name == "removed" {
				m.applyPreference(selection.PreferRemove, filmPath)
			}
			requireSuccess(t, purge.SetTakedowns(fileSystem, m.settings.StateDirectory, takedowns, nil))
			m.setPreference(selection.PreferNormal, ".")
			fileSystem.CrashAt(writeNumber)
			if hasCrashed = errors.Is(m.Flush(), disktest.ErrCrashed); m.Status().TakedownsID == 0 {
				fileSystem.LosePower(rand.New(rand.NewPCG(uint64(writeNumber), 0)))
				m.reopenStore()
				requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
			}
			fileSystem.LosePower(nil)
			if path := findBytes(fileSystem, filepath.Dir(m.settings.OutputDirectory), sample); path != "" || m.Status().TakedownsID != 1 {
				t.Fatalf("%s, crash at write %d: the film is in %q with status %+v, expected it nowhere and TakedownsID 1", name, writeNumber, path, m.Status())
			}
			if name == "replaced" {
				m.expectOutput(version.files)
			}
		}
	}
}

func TestTakedownKeepsEditsAndReachesAnInactivePack(t *testing.T) {
	for _, isActive := range []bool{true, false} {
		m := newMember(t, disktest.New(), publishDefaultPack(t))
		m.settings.PackName = "jury"
		m.reopenStore()
		m.fetchSelection()
		m.overwriteFile(m.getPath("jury/z.mp4"), 5000, []byte("edit"))
		ownCopy, err := m.readOutput("jury/" + filmPath)
		requireSuccess(t, err)
		edit, err := m.readOutput("jury/z.mp4")
		takedowns := takedown.Set{ID: 1}
		for _, file := range m.source.Table().Files {
			takedowns.Digests = append(takedowns.Digests, file.Digest)
		}
		if !isActive {
			m.closeStore()
			_, err = layout.SetActivePacks(m.settings.FS(), m.settings.StateDirectory, nil)
		}
		requireSuccess(t, errors.Join(err, purge.SetTakedowns(m.settings.FS(), m.settings.StateDirectory, takedowns, nil)))
		if isActive {
			requireSuccess(t, m.Flush())
		}
		m.expectOutput(map[string][]byte{"jury/z.mp4": edit})
		if !isActive {
			requireSuccess(t, disk.ReplaceFile(m.settings.FS(), m.getPath("jury/"+filmPath), ownCopy, 0o644))
			requireSuccess(t, purge.SetTakedowns(m.settings.FS(), m.settings.StateDirectory, takedowns, nil))
			m.expectOutput(map[string][]byte{"jury/z.mp4": edit, "jury/" + filmPath: ownCopy})
		}
	}
}
