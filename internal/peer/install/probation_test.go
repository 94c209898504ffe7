package install

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait/waittest"
)

func TestBuildThatCrashesAfterItsTrialIsRolledBack(t *testing.T) {
	installation := createTestInstallation(t, testPlatform)
	first, second := installation.startMember("first"), installation.startMember("second")
	second.waitForStatus("1.0.0: ")
	first.offerBuild("2.0.0", "online")
	for _, member := range []testProcess{first, second} {
		member.waitForStatus("1.0.0: version 2.0.0 did not start on this computer (exit status 2 after")
	}
	if actual := installation.readVersion(); actual != "1.0.0" {
		t.Errorf("the program's path starts %s, expected 1.0.0", actual)
	}
	first.offerBuild("3.0.0", "works")
	first.waitForStatus("3.0.0: automatic updates are on")
	if runtime.GOOS != "windows" { // Its console signals every process.
		requireNoError(t, first.command.Process.Signal(os.Interrupt))
		if <-first.exited; !first.command.ProcessState.Success() {
			t.Errorf("after a signal to the first process: actual %v, expected an orderly exit", first.command.ProcessState)
		}
	}
}

func TestRollbackByAnotherMemberDuringATrialIsNoFailure(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		first, second := c.startProgram(), c.startProgram()
		first.formerFile = strings.NewReader(string(formatFakeProgram("1.0.0", "works")))
		c.stageBuild(first, "2.0.0", "works")
		c.expectOutcome(first, ErrRestart, "2.0.0")
		c.beforeTrial = func(ctx context.Context) error {
			c.beforeTrial = nil
			_, err := first.rollBack(ctx, first.getState().accepted)
			requireNoError(t, err)
			return errors.New("it exited without confirming version 2.0.0")
		}
		c.expectOutcome(second, ErrResume, "1.0.0")
		if cause, hasFailed := c.startProgram().FindFailure("2.0.0"); hasFailed {
			t.Errorf("actual failure %q, expected none for a build that the trial has not run", cause)
		}
	})
}

func TestWindowedProgramIsRolledBack(t *testing.T) {
	installation := createTestInstallation(t, testPlatform+"-gui")
	member := installation.startMember("member")
	member.offerBuild("2.0.0", "online")
	member.waitForStatus("1.0.0: version 2.0.0 did not start on this computer (exit status 2 after")
	if actual, _, err := readTrailer(installation.programPath); actual.Version != "1.0.0" {
		t.Errorf("the program's file has version %q (error %v), expected 1.0.0", actual.Version, err)
	}
	member.offerBuild("3.0.0", "works")
	member.waitForStatus("3.0.0: automatic updates are on")
}

func TestInterruptedProbationResumesAtTheNextStart(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows keeps no copy of the former build")
	}
	installation := createTestInstallation(t, testPlatform)
	member := installation.startMember("member", holdVariable+"=1")
	member.offerBuild("2.0.0", "online")
	waittest.Until(t, "the build is accepted", func() bool { running, _, _ := readTrailer(installation.programPath); return running.Version == "2.0.0" })
	requireNoError(t, member.command.Process.Kill())
	<-member.exited
	installation.startMember("member").waitForStatus("1.0.0: version 2.0.0 did not start on this computer (exit status 2 after")
	member.expectToken("2.0.0", "resumed")
}

func (p testProcess) expectToken(version, expected string) {
	p.t.Helper()
	if actual, err := os.ReadFile(filepath.Join(p.directory, "token-"+version)); err != nil || string(actual) != expected {
		p.t.Errorf("%s of version %s: actual %q (error %v), expected %q", tokenVariable, version, actual, err, expected)
	}
}

func TestFormerBuildReturnsWithThePageTokenThatItAnnouncedToTheFailedOne(t *testing.T) {
	for _, platform := range []string{testPlatform, testPlatform + "-gui"} {
		t.Run(platform, func(t *testing.T) {
			member := createTestInstallation(t, platform).startMember("member", RollbackTokenVariable+"=announced earlier")
			member.offerBuild("2.0.0", "online")
			member.waitForStatus("1.0.0: version 2.0.0 did not start on this computer")
			member.expectToken("2.0.0", "restarted")
			member.expectToken("rollback-2.0.0", "announced earlier")
			member.expectToken("1.0.0", "announced")
			member.expectToken("rollback-1.0.0", "earlier")
		})
	}
}

func TestOutageThatEndsWithTheRollbackIsNoFailure(t *testing.T) {
	member := createTestInstallation(t, testPlatform).startMember("member")
	member.waitForStatus("1.0.0: ")
	outagePath := filepath.Join(member.directory, "outage")
	requireNoError(t, os.WriteFile(outagePath, nil, 0o600))
	member.offerBuild("2.0.0", "works")
	waittest.Until(t, "the build runs or has failed", func() bool { return member.hasStatus("2.0.0: ") || member.hasStatus("did not start") })
	if _, err := os.Stat(outagePath); err == nil || member.hasStatus("did not start") {
		t.Errorf("actual a failure or no outage (error %v), expected version 2.0.0 after a second probation", err)
	}
}

