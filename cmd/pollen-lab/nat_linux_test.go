package main

import (
	"encoding/json"
	"os/exec"
	"testing"

	"pollen/internal/testbed/namespacetest"
)

// No member is reachable, so without a path between them the origin would send six copies.
func TestMembersBehindKernelNATTradeDirectly(t *testing.T) {
	if testing.Short() {
		t.Skip("runs only subprocesses")
	}
	const probe = "table ip probe { chain probe { type nat hook postrouting priority srcnat; masquerade; }; }"
	if output, err := exec.Command("unshare", "--map-root-user", "--net", "nft", probe).CombinedOutput(); err != nil {
		t.Skipf("no NAT with nftables in a user namespace: %v: %s", err, output)
	}
	namespacetest.BuildPrograms(t)
	if !namespacetest.Enter(t) {
		return
	}
	for name, nat := range map[string]string{
		"TCP punch":  "nat={port_preserving=1}",
		"QUIC punch": "nat={port_preserving=1,random_tcp_ports=true}",
		"one router": "nat={symmetric=1,members_per_router=6}",
	} {
		t.Run(name, func(t *testing.T) {
			command := exec.Command("pollen-lab", "run", smallScenario, "--json", "--set", "faults=[]", "--set", nat)
			command.Stderr = t.Output()
			output, err := command.Output()
			if err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
			assertCompleteRun(t, output, "audited_transfers")
			var summary struct {
				OriginCopies float64 `json:"origin_copies"`
			}
			if err := json.Unmarshal(output, &summary); err != nil || summary.OriginCopies > 3 {
				t.Errorf("origin_copies = %v, %v; expected at most 3", summary.OriginCopies, err)
			}
		})
	}
}
