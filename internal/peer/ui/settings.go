package ui

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/completion"
	"pollen/internal/transport/proxy"
)

const (
	settingsFileName      = "settings.json"
	settingsFormatVersion = 1
	maxProfileFileSize    = 64 << 10
)

// settings are the member's choices, as stored in the profile directory.
type settings struct {
	Format int `json:"format"`
	// StateName is the peer's state directory inside the profile directory, or
	// empty before joining. The state is not in the output directory, so the
	// ledger stays writable when a drive is unplugged.
	StateName       string `json:"state_name"`
	OutputDirectory string `json:"output_directory"`
	// Proxy is for proxy.Selector.ApplySetting. The page never gets its password.
	Proxy string `json:"proxy,omitempty"`
	preferences
}

// preferences are the settings that the page changes while the peer runs.
type preferences struct {
	UploadLimit      float64          `json:"upload_limit"` // bytes per second; 0 is no limit
	IsPaused         bool             `json:"paused"`
	OnlineHours      completion.Hours `json:"online_hours,omitzero"`
	NoPortSearch     bool             `json:"no_port_search,omitempty"`
	DeclinesDonation bool             `json:"no_donation,omitempty"`
}

// FindProfileDirectory returns the current user's default profile directory.
func FindProfileDirectory() (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "pollen"), err
}

// FindStateDirectory returns the state directory of the member that joined
// through the page with the default profile.
func FindStateDirectory() (string, error) {
	profileDirectory, err := FindProfileDirectory()
	if err != nil {
		return "", err
	}
	saved, err := loadSettings(profileDirectory)
	if err == nil && saved.StateName == "" {
		err = errors.New(`no member has joined through the page; start "pollen", or give the directory used with "pollen join"`)
	}
	return filepath.Join(profileDirectory, saved.StateName), err
}

// FindStateDirectoryOf is FindStateDirectory if that member uses outputDirectory, and otherwise empty.
func FindStateDirectoryOf(outputDirectory string) string {
	profileDirectory, _ := FindProfileDirectory() // SameFile is false after any error.
	saved, _ := loadSettings(profileDirectory)
	savedInfo, _ := os.Stat(saved.OutputDirectory)
	if info, _ := os.Stat(outputDirectory); !os.SameFile(info, savedInfo) {
		return ""
	}
	return filepath.Join(profileDirectory, saved.StateName)
}

func loadSettings(profileDirectory string) (settings, error) {
	path := filepath.Join(profileDirectory, settingsFileName)
	loaded := settings{Format: settingsFormatVersion}
	encoded, err := disk.ReadFile(disk.OS{}, path, maxProfileFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return loaded, nil
	}
	if err == nil {
		err = json.Unmarshal(encoded, &loaded)
	}
	if err == nil && loaded.Format != settingsFormatVersion {
		err = fmt.Errorf("format is %d, expected %d", loaded.Format, settingsFormatVersion)
	}
	if err == nil {
		_, err = proxy.Selector{}.ApplySetting(loaded.Proxy)
	}
	if err != nil {
		return loaded, fmt.Errorf("%s is unreadable; delete it and paste the invitation again: %w", path, err)
	}
	return loaded, nil
}

func (s settings) writeFile(profileDirectory string) error {
	encoded, err := json.Marshal(s)
	if err != nil {
		return fmt.Errorf("encode settings: %w", err)
	}
	return space.WriteWithReserve(disk.OS{}, filepath.Join(profileDirectory, s.StateName), func() error {
		return disk.WriteFile(filepath.Join(profileDirectory, settingsFileName), encoded, 0o600)
	})
}
