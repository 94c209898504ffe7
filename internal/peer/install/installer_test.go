package install

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/release"
)

const testPlatform = "test-amd64"

var (
	signingKey      = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	releaseKey      = signingKey.Public().(ed25519.PublicKey)
	fakeProgramPath = filepath.FromSlash("/bin/pollen")
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fakeComputer runs no process. A program is a file with a version, a behaviour and padding.
type fakeComputer struct {
	*disktest.FS
	t                    *testing.T
	locksRunningProgram  bool
	isPlaying, isOffline atomic.Bool
	// isRetryDelayed hides a coordinator until RetryRegistration.
	isRetryDelayed atomic.Bool
	isCeremonyNear atomic.Bool
	// beforeTrial, unless nil, may fail a trial of any build.
	beforeTrial   func(context.Context) error
	triedVersions []buildversion.Version
}

func formatFakeProgram(version buildversion.Version, behavior string) []byte {
	return fmt.Appendf(nil, "%s %s %s", version, behavior, strings.Repeat("x", 70_000))
}

func newFakeComputer(t *testing.T, locksRunningProgram bool) *fakeComputer {
	c := &fakeComputer{FS: disktest.New(), t: t, locksRunningProgram: locksRunningProgram}
	requireNoError(t, disk.MakeDirectories(c, filepath.Dir(fakeProgramPath), 0o755))
	requireNoError(t, disk.ReplaceFile(c, fakeProgramPath, formatFakeProgram("1.0.0", "works"), 0o755))
	if locksRunningProgram {
		c.OpenElsewhere(fakeProgramPath, false)
	}
	return c
}

func (c *fakeComputer) readProgram(path string) (version buildversion.Version, behavior string, err error) {
	content, err := disk.ReadFile(c, path, 1<<20)
	if _, _ = fmt.Sscan(string(content), &version, &behavior); err == nil && !bytes.Equal(content, formatFakeProgram(version, behavior)) {
		err = fmt.Errorf("%s is damaged", path)
	}
	return version, behavior, err
}

// startProgram returns the installer of what the program's path starts, which must be a build that works.
func (c *fakeComputer) startProgram() *Installer {
	c.t.Helper()
	version, _, err := c.readProgram(fakeProgramPath)
	requireNoError(c.t, err)
	running := findSideBySideBuild(c, fakeProgramPath, program{fakeProgramPath, version})
	if _, behavior, err := c.readProgram(running.path); err != nil || behavior != "works" {
		c.t.Fatalf("%s: actual behaviour %q and error %v, expected a build that works", running.path, behavior, err)
	}
	const runningPath = "running"
	return newInstaller(Config{
		Program: release.Program{Key: releaseKey, Version: running.version, Platform: testPlatform}, ProfileDirectory: "/profile", Logger: slog.New(slog.DiscardHandler),
	}, machine{
		fileSystem: c, programPath: fakeProgramPath, runningPath: runningPath, locksRunningProgram: c.locksRunningProgram,
		checkOwner: func(string) error { return nil },
		queryVersion: func(_ context.Context, path string) (buildversion.Version, error) {
			version, _, err := c.readProgram(path)
			return version, err
		},
		runTrial: func(ctx context.Context, path string, expected buildversion.Version) error {
			c.triedVersions = append(c.triedVersions, expected)
			if c.beforeTrial != nil {
				if err := c.beforeTrial(ctx); err != nil {
					return err
				}
			}
			if path == runningPath {
				path = fakeProgramPath // Its read fails after a crash, like every other call.
			}
			_, behavior, err := c.readProgram(path)
			if err == nil && behavior != "works" {
				err = errors.New(behavior)
			}
			return err
		},
	})
}

func stageProgram(installer *Installer, version buildversion.Version, content []byte) error {
	build, err := release.Sign(signingKey, version, installer.config.Program.Platform, content)
	if err != nil {
		return err
	}
	return installer.Stage(context.Background(), build, bytes.NewReader(content))
}

func (c *fakeComputer) stageBuild(installer *Installer, version buildversion.Version, behavior string) {
	c.t.Helper()
	requireNoError(c.t, stageProgram(installer, version, formatFakeProgram(version, behavior)))
}

// superviseFor returns nil if the member was not stopped within duration.
func (c *fakeComputer) superviseFor(installer *Installer, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	return installer.Supervise(ctx, c, func(ctx context.Context) error {
		for wait.Sleep(ctx, time.Second) {
			if c.HasCoordinator() && installer.Facts().NeedsPermit {
				installer.RenewPermit()
			}
		}
		return nil
	})
}

func (c *fakeComputer) HasPlayer() bool { return c.isPlaying.Load() }

func (c *fakeComputer) HasAudience() bool { return c.HasPlayer() || c.isCeremonyNear.Load() }

func (c *fakeComputer) HasCoordinator() bool { return !c.isOffline.Load() && !c.isRetryDelayed.Load() }

func (c *fakeComputer) RetryRegistration() { c.isRetryDelayed.Store(false) }

func (c *fakeComputer) expectOutcome(installer *Installer, expected error, expectedVersion buildversion.Version) {
	c.t.Helper()
	if actual := c.superviseFor(installer, time.Minute); !errors.Is(actual, expected) {
		c.t.Fatalf("Supervise: actual %v, expected %v", actual, expected)
	}
	if actual := c.startProgram().Status().Version; actual != expectedVersion {
		c.t.Fatalf("the next start runs %s, expected %s", actual, expectedVersion)
	}
}

func (c *fakeComputer) expectDescription(installer *Installer, expected string) {
	c.t.Helper()
	if actual := installer.Status().Description; !strings.Contains(actual, expected) {
		c.t.Fatalf("description: actual %q, expected %q", actual, expected)
	}
}

func runOnBothSystems(t *testing.T, test func(t *testing.T, computer *fakeComputer)) {
	t.Parallel()
	for name, locksRunningProgram := range map[string]bool{"unix": false, "windows": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, newFakeComputer(t, locksRunningProgram)) })
		})
	}
}

