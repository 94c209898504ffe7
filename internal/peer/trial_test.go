package peer

import (
	"testing"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity/identitytest"
)

func TestTrialFailsForAnErrorOnlyBeforeItsDiskTimeout(t *testing.T) {
	const latency = 10 * time.Millisecond
	config := Config{
		Invitation: identitytest.NewAuthority(t).Invite(1, []string{"127.0.0.1:1"}), OutputDirectory: t.TempDir(),
		Host: host.Host{FileSystem: disktest.Intercept(disktest.New(), func(disktest.Call) error {
			time.Sleep(latency)
			return disk.ErrMedium
		})},
	}
	for diskTimeout, expectsError := range map[time.Duration]bool{latency / 2: false, time.Hour: true} {
		if err := tryStartWithin(t.Context(), config, func(*Peer) error { return nil }, diskTimeout); (err != nil) != expectsError {
			t.Errorf("disk timeout %v: actual error %v, expected one: %t", diskTimeout, err, expectsError)
		}
	}
}
