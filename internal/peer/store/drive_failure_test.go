package store

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// driveFault returns the error of a call on a drive, given the number of calls since the fault began.
type driveFault func(call disktest.Call, mountPoint string, callCount int) error

func listDriveFaults() map[string]driveFault {
	return map[string]driveFault{
		"one I/O error": func(call disktest.Call, _ string, callCount int) error {
			if callCount > 0 {
				return nil
			}
			return disk.ErrMedium
		},
		"failed drive": func(call disktest.Call, _ string, _ int) error {
			if call.Operation == disktest.OperationStat {
				return nil
			}
			return disk.ErrMedium
		},
		"empty mount point": func(call disktest.Call, mountPoint string, _ int) error {
			switch {
			case call.Operation == disktest.OperationRead || call.Operation == disktest.OperationWrite:
				return disk.ErrMedium
			case call.Path == mountPoint && call.Operation == disktest.OperationSync:
				return nil
			case call.Operation == disktest.OperationCreate && (call.Path == mountPoint || call.Path == filepath.Join(mountPoint, layout.DefaultStateName)):
				return errCreatedInMountPoint
			}
			return fs.ErrNotExist
		},
	}
}

var errCreatedInMountPoint = errors.New("a directory was created in the empty mount point")

// driveScenario prepares a closed member on volume, and returns what happens while its drive fails. That must need no piece but the table's.
type driveScenario func(t *testing.T, volume disk.FS) (m *member, start func(*member))

func listDriveScenarios(source *testPack) map[string]driveScenario {
	return map[string]driveScenario{
		"start of a preloaded member": func(t *testing.T, volume disk.FS) (*member, func(*member)) {
			return newPreloadedMember(t, volume, publishEncrypted(t, source.files, nil)), func(*member) {}
		},
		"decryption": func(t *testing.T, volume disk.FS) (*member, func(*member)) {
			return newPreloadedMember(t, volume, publishEncrypted(t, source.files, nil)), func(m *member) { m.settings.EmbargoKeys = []embargo.Key{filmsKey} }
		},
		"start of a complete member": func(t *testing.T, volume disk.FS) (*member, func(*member)) {
			return newCompleteMember(t, volume, source), func(*member) {}
		},
		"rename of a hard-linked file": func(t *testing.T, volume disk.FS) (*member, func(*member)) {
			renamed := publishPack(t, renameFiles(source.files, filmPath, "renamed.mp4"), manifest.BuildOptions{Previous: source.Source})
			return newCompleteMember(t, volume, source), func(m *member) { m.source, m.settings.FileSystem = renamed, linkedFS{m.settings.FileSystem, 2} }
		},
		"withdrawal of an own file": func(t *testing.T, volume disk.FS) (*member, func(*member)) {
			withdrawn := source.publishChange(t, filmPath, nil)
			return newImportingMember(t, volume, source), func(m *member) { m.source = withdrawn }
		},
		"undone withdrawal": func(t *testing.T, volume disk.FS) (*member, func(*member)) {
			m := newCompleteMember(t, volume, source)
			m.completeVersion(source.publishChange(t, filmPath, nil))
			return m, func(m *member) { m.source = source.republish(3) }
		},
		"replacement": func(t *testing.T, volume disk.FS) (*member, func(*member)) {
			replaced := source.publishChange(t, filmPath, generateBytes("new cut", 5*testPieceSize))
			return newCompleteMember(t, volume, source), func(m *member) { m.source = replaced }
		},
		"move": func(t *testing.T, volume disk.FS) (*member, func(*member)) {
			return newCompleteMember(t, volume, source), func(m *member) {
				m.settings.OutputDirectory, m.settings.FileSystem = m.settings.OutputDirectory+otherVolumeSuffix, twoVolumeDisk{m.settings.FileSystem}
			}
		},
		"removal": func(t *testing.T, volume disk.FS) (*member, func(*member)) {
			m := newCompleteMember(t, volume, source)
			m.setPreference(selection.PreferRemove, filmPath)
			return m, func(*member) {}
		},
		"takedown": func(t *testing.T, volume disk.FS) (*member, func(*member)) {
			m := newCompleteMember(t, volume, source)
			m.takeDown(source.getDigest(filmPath))
			return m, func(*member) {}
		},
	}
}

