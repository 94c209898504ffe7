package desktop

import (
	"encoding/json"
	"log/slog"
	"path/filepath"
	"time"

	"pollen/internal/platform/disk"
)

const (
	// renewalInterval is half of the shortest idle timeout that a system offers.
	renewalInterval = 30 * time.Second

	reasonDownloading = "Downloading files"
	reasonWatching    = "Playing a live stream"

	settingsFileName      = "desktop.json"
	settingsFormatVersion = 1
	maxSettingsSize       = 4 << 10
)

// Power is implemented by power.System.
type Power interface {
	PreventSleep(reason string) (release func(), err error)
	IsOnBattery() bool
}

type settings struct {
	Format      int  `json:"format"`
	AllowsSleep bool `json:"allows_sleep"`
}

// KeepsAwake returns the member's choice. It is true if the file is absent or damaged.
func (p Program) KeepsAwake() bool {
	var saved settings
	encoded, err := disk.ReadFile(disk.OS{}, filepath.Join(p.ProfileDirectory, settingsFileName), maxSettingsSize)
	return err != nil || json.Unmarshal(encoded, &saved) != nil || !saved.AllowsSleep
}

// SetKeepAwake stores the member's choice, which Run applies within pollInterval.
func (p Program) SetKeepAwake(keepsAwake bool) error {
	encoded, err := json.Marshal(settings{settingsFormatVersion, !keepsAwake})
	if err != nil {
		return err
	}
	return disk.WriteFile(filepath.Join(p.ProfileDirectory, settingsFileName), encoded, 0o600)
}

// chooseReason returns why the computer should stay awake, or "".
func (p Program) chooseReason(activity Activity) string {
	switch {
	case p.Power == nil || activity.HasReleaseEnded || !activity.IsWatching && !activity.IsDownloading || !p.KeepsAwake():
		return ""
	case activity.IsWatching:
		return reasonWatching
	}
	return reasonDownloading
}

// powerRequest holds at most one request.
type powerRequest struct {
	power  Power
	logger *slog.Logger

	reason    string
	renewed   time.Time
	release   func() // nil while no request is held
	hasFailed bool
}

// update makes the new request before it releases the previous one, so that there is no gap.
// A download does not drain a battery.
func (r *powerRequest) update(reason string) {
	if reason == r.reason && time.Since(r.renewed) < renewalInterval {
		return
	}
	if r.release != nil {
		defer r.release()
	}
	r.reason, r.renewed, r.release = reason, time.Now(), nil
	if reason == "" || reason == reasonDownloading && r.power.IsOnBattery() {
		return
	}
	var err error
	if r.release, err = r.power.PreventSleep(reason); err != nil && !r.hasFailed {
		r.logger.Warn("cannot keep the computer awake", "error", err)
	}
	r.hasFailed = err != nil
}
