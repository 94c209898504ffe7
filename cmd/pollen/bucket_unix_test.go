//go:build unix

package main

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"pollen/internal/operator"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/testbed/longtest"
)

// bucketProxy stands between the programs and the bucket. It drops the answer to every fifth new entry.
type bucketProxy struct {
	url        string
	entryCount atomic.Int64
	// faults passes a function to the next request for a new entry, which calls it with the function that forwards that request.
	faults chan func(forward func())
}

func startBucketProxy(t *testing.T, server *buckettest.Server) *bucketProxy {
	// The variables stay set, because t.Setenv excludes t.Parallel. No other test reads them.
	requireNoError(t, os.Setenv("AWS_ACCESS_KEY_ID", buckettest.AccessKeyID))         //nolint:usetesting // See above.
	requireNoError(t, os.Setenv("AWS_SECRET_ACCESS_KEY", buckettest.SecretAccessKey)) //nolint:usetesting // See above.
	target, err := url.Parse(server.NewConfig().URL)
	requireNoError(t, err)
	proxy, forwarder := &bucketProxy{faults: make(chan func(func()))}, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host})
	forwarder.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/entries/") {
			forward := func() { forwarder.ServeHTTP(httptest.NewRecorder(), request) }
			select {
			case injectFault := <-proxy.faults:
				injectFault(forward)
				panic(http.ErrAbortHandler)
			default:
				if proxy.entryCount.Add(1)%5 == 0 {
					forward()
					panic(http.ErrAbortHandler)
				}
			}
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(listener.Close)
	proxy.url = listener.URL + target.Path
	return proxy
}

// rosterCall is a command for one address. A rosterResult is a member number or one of the constants.
type (
	rosterCall   struct{ command, address string }
	rosterResult int
)

const (
	resultAbsent rosterResult = -iota
	resultRevoked
	resultUnknown // The command has said that it may be in force.
	resultFailed  // It must have changed nothing.
)

// rosterState has the number of each address, or resultRevoked. It has resultUnknown until a result shows the number.
type rosterState map[string]rosterResult

// rosterModel is the sequential specification. Each machine has its own range, so a new number is any that no address has had.
var rosterModel = porcupine.Model{
	Equal: func(left, right any) bool { return maps.Equal(left.(rosterState), right.(rosterState)) },
	Step: func(state, input, output any) (bool, any) {
		members, call, result := maps.Clone(state.(rosterState)), input.(rosterCall), output.(rosterResult)
		expected := members[call.address]
		switch isUnnumbered := expected == resultUnknown || call.command == "invite" && expected == resultAbsent; {
		case call.command == "revoke" && expected != resultAbsent:
			if expected > 0 {
				members["-"+call.address] = expected
			}
			members[call.address], expected = resultRevoked, resultRevoked
		case isUnnumbered:
			isNew := result > 0 && !slices.Contains(slices.Collect(maps.Values(members)), result)
			members[call.address] = result
			return isNew || result == resultUnknown, members
		}
		return result == expected || result == resultUnknown, members
	},
}

var memberNumberPattern = regexp.MustCompile(`(?:\.org,|Invitation of member )(\d+)`)

func runRosterCall(t *testing.T, path string, call rosterCall) rosterResult {
	arguments := []string{call.command, path, call.address}
	if call.command == "invite" {
		arguments = []string{call.command, path, writeAddressList(t, call.address), "--new-people"}
	}
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(&output)
	code, text := executeCommand(t.Context(), root), output.String()
	match := memberNumberPattern.FindStringSubmatch(text)
	switch {
	case strings.Contains(text, "may be in force"):
		return resultUnknown
	case strings.Contains(text, "no member matches"):
		return resultAbsent
	case strings.Contains(text, "Revoked member") || strings.Contains(text, "is revoked") || strings.Contains(text, "left out 1 revoked"):
		return resultRevoked
	case code == exitSuccess && match != nil:
		number, _ := strconv.Atoi(match[1]) // It has only digits.
		return rosterResult(number)
	case code == exitSuccess || !strings.Contains(text, "http://127.0.0.1"):
		t.Errorf("pollen %q has exit code %d and the output %q, expected a result or an error that names the bucket", arguments, code, text)
	}
	return resultFailed
}

// rosterHistory records what clients have called and got.
type rosterHistory struct {
	start      time.Time
	mutex      sync.Mutex
	operations []porcupine.Operation
	counts     map[rosterResult]int
}

