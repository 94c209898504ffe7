package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/output"
	"pollen/internal/platform/disk"
)

func TestAbsentOutputDirectoryIsNotDownloadedAgain(t *testing.T) {
	source := publishDefaultPack(t)
	for name, replaceOutput := range map[string]func(m *member) error{
		"nothing":           func(*member) error { return nil },
		"empty mount point": func(m *member) error { return os.Mkdir(m.getPath("."), 0o700) },
		"unreadable":        func(m *member) error { return os.WriteFile(m.getPath("."), nil, 0o600) },
		"another drive":     func(m *member) error { return os.MkdirAll(m.getPath("lost+found"), 0o700) },
	} {
		t.Run(name, func(t *testing.T) {
			m, expected := newUnfinishedMember(t, disk.OS{}, source)
			output := m.settings.OutputDirectory
			requireSuccess(t, errors.Join(os.Rename(output, output+"-moved"), replaceOutput(m)))
			expectError(t, m.scanOutput(), layout.ErrOutputUnavailable)
			expectError(t, m.openStore(), layout.ErrOutputUnavailable)
			if _, err := os.Lstat(m.getPath(layout.DefaultStateName)); err == nil {
				t.Errorf("%s was created", m.getPath(layout.DefaultStateName))
			}

			expectError(t, m.moveOutput(t.TempDir()), layout.ErrOutputUnavailable)
			expectError(t, m.openStore(), layout.ErrOutputUnavailable)
			requireSuccess(t, m.moveOutput(output+"-moved"))
			m.expectProgress(expected)
		})
	}
}

func TestDeletedOutputDirectoryIsDownloadedAfterAReset(t *testing.T) {
	m, held := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	requireSuccess(t, os.RemoveAll(m.settings.OutputDirectory))
	requireSuccess(t, output.Reset(disk.OS{}, m.settings.StateDirectory, m.settings.OutputDirectory))
	m.reopenStore()
	m.expectFetchedCount(held.Len() - m.source.Header().TablePieceCount())
}

func TestOutputDirectoryWithoutAMarkerIsRecognizedByItsFiles(t *testing.T) {
	m := newMember(t, disk.OS{}, publishDefaultPack(t))
	m.reopenStore()
	m.completeDownload()
	requireSuccess(t, os.RemoveAll(m.getPath(layout.DefaultStateName)))
	m.expectProgress(m.Held())
}

func TestDamagedOutputPathIsReplaced(t *testing.T) {
	m, expected := newUnfinishedMember(t, disk.OS{}, publishDefaultPack(t))
	m.overwriteFile(filepath.Join(m.settings.StateDirectory, layout.OutputFileName), 0, make([]byte, 10))
	requireSuccess(t, m.moveOutput(m.settings.OutputDirectory))
	m.expectProgress(expected)
}

func TestCorrectionDoesNotRecreateAnAbsentStateDirectory(t *testing.T) {
	source := publishDefaultPack(t)
	for _, statePath := range []string{"output/" + layout.DefaultStateName, "state"} {
		m, drive := newMember(t, disk.OS{}, source), filepath.Join(t.TempDir(), "drive")
		m.settings.StateDirectory, m.settings.OutputDirectory = filepath.Join(drive, statePath), filepath.Join(drive, "output")
		m.reopenStore()
		m.completeDownload()
		expected, correction := m.Held(), m.settings
		correction.Header.Version++
		requireSuccess(t, errors.Join(m.Close(), os.Rename(drive, drive+"-unplugged"), m.moveOutput(m.settings.OutputDirectory)))

		_, err := Open(correction)
		expectError(t, err, layout.ErrOutputUnavailable)
		_, err = os.Lstat(drive)
		expectError(t, err, os.ErrNotExist)
		requireSuccess(t, os.Rename(drive+"-unplugged", drive))
		m.expectProgress(expected)
	}
}
