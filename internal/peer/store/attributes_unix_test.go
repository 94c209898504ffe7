//go:build unix

package store

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

func TestOnlyAWriteMakesAFileWithNewAttributesBeHashed(t *testing.T) {
	source := publishPack(t, map[string][]byte{"film": generateBytes("film", minVersionedSize)}, manifest.BuildOptions{PieceSize: manifest.MaxPieceSize})
	for name, editFile := range map[string]func(m *member){
		"no edit":  nil,
		"written":  func(m *member) { m.overwriteFile(m.getPath("film"), minVersionedSize/2, []byte("edit")) },
		"replaced": func(m *member) { m.saveFile("film", make([]byte, minVersionedSize)) },
		"mapped": func(m *member) {
			file, err := os.OpenFile(m.getPath("film"), os.O_RDWR, 0)
			requireSuccess(m.t, err)
			data, err := unix.Mmap(int(file.Fd()), 0, minVersionedSize, unix.PROT_WRITE, unix.MAP_SHARED)
			requireSuccess(m.t, err)
			copy(data[minVersionedSize/2:], "edit")
			requireSuccess(m.t, errors.Join(unix.Munmap(data), file.Close()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newCompleteMember(t, disk.OS{}, source)
			path, modified := m.getPath("film"), time.Unix(0, m.pack.files[0].info.Modified)
			if m.pack.ReadDataVersion(path) == (disk.DataVersion{}) {
				t.Skip("the volume has no data versions")
			}
			if editFile != nil {
				editFile(m)
				requireSuccess(t, os.Chtimes(path, modified, modified))
			}
			requireSuccess(t, errors.Join(unix.Setxattr(path, "user.position", []byte("61"), 0), m.scanOutput()))
			if actual, expected := m.ConfirmComplete(), editFile == nil; actual != expected {
				t.Errorf("ConfirmComplete = %v after a scan, expected %v", actual, expected)
			}
		})
	}
}
