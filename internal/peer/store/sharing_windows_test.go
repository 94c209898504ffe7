package store

import (
	"os"
	"slices"
	"testing"

	"pollen/internal/platform/disk"
)

// Package os opens a file without FILE_SHARE_DELETE, as most players do.
func TestSharingViolationDoesNotDelayARename(t *testing.T) {
	m := newCompleteMember(t, disk.OS{}, publishDefaultPack(t))
	film := m.source.files[filmPath]
	player, err := os.Open(m.getPath(filmPath))
	requireSuccess(t, err)
	m.followCorrection(changeFile(changeFile(m.source.files, filmPath, nil), "renamed", film))
	if m.expectOutput(changeFile(m.source.files, filmPath, film)); !slices.Equal(m.Status().LockedFiles, []string{filmPath}) {
		t.Errorf("status = %+v, expected %s to be locked", m.Status(), filmPath)
	}
	requireSuccess(t, player.Close())
	m.expectFetchedCount(0)
	m.expectOutput(m.source.files)
}