func TestCrashAtEachWriteLeavesAProgramThatRuns(t *testing.T) {
	const seedCount = 8 // The first is a kill, and the second loses everything that was not synced.
	runOnBothSystems(t, func(t *testing.T, template *fakeComputer) {
		for _, behavior := range []string{"works", "panics"} {
			for writeNumber, hasCrashed := 1, true; hasCrashed; writeNumber++ {
				for seed := range uint64(seedCount) {
					hasCrashed = checkCrash(newFakeComputer(t, template.locksRunningProgram), behavior, writeNumber, seed)
				}
			}
		}
	})
}

func checkCrash(c *fakeComputer, behavior string, writeNumber int, seed uint64) (hasCrashed bool) {
	defer func() {
		if c.t.Failed() {
			c.t.Logf("behaviour %s, write %d, seed %d", behavior, writeNumber, seed)
		}
	}()
	c.OnCrash = func() { hasCrashed = true }
	installer := c.startProgram()
	c.CrashAt(writeNumber)
	_ = stageProgram(installer, "2.0.0", formatFakeProgram("2.0.0", behavior))
	hasRestarted := errors.Is(c.superviseFor(installer, time.Minute), ErrRestart)
	switch seed {
	case 0:
		c.Restart()
	case 1:
		c.LosePower(nil)
	default:
		c.LosePower(rand.New(rand.NewPCG(seed, uint64(writeNumber))))
	}
	installer = c.startProgram()
	if hasRestarted && installer.Status().Version != "2.0.0" {
		c.t.Fatal("the old build is back after the new one has run")
	}
	if !hasCrashed && behavior != "works" && installer.Facts().FailedVersion != "2.0.0" {
		c.t.Fatal("the failure was not durable")
	}
	// The next start completes the update, or the rejection.
	_ = stageProgram(installer, "2.0.0", formatFakeProgram("2.0.0", behavior))
	_ = c.superviseFor(installer, time.Minute)
	installer = c.startProgram()
	if facts, version := installer.Facts(), installer.Status().Version; (version == "2.0.0") != (behavior == "works") || (facts.FailedVersion == "") != (behavior == "works") {
		c.t.Fatalf("after the next start: version %s, facts %+v", version, facts)
	}
	return hasCrashed
}

func TestStartMakesAnEarlierRenameDurable(t *testing.T) {
	c := newFakeComputer(t, false)
	installer := c.startProgram()
	c.stageBuild(installer, "2.0.0", "works")
	_, err := installer.acceptStagedFile("2.0.0")
	requireNoError(t, err)
	c.Restart()
	c.startProgram()
	c.LosePower(nil)
	if actual := c.startProgram().Status().Version; actual != "2.0.0" {
		t.Errorf("actual version %s after 2.0.0 has run", actual)
	}
}

