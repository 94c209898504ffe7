package store

import (
	"testing"

	"pollen/internal/peer/store/purge"
	"pollen/internal/platform/disk/disktest"
)

// applyTakedowns does what a peer does at its start: a move to outputDirectory if needed, Open and two scans.
func (m *member) applyTakedowns(outputDirectory string) error {
	m.closeStore()
	if err := m.moveOutput(outputDirectory); err != nil {
		return err
	}
	if err := m.openStore(); err != nil {
		return err
	}
	if err := m.Flush(); err != nil {
		return err
	}
	return m.Flush()
}

// A killed process leaves its last deletion visible but not durable.
func TestConfirmedTakedownOutlastsAKillAndALaterPowerLoss(t *testing.T) {
	t.Parallel()
	original := publishDefaultPack(t)
	withoutDirectory := original.publishChange(t, filmPath, nil).publishChange(t, "films/extras/b", nil).publishChange(t, "films/extras/c", nil)
	untrackFilm := func(m *member, _ *disktest.FS) {
		m.loseState()
		m.completeVersion(withoutDirectory)
	}
	for name, test := range map[string]struct {
		prepare      func(*member, *disktest.FS)
		targetSuffix string // of a move that precedes the deletion
	}{
		"leftover": {prepare: func(m *member, fileSystem *disktest.FS) {
			m.closeStore()
			fileSystem.OpenElsewhere(m.getPath(filmPath), false)
			requireSuccess(m.t, m.moveOutput(m.settings.OutputDirectory+"-new"))
			fileSystem.OpenElsewhere("", false)
		}},
		"untracked":        {prepare: untrackFilm},
		"untracked, moved": {untrackFilm, otherVolumeSuffix},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
				fileSystem := disktest.New()
				hasCrashed, fileSystem.OnCrash = false, func() { hasCrashed = true }
				m := newCompleteMember(t, twoVolumeDisk{fileSystem}, original)
				test.prepare(m, fileSystem)
				m.takeDown(original.getDigest(filmPath))
				target := m.settings.OutputDirectory + test.targetSuffix
				fileSystem.CrashAt(writeNumber)
				if err := m.applyTakedowns(target); !hasCrashed {
					requireSuccess(t, err)
				}
				fileSystem.Restart()
				requireSuccess(t, m.applyTakedowns(target))
				fileSystem.LosePower(nil)
				if path, takedownsID := m.findFilm(), m.Status().TakedownsID; path != "" || takedownsID != 1 {
					t.Errorf("kill at write %d: the film is in %q with TakedownsID %d, expected it nowhere and 1", writeNumber, path, takedownsID)
				}
			}
		})
	}
}

func TestPurgeOutlastsAKillAndALaterPowerLoss(t *testing.T) {
	source := publishDefaultPack(t)
	for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
		fileSystem := disktest.New()
		m := newCompleteMember(t, fileSystem, source)
		m.closeStore()
		m.takeDown(source.getDigest(filmPath))
		fileSystem.CrashAt(writeNumber)
		hasCrashed = purge.ApplyToPack(fileSystem, m.settings.StateDirectory, "", purge.FindNoOwedPieces, nil) != nil
		fileSystem.Restart()
		requireSuccess(t, purge.ApplyToPack(fileSystem, m.settings.StateDirectory, "", purge.FindNoOwedPieces, nil))
		fileSystem.LosePower(nil)
		if path := m.findFilm(); path != "" {
			t.Errorf("kill at write %d: the film is in %q, expected it nowhere", writeNumber, path)
		}
	}
}
