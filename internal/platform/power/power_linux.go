package power

import (
	"io/fs"
	"os"
	"strings"
)

// listInhibitors puts the desktops' own programs first, because logind lets a user's
// desktop override that user's requests.
func listInhibitors(reason string) [][]string {
	inhibitors := [][]string{{"systemd-inhibit", "--what=sleep", "--who=Pollen", "--why=" + reason}}
	switch desktop := os.Getenv("XDG_CURRENT_DESKTOP"); {
	case strings.Contains(desktop, "GNOME"):
		return append([][]string{{"gnome-session-inhibit", "--inhibit", "suspend", "--app-id", "Pollen", "--reason", reason}}, inhibitors...)
	case strings.Contains(desktop, "KDE"):
		return append([][]string{{"kde-inhibit", "--power"}}, inhibitors...)
	}
	return inhibitors
}

// IsOnBattery reports whether a battery that powers the computer is discharging.
func (System) IsOnBattery() bool { return isDischarging(os.DirFS("/sys/class/power_supply")) }

func isDischarging(supplies fs.FS) bool {
	entries, _ := fs.ReadDir(supplies, ".") // A desktop may have none.
	for _, entry := range entries {
		readAttribute := func(name string) string {
			text, _ := fs.ReadFile(supplies, entry.Name()+"/"+name) // Every attribute is optional.
			return strings.TrimSpace(string(text))
		}
		// The scope of a mouse's battery is "Device".
		if readAttribute("status") == "Discharging" && readAttribute("scope") != "Device" {
			return true
		}
	}
	return false
}
