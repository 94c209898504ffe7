package peer

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFirstStartWithoutAnInvitationCreatesNothing(t *testing.T) {
	outputDirectory := filepath.Join(t.TempDir(), "mistyped")
	if _, err := New(Config{OutputDirectory: outputDirectory}); err == nil || !strings.Contains(err.Error(), "needs an invitation") {
		t.Errorf("New = %v, expected a request for an invitation", err)
	}
	if _, err := os.Lstat(outputDirectory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Lstat(%s) = %v, expected fs.ErrNotExist", outputDirectory, err)
	}
}
