package dashboard

import (
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
)

func TestNamesAppearOnceTheirKeyIsCopied(t *testing.T) {
	const label = "ada@example.org"
	original, serverPath := operatortest.InitDirectory(t), t.TempDir()
	list, _ := roster.NewAddressList(label, "")
	if _, _, err := roster.RegisterList(original, list, true); err != nil {
		t.Fatal(err)
	}
	copyFiles := func(name string) {
		if err := os.CopyFS(filepath.Join(serverPath, name), os.DirFS(filepath.Join(original.Path, name))); err != nil {
			t.Fatal(err)
		}
	}
	copyFiles("keys")
	copyFiles("log")
	directory, err := operator.Open(serverPath)
	if err != nil {
		t.Fatal(err)
	}
	cache := &peopleCache{directory: directory}
	for _, expected := range []string{"", label} {
		if expected != "" {
			copyFiles(operator.PrivateDirectoryName)
		}
		if people, err := cache.loadPeople(); err != nil || people.persons.getValue(1).label != expected {
			t.Errorf("actual %+v and error %v, expected the label %q", people.persons.getValue(1), err, expected)
		}
	}
}
