package internal

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var (
	memberDirectories    = []string{"peer", "live/viewer", "live/policy", "transport", "protocol", "platform"}
	forbiddenDirectories = []string{"origin", "coordinator", "operator", "server", "testbed"}
)

// A rule that a member shares with a server belongs in protocol.
func TestMemberCodeImportsNoServerPackage(t *testing.T) {
	for _, directory := range memberDirectories {
		err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(filepath.Dir(path), "test") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
			if err != nil {
				return err
			}
			for _, spec := range file.Imports {
				name, isInternal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "pollen/internal/")
				if imported, _, _ := strings.Cut(name, "/"); isInternal && slices.Contains(forbiddenDirectories, imported) {
					t.Errorf("%s imports %s, expected no package under %q", path, name, forbiddenDirectories)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
