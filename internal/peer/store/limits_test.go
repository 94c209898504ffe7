package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
)

// A download whose record is lost equals the member's own copy (docs/manual/limits.md).

func TestLimitDownloadWithoutAnyRecordOutlastsItsTakedown(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.loseStateAndHiddenFiles()
	m.expectFilmToOutlastItsTakedown()
}

func (m *member) expectFilmToOutlastItsTakedown() {
	m.t.Helper()
	m.completeVersion(m.source)
	m.expectWithdrawal(filmPath, true)
	m.expectKeptFilmAfterTakedown(true)
}

func TestLimitCopiedDownloadOutlastsItsTakedown(t *testing.T) {
	t.Parallel()
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	m.closeStore()
	copied := m.copyOutput()
	requireSuccess(t, os.Chtimes(filepath.Join(copied, filmPath), time.Time{}, time.Now().Add(-time.Hour)))
	requireSuccess(t, errors.Join(os.RemoveAll(filepath.Join(copied, layout.DefaultStateName)), os.RemoveAll(m.settings.OutputDirectory), m.moveOutput(copied)))
	m.expectFilmToOutlastItsTakedown()
}

func TestLimitEarlierDownloadOutlastsItsTakedown(t *testing.T) {
	t.Parallel()
	newUpgradedMember(t, publishDefaultPack(t)).expectFilmToOutlastItsTakedown()
	newReinstalledMember(t).expectFilmToOutlastItsTakedown()
}

func TestLimitIdenticalReplacementCountsAsTheDownload(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.closeStore()
	m.saveFilmCopy(filmPath)
	m.completeVersion(m.source)
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, errors.Join(m.Flush(), m.Flush()))
	m.expectTakedown(true, true)
}

func TestLimitOwnCopyOutsideTheOutputDirectoriesIsNotFound(t *testing.T) {
	m := newCompleteMember(t, disktest.New(), publishDefaultPack(t))
	m.saveFilmCopy("../elsewhere/film")
	m.takeDown(m.source.getDigest(filmPath))
	requireSuccess(t, m.applyTakedowns(m.settings.OutputDirectory))
	m.expectTakedown(false, true)
}
