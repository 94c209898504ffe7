package server

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/operator/config"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/testbed/freeport"
)

func TestOriginThatIsNotListedDoesNotStart(t *testing.T) {
	f := newFixture(t, 1)
	replaced, stop := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(replaced, testBudget)
	stop()
	f.applyOrigins(newOrigin(f.second, 1))
	for name, config := range map[string]OriginConfig{f.first: {}, "typo": {Name: "typo", Index: NoIndex}} {
		if _, err := f.openProcess(f.directory.Path, config); !errors.Is(err, errNotListed) || !strings.Contains(err.Error(), name) || !strings.Contains(err.Error(), f.second) {
			t.Errorf("%+v: actual %v, expected that %s %v, with the entries", config, err, name, errNotListed)
		}
	}
}

func TestSecondProcessOfAMovedNameWaitsForTheFirst(t *testing.T) {
	f := newFixture(t, 1)
	path := f.copyDirectory()
	replaced, stop := f.startOrigin(f.directory.Path, OriginConfig{ListenAddress: f.first})
	f.waitForRate(replaced, testBudget)
	f.applyOrigins(newNamedOrigin(f.first, f.second, 0.5))
	f.waitForRate(replaced, testBudget/2)
	f.checkError(os.RemoveAll(filepath.Join(path, "log")))
	f.checkError(os.CopyFS(filepath.Join(path, "log"), os.DirFS(filepath.Join(f.directory.Path, "log"))))
	replacement, _ := f.startOrigin(path, OriginConfig{})
	if err := replacement.CheckReady(); !errors.Is(err, errNoShare) {
		t.Errorf("actual %v, expected %v", err, errNoShare)
	}
	f.checkError(replaced.CheckReady())
	stop()
	f.waitForRate(replacement, testBudget/2)
}

// The replacement's state has a former address, and the listed one still leads to the replaced server.
func TestReplacementWithAFormerAddressKeepsItsOrigin(t *testing.T) {
	f := newFixture(t, 1)
	first, stop := f.startServe()
	f.waitForRate(first, testBudget)
	stop()
	f.applyOrigins(newNamedOrigin(f.first, f.second, 1))
	replacedPath := f.copyDirectory()
	addresses, err := freeport.FindLoopbackAddresses(1)
	f.checkError(err)
	replacement, _ := f.startCoordinator(&OriginConfig{ListenAddress: addresses[0]})
	f.waitForRate(replacement, testBudget)
	running := replacement.origin.Load()
	replaced, _ := f.startOrigin(replacedPath, OriginConfig{})
	f.applyOrigins(newNamedOrigin(f.first, f.second, 0.5))
	replaced.config.Directory.Catalogs.Add(f.directory.Catalog())
	f.waitForRate(replaced, testBudget/2)
	if f.waitForRate(replacement, testBudget/2); replacement.origin.Load() != running {
		t.Error("the replacement has stopped its origin")
	}
}

func TestServeKeepsItsStateThroughNamingAndMoves(t *testing.T) {
	f := newFixture(t, 1)
	f.applyTotal(1e9)
	addresses, err := freeport.FindLoopbackAddresses(1)
	f.checkError(err)
	process, stop := f.startServe()
	f.waitForRate(process, testBudget)
	process.origin.Load().RaiseAssistCount(5000)
	account := process.Status().Egress.Account
	f.directory.Config.Coordinators[0].Name = "main"
	f.applyOrigins(newNamedOrigin("main", f.first, 1))
	waittest.Until(t, "the names are stored", func() bool {
		return process.loadName(process.roles[0].stateDirectory).Name == "main" && process.loadName(process.roles[1].stateDirectory).Name == "main"
	})
	f.directory.Config.Coordinators[0].Address = config.Address(addresses[0])
	f.applyOrigins(newNamedOrigin("main", f.second, 1))
	for range 2 {
		f.waitForRate(process, testBudget)
		f.waitForAnswers(process, 2)
		if actual := process.Status(); actual.Egress.Account != account || actual.Origin.AssistBytes != 5000 || process.computeAssistOffset(f.directory.Catalog()) != 0 || len(actual.Others) != 0 {
			t.Errorf("actual %+v, expected account %s, 5000 bytes of assist and no other server", actual, account)
		}
		stop()
		process, stop = f.startServe()
	}
}

func TestNameAndIndexFindOneStateDirectory(t *testing.T) {
	f := newFixture(t, 0.25, 0.75)
	paths := map[string]string{}
	expectName := func(expected string, config OriginConfig) {
		t.Helper()
		process, stop := f.startOrigin(f.directory.Path, config)
		defer stop()
		waittest.Until(t, "the origin listens", func() bool { return process.origin.Load() != nil })
		name, path := process.Status().OriginName, process.roles[0].stateDirectory
		if former, isKnown := paths[path]; name != expected || isKnown && former != name {
			t.Errorf("%+v: actual %s in the directory of %q, expected %s", config, name, former, expected)
		}
		paths[path] = name
	}
	expectName(f.second, OriginConfig{Name: f.second, Index: NoIndex})
	expectName(f.first, OriginConfig{})
	f.applyOrigins(newOrigin(f.second, 0.75), newOrigin(f.first, 0.25))
	expectName(f.first, OriginConfig{})
	expectName(f.first, OriginConfig{Index: 1})
	expectName(f.second, OriginConfig{})
	expectName(f.first, OriginConfig{Name: f.first, Index: NoIndex})
	if len(paths) != 2 {
		t.Errorf("actual state directories %v, expected 2", paths)
	}
}

// testdata/0.4.0 has the record of an origin that was started with --index 1 as localhost:26902, after 127.0.0.1:26902.
func TestAddressOfVersion0_4BecomesTheName(t *testing.T) {
	f := newFixture(t, 1)
	f.applyOrigins(newNamedOrigin("localhost:26902", f.second, 0.25), newOrigin(f.first, 0.75))
	f.checkError(os.CopyFS(filepath.Join(f.directory.Path, "state", "origin", "1"), os.DirFS(filepath.Join("testdata", "0.4.0"))))
	process, _ := f.startOrigin(f.directory.Path, OriginConfig{Index: 1})
	f.waitForRate(process, testBudget/4)
}
