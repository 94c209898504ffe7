package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/freeport"
	"pollen/internal/testbed/localswarm"
	"pollen/internal/testbed/longtest"
)

const spentText = "the egress total is spent"

// applyTotal signs a total in bytes and the origins' shares, and returns the output of apply.
func (s *testSwarm) applyTotal(limit int, origins []string, shares ...float64) string {
	text := fmt.Sprintf("budget = '40MB/s'\negress_limit = '%dB'\ncost_per_gb = 100\ncurrency = 'EUR'\ncoordinators = [%q]\n", limit, s.Operator.Catalog().Coordinators[0])
	for index, share := range shares {
		text += fmt.Sprintf("[[origins]]\naddress = %q\nshare = %v\n", origins[index], share)
	}
	requireNoError(s.t, os.WriteFile(filepath.Join(s.Operator.Path, operator.ConfigFileName), []byte(text), 0o600))
	return runCommand(s.t, exitSuccess, "apply", s.Operator.Path)
}

func (s *testSwarm) waitForLog(process *localswarm.Process, text string) {
	s.t.Helper()
	s.waitUntil("the log says "+text, func() bool { return strings.Contains(process.ReadLog(), text) })
}

func TestServerStopsAtTheTotalAndResumesWhenItIsRaised(t *testing.T) {
	t.Parallel()
	const limit = 3e6
	s := startTestSwarm(t, 2*limit, 1)
	origins := []string{s.Operator.Catalog().Origins[0].Address}
	assertContains(t, s.applyTotal(limit, origins, 1), "3 MB (3000000 bytes), which costs 0.30 EUR")
	assertContains(t, runCommand(t, exitSuccess, "status", s.Operator.Path), "3 MB (3000000 bytes), which costs 0.30 EUR")
	s.waitForDashboard("/api/summary", "does not cover the first copy")
	s.startMembers(s.Members)
	s.waitForLog(s.Server, spentText)
	if sentBytes, err := s.CountOriginBytes(); err != nil || sentBytes > limit || sentBytes < 0.85*limit {
		t.Errorf("actual %d bytes, %v, expected 85%% to 100%% of %v", sentBytes, err, limit)
	}
	assertContains(t, s.fetchDashboard("/readyz", ""), spentText)
	assertContains(t, s.fetchDashboard("/api/summary", ""), spentText)
	s.waitUntil("the metrics show the alert and no member online", func() bool {
		metrics := s.fetchDashboard("/metrics", "")
		return strings.Contains(metrics, spentText) && strings.Contains(metrics, "pollen_members_online 0")
	})
	s.waitUntil("the kernel answers no connection attempt", func() bool {
		_, err := net.DialTimeout("tcp", origins[0], 100*time.Millisecond)
		dialError, isDialError := errors.AsType[net.Error](err)
		return isDialError && (dialError.Timeout() || runtime.GOOS != "linux")
	})
	s.applyTotal(4*limit, origins, 1)
	s.waitForVersion(1)
}

func TestTotalCountsFromItsSigningPlusWhatIsStated(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 6e6, 1)
	s.startMembers(s.Members)
	s.waitForVersion(1)
	s.applyTotal(3e6, []string{s.Operator.Catalog().Origins[0].Address}, 1)
	waitForEgress := func(minimum, maximum int) {
		s.waitUntil(fmt.Sprintf("the dashboard counts %d to %d bytes", minimum, maximum), func() bool {
			var summary struct {
				ByteCount int `json:"egress_bytes"`
			}
			return json.Unmarshal([]byte(s.fetchDashboard("/api/summary", "")), &summary) == nil && summary.ByteCount >= minimum && summary.ByteCount <= maximum
		})
	}
	waitForEgress(0, 1e5)
	assertContains(t, s.fetchDashboard("/readyz", ""), "ok")
	assertContains(t, runCommand(t, exitFailure, "apply", s.Operator.Path, "--assist-spent", "1MB"), "needs --spent")
	assertContains(t, runCommand(t, exitSuccess, "apply", s.Operator.Path, "--spent", "2MB", "--assist-spent", "1MB"), "plus 2 MB, of which 1 MB was assist")
	waitForEgress(2e6, 2.1e6)
	runCommand(t, exitSuccess, "apply", s.Operator.Path, "--spent", "3MB")
	s.waitForLog(s.Server, spentText)
}

