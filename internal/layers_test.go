package internal

import (
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

// layer has the packages at or below its directories, which are relative to internal/. The longest directory decides.
type layer struct {
	name        string
	directories []string
}

// layers is ascending. A package imports only its own layer and lower ones. docs/design/architecture.md has the same table.
var layers = []layer{
	{"platform", []string{"platform"}},
	{"protocol", []string{"protocol"}},
	{"transport", []string{"transport"}},
	{"exchange", []string{"exchange", "live"}},
	{"member", []string{"peer", "live/viewer", "migrations"}},
	{"roles", []string{"origin", "coordinator", "live/broadcast", "migrations/serverfiles"}},
	{"operator", []string{"operator", "scenario", "migrations/operatorfiles"}},
	{"server", []string{"server"}},
	{"testbed", []string{"testbed"}},
}

// findLayer returns an index in layers, or -1. A package of test helpers, whose name ends in "test", is in the top layer.
func findLayer(packagePath string) int {
	if strings.HasSuffix(packagePath, "test") {
		return len(layers) - 1
	}
	for directory := packagePath; directory != "."; directory = path.Dir(directory) {
		if index := slices.IndexFunc(layers, func(l layer) bool { return slices.Contains(l.directories, directory) }); index >= 0 {
			return index
		}
	}
	return -1
}

// listViolations parses the files of every platform and build tag. It skips test files, which may connect any packages.
func listViolations(t *testing.T, root fs.FS) []string {
	t.Helper()
	violations := map[string]bool{}
	err := fs.WalkDir(root, ".", func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(filePath) != ".go" || strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		importer := findLayer(path.Dir(filePath))
		if importer < 0 {
			violations[path.Dir(filePath)+" belongs to no layer"] = true
			return nil
		}
		source, err := fs.ReadFile(root, filePath)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), filePath, source, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			name, isInternal := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "pollen/internal/")
			if imported := findLayer(name); isInternal && imported > importer {
				violations[filePath+" ("+layers[importer].name+") imports "+name+" ("+layers[imported].name+")"] = true
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return slices.Sorted(maps.Keys(violations))
}

func TestNoPackageImportsAHigherLayer(t *testing.T) {
	for _, violation := range listViolations(t, os.DirFS(".")) {
		t.Errorf("%s; see the variable layers in internal/layers_test.go", violation)
	}
}

func TestLayerViolationsAreFound(t *testing.T) {
	newFile := func(imported string) *fstest.MapFile {
		return &fstest.MapFile{Data: []byte(`package p; import "pollen/internal/` + imported + `"`)}
	}
	actual := listViolations(t, fstest.MapFS{
		"live/a.go": newFile("live/viewer"), "peer/a_windows.go": newFile("origin/budget"), "peer/b.go": newFile("platform/disk/disktest"),
		"peer/c.go": newFile("protocol/wire"), "peer/c_test.go": newFile("server"), "unknown/a.go": newFile("platform/disk"),
	})
	expected := []string{
		"live/a.go (exchange) imports live/viewer (member)", "peer/a_windows.go (member) imports origin/budget (roles)",
		"peer/b.go (member) imports platform/disk/disktest (testbed)", "unknown belongs to no layer",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("actual %q, expected %q", actual, expected)
	}
}
