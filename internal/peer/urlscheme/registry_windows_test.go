package urlscheme

import (
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

func TestALinkCannotAddAFlag(t *testing.T) {
	if os.Getenv("WINEPREFIX") == "" {
		t.Skip("it would replace the user's registration")
	}
	command := []string{`C:\Users\Ann Lee\Start Pollen.exe`, "open", `--profile=C:\Users\Ann Lee\pollen`}
	if err := Register(t.Context(), command); err != nil {
		t.Fatal(err)
	}
	key, err := registry.OpenKey(registry.CURRENT_USER, commandKeyPath, registry.QUERY_VALUE)
	if err != nil {
		t.Fatal(err)
	}
	defer key.Close()
	template, _, _ := key.GetStringValue("")
	actual, err := windows.DecomposeCommandLine(strings.Replace(template, "%1", `pollen:a" "--proxy=b`, 1))
	if expected := append(command, "--", "pollen:a", "--proxy=b"); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("actual %q, %v, expected %q", actual, err, expected)
	}
}
