package ui

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/peer/store"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/manifest"
)

func TestReplacementInvitationFindsItsStateAfterAnotherOrganizer(t *testing.T) {
	a, authority := &api{config: Config{ProfileDirectory: t.TempDir()}}, identitytest.NewAuthority(t)
	invite := func(member identity.MemberID) *identity.Invitation {
		return authority.Invite(member, []string{"127.0.0.1:1"})
	}
	// createState returns the name of the state of original, which replacement has taken over.
	createState := func(original, replacement identity.MemberID) string {
		name := (&api{config: Config{ProfileDirectory: t.TempDir()}}).chooseStateName("", invite(original))
		directory := filepath.Join(a.config.ProfileDirectory, name)
		device, err := identity.NewDevice(invite(replacement), rand.Reader)
		if err := errors.Join(err, os.Mkdir(directory, 0o700), device.Save(disk.OS{}, filepath.Join(directory, identity.FileName))); err != nil {
			t.Fatal(err)
		}
		return name
	}
	expectName := func(member identity.MemberID, expected string) {
		t.Helper()
		if actual := a.chooseStateName("member-0000000000000000-1", invite(member)); actual != expected {
			t.Errorf("member %d: actual state %s, expected %s", member, actual, expected)
		}
	}
	first := createState(1, 2)
	expectName(2, first)
	expectName(5, strings.TrimSuffix(first, "1")+"5") // The first has no output directory.
	opened, err := store.Open(store.Config{
		Header:         manifest.Header{Version: 1, PieceSize: 1024, TableSize: 1, TotalSize: 4096},
		StateDirectory: filepath.Join(a.config.ProfileDirectory, first), OutputDirectory: t.TempDir(),
	})
	requireSuccess(t, err)
	requireSuccess(t, opened.Close())
	expectName(5, first)
	second := createState(3, 4)
	expectName(2, first)
	expectName(4, second)
}
