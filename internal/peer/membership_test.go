package peer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
)

// startMembership returns the device and the ledger contents that a start with
// invitation finds, and then sets those contents to nextLedger.
func startMembership(t *testing.T, directory string, invitation *identity.Invitation, nextLedger string) (identity.DeviceKey, string) {
	t.Helper()
	if err := switchMembership(disk.OS{}, directory, invitation); err != nil {
		t.Fatal(err)
	}
	device, err := loadIdentity(disk.OS{}, directory, invitation)
	if err != nil {
		t.Fatal(err)
	}
	ledgerPath := filepath.Join(directory, ledgerFileName)
	contents, _ := os.ReadFile(ledgerPath) // empty if there is none
	if err := os.WriteFile(ledgerPath, []byte(nextLedger), 0o600); err != nil {
		t.Fatal(err)
	}
	return device.DeviceKey(), string(contents)
}

func TestEachInvitationKeepsItsDeviceAndLedger(t *testing.T) {
	authority := identitytest.NewAuthority(t)
	invitations := map[string]*identity.Invitation{"first": authority.Invite(1, nil), "second": authority.Invite(2, nil)}
	switchToFirst := []rename{{"ledger", "ledger-2"}, {"identity", "identity-2"}, {"identity-1", "identity"}, {"ledger-1", "ledger"}}
	for crashIndex := range len(switchToFirst) + 1 {
		for name, invitation := range invitations {
			directory, devices := t.TempDir(), map[string]identity.DeviceKey{}
			for _, name := range []string{"first", "second"} {
				var ledger string
				devices[name], ledger = startMembership(t, directory, invitations[name], name)
				if ledger != "" {
					t.Fatalf("the %s invitation began with the ledger of the %s", name, ledger)
				}
			}
			for _, step := range switchToFirst[:crashIndex] {
				if err := os.Rename(filepath.Join(directory, step.oldPath), filepath.Join(directory, step.newPath)); err != nil {
					t.Fatal(err)
				}
			}
			if device, ledger := startMembership(t, directory, invitation, ""); device != devices[name] || ledger != name {
				t.Errorf("after %d renames: actual device %v and ledger %q, expected %v and %q", crashIndex, device, ledger, devices[name], name)
			}
		}
	}
}

func TestInvitationOfAnotherOperatorIsRefused(t *testing.T) {
	directory := t.TempDir()
	startMembership(t, directory, identitytest.NewAuthority(t).Invite(1, nil), "")
	if err := switchMembership(disk.OS{}, directory, identitytest.NewAuthority(t).Invite(2, nil)); err == nil || !strings.Contains(err.Error(), "another operator") {
		t.Errorf("switchMembership = %v, expected a refusal", err)
	}
}
