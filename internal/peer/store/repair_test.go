package store

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
)

func (m *member) verifyOutput() []inventory.Problem {
	m.t.Helper()
	report, err := inventory.Verify(m.t.Context(), m.settings.FileSystem, m.settings.StateDirectory, "")
	requireSuccess(m.t, err)
	return report.Problems
}

func TestChangedFileIsReportedAndRepaired(t *testing.T) {
	removeFile := func(m *member, path string) { requireSuccess(m.t, m.version.Remove(path)) }
	for name, test := range map[string]struct {
		path         string
		change       func(m *member, path string)
		fetchedCount int
	}{
		"deleted":       {"z.mp4", removeFile, 10},
		"empty deleted": {"empty", removeFile, 0},
		"appended":      {"z.mp4", func(m *member, path string) { m.overwriteFile(path, 9000, []byte("more")) }, 0},
		"zeroed": {"z.mp4", func(m *member, path string) {
			requireSuccess(m.t, disk.ReplaceFile(m.version, path, make([]byte, 9000), 0o600))
		}, 10},
		"edited": {"z.mp4", func(m *member, path string) { m.overwriteFile(path, 5000, []byte("edit")) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothDisks(t, func(t *testing.T, m *member) {
				m.completeDownload()
				for _, restart := range []bool{false, true} {
					time.Sleep(20 * time.Millisecond) // file timestamps advance once per kernel tick
					test.change(m, m.getPath(test.path))
					if problems := m.verifyOutput(); !slices.ContainsFunc(problems, func(p inventory.Problem) bool { return p.Path == test.path }) {
						t.Errorf("Verify found %v, expected %s", problems, test.path)
					}
					if restart {
						m.reopenStore()
					}
					if count := m.completeDownload(); count != test.fetchedCount || len(m.verifyOutput()) > 0 {
						t.Errorf("restart %v: fetched %d pieces, expected %d and no problem", restart, count, test.fetchedCount)
					}
				}
			})
		})
	}
}

func TestCorruptPieceIsWithdrawnInsteadOfServed(t *testing.T) {
	m := newMember(t, disk.OS{}, publishDefaultPack(t))
	m.reopenStore()
	requireSuccess(t, m.deliverPieces(0, 5))
	path := m.version.GetPartialPath(m.pack.ListFiles([]int{5})[0])
	info, err := os.Stat(path)
	requireSuccess(t, err)
	m.overwriteFile(path, info.Size()-4, []byte("edit"))
	requireSuccess(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
	if _, data, err := m.ReadPiece(5, nil); data != nil || !errors.Is(err, ErrNotHeld) {
		t.Fatalf("ReadPiece = %d bytes, %v, expected ErrNotHeld", len(data), err)
	}
	requireSuccess(t, m.Flush())
	m.reopenStore()
	if m.Held().Has(5) {
		t.Error("piece 5 is still held after a restart")
	}
	m.completeDownload()
}

func FuzzDamagedStateFile(f *testing.F) {
	names := []string{layout.HeaderFileName, layout.RecordFileName, layout.SpoolFileName, layout.TableFileName}
	for index := range names {
		f.Add(uint8(index), uint16(0), []byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff"))
		f.Add(uint8(index), uint16(500), []byte{1})
	}
	source := publishDefaultPack(f)
	f.Fuzz(func(t *testing.T, nameIndex uint8, offset uint16, data []byte) {
		name := names[int(nameIndex)%len(names)]
		m := newMember(t, disktest.New(), source)
		m.reopenStore()
		requireSuccess(t, m.deliverPieces(1, 2, 3, 20))
		if name != layout.SpoolFileName {
			requireSuccess(t, m.deliverPieces(0))
		}
		m.closeStore()
		m.overwriteFile(m.version.GetStatePath(name), int64(offset), data)
		if err := m.openStore(); err == nil {
			m.completeDownload()
		} else if name != layout.HeaderFileName {
			t.Fatalf("Open with a damaged %s: %v", name, err)
		}
	})
}
