package homenetworks

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pollen/internal/testbed/longtest"
)

const (
	onlyProxy = "ip daddr " + proxyAddress + " tcp dport { 3128, 1080 } accept"
	// httpProxy and socksProxy lack the password.
	httpProxy  = "http://member:%s@" + proxyAddress + ":3128"
	socksProxy = "socks5://member:%s@" + proxyAddress
)

// startTinyproxy allows CONNECT only to port 443, as most proxies do.
func (s *testSwarm) startTinyproxy() {
	config := fmt.Appendf(nil, "Listen %[1]s\nBind %[1]s\nPort 3128\nTimeout 600\nConnectPort 443\nBasicAuth member secret\n", proxyAddress)
	s.requireNoError(os.WriteFile(filepath.Join(s.directory, "tinyproxy.conf"), config, 0o600))
	s.startScript("proxy", 0, "exec tinyproxy -d -c tinyproxy.conf")
}

func TestMemberTradesFromAClosedNetwork(t *testing.T) {
	longtest.Require(t)
	buildPrograms(t)
	runInNamespace(t, "port443", nil, func(s *testSwarm) {
		s.filterHome(1, "iifname link1 tcp dport 443 accept")
		s.startServer(443)
		s.startOtherMembers()
		s.startMember(1, "", "")
		s.waitUntilFirstMemberTrades()
	})
	runInNamespace(t, "port443AfterResets", nil, func(s *testSwarm) {
		s.filterHome(1, "iifname link1 meta l4proto tcp accept")
		s.runScript(0, `nft 'table inet inspection {
			chain filter { iifname link1 tcp dport != 443 meta length > 100 reject with tcp reset; }
			chain forwarded { type filter hook forward priority 0; jump filter; }
			chain served { type filter hook input priority 0; jump filter; }
		}'`)
		s.startServer(443)
		s.startOtherMembers()
		s.startMember(1, "", "")
		s.waitUntilFirstMemberTrades()
	})
	runInNamespace(t, "tinyproxy", []string{"tinyproxy"}, func(s *testSwarm) {
		s.filterHome(1, onlyProxy)
		s.startTinyproxy()
		s.startServer(443)
		s.startOtherMembers()
		s.startMember(1, "env HTTPS_PROXY="+fmt.Sprintf(httpProxy, "secret"), "")
		s.waitUntilFirstMemberTrades()
	})
	runInNamespace(t, "microsocks", []string{"microsocks"}, func(s *testSwarm) {
		s.filterHome(1, onlyProxy+"; iifname link1 meta nfproto ipv4 counter")
		s.startScript("proxy", 0, "exec microsocks -i %[1]s -b %[1]s -u member -P secret", proxyAddress)
		s.startServer(7400)
		s.startOtherMembers()
		s.startMember(1, "", "--proxy "+fmt.Sprintf(socksProxy, "secret"))
		s.waitUntilFirstMemberTrades()
		s.runScript(0, "nft list table inet home1 | grep 'counter packets 0 '") // Nothing has bypassed the proxy.
	})
	runInNamespace(t, "unusedProxy", nil, func(s *testSwarm) {
		s.startServer(7400)
		s.startOtherMembers()
		s.startMember(1, "env ALL_PROXY="+fmt.Sprintf(socksProxy, "secret"), "")
		s.waitUntilFirstMemberTrades()
		if log := s.readLog("member1"); !strings.Contains(log, "reachability=public") {
			s.t.Error("member 1 is not public, although it needs no proxy")
		}
	})
	runInNamespace(t, "wrongPassword", []string{"tinyproxy"}, func(s *testSwarm) {
		s.filterHome(1, onlyProxy)
		s.startTinyproxy()
		s.startServer(443)
		s.startMember(1, "env HTTPS_PROXY="+fmt.Sprintf(httpProxy, "mistyped"), "")
		s.waitUntil("the cause names the password", func() bool { return strings.Contains(s.readStatus(1).Cause, "user name or password") })
		if text := fmt.Sprint(s.readStatus(1), s.readLog("member1")); strings.Contains(text, "mistyped") {
			s.t.Errorf("the password is shown: %s", text)
		}
	})
}
