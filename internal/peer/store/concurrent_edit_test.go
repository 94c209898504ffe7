package store

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/purge"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// settleStore repeats what a running peer does, from a move to the last scan, and returns the last error.
func (m *member) settleStore(attemptCount int) (err error) {
	for range attemptCount {
		m.closeStore()
		if err = m.moveOutput(m.settings.OutputDirectory); err == nil {
			err = m.openStore()
		}
		for piece := 0; piece < len(m.source.pieces) && err == nil; piece++ {
			if selected := m.Selection(); !m.Held().Has(piece) && (selected == nil || !selected.Skipped.Has(piece)) {
				err = m.deliverPieces(piece)
			}
		}
		for count := 0; count < 2 && err == nil; count++ {
			err = m.Flush()
		}
		if err == nil {
			break
		}
	}
	return err
}

// cloneMember returns a closed member with the settings of m on fileSystem.
func (m *member) cloneMember(fileSystem disk.FS) *member {
	clone := &member{t: m.t, source: m.source, settings: m.settings}
	clone.settings.FileSystem, clone.settings.Cache = fileSystem, nil
	return clone
}

func publishFilmAndNotes(t *testing.T) *testPack {
	files := map[string][]byte{filmPath: generateFiles()[filmPath][:3*testPieceSize+100], "z.srt": generateBytes("notes", 700)}
	return publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize})
}

// listFilmDeletions returns the events after which a closed, complete member deletes, hides or replaces the film.
func listFilmDeletions(t *testing.T, source *testPack) map[string]func(*member) {
	renamed := publishPack(t, renameFiles(source.files, filmPath, "renamed.mp4"), manifest.BuildOptions{Previous: source.Source})
	withdrawn, replaced := source.publishChange(t, filmPath, nil), source.publishChange(t, filmPath, []byte("new cut"))
	remove := func(m *member) {
		requireSuccess(t, selection.SetPreference(m.settings.FS(), m.settings.StateDirectory, selection.PreferRemove, filmPath))
	}
	return map[string]func(*member){
		"rename":      func(m *member) { m.source = renamed },
		"withdrawal":  func(m *member) { m.source = withdrawn },
		"replacement": func(m *member) { m.source = replaced },
		"removal":     remove,
		"takedown":    func(m *member) { m.takeDown(source.getDigest(filmPath)) },
		"move":        func(m *member) { m.settings.OutputDirectory += otherVolumeSuffix },
		"removal on a full disk": func(m *member) {
			remove(m)
			purge.ReclaimSpace(m.settings.FS(), m.settings.StateDirectory, nil)
		},
		"takedown of a closed pack": func(m *member) {
			m.takeDown(source.getDigest(filmPath))
			_ = purge.ApplyToPack(m.settings.FS(), m.settings.StateDirectory, "", purge.FindNoOwedPieces, nil) // The store repeats it.
		},
	}
}

// editingDisk edits the file at path before the call on that file which ends countdown. An edit has the same effect
// anywhere between two such calls.
type editingDisk struct {
	path      string
	countdown int
	previous  disktest.Call
	edit      func()
}

func (d *editingDisk) observeCall(call disktest.Call) error {
	// No system call compares and unlinks at once, so the comparison must be the directly preceding call.
	unlinksFile := call.Operation == disktest.OperationRemove && call.Path == d.path || call.NewPath == d.path
	isUnavoidable := unlinksFile && d.previous == disktest.Call{Operation: disktest.OperationStat, Path: d.path}
	if d.previous = call; call.Path == d.path || call.NewPath == d.path {
		if d.countdown--; d.countdown == 0 && !isUnavoidable {
			d.edit()
		}
	}
	return nil
}

func TestEditAtAnyDiskCallIsKept(t *testing.T) {
	t.Parallel()
	source := publishFilmAndNotes(t)
	for volumeName, wrap := range map[string]func(disk.FS) disk.FS{
		"plain":      func(volume disk.FS) disk.FS { return volume },
		"hard links": func(volume disk.FS) disk.FS { return linkedFS{volume, 2} },
		"pool":       newPooledDisk,
	} {
		initial := disktest.New()
		original := newCompleteMember(t, wrap(initial), source)
		original.closeStore()
		for eventName, applyEvent := range listFilmDeletions(t, source) {
			t.Run(volumeName+"/"+eventName, func(t *testing.T) {
				t.Parallel()
				checkEditAtEachCall(t, original, initial, wrap, applyEvent)
			})
		}
	}
}

func checkEditAtEachCall(t *testing.T, original *member, initial *disktest.FS, wrap func(disk.FS) disk.FS, applyEvent func(*member)) {
	edit, path, editCount := generateBytes("edit", len(original.source.files[filmPath])), original.getPath(filmPath), 0
	for callNumber, editor := 1, new(editingDisk); editor.countdown <= 0; callNumber++ {
		volume, isEdited := initial.Clone(), false
		editor = &editingDisk{path: path, countdown: callNumber, edit: func() {
			if _, err := volume.Lstat(path); err == nil {
				original.cloneMember(volume).overwriteFile(path, 0, edit)
				isEdited, editCount = true, editCount+1
			}
		}}
		m := original.cloneMember(twoVolumeDisk{wrap(disktest.Intercept(volume, editor.observeCall))})
		m.t = t
		applyEvent(m)
		requireSuccess(t, m.settleStore(3))
		hasEdit := func(path string) bool {
			contents, _ := disk.ReadFile(volume, path, 1<<20)
			return bytes.Equal(contents, edit) && !strings.Contains(path, layout.DefaultStateName)
		}
		if paths := listFilePaths(volume, filepath.Dir(m.settings.StateDirectory)); isEdited && !slices.ContainsFunc(paths, hasEdit) {
			t.Fatalf("the edit before call %d on the film is in no visible file of %q", callNumber, paths)
		}
	}
	if editCount == 0 {
		t.Error("no call was preceded by an edit")
	}
}

func TestOwnFileStaysOwnWhenItsRemovalIsUndone(t *testing.T) {
	for name, undo := range map[string]func(m *member) error{
		"get": func(m *member) error {
			return selection.SetPreference(m.settings.FS(), m.settings.StateDirectory, selection.PreferNormal, filmPath)
		},
		"skip of all": func(m *member) error {
			return selection.SetPreference(m.settings.FS(), m.settings.StateDirectory, selection.PreferSkip, ".")
		},
		"deleted rules": func(m *member) error {
			return m.settings.FS().Remove(filepath.Join(m.settings.StateDirectory, "selection.json"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newImportingMember(t, disktest.New(), publishDefaultPack(t))
			m.closeStore()
			requireSuccess(t, errors.Join(selection.SetPreference(m.settings.FS(), m.settings.StateDirectory, selection.PreferRemove, filmPath), undo(m)))
			m.takeDown(m.source.getDigest(filmPath))
			requireSuccess(t, m.settleStore(1))
			m.expectCopies(filmPath)
		})
	}
}
