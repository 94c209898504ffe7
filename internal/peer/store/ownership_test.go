package store

import (
	"errors"
	"os"
	"testing"

	"pollen/internal/peer/store/edits"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
)

func TestCorrectionBeforeTheFilesAreHashedAgainFindsThem(t *testing.T) {
	original := publishDefaultPack(t)
	files := renameFiles(changeFile(changeFile(original.files, "a.srt", []byte("replaced")), "z.mp4", nil), filmPath, "renamed")
	correction := publishPack(t, files, manifest.BuildOptions{Previous: original.Source})
	for name, raiseDoubt := range map[string]func(*member){
		"copied": (*member).moveByCopying,
		"copied without a neighbour": func(m *member) {
			requireSuccess(t, os.Remove(m.getPath("stills/d")))
			m.moveByCopying()
		},
		"lost record": func(m *member) {
			m.rewriteStateFile(layout.RecordFileName, func([]byte) []byte { return nil })
			requireSuccess(t, os.Remove(m.version.GetStatePath(edits.StampsFileName)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newCompleteMember(t, disk.OS{}, original)
			m.closeStore()
			raiseDoubt(m)
			m.reopenStore()
			m.switchVersion(correction)
			m.completeDownload()
			m.expectOutput(files)
		})
	}
}

// The third version restores a file of which the first retains a copy.
func TestKillAndPowerLossAtEveryWriteOfAMigrationKeepTheFilesOwned(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	first := publishDefaultPack(t)
	second := first.publishChange(t, "stills/d", generateBytes("second", 2048))
	third := publishPack(t, changeFile(first.files, "a.srt", generateBytes("third", 700)), manifest.BuildOptions{Previous: second.Source})
	fourth := third.publishChange(t, "z.mp4", nil)
	fifth := fourth.publishChange(t, "stills/d", generateBytes("fifth", 2100))
	prepared := disktest.New()
	m := newCompleteMember(t, prepared, first)
	for _, version := range []*testPack{second, third} {
		m.switchVersion(version)
		m.completeDownload()
	}
	for _, losesPower := range []bool{false, true} {
		for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
			for secondWriteNumber := 1; secondWriteNumber <= 40 && (losesPower || secondWriteNumber == 1); secondWriteNumber += 3 {
				fileSystem := prepared.Clone()
				m := newMember(t, fileSystem, fourth)
				migrate := func(crashPoint int) bool {
					fileSystem.CrashAt(crashPoint)
					err := m.openStore()
					if err == nil {
						err = m.deliverPieces(0)
					}
					return errors.Is(err, disktest.ErrCrashed)
				}
				hasCrashed = migrate(writeNumber)
				if fileSystem.Restart(); losesPower {
					migrate(secondWriteNumber)
					fileSystem.LosePower(nil)
				}
				m.Store = nil
				m.switchVersion(fifth)
				m.completeDownload()
				m.expectOutput(fifth.files)
			}
		}
	}
}
