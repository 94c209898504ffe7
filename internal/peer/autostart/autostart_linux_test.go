package autostart

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEnableAndDisable(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("XDG_CONFIG_HOME", directory)
	if err := Enable([]string{"/opt/my apps/pollen", `100% "$a" \`}); err != nil || !IsEnabled() {
		t.Fatalf("Enable: %v, IsEnabled = %t", err, IsEnabled())
	}
	actual, err := os.ReadFile(filepath.Join(directory, "autostart", "pollen.desktop"))
	if expected := `Exec="/opt/my apps/pollen" "100%% \\"\\$a\\" \\\\"`; !strings.Contains(string(actual), expected) {
		t.Errorf("actual %s, %v, expected the line %s", actual, err, expected)
	}
	for range 2 {
		if err := Disable(); err != nil || IsEnabled() {
			t.Errorf("Disable: %v, IsEnabled = %t", err, IsEnabled())
		}
	}
}
