package urlscheme

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const testLink = "pollen:token"

// openLink registers a program in a home directory with the name homeName, and runs opener on testLink.
// isOpened reports whether that program has run with the registered arguments.
func openLink(t *testing.T, homeName string, opener ...string) (output []byte, isOpened bool) {
	t.Helper()
	for _, name := range []string{"xdg-mime", opener[0]} {
		if _, err := exec.LookPath(name); err != nil {
			t.Skipf("%s is not on PATH", name)
		}
	}
	home := filepath.Join(t.TempDir(), homeName)
	for name, value := range map[string]string{
		"HOME": home, "XDG_DATA_HOME": "", "XDG_CONFIG_HOME": "", "XDG_DATA_DIRS": t.TempDir(), "XDG_CURRENT_DESKTOP": "X-Generic",
		"DBUS_SESSION_BUS_ADDRESS": "disabled:", "DISPLAY": "none", "BROWSER": "false",
	} {
		t.Setenv(name, value)
	}
	program, argument := filepath.Join(home, "pollen"), "--profile="+home
	err := os.MkdirAll(filepath.Join(home, ".config"), 0o700)
	if err == nil {
		err = os.WriteFile(program, []byte("#!/bin/sh\nprintf '[%s]' \"$@\"\n"), 0o700)
	}
	if err == nil {
		err = Register(t.Context(), []string{program, argument})
	}
	if err != nil {
		t.Fatal(err)
	}
	// Output waits for the program, which inherits the pipe. The opener's failure shows as a lack of output.
	output, _ = exec.CommandContext(t.Context(), opener[0], append(opener[1:], testLink)...).Output()
	return output, string(output) == fmt.Sprintf("[%s][--][%s]", argument, testLink)
}

func TestGioOpensALinkWithAnyHomeDirectory(t *testing.T) {
	for _, homeName := range []string{"plain", "Zoë Lee", "50%$x", `%u "a" \`} {
		if output, isOpened := openLink(t, homeName, "gio", "open"); !isOpened {
			t.Errorf("home directory %q: the program printed %q, expected its arguments", homeName, output)
		}
	}
}

// Without a desktop that it knows, xdg-open splits the path of its data directory at spaces, and does not unquote Exec.
func TestKnownIssueGenericXdgOpenNeedsAPlainHomeDirectory(t *testing.T) {
	for homeName, expected := range map[string]bool{"plain": true, "Zoë Lee": false, "50%": false} {
		if output, actual := openLink(t, homeName, "xdg-open"); actual != expected {
			t.Errorf("home directory %q: opened %t with the output %q, expected %t", homeName, actual, output, expected)
		}
	}
}