func TestFailedBuildIsNeverTriedAgainButALaterOneIs(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		installer := c.startProgram()
		c.stageBuild(installer, "2.0.0", "panics")
		c.expectOutcome(installer, ErrResume, "1.0.0")
		installer = c.startProgram()
		if actual, expected := installer.Facts(), (release.InstallFacts{IsEnabled: true, FailedVersion: "2.0.0", FailureCause: "panics"}); actual != expected {
			t.Errorf("facts: actual %+v, expected %+v", actual, expected)
		}
		c.expectDescription(installer, "2.0.0 did not start on this computer (panics)")
		if stageProgram(installer, "2.0.0", formatFakeProgram("2.0.0", "works")) == nil {
			t.Error("the failed version was staged again")
		}
		c.stageBuild(installer, "2.0.1", "works")
		c.expectOutcome(installer, ErrRestart, "2.0.1")
		c.expectDescription(c.startProgram(), "automatic updates are on")
	})
}

func TestFaultOfTheComputerIsNoFailureOfTheBuild(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		installer := c.startProgram()
		c.stageBuild(installer, "2.0.0", "works")
		c.beforeTrial = func(context.Context) error { return errors.New("out of memory") }
		c.expectOutcome(installer, ErrResume, "1.0.0")
		c.expectDescription(installer, "postponed: neither version 2.0.0 nor this one")
		c.beforeTrial = nil
		c.expectOutcome(installer, nil, "1.0.0")
		time.Sleep(retryDelay)
		c.expectOutcome(installer, ErrRestart, "2.0.0")
	})
}

func TestStageRefusesAnythingButANewerSignedBuild(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		installer, content := c.startProgram(), formatFakeProgram("2.0.0", "works")
		otherKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
		for name, test := range map[string]struct {
			key      ed25519.PrivateKey
			version  buildversion.Version
			platform string
			content  []byte
		}{
			"forged signature": {otherKey, "2.0.0", testPlatform, content},
			"older version":    {signingKey, "0.9.0", testPlatform, content},
			"other platform":   {signingKey, "2.0.0", "other-arm", content},
			"other contents":   {signingKey, "2.0.0", testPlatform, formatFakeProgram("2.0.0", "other")},
			"longer contents":  {signingKey, "2.0.0", testPlatform, append(bytes.Clone(content), 0)},
		} {
			build, err := release.Sign(test.key, test.version, test.platform, content)
			requireNoError(t, err)
			if installer.Stage(t.Context(), build, bytes.NewReader(test.content)) == nil {
				t.Errorf("%s: the build was staged", name)
			}
			c.expectOutcome(installer, nil, "1.0.0")
		}
	})
}

func TestChangedStagedFileIsNotRun(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		installer := c.startProgram()
		c.stageBuild(installer, "2.0.0", "works")
		requireNoError(t, disk.ReplaceFile(c, installer.getStagedPath(), formatFakeProgram("2.0.1", "works"), 0o755))
		c.expectOutcome(installer, nil, "1.0.0")
		if actual := installer.Facts(); actual != (release.InstallFacts{IsEnabled: true}) || len(c.triedVersions) > 0 {
			t.Errorf("actual facts %+v and trials %v, expected a request for the build and no trial", actual, c.triedVersions)
		}
	})
}

func TestFullDiskPostponesAnUpdateAndKeepsAFailure(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		installer := c.startProgram()
		c.SetFull(true)
		if err := stageProgram(installer, "2.0.0", formatFakeProgram("2.0.0", "panics")); !disk.IsFull(err) {
			t.Fatalf("actual %v, expected a full disk", err)
		}
		if _, err := c.Lstat(installer.getStagedPath()); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("a partial file remains: %v", err)
		}
		c.SetFull(false)
		c.stageBuild(installer, "2.0.0", "panics")
		c.SetFull(true)
		c.expectOutcome(installer, ErrResume, "1.0.0")
		c.expectOutcome(installer, nil, "1.0.0")
		c.expectDescription(installer, "did not start")
		c.SetFull(false)
		c.stageBuild(installer, "3.0.0", "works")
		c.SetFull(true)
		c.expectOutcome(installer, ErrRestart, "3.0.0")
	})
}

func TestPlaybackDefersAndEndsATrial(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		installer := c.startProgram()
		c.stageBuild(installer, "2.0.0", "works")
		c.isPlaying.Store(true)
		c.expectOutcome(installer, nil, "1.0.0")
		c.expectDescription(installer, "2.0.0 starts once nothing is playing")
		c.isPlaying.Store(false)
		c.expectOutcome(installer, nil, "1.0.0") // A player is still fetching the end of the stream.
		time.Sleep(quietPeriod)
		c.beforeTrial = func(ctx context.Context) error { c.isPlaying.Store(true); <-ctx.Done(); return ctx.Err() }
		c.expectOutcome(installer, ErrResume, "1.0.0")
		c.beforeTrial = nil
		c.isPlaying.Store(false)
		c.expectOutcome(installer, ErrRestart, "2.0.0")
	})
}

