package main

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"pollen/internal/testbed/namespacetest"
)

const smallScenario = "testdata/small.toml"

func TestRun(t *testing.T) {
	if testing.Short() {
		t.Skip("runs only subprocesses")
	}
	namespacetest.BuildPrograms(t)
	for name, test := range map[string]func(*testing.T){
		"faults": testRunInjectsFaultsAndKeepsRecords, "interrupt": testInterruptLeavesNothingBehind, "resume": testKilledMachineResumes,
		"viewing": testMembersPlayAFilm, "whole film": testMembersPlayAFilmFromItsStart,
	} {
		t.Run(name, func(t *testing.T) {
			if namespacetest.Enter(t) {
				t.Setenv("TMPDIR", t.TempDir())
				test(t)
			}
		})
	}
}

func TestMembersKeepTheirPiecesThroughAPowerLoss(t *testing.T) {
	if _, err := os.Stat("/dev/loop-control"); err != nil || os.Geteuid() != 0 || testing.Short() {
		t.Skip("needs root and loop devices, and runs only subprocesses")
	}
	namespacetest.BuildPrograms(t)
	assertCompleteRun(t, runLab(t, "run", smallScenario, "--json", "--set", `faults=[{kind="power-loss", start="2s", over="1s"}]`), "faults_power-loss")
}

func runLab(t *testing.T, arguments ...string) []byte {
	t.Helper()
	var progress strings.Builder
	command := exec.Command("pollen-lab", arguments...)
	command.Stderr = &progress
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", arguments, err, &progress, output)
	}
	return output
}

// interruptLab starts a run, sends signal to its process group once the members
// are running, and waits until no process mentions recordDirectory.
func interruptLab(t *testing.T, signal syscall.Signal, recordDirectory string, arguments ...string) {
	t.Helper()
	command := exec.Command("pollen-lab", arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	progress, err := command.StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(progress)
	for lines.Scan() && !strings.Contains(lines.Text(), "6 members running") {
		t.Log(lines.Text()) // A slow machine first reports that it started late.
	}
	if countProcesses(recordDirectory) < 5 {
		t.Errorf("the swarm is not running after %q, %v", lines.Text(), lines.Err())
	}
	if err := syscall.Kill(-command.Process.Pid, signal); err != nil || command.Wait() == nil {
		t.Fatalf("the run did not fail after %v: %v", signal, err)
	}
	for deadline := time.Now().Add(30 * time.Second); countProcesses(recordDirectory) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d processes outlived the run", countProcesses(recordDirectory))
		}
	}
}

func countProcesses(argument string) (count int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if commandLine, _ := os.ReadFile(path); strings.Contains(string(commandLine), argument) {
			count++
		}
	}
	return count
}

func assertCompleteRun(t *testing.T, output []byte, expectedDetails ...string) {
	t.Helper()
	var summary struct {
		CompleteShare float64 `json:"complete_share"`
		OriginCopies  float64 `json:"origin_copies"`
		PeerPSSMB     float64 `json:"peer_pss_mb_p99"`
		Details       map[string]float64
		Timing        struct{ Phases, Requests []struct{ Name string } }
	}
	if err := json.Unmarshal(output, &summary); err != nil || summary.CompleteShare != 1 || summary.OriginCopies == 0 || summary.PeerPSSMB == 0 {
		t.Errorf("actual %s, %v, expected all members complete, counted origin bytes and sampled memory", output, err)
	}
	if timing := summary.Timing; len(timing.Phases) != 8 || len(timing.Requests) < 3 {
		t.Errorf("timing: actual %v, expected 8 phases, and registrations, swaps and syncs", timing)
	}
	for _, name := range expectedDetails {
		if summary.Details[name] == 0 {
			t.Errorf("%s is zero in %v", name, summary.Details)
		}
	}
}

func testRunInjectsFaultsAndKeepsRecords(t *testing.T) {
	records := t.TempDir()
	assertCompleteRun(t, runLab(t, "run", smallScenario, "--json", "--records", records),
		"audited_transfers", "status_reports", "census_rows", "faults_crash", "faults_wipe", "faults_rollback", "faults_pause", "faults_disk-full")
	runLab(t, "audit", records)
}

func testMembersPlayAFilm(t *testing.T) {
	// A member exits once it is complete, so its seek must follow the start before the download can end.
	output := runLab(t, "run", smallScenario, "--json", "--set", "pack.films=1", "--set", `viewing={share=0.5, bitrate="8Mbit/s", seeks=1, segment="100ms", index_size="10kB"}`)
	assertCompleteRun(t, output, "film_viewers", "film_bytes", "film_start_seconds_p90", "film_seek_seconds_p90")
}

// The player compares every byte that it reads with the source, for as long as its member runs.
func testMembersPlayAFilmFromItsStart(t *testing.T) {
	output := runLab(t, "run", smallScenario, "--json", "--set", "pack.films=1", "--set", `viewing={share=0.5, bitrate="8Mbit/s", index_size="10kB"}`)
	assertCompleteRun(t, output, "film_viewers", "film_bytes", "film_start_seconds_p90")
}

func testInterruptLeavesNothingBehind(t *testing.T) {
	interruptLab(t, syscall.SIGINT, os.TempDir(), "run", smallScenario)
	if entries, err := os.ReadDir(os.TempDir()); err != nil || len(entries) > 0 {
		t.Errorf("actual temporary files %v, %v, expected none", entries, err)
	}
}

func testKilledMachineResumes(t *testing.T) {
	records, resultPath := t.TempDir(), filepath.Join(t.TempDir(), "result.json")
	arguments := []string{
		"run", smallScenario, "--set", "faults=[]", "--records", records, "--data", t.TempDir(),
		"--hosts", "127.0.0.1", "--index", "0", "--start", time.Now().Add(2 * time.Second).Format(time.RFC3339),
	}
	interruptLab(t, syscall.SIGKILL, records, arguments...)
	if err := os.WriteFile(resultPath, runLab(t, arguments...), 0o600); err != nil {
		t.Fatal(err)
	}
	assertCompleteRun(t, runLab(t, "merge", smallScenario, "--set", "faults=[]", "--json", resultPath), "audited_transfers", "machine_restarts")
	if output, _ := exec.Command("sh", "-c", "ip link; tc filter show dev lo egress").Output(); strings.Contains(string(output), "pollen") {
		t.Errorf("the run left its network configuration:\n%s", output)
	}
}
