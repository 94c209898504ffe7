package store

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// refusingDisk fails each call for which findError returns an error. otherPath is empty except in a rename.
type refusingDisk struct {
	disk.FS
	findError func(operation, path, otherPath string) error
}

func (d refusingDisk) check(operation, path, otherPath string) error {
	if err := d.findError(operation, path, otherPath); err != nil {
		return &fs.PathError{Op: operation, Path: path, Err: err}
	}
	return nil
}

func (d refusingDisk) run(operation, path, otherPath string, call func() error) error {
	if err := d.check(operation, path, otherPath); err != nil {
		return err
	}
	return call()
}

func (d refusingDisk) OpenFile(path string, flag int, permissions os.FileMode) (file disk.File, err error) {
	err = d.run("open", path, "", func() error { file, err = d.FS.OpenFile(path, flag, permissions); return err })
	return file, err
}

func (d refusingDisk) Lstat(path string) (info disk.Info, err error) {
	err = d.run("lstat", path, "", func() error { info, err = d.FS.Lstat(path); return err })
	return info, err
}

func (d refusingDisk) AllocatedSize(path string) (size int64, err error) {
	err = d.run("lstat", path, "", func() error { size, err = d.FS.AllocatedSize(path); return err })
	return size, err
}

func (d refusingDisk) ListDirectory(path string) (names []string, err error) {
	err = d.run("open", filepath.Join(path, "entry"), "", func() error { names, err = d.FS.ListDirectory(path); return err })
	return names, err
}

func (d refusingDisk) SyncDirectory(path string) error {
	return d.run("open", filepath.Join(path, "entry"), "", func() error { return d.FS.SyncDirectory(path) })
}

func (d refusingDisk) MakeDirectory(path string, permissions fs.FileMode) error {
	return d.run("mkdir", path, "", func() error { return d.FS.MakeDirectory(path, permissions) })
}

func (d refusingDisk) Remove(path string) error {
	return d.run("remove", path, "", func() error { return d.FS.Remove(path) })
}

func (d refusingDisk) Rename(oldPath, newPath string) error {
	return d.run("rename", oldPath, newPath, func() error { return d.FS.Rename(oldPath, newPath) })
}

func (d refusingDisk) RenameExclusive(oldPath, newPath string) error {
	return d.run("rename", oldPath, newPath, func() error { return d.FS.RenameExclusive(oldPath, newPath) })
}

func isInFilms(path string) bool { return strings.Contains(filepath.ToSlash(path), "/films/") }

// ListChanges returns what can happen to a complete member of publishDefaultPack. Each change leaves m.source as the newest version.
func listChanges() map[string]func(*member) {
	correct := func(path string, contents []byte) func(*member) {
		return func(m *member) { m.switchVersion(m.source.publishChange(m.t, path, contents)) }
	}
	return map[string]func(*member){
		"scan":           func(*member) {},
		"restart":        (*member).reopenStore,
		"lost state":     func(m *member) { m.closeStore(); m.settings.StateDirectory += "-new"; m.reopenStore() },
		"added inside":   correct("films/new/clip", []byte("clip")),
		"replaced":       correct(filmPath, generateBytes("new cut", 9999)),
		"withdrawn":      correct(filmPath, nil),
		"neighbour":      correct("a.srt", []byte("corrected")),
		"deleted beside": func(m *member) { requireSuccess(m.t, m.version.Remove(m.getPath("a.srt"))) },
		"renamed": func(m *member) {
			m.switchVersion(publishPack(m.t, renameFiles(m.source.files, filmPath, "moved.mp4"), manifest.BuildOptions{Previous: m.source.Source}))
		},
		"removed":    func(m *member) { m.setPreference(selection.PreferRemove, filmPath) },
		"taken down": func(m *member) { m.takeDown(m.source.getDigest(filmPath)) },
	}
}

func (m *member) listExpectedFiles(changeName string) map[string][]byte {
	if changeName == "removed" || changeName == "taken down" {
		return changeFile(m.source.files, filmPath, nil)
	}
	return m.source.files
}