// runWithoutData moves the files and opens the store, supplies only its file table, and scans twice.
func (m *member) runWithoutData() (err error) {
	m.closeStore()
	m.settings.Header, m.Store = m.source.Header(), nil
	if err := m.moveOutput(m.settings.OutputDirectory); err != nil {
		return err
	}
	if m.Store, err = Open(m.settings); err != nil {
		return err
	}
	for piece := 0; piece < m.source.header.TablePieceCount() && err == nil; piece++ {
		err = m.deliverPieces(piece)
	}
	for count := 0; count < 2 && err == nil; count++ {
		err = m.Flush()
	}
	return err
}

func TestDriveThatFailsAtAnyCallLosesNoPiece(t *testing.T) {
	t.Parallel()
	source, stride := publishFilmAndNotes(t), 1
	if testing.Short() {
		stride = 23
	}
	for scenarioName, prepare := range listDriveScenarios(source) {
		for faultName, fault := range listDriveFaults() {
			t.Run(scenarioName+"/"+faultName, func(t *testing.T) {
				t.Parallel()
				initial := disktest.New()
				original, start := prepare(t, initial)
				original.closeStore()
				control := original.cloneMember(initial.Clone())
				start(control)
				requireSuccess(t, control.runWithoutData())
				mountPoint := original.settings.OutputDirectory
				if faultName != "empty mount point" { // The others also hit the state directory.
					mountPoint = filepath.Dir(mountPoint)
				}
				for callNumber := 1; checkDriveFault(original, initial.Clone(), mountPoint, start, fault, callNumber, control); {
					callNumber += stride
				}
			})
		}
	}
}

// checkDriveFault starts fault at callNumber, and compares the member after its end with control. It reports whether there was such a call.
func checkDriveFault(original *member, volume disk.FS, mountPoint string, start func(*member), fault driveFault, callNumber int, control *member) bool {
	t, callCount := original.t, -callNumber
	var mutex sync.Mutex
	var firstCall disktest.Call
	m := original.cloneMember(disktest.Intercept(volume, func(call disktest.Call) error {
		mutex.Lock()
		defer mutex.Unlock()
		if !strings.HasPrefix(call.Path+string(filepath.Separator), mountPoint+string(filepath.Separator)) {
			return nil
		}
		if callCount++; callCount < 0 {
			return nil
		} else if callCount == 0 {
			firstCall = call
		}
		err := fault(call, mountPoint, callCount)
		if errors.Is(err, errCreatedInMountPoint) {
			t.Errorf("fault at call %d, %v: %v", callNumber, firstCall, err)
		}
		return err
	}))
	start(m)
	for range 2 {
		_ = m.runWithoutData() // A running store pauses, and loads again.
		if m.Store != nil && m.Status().TakedownsID != 0 && m.isConfirmed() && findBytes(volume, mountPoint, m.source.files[filmPath][1100:1200]) != "" {
			t.Fatalf("fault at call %d, %v: the takedown is confirmed beside the film", callNumber, firstCall)
		}
	}
	m.closeStore()
	m = original.cloneMember(volume)
	start(m)
	if err := m.runWithoutData(); err != nil {
		t.Errorf("fault at call %d, %v: %v", callNumber, firstCall, err)
		return callCount >= 0
	}
	if lost := control.Held().Difference(m.Held()); lost.Count() > 0 || m.Status().State != control.Status().State {
		t.Errorf("fault at call %d, %v: lost %d pieces in state %s, expected none and %s", callNumber, firstCall, lost.Count(), m.Status().State, control.Status().State)
	}
	if actual, expected := m.readVisibleFiles(), control.readVisibleFiles(); !maps.EqualFunc(actual, expected, bytes.Equal) {
		t.Errorf("fault at call %d, %v: the output has %q, expected %q", callNumber, firstCall, m.listOutput("."), control.listOutput("."))
	}
	return callCount >= 0
}

func (m *member) readVisibleFiles() map[string][]byte {
	files := map[string][]byte{}
	for _, path := range m.listOutput(".") {
		contents, err := m.readOutput(path)
		requireSuccess(m.t, err)
		files[path] = contents
	}
	return files
}