func TestTurningOffOrDiscardingStopsAnUpdate(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		installer, commandLine := c.startProgram(), c.startProgram()
		c.stageBuild(installer, "2.0.0", "works")
		requireNoError(t, installer.Discard())
		c.expectOutcome(installer, nil, "1.0.0")
		c.stageBuild(installer, "2.0.0", "works")
		c.beforeTrial = func(context.Context) error { return commandLine.SetEnabled(false) }
		c.expectOutcome(installer, ErrResume, "1.0.0")
		c.beforeTrial = nil
		c.expectOutcome(installer, nil, "1.0.0")
		if installer.Facts().IsEnabled || stageProgram(installer, "3.0.0", formatFakeProgram("3.0.0", "works")) == nil {
			t.Error("updates are still enabled")
		}
		requireNoError(t, commandLine.SetEnabled(true))
		c.expectOutcome(installer, ErrRestart, "2.0.0")
	})
}

func TestMembersThatShareAProgram(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		first, second, third := c.startProgram(), c.startProgram(), c.startProgram()
		c.stageBuild(first, "2.0.0", "panics")
		c.stageBuild(second, "2.0.0", "panics")
		c.expectOutcome(first, ErrResume, "1.0.0")
		c.expectOutcome(second, nil, "1.0.0")
		c.stageBuild(first, "4.0.0", "works")
		c.expectOutcome(first, ErrRestart, "4.0.0")
		c.stageBuild(second, "3.0.0", "works") // It must not replace the newer one.
		c.expectOutcome(second, ErrRestart, "4.0.0")
		c.expectOutcome(third, ErrRestart, "4.0.0")
		if actual, expected := fmt.Sprint(c.triedVersions), "[2.0.0 1.0.0 4.0.0 4.0.0 4.0.0]"; actual != expected {
			t.Errorf("trials: actual %s, expected %s", actual, expected)
		}
	})
}

func TestStageWaitsForTheTrialOfAnotherMember(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		first, second := c.startProgram(), c.startProgram()
		c.stageBuild(first, "2.0.0", "panics")
		c.beforeTrial = func(context.Context) error { time.Sleep(5 * time.Second); return nil }
		result := make(chan error)
		go func() { result <- c.superviseFor(first, time.Minute) }()
		time.Sleep(defaultPollInterval + time.Second)
		err := stageProgram(second, "2.0.0", formatFakeProgram("2.0.0", "panics"))
		if actual := <-result; !errors.Is(actual, ErrResume) {
			t.Errorf("Supervise: actual %v, expected %v", actual, ErrResume)
		}
		if actual := second.Facts(); err != nil || actual.FailedVersion != "2.0.0" || actual.StagedVersion != "" {
			t.Errorf("actual error %v and facts %+v, expected only the other member's failure", err, actual)
		}
	})
}

type readOnlyFileSystem struct{ disk.FS }

func (readOnlyFileSystem) MakeDirectory(string, fs.FileMode) error { return fs.ErrPermission }

func TestInstallationsThatOnlyShowANotice(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		for expected, change := range map[Mode]func(*Installer){
			ModePackaged:    func(i *Installer) { i.config.Packager = "debian" },
			ModeUnsupported: func(i *Installer) { i.config.Program.Key = nil },
			ModeUnwritable:  func(i *Installer) { i.fileSystem = readOnlyFileSystem{c} },
		} {
			template := c.startProgram()
			change(template)
			installer := newInstaller(template.config, template.machine)
			if actual := installer.Status().Mode; actual != expected || installer.Facts().IsEnabled {
				t.Errorf("actual mode %s and facts %+v, expected %s and no updates", actual, installer.Facts(), expected)
			}
			if stageProgram(installer, "2.0.0", formatFakeProgram("2.0.0", "works")) == nil || installer.SetEnabled(true) == nil {
				t.Errorf("%s: a build was staged, or updates were turned on", expected)
			}
			c.expectOutcome(installer, nil, "1.0.0")
		}
	})
}

func TestSanitizeCause(t *testing.T) {
	for input, expected := range map[string]string{" a\n\x1b[31mb\xff ": "a  [31mb\ufffd", strings.Repeat("é", 300): strings.Repeat("é", maxCauseLength)} {
		if actual := sanitizeCause(input); actual != expected {
			t.Errorf("sanitizeCause(%q) = %q, expected %q", input, actual, expected)
		}
	}
}
