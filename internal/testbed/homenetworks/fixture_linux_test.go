package homenetworks

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/store/layout"
	"pollen/internal/testbed/namespacetest"
)

const (
	// The server and the proxies are in the test's own namespace, which routes between the homes.
	serverAddress, proxyAddress = "198.18.0.1", "198.18.0.2"
	memberCount                 = 3
	// The budget needs longer than testTimeout for the pack, so every member keeps trading.
	packBytes, budget = 32 << 20, "250kB/s"
	tradedBytes       = 200_000
	// testTimeout only ends a test that has failed.
	testTimeout = 2 * time.Minute
)

// testSwarm is a server and memberCount members. Member N has the address 198.18.N.2 in the namespace homeN.
type testSwarm struct {
	t         *testing.T
	directory string
	homes     map[int]int // the process that holds each namespace
}

// buildPrograms skips a short run, because the race detector would not see the programs.
func buildPrograms(t *testing.T) {
	if testing.Short() {
		t.Skip("runs real members")
	}
	namespacetest.BuildPrograms(t)
}

// runInNamespace runs test as a parallel subtest in a new namespace, unless one of programs is missing.
func runInNamespace(t *testing.T, name string, programs []string, test func(*testSwarm)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		for _, program := range append(programs, "nft", "nsenter") {
			if _, err := exec.LookPath(program); err != nil {
				t.Skip(err)
			}
		}
		if !namespacetest.Enter(t) {
			return
		}
		s := &testSwarm{t: t, directory: t.TempDir(), homes: map[int]int{}}
		s.runScript(0, `ip address add %s dev lo; ip address add %s dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward`, serverAddress, proxyAddress)
		for number := 1; number <= memberCount; number++ {
			s.addHome(number)
		}
		test(s)
	})
}

func (s *testSwarm) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// newCommand returns a shell script in the namespace of home, or in the test's own for 0. No variable of the caller but PATH reaches it.
func (s *testSwarm) newCommand(home int, format string, arguments ...any) *exec.Cmd {
	commandLine := []string{"sh", "-ec", fmt.Sprintf(format, arguments...)}
	if home != 0 {
		commandLine = append([]string{"nsenter", fmt.Sprintf("--net=/proc/%d/ns/net", s.homes[home])}, commandLine...)
	}
	command := exec.CommandContext(s.t.Context(), commandLine[0], commandLine[1:]...)
	command.Dir, command.Env = s.directory, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + s.directory}
	return command
}

func (s *testSwarm) runScript(home int, format string, arguments ...any) {
	s.t.Helper()
	if output, err := s.newCommand(home, format, arguments...).CombinedOutput(); err != nil {
		s.t.Fatalf("%s: %v\n%s", format, err, output)
	}
}

// startScript returns the ID of a process that ends with the test. The script must end with exec.
func (s *testSwarm) startScript(name string, home int, format string, arguments ...any) int {
	s.t.Helper()
	command := s.newCommand(home, format, arguments...)
	log, err := os.Create(filepath.Join(s.directory, name+".log"))
	s.requireNoError(err)
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	s.requireNoError(command.Start())
	s.t.Cleanup(func() {
		_ = command.Wait() // The end of the test's context has killed it.
		if text := s.readLog(name); s.t.Failed() {
			s.t.Logf("%s:\n%s", name, text[max(len(text)-1500, 0):])
		}
	})
	return command.Process.Pid
}

func (s *testSwarm) readLog(name string) string {
	text, _ := os.ReadFile(filepath.Join(s.directory, name+".log")) // A missing log is empty.
	return string(text)
}

func (s *testSwarm) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("timeout until %s; member 1 has the status %+v", description, s.readStatus(1))
		}
	}
}

// addNamespace returns after home can be used.
func (s *testSwarm) addNamespace(home int) {
	name := fmt.Sprint("namespace", home)
	s.homes[home] = s.startScript(name, 0, `exec unshare --net sh -c 'ip link set lo up; echo ready; exec sleep infinity'`)
	s.waitUntil("the namespace exists", func() bool { return strings.Contains(s.readLog(name), "ready") })
}

func (s *testSwarm) addHome(number int) {
	s.addNamespace(number)
	s.runScript(0, `ip link add link%[1]d up gso_max_segs 1 type veth peer name eth0 gso_max_segs 1 netns %[2]d
		ip address add 198.18.%[1]d.1/24 dev link%[1]d
		ip route add 198.18.%[1]d.2 dev link%[1]d src %[3]s`, number, s.homes[number], serverAddress)
	s.runScript(number, `ip link set eth0 up; ip address add 198.18.%[1]d.2/24 dev eth0; ip route add default via 198.18.%[1]d.1`, number)
}

// filterHome drops each packet from and to the home for which none of rules, in the syntax of nftables, has a verdict.
func (s *testSwarm) filterHome(number int, rules string) {
	s.runScript(0, `nft 'table inet home%[1]d {
		chain filter { ct state established accept; %[2]s; drop; }
		chain incoming { type filter hook prerouting priority 0; iifname link%[1]d jump filter; }
		chain outgoing { type filter hook postrouting priority 0; oifname link%[1]d jump filter; }
	}'`, number, rules)
}

// startServer publishes a pack and runs "pollen serve" with the coordinator at port.
func (s *testSwarm) startServer(port int) {
	content := make([]byte, packBytes)
	_, _ = rand.Read(content)
	s.requireNoError(os.Mkdir(filepath.Join(s.directory, "films"), 0o700))
	s.requireNoError(os.WriteFile(filepath.Join(s.directory, "films", "film.mkv"), content, 0o600))
	s.runScript(0, `touch -d '1 hour ago' films/film.mkv
		pollen init operator --address %s:%d --budget %s
		for number in $(seq %d); do pollen invite operator --count 1 >invitation$number; done
		pollen publish operator films --yes --piece-size 16KiB`, serverAddress, port, budget, memberCount)
	s.startScript("server", 0, "exec pollen serve operator --dashboard off")
}

// startMember puts prefix before the command, and flags after it.
func (s *testSwarm) startMember(number int, prefix, flags string) {
	s.startScript(fmt.Sprint("member", number), number, "exec %[2]s pollen join invitation%[1]d --output member%[1]d --no-port-mapping -v %[3]s", number, prefix, flags)
}

func (s *testSwarm) startOtherMembers() {
	for number := 2; number <= memberCount; number++ {
		s.startMember(number, "", "")
	}
}

func (s *testSwarm) readStatus(number int) peer.Status {
	status, _ := peer.ReadStatus(filepath.Join(s.directory, fmt.Sprint("member", number), layout.DefaultStateName)) // It has not started yet.
	return status
}

// waitUntilFirstMemberTrades also requires that member 1 has received pieces from the origin, because it could trade nothing otherwise.
func (s *testSwarm) waitUntilFirstMemberTrades() {
	s.t.Helper()
	s.waitUntil("member 1 trades", func() bool {
		status := s.readStatus(1)
		return min(status.SentBytes, status.ReceivedBytes) >= tradedBytes && status.HeldBytes > status.ReceivedBytes
	})
}
