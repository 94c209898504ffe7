package server

import (
	"os/exec"
	"strings"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/testbed/namespacetest"
)

func TestEachRoleHasAnAcceptQueueForTheListedServers(t *testing.T) {
	if !namespacetest.Enter(t) {
		return
	}
	f := &fixture{T: t, sourcePath: t.TempDir()}
	err := exec.Command("ip", "address", "add", "192.0.2.1/32", "dev", "lo").Run()
	f.checkError(err)
	f.directory, err = operator.Init(t.TempDir(), operator.InitOptions{Budget: "1MB/s", Coordinators: []string{"192.0.2.1:7400"}, Origins: []string{"192.0.2.1:7401"}})
	f.checkError(err)
	f.publishPack(200_000)
	countListeners := func() int {
		output, err := exec.Command("ss", "--no-header", "--listening", "--tcp").Output()
		f.checkError(err)
		return strings.Count(string(output), "\n")
	}
	process, stop := f.startServe()
	waittest.Until(t, "both ports have two listeners", func() bool { return countListeners() == 4 })
	f.waitForAnswers(process, 2)
	stop()
	waittest.Until(t, "every listener is closed", func() bool { return countListeners() == 0 })
}
