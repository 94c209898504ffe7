package desktop

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/autostart"
	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/wait"
)

type fakePower struct {
	requestCount atomic.Int32
	isOnBattery  atomic.Bool
}

func (f *fakePower) IsOnBattery() bool { return f.isOnBattery.Load() }

func (f *fakePower) PreventSleep(string) (func(), error) {
	f.requestCount.Add(1)
	return func() { f.requestCount.Add(-1) }, nil
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// unpackProgram creates an executable at relativePath whose content is its version.
func unpackProgram(t *testing.T, profileDirectory, relativePath string, version buildversion.Version) Program {
	executable := filepath.Join(t.TempDir(), relativePath)
	requireNoError(t, os.MkdirAll(filepath.Dir(executable), 0o755))
	requireNoError(t, os.WriteFile(executable, []byte(version), 0o755))
	return Program{ProfileDirectory: profileDirectory, Version: version, Executable: executable, LoginArguments: []string{"start"}}
}

// runFor runs program for duration on a fake clock, and calls check before stopping it.
func runFor(t *testing.T, program Program, activity Activity, duration time.Duration, check func()) {
	synctest.Test(t, func(t *testing.T) {
		defer wait.StartTask(t.Context(), func(ctx context.Context) {
			program.Run(ctx, func() Activity { return activity }, slog.New(slog.DiscardHandler))
		})()
		time.Sleep(duration)
		synctest.Wait()
		check()
	})
}

func TestComputerStaysAwakeOnlyForWork(t *testing.T) {
	for name, test := range map[string]struct {
		activity                 Activity
		isOnBattery, allowsSleep bool
		expected                 int32
	}{
		"idle":                {},
		"download":            {activity: Activity{IsDownloading: true}, expected: 1},
		"download on battery": {activity: Activity{IsDownloading: true}, isOnBattery: true},
		"stream on battery":   {activity: Activity{IsWatching: true}, isOnBattery: true, expected: 1},
		"switched off":        {activity: Activity{IsDownloading: true, IsWatching: true}, allowsSleep: true},
		"release ended":       {activity: Activity{IsDownloading: true, HasReleaseEnded: true}},
	} {
		power := new(fakePower)
		program := Program{ProfileDirectory: t.TempDir(), Power: power}
		runFor(t, program, test.activity, time.Hour, func() {
			power.isOnBattery.Store(test.isOnBattery)
			requireNoError(t, program.SetKeepAwake(!test.allowsSleep))
			time.Sleep(renewalInterval + pollInterval)
			synctest.Wait()
			if actual := power.requestCount.Load(); actual != test.expected {
				t.Errorf("%s: actual %d requests, expected %d", name, actual, test.expected)
			}
		})
		if actual := power.requestCount.Load(); actual != 0 {
			t.Errorf("%s: %d requests outlived Run", name, actual)
		}
	}
}

func TestLoginStartsTheNewestBuildFromAStableLocation(t *testing.T) {
	for _, relativePath := range []string{"pollen", "Pollen.app/Contents/MacOS/pollen"} {
		configDirectory, profile := t.TempDir(), t.TempDir()
		t.Setenv("XDG_CONFIG_HOME", configDirectory)
		requireNoError(t, autostart.Enable([]string{"/downloads/pollen-0.9/pollen", "start", "--profile=" + profile, "--listen="}))
		for _, version := range []buildversion.Version{"1.0", "1.2", "1.1"} {
			program := unpackProgram(t, profile, relativePath, version)
			runFor(t, program, Activity{}, pollInterval, func() {})
			requireNoError(t, os.Remove(program.Executable))
		}
		installed := filepath.Join(profile, programDirectoryName, relativePath)
		entry, _ := os.ReadFile(filepath.Join(configDirectory, "autostart", "pollen.desktop"))
		if actual, err := os.ReadFile(installed); string(actual) != "1.2" || !strings.Contains(string(entry), `Exec="`+installed+`"`) {
			t.Errorf("actual build %q, %v, and entry %q, expected build 1.2 at %s", actual, err, entry, installed)
		}
	}
}

func TestEndOfTheReleaseRemovesOnlyItsOwnLoginItem(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	other := unpackProgram(t, t.TempDir(), "pollen", "1.0")
	registered := unpackProgram(t, other.ProfileDirectory+"/main", "pollen", "1.0")
	requireNoError(t, registered.SetStartAtLogin(true))
	for index, program := range []Program{other, registered} {
		runFor(t, program, Activity{HasReleaseEnded: true}, pollInterval, func() {})
		if actual, expected := autostart.IsEnabled(), index == 0; actual != expected {
			t.Errorf("after the end in %s: actual enabled %v, expected %v", program.ProfileDirectory, actual, expected)
		}
	}
}

func TestLoginCopyIsReplacedOnlyAfterTheProbation(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	profile := t.TempDir()
	requireNoError(t, unpackProgram(t, profile, "pollen", "1.0").SetStartAtLogin(true))
	var hasPassed atomic.Bool
	program := unpackProgram(t, profile, "pollen", "1.1")
	program.IsOnProbation = func() bool { return !hasPassed.Load() }
	runFor(t, program, Activity{}, time.Minute, func() {
		for _, expected := range []string{"1.0", "1.1"} {
			if actual, err := os.ReadFile(filepath.Join(profile, programDirectoryName, "pollen")); string(actual) != expected {
				t.Errorf("passed %t: actual build %q (error %v), expected %s", hasPassed.Load(), actual, err, expected)
			}
			hasPassed.Store(true)
			time.Sleep(pollInterval)
			synctest.Wait()
		}
	})
}
