// Package operatortest runs an operator's commands for the tests of the packages below operator.
package operatortest

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/catalog"
)

func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func AssertErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("actual error %v, expected it to contain %s", err, expected)
	}
}

func InitDirectory(t testing.TB) *operator.Directory {
	t.Helper()
	directory, err := operator.Init(filepath.Join(t.TempDir(), "festival"), operator.InitOptions{})
	RequireNoError(t, err)
	return directory
}

func WriteTemporaryFile(t testing.TB, name, content string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), name)
	RequireNoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

func TryInvite(t *testing.T, directory *operator.Directory, text string) error {
	list, err := roster.LoadMemberList(WriteTemporaryFile(t, "members.csv", text), "")
	if err == nil {
		_, err = roster.InviteList(directory, list, false, io.Discard)
	}
	return err
}

// RecoverCopy returns a recovered backup of original, on a machine whose clock is ahead by clockOffset. The servers have known.
func RecoverCopy(t *testing.T, original *operator.Directory, clockOffset time.Duration, known ...*catalog.Catalog) *operator.Directory {
	t.Helper()
	recovered, now := CopyDirectory(t, original), time.Now().Add(clockOffset)
	for _, held := range known {
		recovered.Catalogs.Add(held)
	}
	RequireNoError(t, RecoverAt(recovered, now))
	RequireNoError(t, original.ConfirmMove()) // It stands for another machine, whose markers the recovery would not have taken.
	return recovered
}

// DistantTime is a release time that no test reaches.
var DistantTime = time.Unix(4_000_000_000, 0)

func CopyDirectory(t *testing.T, original *operator.Directory) *operator.Directory {
	t.Helper()
	path := t.TempDir()
	RequireNoError(t, os.CopyFS(path, os.DirFS(original.Path)))
	copied, err := operator.Open(path)
	RequireNoError(t, err)
	return copied
}