func TestBuildThatReachesNoCoordinatorTwiceHasFailed(t *testing.T) {
	for _, platform := range []string{testPlatform, testPlatform + "-gui"} {
		t.Run(platform, func(t *testing.T) {
			member := createTestInstallation(t, platform).startMember("member")
			member.offerBuild("2.0.0", "unreached")
			member.waitForStatus("1.0.0: version 2.0.0 did not start on this computer (it reached no coordinator")
		})
	}
}

func TestStopReachesABuildThatIgnoresItsStandardInput(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("its console signals every process")
	}
	member := createTestInstallation(t, testPlatform).startMember("member")
	member.offerBuild("2.0.0", "no-stdin")
	member.waitForStatus("2.0.0: ")
	requireNoError(t, member.command.Process.Signal(os.Interrupt))
	select {
	case <-member.exited:
	case <-time.After(time.Minute):
		t.Fatal("the member still runs a minute after the signal")
	}
	if !member.command.ProcessState.Success() {
		t.Errorf("actual %v, expected an orderly exit", member.command.ProcessState)
	}
}

// startProbation returns an installer on probation, and its exit code, which is 0 while it runs.
func (c *fakeComputer) startProbation() (installer *Installer, exitCode *int) {
	installer, exitCode = c.startProgram(), new(int)
	installer.exitProcess = func(code int) { *exitCode = code }
	installer.startFirstRun(firstRun{isOnProbation: true})
	return installer, exitCode
}

func TestTimeWithoutARunningPeerDoesNotCountTowardsTheContactTimeout(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		installer, exitCode := c.startProbation()
		time.Sleep(2 * contactTimeout)
		if _ = c.superviseFor(installer, time.Minute); *exitCode != 0 || installer.IsOnProbation() {
			t.Errorf("actual exit code %d and probation %t, expected a passed probation", *exitCode, installer.IsOnProbation())
		}
	})
}

func TestAnnouncedCeremonyDoesNotDelayARollback(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		installer, exitCode := c.startProbation()
		c.isOffline.Store(true)
		c.isCeremonyNear.Store(true)
		if _ = c.superviseFor(installer, contactTimeout+time.Minute); *exitCode != exitNoCoordinator {
			t.Errorf("actual exit code %d, expected %d", *exitCode, exitNoCoordinator)
		}
	})
}

func TestOfflineMemberKeepsOnlyTheBuildWithWhichAnotherHasHadACoordinator(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		online, _ := c.startProbation()
		c.stageBuild(online, "2.0.0", "works")
		c.isPlaying.Store(true)
		c.expectOutcome(online, nil, "1.0.0")
		sameBuild, sameBuildCode := c.startProbation()
		c.isPlaying.Store(false)
		time.Sleep(quietPeriod)
		c.expectOutcome(online, ErrRestart, "2.0.0")
		nextBuild, nextBuildCode := c.startProbation()
		requireNoError(t, nextBuild.SetEnabled(false)) // sameBuild must not follow it.
		c.isOffline.Store(true)
		_, _ = c.superviseFor(sameBuild, time.Hour), c.superviseFor(nextBuild, time.Hour)
		if *sameBuildCode != 0 || *nextBuildCode != exitNoCoordinator {
			t.Errorf("actual exit codes %d and %d, expected 0 and %d", *sameBuildCode, *nextBuildCode, exitNoCoordinator)
		}
	})
}

func TestProbationEndsABuildOnlyWhileItHasHadNoCoordinatorAndNoAudience(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		for _, test := range []struct {
			isOfflineFirst, isPlaying bool
			expectedCode              int
		}{{true, false, exitNoCoordinator}, {true, true, 0}, {false, false, 0}} {
			installer, actualCode := c.startProgram(), 0
			installer.exitProcess = func(code int) { actualCode = code }
			installer.startFirstRun(firstRun{isOnProbation: true})
			c.isOffline.Store(test.isOfflineFirst)
			c.isPlaying.Store(test.isPlaying)
			c.expectOutcome(installer, nil, "1.0.0")
			c.isOffline.Store(true)
			if _ = c.superviseFor(installer, time.Hour); actualCode != test.expectedCode {
				t.Errorf("%+v: actual exit code %d", test, actualCode)
			}
		}
	})
}

func TestOutageIsNoFailureOfABuildThatWasRolledBack(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		for _, isOutage := range []bool{true, false} {
			installer := c.startProgram()
			installer.startFirstRun(firstRun{suspect: "2.0.0", suspectCause: "cause"})
			c.isOffline.Store(isOutage)
			c.expectOutcome(installer, nil, "1.0.0")
			c.isOffline.Store(false)
			c.expectOutcome(installer, nil, "1.0.0")
			if _, hasFailed := c.startProgram().FindFailure("2.0.0"); hasFailed == isOutage {
				t.Errorf("outage %t: actual failure %t", isOutage, hasFailed)
			}
		}
	})
}