func TestUnsearchableDirectoryDelaysOnlyItsFiles(t *testing.T) {
	for name, change := range listChanges() {
		t.Run(name, func(t *testing.T) {
			isClosed := false
			m := newCompleteMember(t, refusingDisk{disktest.New(), func(_, path, otherPath string) error {
				if isClosed && (isInFilms(path) || isInFilms(otherPath)) {
					return fs.ErrPermission
				}
				return nil
			}}, publishDefaultPack(t))
			isClosed = true
			change(m)
			m.fetchSelection()
			m.switchVersion(m.source.publishChange(t, "zz/added", generateBytes("added", 3000)))
			m.fetchSelection()
			requireSuccess(t, m.compareFiles(map[string][]byte{"zz/added": m.source.files["zz/added"], "z.mp4": m.source.files["z.mp4"]}))
			if status := m.Status(); status.State != Verifying || status.TakedownsID != 0 || len(status.LockedFiles) == 0 {
				t.Errorf("actual status %+v, expected locked files and no confirmation", status)
			}
			isClosed = false
			requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
			m.fetchSelection()
			requireSuccess(t, m.Flush())
			m.expectOutput(m.listExpectedFiles(name))
		})
	}
}

func TestRefusedNameDelaysOnlyItsFile(t *testing.T) {
	for _, refusedPath := range []string{"films/refused.srt", "refused/clip"} {
		for _, refusesLookup := range []bool{false, true} {
			files := changeFile(generateFiles(), refusedPath, generateBytes("refused", 3000))
			m := newMember(t, refusingDisk{disktest.New(), func(operation, path, otherPath string) error {
				if strings.Contains(path+otherPath, "refused") && (refusesLookup || operation == "rename" || operation == "mkdir") {
					return disk.ErrNameRefused
				}
				return nil
			}}, publishPack(t, files, manifest.BuildOptions{PieceSize: testPieceSize}))
			for _, source := range []*testPack{m.source, m.source.publishChange(t, "added", []byte("added"))} {
				m.switchVersion(source)
				m.fetchSelection()
				m.expectOutput(changeFile(source.files, refusedPath, nil))
				if status := m.Status(); status.State != Verifying || !slices.Equal(status.RefusedFiles, []string{refusedPath}) {
					t.Errorf("actual status %+v, expected it to name %s", status, refusedPath)
				}
			}
			m.completeVersion(m.source.publishChange(t, refusedPath, nil))
		}
	}
}

func newPooledDisk(fileSystem disk.FS) disk.FS {
	return refusingDisk{fileSystem, func(operation, path, otherPath string) error {
		if operation == "rename" && isInFilms(path) != isInFilms(otherPath) {
			return disk.ErrCrossDevice
		}
		return nil
	}}
}

func TestDirectoryOnAnotherDriveOfAPoolDelaysNothing(t *testing.T) {
	changes := listChanges()
	changes["moved"] = func(m *member) { requireSuccess(m.t, m.applyTakedowns(m.settings.OutputDirectory+otherVolumeSuffix)) }
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			m := newCompleteMember(t, twoVolumeDisk{newPooledDisk(disktest.New())}, publishDefaultPack(t))
			change(m)
			m.fetchSelection()
			requireSuccess(t, m.Flush())
			m.expectOutput(m.listExpectedFiles(name))
		})
	}
}

func TestPowerLossAtEveryWriteOnAPoolLeavesNoCopy(t *testing.T) {
	t.Parallel()
	original := publishDefaultPack(t)
	correction := publishPack(t, renameFiles(original.files, filmPath, "moved.mp4", "z.mp4", "films/z.mp4"), manifest.BuildOptions{Previous: original.Source})
	prepared := disktest.New()
	newCompleteMember(t, newPooledDisk(prepared), original)
	for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
		fileSystem := prepared.Clone()
		m := newMember(t, newPooledDisk(fileSystem), correction)
		m.reopenStore()
		fileSystem.CrashAt(writeNumber)
		hasCrashed = m.deliverPieces(correction.shufflePieces(1)...) != nil
		fileSystem.LosePower(rand.New(rand.NewPCG(uint64(writeNumber), 0)))
		m.completeVersion(original.republish(3))
		m.expectOutput(original.files)
	}
}