func TestTotalHoldsWhenOriginsAndDisksChange(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const limit = 8e6
	s, traceDirectory := startTestSwarm(t, 3*limit, 2), t.TempDir()
	origins, err := freeport.FindLoopbackAddresses(2)
	requireNoError(t, err)
	origins[0] = s.Operator.Catalog().Origins[0].Address
	s.applyTotal(limit, origins, 0.9, 0.1)
	runSecondOrigin := func(name, expected string) {
		second, err := s.Start(name, "origin", s.Operator.Path, "--index", "1", "--state", t.TempDir(), "--trace", traceDirectory)
		requireNoError(t, err)
		s.waitForLog(second, expected)
		s.startMembers(s.Members)
		s.waitForLog(second, "this server has stopped sending")
		s.waitForLog(s.Server, spentText)
		for _, process := range []*localswarm.Process{second, s.Members[0].Process, s.Members[1].Process} {
			process.Stop()
		}
	}
	runSecondOrigin("second", "serving the pack")
	s.applyTotal(limit, origins, 0.1, 0.9)
	runSecondOrigin("reweighted", "no lease")
	s.applyTotal(limit, origins, 1)
	s.Server.Stop()
	requireNoError(t, os.RemoveAll(filepath.Join(s.Operator.Path, "state")))
	s.Server, err = s.Start("emptied", "serve", s.Operator.Path, "--dashboard", "off", "--trace", traceDirectory)
	requireNoError(t, err)
	s.waitForLog(s.Server, "--new-total")

	sentBytes, err := s.CountOriginBytes()
	requireNoError(t, errors.Join(err, trace.ReadDirectory(traceDirectory, func(event trace.Event) { sentBytes += int64(event.Length) })))
	if sentBytes > limit || sentBytes < 0.85*limit {
		t.Errorf("actual %d bytes from all origins, expected 85%% to 100%% of %v", sentBytes, limit)
	}
	s.applyTotal(8*limit, origins, 1)
	assertContains(t, runCommand(t, exitFailure, "apply", s.Operator.Path, "--new-total", "yes"), "is not the 10 letters and digits")
	runCommand(t, exitSuccess, "apply", s.Operator.Path, "--new-total", regexp.MustCompile(`--new-total (\w+)`).FindStringSubmatch(s.Server.ReadLog())[1])
	s.completeMembers(s.Members)
}

func TestServerWithItsOwnStateAndAddressTakesThePreparedAccountOnce(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 1e6, 1)
	s.Server.Stop()
	requireNoError(t, os.RemoveAll(filepath.Join(s.Operator.Path, "state")))
	s.applyTotal(5e6, []string{s.Operator.Catalog().Origins[0].Address}, 1)
	requireNoError(t, s.StartServer(t.Context(), "--state", t.TempDir(), "--listen", "127.0.0.1"))
	s.completeMembers(s.Members)
	s.Server.Stop()
	if _, err := os.Stat(filepath.Join(s.Operator.Path, "state", "coordinator")); err == nil {
		t.Error("serve --state wrote the coordinator's or the dashboard's state into the operator directory")
	}
	var err error
	s.Server, err = s.Start("other", "origin", s.Operator.Path, "--state", t.TempDir(), "--health", "127.0.0.1:0")
	requireNoError(t, err)
	s.waitUntil("the second disk refuses", func() bool { return strings.Contains(s.fetchDashboard("/readyz", ""), "the egress so far is unknown") })
}
