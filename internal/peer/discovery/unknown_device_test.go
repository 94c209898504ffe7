package discovery

import (
	"testing"

	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/ledger"
	"pollen/internal/protocol/wire"
)

func TestEmptyLedgerIsVerifiedOnlyByAKnownRecord(t *testing.T) {
	t.Parallel()
	for _, isUnknown := range []bool{false, true} {
		records, err := ledger.Open(disktest.New(), "/ledger")
		if err != nil {
			t.Fatal(err)
		}
		process := newMember(t, identitytest.NewMember(t, identitytest.NewAuthority(t), 1), "")
		process.config.Ledger = records
		err = process.acceptGeneration(&wire.RegisterResponse{Generation: 1, IsDeviceUnknown: isUnknown})
		if actual := process.IsLedgerVerified(); err != nil || actual == isUnknown {
			t.Errorf("with IsDeviceUnknown %t: verified %t (%v), expected %t", isUnknown, actual, err, !isUnknown)
		}
	}
}
