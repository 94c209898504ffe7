package autostart

import (
	"html"
	"os"
	"path/filepath"
)

const entryTemplate = `<?xml version="1.0" encoding="UTF-8"?>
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

func adaptCommand(command []string) []string { return command }

func formatArgument(argument string) string {
	return "<string>" + html.EscapeString(argument) + "</string>"
}