func (h *rosterHistory) recordCall(t *testing.T, path string, call rosterCall) rosterResult {
	operation := porcupine.Operation{Input: call, Call: int64(time.Since(h.start))}
	result := runRosterCall(t, path, call)
	if operation.Output, operation.Return = result, int64(time.Since(h.start)); result == resultUnknown {
		operation.Return = math.MaxInt64
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.counts[min(result, 1)]++; result != resultFailed {
		h.operations = append(h.operations, operation)
	}
	return result
}

// waitForMore waits until count further calls have had result. 1 stands for any member number.
func (h *rosterHistory) waitForMore(t *testing.T, result rosterResult, count int) {
	t.Helper()
	getCount := func() int {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return h.counts[result]
	}
	count += getCount()
	waittest.Within(t, 3*time.Minute, fmt.Sprintf("%d calls have had result %d", count, result), func() bool { return getCount() >= count })
}

func TestCommandsAreLinearizableWhileTheBucketFails(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const clientCount, callsPerAddress, callsPerPhase = 4, 4, 15
	bucketServer, s := buckettest.Start(t), newRemoteSwarm(t)
	proxy, server := startBucketProxy(t, bucketServer), s.newRemoteServer("a", "serve", "--dashboard", "off")
	runCommand(t, exitSuccess, "bucket", s.Operator.Path, proxy.url)
	if _, err := os.Stat(filepath.Join(s.Operator.Path, "log")); err == nil {
		t.Error("the local log has outlived its move")
	}
	bucketFile, err := os.ReadFile(filepath.Join(s.Operator.Path, operator.BucketFileName))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(server.path, operator.BucketFileName), bucketFile, 0o600))
	server.start()
	server.waitForLog(s.Operator.Path)

	history := &rosterHistory{start: time.Now(), counts: map[rosterResult]int{}}
	var callCount atomic.Int64
	var isEnded atomic.Bool
	var clients sync.WaitGroup
	defer func() { isEnded.Store(true); clients.Wait() }()
	for index := range clientCount {
		path, random := filepath.Join(t.TempDir(), "festival"), rand.New(rand.NewPCG(uint64(index), 0))
		runCommand(t, exitSuccess, "bucket", path, proxy.url, "--key", filepath.Join(s.Operator.Path, operator.PrivateDirectoryName, "operator.key"))
		clients.Go(func() {
			for !isEnded.Load() {
				command := []string{"invite", "invite", "invite", "lookup", "lookup", "revoke"}[random.IntN(6)]
				address := fmt.Sprintf("member%d@example.org", callCount.Add(1)/callsPerAddress+random.Int64N(3))
				if history.recordCall(t, path, rosterCall{command, address}) == resultFailed {
					time.Sleep(time.Second)
				}
			}
		})
	}
	history.waitForMore(t, 1, callsPerPhase)
	server.loseState()
	server.start()

	isInjected := make(chan struct{})
	proxy.faults <- func(forward func()) { bucketServer.Pause(); close(isInjected); forward() }
	<-isInjected
	history.waitForMore(t, resultFailed, 1)
	bucketServer.Resume()
	history.waitForMore(t, 1, callsPerPhase)

	isKilled := make(chan struct{})
	proxy.faults <- func(forward func()) { forward(); bucketServer.Kill(); close(isKilled) }
	<-isKilled
	history.waitForMore(t, resultFailed, 1)
	server.Kill()
	server.start()
	s.completeMembers(s.Members) // The server runs from its copy.
	bucketServer.Restart()
	history.waitForMore(t, 1, callsPerPhase)
	isEnded.Store(true)
	clients.Wait()
	for index := range callCount.Load()/callsPerAddress + 3 {
		history.recordCall(t, s.Operator.Path, rosterCall{"lookup", fmt.Sprintf("member%d@example.org", index)})
	}
	server.waitForLog(s.Operator.Path)

	// The bucket loses everything, so the last lookups show what the server's copy has kept.
	emptyBucketFile := bytes.Replace(bucketFile, []byte(proxy.url), []byte(proxy.url+"-empty"), 1)
	requireNoError(t, os.WriteFile(filepath.Join(s.Operator.Path, operator.BucketFileName), emptyBucketFile, 0o600))
	runCommand(t, exitSuccess, "recover", s.Operator.Path)
	expectedCount := len(s.Members)
	for index := range callCount.Load()/callsPerAddress + 3 {
		if result := history.recordCall(t, s.Operator.Path, rosterCall{"lookup", fmt.Sprintf("member%d@example.org", index)}); result == resultFailed {
			t.Errorf("the last lookup of address %d has failed", index)
		} else if result != resultAbsent {
			expectedCount++
		}
	}
	recovered, err := operator.Open(s.Operator.Path)
	requireNoError(t, err)
	if actual := len(slices.Collect(recovered.Catalog().Members())); actual != expectedCount {
		t.Errorf("the catalog has %d member numbers, expected %d, one for each invited address", actual, expectedCount)
	}
	server.waitForLog(s.Operator.Path)
	model := rosterModel
	model.Init = func() any {
		return rosterState{"first": rosterResult(s.Members[0].ID), "second": rosterResult(s.Members[1].ID)}
	}
	t.Logf("%d operations, by result: %v", len(history.operations), history.counts)
	if result := porcupine.CheckOperationsTimeout(model, history.operations, time.Minute); result != porcupine.Ok {
		t.Errorf("the check's result is %s for the history %v", result, history.operations)
	}
	resultCounts := map[rosterResult]int{}
	changed := &history.operations[slices.IndexFunc(history.operations, func(operation porcupine.Operation) bool {
		result := operation.Output.(rosterResult)
		resultCounts[result]++
		return result > 0 && resultCounts[result] == 2
	})]
	if changed.Output = changed.Output.(rosterResult) + 1000; porcupine.CheckOperationsTimeout(model, history.operations, time.Minute) != porcupine.Illegal {
		t.Error("the check accepts a history with a wrong member number")
	}
}