func TestBuildThatCannotReadTheConvertedStateDoesNotReturn(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		installer := c.startProgram()
		installer.formerFile = strings.NewReader(string(formatFakeProgram("1.0.0", "works")))
		c.stageBuild(installer, "2.0.0", "works")
		c.expectOutcome(installer, ErrRestart, "2.0.0")
		for _, trialErr := range []error{errors.New("the ledger has a newer format"), nil} {
			c.beforeTrial = func(context.Context) error { return trialErr }
			_, err := installer.rollBack(t.Context(), installer.getState().accepted)
			if actual := c.startProgram().Status().Version; !errors.Is(err, trialErr) || (actual == "1.0.0") != (trialErr == nil) {
				t.Errorf("trial %v: actual error %v and version %s", trialErr, err, actual)
			}
		}
	})
}

func TestBuildThatHasWaitedNeedsANewPermit(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		installer := c.startProgram()
		c.stageBuild(installer, "2.0.0", "works")
		c.isPlaying.Store(true)
		c.expectOutcome(installer, nil, "1.0.0")
		c.isPlaying.Store(false)
		c.isOffline.Store(true)
		time.Sleep(quietPeriod)
		c.expectOutcome(installer, nil, "1.0.0")
		c.expectDescription(installer, "once a server of the organizer confirms it")
		c.isOffline.Store(false)
		c.expectOutcome(installer, ErrRestart, "2.0.0")
	})
}

func TestFailureOfAHigherVersionRejectsNoLowerOne(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		installer := c.startProgram()
		c.stageBuild(installer, "11.0.0", "panics")
		c.expectOutcome(installer, ErrResume, "1.0.0")
		c.stageBuild(installer, "1.1.0", "exits")
		c.expectOutcome(installer, ErrResume, "1.0.0")
		installer = c.startProgram()
		if cause, _ := installer.FindFailure("1.1.0"); cause != "exits" {
			t.Errorf("actual cause %q for the lower version, expected its own", cause)
		}
		c.stageBuild(installer, "1.2.0", "works")
		c.expectOutcome(installer, ErrRestart, "1.2.0")
	})
}

func TestLongRetryDelayDoesNotFailAProbation(t *testing.T) {
	runOnBothSystems(t, func(t *testing.T, c *fakeComputer) {
		installer, exitCode := c.startProbation()
		c.isRetryDelayed.Store(true)
		if _ = c.superviseFor(installer, time.Hour); *exitCode != 0 || installer.IsOnProbation() {
			t.Errorf("actual exit code %d and probation %t, expected a passed probation", *exitCode, installer.IsOnProbation())
		}
	})
}

// fullFileSystem creates no file.
type fullFileSystem struct{ disk.FS }

func (f fullFileSystem) OpenFile(path string, flag int, permissions fs.FileMode) (disk.File, error) {
	if flag&os.O_CREATE != 0 {
		return nil, syscall.ENOSPC
	}
	return f.FS.OpenFile(path, flag, permissions)
}

func TestRollbackNeedsNoSpaceAndCanBeRepeatedAfterAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeComputer(t, false)
		installer := c.startProgram()
		installer.formerFile = strings.NewReader(string(formatFakeProgram("1.0.0", "works")))
		c.stageBuild(installer, "2.0.0", "works")
		c.expectOutcome(installer, ErrRestart, "2.0.0")
		installer.fileSystem = fullFileSystem{c}
		for _, trialErr := range []error{context.Canceled, nil} {
			c.beforeTrial = func(context.Context) error { return trialErr }
			_, err := installer.rollBack(t.Context(), installer.getState().accepted)
			if actual := c.startProgram().Status().Version; !errors.Is(err, trialErr) || (actual == "1.0.0") != (trialErr == nil) {
				t.Errorf("trial %v: actual error %v and version %s", trialErr, err, actual)
			}
		}
	})
}

func TestFormerBuildStaysUntilTheNewOneHasRunForTheWholePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeComputer(t, false)
		former := c.startProgram()
		former.formerFile = strings.NewReader(string(formatFakeProgram("1.0.0", "works")))
		c.stageBuild(former, "2.0.0", "works")
		c.expectOutcome(former, ErrRestart, "2.0.0")
		for _, runTime := range []time.Duration{probationPeriod - time.Minute, probationPeriod + time.Minute} {
			installer, _ := c.startProbation()
			_ = c.superviseFor(installer, runTime)
			if _, err := c.Lstat(installer.getFormerPath("2.0.0")); (err == nil) != (runTime < probationPeriod) {
				t.Errorf("after a run of %v: actual error %v for the former build", runTime, err)
			}
		}
	})
}
