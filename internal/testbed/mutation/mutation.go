// Package mutation shows that Pollen's checks can fail.
//
// Each entry of mutations.toml breaks one promise or disables one check, and names
// the lab run or the Go test that must notice. The change is compiled through an
// overlay, so the source tree is never written. To run all of them, as root on Linux:
//
//	go test ./internal/testbed/mutation -v -mutate
package mutation

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"
)

//go:embed mutations.toml
var mutationsFile []byte

// Mutation is one deliberate defect. It has either a Scenario or a Test.
type Mutation struct {
	Edits []Edit
	// Scenario names a file in testdata, and Overrides are values of its --set flag.
	Scenario  string
	Overrides []string
	// Violation is a regular expression that the run and the audit of its records must print.
	Violation string
	// Test is the name of a test in Package that must fail, and print Violation if that is set.
	Package, Test string
}

// Edit replaces the only occurrence of Old in File, which is relative to the module's root.
type Edit struct{ File, Old, New string }

// LoadMutations returns the mutations by name.
func LoadMutations() (mutations map[string]Mutation, err error) {
	err = toml.NewDecoder(bytes.NewReader(mutationsFile)).DisallowUnknownFields().Decode(&mutations)
	return mutations, err
}

// WriteOverlay writes the edited files to directory, and returns the value for
// the -overlay flag of a go command that runs in moduleRoot.
func (m Mutation) WriteOverlay(moduleRoot, directory string) (string, error) {
	replacements := map[string]string{}
	for index, edit := range m.Edits {
		source, err := os.ReadFile(cmp.Or(replacements[edit.File], filepath.Join(moduleRoot, edit.File)))
		if err != nil {
			return "", err
		}
		if count := bytes.Count(source, []byte(edit.Old)); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times, expected once; update internal/testbed/mutation/mutations.toml", edit.File, edit.Old, count)
		}
		replacements[edit.File] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		if err := os.WriteFile(replacements[edit.File], bytes.Replace(source, []byte(edit.Old), []byte(edit.New), 1), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "overlay.json")
	return path, os.WriteFile(path, encoded, 0o600)
}
