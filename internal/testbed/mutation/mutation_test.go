package mutation

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

const moduleRoot = "../../.."

var runsMutations = flag.Bool("mutate", false, "build and run every mutation; needs root on Linux")

func loadMutations(t *testing.T) map[string]Mutation {
	t.Helper()
	mutations, err := LoadMutations()
	if err != nil {
		t.Fatal(err)
	}
	return mutations
}

func TestEveryMutationAppliesToTheSource(t *testing.T) {
	for name, mutation := range loadMutations(t) {
		if _, err := mutation.WriteOverlay(moduleRoot, t.TempDir()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if len(mutation.Edits) == 0 || mutation.Violation+mutation.Test == "" {
			t.Errorf("%s: expected edits, and a violation or a test", name)
		}
		if mutation.Test != "" && !isTestDeclared(mutation) {
			t.Errorf("%s: %s has no %s", name, mutation.Package, mutation.Test)
		}
	}
}

func isTestDeclared(mutation Mutation) bool {
	paths, _ := filepath.Glob(filepath.Join(moduleRoot, mutation.Package, "*_test.go"))
	return slices.ContainsFunc(paths, func(path string) bool {
		source, err := os.ReadFile(path)
		return err == nil && bytes.Contains(source, []byte("func "+mutation.Test+"("))
	})
}

func TestMutationIsDetected(t *testing.T) {
	runInParallel(t, loadMutations(t), func(t *testing.T, mutation Mutation, verdict verdict) {
		t.Helper()
		pattern := mutation.Violation
		if pattern == "" {
			pattern = "--- FAIL: " + mutation.Test + " "
		}
		match := regexp.MustCompile(".*(" + pattern + ").*").Find(verdict.output)
		if verdict.err == nil || match == nil {
			t.Fatalf("%s: actual error %v, expected a failure with %q\n%s", verdict.checker, verdict.err, pattern, verdict.output)
		}
		t.Logf("%s: %s", verdict.checker, bytes.TrimSpace(match))
	})
}

// TestUnmutatedBuildPasses shows that each failure is caused by its mutation.
func TestUnmutatedBuildPasses(t *testing.T) {
	controls := map[string]Mutation{}
	for _, mutation := range loadMutations(t) {
		mutation.Edits = nil
		controls[fmt.Sprint(mutation.Test, mutation.Scenario, mutation.Overrides)] = mutation
	}
	runInParallel(t, controls, func(t *testing.T, _ Mutation, verdict verdict) {
		t.Helper()
		if verdict.err != nil {
			t.Errorf("%s: %v\n%s", verdict.checker, verdict.err, verdict.output)
		}
	})
}

// verdict is the result of one command that is expected to detect a mutation.
type verdict struct {
	checker string
	output  []byte
	err     error
}

func runInParallel(t *testing.T, mutations map[string]Mutation, checkVerdict func(*testing.T, Mutation, verdict)) {
	t.Helper()
	if !*runsMutations {
		t.Skip("needs -mutate")
	}
	t.Parallel()
	for name, mutation := range mutations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, verdict := range runCheckers(t, mutation) {
				checkVerdict(t, mutation, verdict)
			}
		})
	}
}

func runCheckers(t *testing.T, mutation Mutation) []verdict {
	t.Helper()
	directory := t.TempDir()
	overlay, err := mutation.WriteOverlay(moduleRoot, directory)
	if err != nil {
		t.Fatal(err)
	}
	if mutation.Test != "" {
		return []verdict{runCommand(t, "go", "test", "-tags=long", "-overlay", overlay, "-vet=off", "-count=1", "-failfast", "-run=^"+mutation.Test+"$", "./"+mutation.Package)}
	}
	// The lab and its misbehaving members are built without the mutation.
	for _, arguments := range [][]string{{"-overlay", overlay, "./cmd/pollen"}, {"./cmd/pollen-lab"}} {
		if build := runCommand(t, "go", append([]string{"build", "-o", directory}, arguments...)...); build.err != nil {
			t.Fatalf("go build: %v\n%s", build.err, build.output)
		}
	}
	lab, records := filepath.Join(directory, "pollen-lab"), filepath.Join(directory, "records")
	arguments := []string{"run", "internal/testbed/mutation/testdata/" + mutation.Scenario + ".toml", "--records", records}
	for _, override := range mutation.Overrides {
		arguments = append(arguments, "--set", override)
	}
	return []verdict{runCommand(t, lab, arguments...), runCommand(t, lab, "audit", records)}
}

func runCommand(t *testing.T, program string, arguments ...string) verdict {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = moduleRoot
	output, err := command.CombinedOutput()
	return verdict{filepath.Base(program) + " " + arguments[0], output, err}
}