func TestHandleOfAFormerMountLosesNoPiece(t *testing.T) {
	fileSystem := &remountedDisk{FS: disktest.New()}
	m := newPreloadedMember(t, fileSystem, publishEncrypted(t, generateFiles(), nil))
	requireSuccess(t, m.checkHeldPieces()) // opens every file
	fileSystem.mountCount++
	for piece := range m.Held().All() {
		_, _, _ = m.ReadPiece(piece, nil) // Flush acts on a failure.
	}
	if err := m.Flush(); err != nil || !m.Held().Equal(bitmap.NewFull(m.Held().Len())) {
		t.Errorf("Flush = %v with %d of %d pieces, expected all", err, m.Held().Count(), m.Held().Len())
	}
}

// remountedDisk fails each read of a file that was opened before mountCount last changed.
type remountedDisk struct {
	disk.FS
	mountCount int
}

func (d *remountedDisk) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	mountCount := d.mountCount
	return disktest.Intercept(d.FS, func(call disktest.Call) error {
		if call.Operation == disktest.OperationRead && mountCount != d.mountCount {
			return disk.ErrMedium
		}
		return nil
	}).OpenFile(path, flag, permissions)
}

func TestAbsentStateDirectoryIsNeverCreatedAgain(t *testing.T) {
	root := t.TempDir()
	state := layout.Location{FS: disk.OS{}, StateDirectory: filepath.Join(root, "films", layout.DefaultStateName), OutputDirectory: filepath.Join(root, "films")}
	version := state.NewVersion(1)
	version.Header = publishFilmAndNotes(t).header
	_, choiceErr := selection.ReadEditionChoice(state.FS, state.StateDirectory)
	for name, err := range map[string]error{
		"AddEdition": layout.AddEdition(state.FS, state.StateDirectory, "small", ""), "WriteHeader": version.WriteHeader(), "ReadEditionChoice": choiceErr,
	} {
		if names, _ := os.ReadDir(root); err == nil || len(names) > 0 {
			t.Errorf("%s = %v with %v in the mount point, expected an error and nothing", name, err, names)
		}
	}
}

func TestUnreadableListOfOccupantsIsNotEmpty(t *testing.T) {
	for _, name := range []string{"occupants.json", "replaced.json"} {
		m, volume, former := startReplacement(t)
		m.closeStore()
		fileSystem := &failingReadDisk{FS: volume, paths: []string{filepath.Join(m.settings.StateDirectory, name)}}
		m.settings.FileSystem = fileSystem
		_ = m.runWithoutData() // It may pause.
		fileSystem.paths = nil
		requireSuccess(t, m.runWithoutData())
		m.expectFormerFilm(former, true)
	}
}

func TestDriveThatWasAbsentAtAChangeOfLocationWithholdsTheConfirmation(t *testing.T) {
	m, target := newCompleteMember(t, disk.OS{}, publishDefaultPack(t)), t.TempDir()
	m.closeStore()
	absent := m.settings.OutputDirectory
	unplugDirectory(t, absent)
	requireSuccess(t, output.Reset(disk.OS{}, m.settings.StateDirectory, target))
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, m.applyTakedowns(target))
	m.expectCopies(absent)
	requireSuccess(t, output.ForgetDirectories(disk.OS{}, m.settings.StateDirectory, absent))
	if !m.isConfirmed() {
		t.Error("the takedown is unconfirmed after the declaration")
	}
}

func TestOwnCutOfEqualSizeIsNoMoveByHand(t *testing.T) {
	m, target := newCompleteMember(t, disk.OS{}, publishDefaultPack(t)), t.TempDir()
	m.closeStore()
	for path, contents := range changeFile(m.source.files, filmPath, changeFourBytes(m.source.files[filmPath])) {
		requireSuccess(t, os.MkdirAll(filepath.Dir(filepath.Join(target, path)), 0o700))
		requireSuccess(t, os.WriteFile(filepath.Join(target, path), contents, 0o600))
	}
	unplugDirectory(t, m.settings.OutputDirectory)
	expectError(t, m.moveOutput(target), layout.ErrOutputUnavailable)
}
