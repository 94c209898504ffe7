package store

import (
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/reclaim"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

// listFilePaths returns the absolute path of every file below directory.
func listFilePaths(fileSystem disk.FS, directory string) (paths []string) {
	for _, path := range fileio.ListEntryPaths((layout.Location{FS: fileSystem}).FS, directory) {
		if info, _ := fileSystem.Lstat(path); info.Type.IsDir() {
			paths = append(paths, listFilePaths(fileSystem, path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestPowerLossRestoresNoRemovedOrRenamedFile(t *testing.T) {
	source := publishDefaultPack(t)
	for name, change := range map[string]func(*member){
		"removal":    func(m *member) { m.applyPreference(selection.PreferRemove, filmPath) },
		"takedown":   func(m *member) { m.takeDown(source.getDigest(filmPath)) },
		"withdrawal": func(m *member) { m.completeVersion(source.publishChange(m.t, filmPath, nil)) },
		"move":       func(m *member) { requireSuccess(m.t, m.applyTakedowns(m.settings.OutputDirectory+otherVolumeSuffix)) },
		"import":     func(m *member) { m.loseState(); m.completeVersion(source) },
		"repair":     func(m *member) { m.overwriteFile(m.getPath(filmPath), 0, []byte("edit")); m.completeDownload() },
		"reclaimed space": func(m *member) {
			m.completeVersion(source.publishChange(m.t, filmPath, nil))
			requireSuccess(m.t, reclaim.FreeSpace(m.version.Location, 1<<60))
		},
		"decryption": func(m *member) {
			m.switchVersion(publishEncrypted(m.t, changeFile(source.files, premierePath, generateBytes("premiere", 9000)), source.Source))
			requireSuccess(m.t, m.deliverPieces(m.source.shufflePieces(1)...))
			requireSuccess(m.t, m.receiveKeys(filmsKey, premiereKey))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := disktest.New()
			m := newCompleteMember(t, twoVolumeDisk{fileSystem}, source)
			change(m)
			requireSuccess(t, m.Flush())
			root := filepath.Dir(m.settings.StateDirectory)
			expected := listFilePaths(fileSystem, root)
			fileSystem.LosePower(nil)
			for _, path := range listFilePaths(fileSystem, root) {
				if !slices.Contains(expected, path) && filepath.Base(path) != tagsFileName { // Each process replaces the tags.
					t.Errorf("%s exists after the power loss, expected it to stay removed", path)
				}
			}
		})
	}
}

func TestPiecesThatFollowAReturnToTheGroupOutlastAPowerLoss(t *testing.T) {
	fileSystem := disktest.New()
	m := newMember(t, fileSystem, publishPack(t, generateFiles(), manifest.BuildOptions{PieceSize: testPieceSize}))
	m.settings.PackName = "jury"
	m.reopenStore()
	m.closeStore()
	_, err := layout.SetActivePacks(fileSystem, m.settings.StateDirectory, nil)
	requireSuccess(t, err)
	m.reopenStore()
	lastPiece := len(m.source.pieces) - 1
	requireSuccess(t, m.deliverPieces(lastPiece))
	fileSystem.LosePower(nil)
	m.takeDown(m.source.getDigest(filmPath))
	if m.reopenStore(); !m.Held().Has(lastPiece) {
		t.Errorf("piece %d is not held after the power loss, expected it to be", lastPiece)
	}
}
