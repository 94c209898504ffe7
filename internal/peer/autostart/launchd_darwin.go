package autostart

import (
	"fmt"
	"html"
	"os"
	"path/filepath"
	"strings"
)

const launchAgentTemplate = `<?xml version="1.0" encoding="UTF-8"?>
<plist version="1.0">
<dict>
	<key>Label</key><string>pollen.member</string>
	<key>ProgramArguments</key><array>%s</array>
	<key>RunAtLoad</key><true/>
</dict>
</plist>
`

func getEntryPath() (string, error) {
	home, err := os.UserHomeDir()
	return filepath.Join(home, "Library", "LaunchAgents", "pollen.member.plist"), err
}

func formatEntry(command []string) string {
	var arguments strings.Builder
	for _, argument := range command {
		fmt.Fprintf(&arguments, "<string>%s</string>", html.EscapeString(argument))
	}
	return fmt.Sprintf(launchAgentTemplate, &arguments)
}
