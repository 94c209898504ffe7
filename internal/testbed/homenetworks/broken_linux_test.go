package homenetworks

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/testbed/longtest"
)

// translateHome gives a home a NAT that changes TCP ports, so that two such homes need QUIC.
func (s *testSwarm) translateHome(number int) {
	s.runScript(number, `nft 'table ip router {
		chain outgoing { type nat hook postrouting priority srcnat; oifname eth0 meta l4proto tcp masquerade random; }
		chain incoming { type filter hook input priority 0; iifname eth0 ct state new drop; }
	}'`)
}

// dropLargePackets sends no ICMP error.
func (s *testSwarm) dropLargePackets(condition string) {
	s.runScript(0, `nft 'table ip mtu {
		chain incoming { type filter hook prerouting priority -300; %[1]s meta length > 1300 drop; }
		chain outgoing { type filter hook output priority -300; %[1]s meta length > 1300 drop; }
	}'`, condition)
}

// startNAT64 leaves member 1 only IPv6, and returns the prefix of its command. A hosts file stands in for DNS64.
func (s *testSwarm) startNAT64() (commandPrefix string) {
	const prefix = "2001:db8:64::"
	config := fmt.Appendf(nil, "tun-device nat64\nipv4-addr 192.168.255.1\nprefix %s/96\nmap 198.18.64.2 2001:db8:1::2\ndata-dir %s\n", prefix, s.directory)
	s.requireNoError(os.WriteFile(filepath.Join(s.directory, "tayga.conf"), config, 0o600))
	s.requireNoError(os.WriteFile(filepath.Join(s.directory, "hosts"), []byte(prefix+"192.0.0.170 ipv4only.arpa\n"), 0o600))
	if output, err := s.newCommand(0, "tayga -c tayga.conf --mktun").CombinedOutput(); err != nil {
		s.t.Skipf("no TUN device: %v: %s", err, output)
	}
	s.runScript(0, `echo 1 >/proc/sys/net/ipv6/conf/all/forwarding
		ip address add 2001:db8:1::1/64 dev link1 nodad
		ip link set nat64 up; ip route add 198.18.64.0/24 dev nat64; ip route add %s/96 dev nat64
		nft 'table ip nat64 { chain outgoing { type filter hook postrouting priority 0; oifname nat64 ct state new drop; }; }'`, prefix)
	s.startScript("tayga", 0, "exec tayga -c tayga.conf --nodetach")
	s.runScript(1, "ip -4 address flush dev eth0; ip address add 2001:db8:1::2/64 dev eth0 nodad; ip route add default via 2001:db8:1::1")
	return `unshare --mount sh -ec 'mount --bind hosts /etc/hosts; exec "$@"' sh`
}

func TestMemberTradesFromABrokenNetwork(t *testing.T) {
	longtest.Require(t)
	buildPrograms(t)
	expectTrading := func(s *testSwarm, commandPrefix string) {
		s.startServer(7400)
		s.startOtherMembers()
		s.startMember(1, commandPrefix, "")
		s.waitUntilFirstMemberTrades()
	}
	translateOtherHomes := func(s *testSwarm) {
		for number := 2; number <= memberCount; number++ {
			s.translateHome(number)
		}
	}
	runInNamespace(t, "tunnel", nil, func(s *testSwarm) {
		s.translateHome(1)
		translateOtherHomes(s)
		s.runScript(1, "ip link set eth0 mtu 1280")
		expectTrading(s, "")
	})
	for name, condition := range map[string]string{"uplinkMTU": "ip saddr 198.18.1.2", "downlinkMTU": "ip daddr 198.18.1.2"} {
		runInNamespace(t, name, nil, func(s *testSwarm) {
			s.filterHome(1, "meta l4proto tcp accept") // QUIC would find the MTU by itself.
			s.dropLargePackets(condition)
			expectTrading(s, "")
		})
	}
	runInNamespace(t, "nat64ToPublic", []string{"tayga"}, func(s *testSwarm) { expectTrading(s, s.startNAT64()) })
	runInNamespace(t, "nat64OverQUIC", []string{"tayga"}, func(s *testSwarm) {
		translateOtherHomes(s)
		expectTrading(s, s.startNAT64())
	})
}
