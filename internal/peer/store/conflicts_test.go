package store

import (
	"errors"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/embargo"
)

func TestOwnFileAtAReleasedPathKeepsNoOtherFileLocked(t *testing.T) {
	// The second has the size of the pack's file, and the third the path of a directory.
	for ownPath, size := range map[string]int{filmPath: 5, "stills/d": 2048, "stills": 5} {
		m, own := newPreloadedMember(t, disktest.New(), publishEncrypted(t, generateFiles(), nil)), generateBytes("own", size)
		requireSuccess(t, disk.MakeDirectories(m.settings.FS(), filepath.Dir(m.getPath(ownPath)), 0o700))
		m.saveFile(ownPath, own)
		err := m.receiveKeys(filmsKey)
		expectConflict(t, err, m.getPath(ownPath))
		_, readErr := m.readOutput("films/extras/c")
		requireSuccess(t, errors.Join(readErr, m.unloadStorage()))

		m.SetEmbargoKeys([]embargo.Key{filmsKey, premiereKey}) // It arrives during the pause.
		requireSuccess(t, m.tryResume(err))
		expectConflict(t, m.Flush(), m.getPath(ownPath))
		expected := changeFile(m.source.files, ownPath, own)
		maps.DeleteFunc(expected, func(path string, _ []byte) bool { return strings.HasPrefix(path, ownPath+"/") })
		m.expectOutput(expected)

		requireSuccess(t, errors.Join(m.unloadStorage(), m.settings.FS().Remove(m.getPath(ownPath)), m.tryResume(err), m.Flush(), m.compareOutput()))
		m.expectState(Complete)
	}
}
