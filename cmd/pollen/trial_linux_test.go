package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"pollen/internal/peer"
)

// describeTree returns the time of change and the contents of everything below directory.
func describeTree(t *testing.T, directory string) map[string]string {
	tree := map[string]string{}
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		info, _ := os.Lstat(path)
		content, _ := os.ReadFile(path) // A directory has none.
		tree[path] = fmt.Sprintf("%v %v %x", info.Mode(), info.ModTime(), sha256.Sum256(content))
		return err
	}))
	return tree
}

// checkTrial makes the trial start of a command line, which must pass and leave directory as it is.
func checkTrial(t *testing.T, directory string, arguments ...string) {
	t.Helper()
	executable, err := os.Executable()
	requireNoError(t, err)
	expected := describeTree(t, directory)
	command := exec.Command(executable, arguments...)
	command.Env = append(os.Environ(), "POLLEN_START=trial", "HOME="+directory, "XDG_CONFIG_HOME=", "XDG_CACHE_HOME=")
	_, err = command.StdinPipe()
	requireNoError(t, err)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("pollen %q: %v\n%s", arguments, err, output)
	} else {
		assertContains(t, string(output), "pollen development passed its trial\n")
	}
	if difference := cmp.Diff(expected, describeTree(t, directory)); difference != "" {
		t.Errorf("pollen %q changed files (-before +after):\n%s", arguments, difference)
	}
}

func TestTrialOfAKilledMemberWritesAndSendsNothing(t *testing.T) {
	t.Parallel()
	swarm := startTestSwarm(t, 20e6, 1)
	member := swarm.Members[0]
	swarm.startMembers(swarm.Members)
	swarm.waitForStatus(filepath.Join(member.OutputDirectory, ".pollen"), func(status peer.Status) bool { return status.HeldBytes > 0 })
	swarm.Close()
	address := swarm.Operator.Catalog().Coordinators[0]
	listener, err := net.Listen("tcp", address)
	requireNoError(t, err)
	defer listener.Close()
	socket, err := net.ListenPacket("udp", address)
	requireNoError(t, err)
	defer socket.Close()

	checkTrial(t, member.OutputDirectory, "join", "-", "--output", member.OutputDirectory, "--download-again", "--trace", filepath.Join(member.OutputDirectory, "trace"))
	requireNoError(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(50*time.Millisecond)))
	if _, err := listener.Accept(); err == nil {
		t.Error("the trial has connected to the server")
	}
	requireNoError(t, socket.SetDeadline(time.Now().Add(50*time.Millisecond)))
	if _, _, err := socket.ReadFrom(make([]byte, 1)); err == nil {
		t.Error("the trial has sent a datagram to the server")
	}
}

func TestTrialConvertsNoStateOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if output, err := exec.Command("tar", "-xzf", filepath.Join("testdata", "0.1.0", "release.tar.gz"), "-C", directory).CombinedOutput(); err != nil {
		t.Fatalf("extract the archive: %v: %s", err, output)
	}
	checkTrial(t, directory, "join", "--output", filepath.Join(directory, "member-1"))
	settingsPath := filepath.Join(directory, "profile", "settings.json")
	var settings map[string]any
	requireNoError(t, json.Unmarshal([]byte(readText(t, settingsPath)), &settings))
	settings["output_directory"] = filepath.Join(directory, "member-2")
	encoded, err := json.Marshal(settings)
	requireNoError(t, errors.Join(err, os.WriteFile(settingsPath, encoded, 0o600)))
	checkTrial(t, directory, "start", "--profile", filepath.Join(directory, "profile"), "--proxy", "none")
}
