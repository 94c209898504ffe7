package main

import (
	"encoding/json"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"pollen/internal/testbed/longtest"
	"pollen/internal/testbed/namespacetest"
	"pollen/internal/testbed/report"
)

// enterWithNAT is namespacetest.Enter for a test that runs pollen-lab with routers.
func enterWithNAT(t *testing.T) bool {
	t.Helper()
	if testing.Short() {
		t.Skip("runs only subprocesses")
	}
	const probe = "table ip probe { chain probe { type nat hook postrouting priority srcnat; masquerade; }; }"
	if output, err := exec.Command("unshare", "--map-root-user", "--net", "nft", probe).CombinedOutput(); err != nil {
		t.Skipf("no NAT with nftables in a user namespace: %v: %s", err, output)
	}
	namespacetest.BuildPrograms(t)
	return namespacetest.Enter(t)
}

func TestRunAppliesAndReportsEmulation(t *testing.T) {
	longtest.Require(t)
	if err := unix.Access("/dev/net/tun", unix.R_OK|unix.W_OK); err != nil {
		t.Skipf("/dev/net/tun: %v", err)
	}
	if !enterWithNAT(t) {
		return
	}
	output := runLab(t, "run", "testdata/impaired.toml", "--json")
	assertCompleteRun(t, output, "faults_slow-upload")
	var summary report.Summary
	if err := json.Unmarshal(output, &summary); err != nil {
		t.Fatal(err)
	}
	if summary.Emulator == nil || summary.Emulator.LossShare < 0.005 || summary.Emulator.LossShare > 0.02 {
		t.Errorf("actual emulator figures %+v, expected a loss share of 0.01", summary.Emulator)
	}
	if len(summary.Routers) != 1 || len(summary.Routers[0].PeakEntries) != 3 || summary.Routers[0].PeakEntriesP50 < 1 {
		t.Errorf("actual routers %+v, expected 3 with entries", summary.Routers)
	}
}

// No member is reachable, so without a path between them the origin would send six copies.
func TestMembersBehindKernelNATTradeDirectly(t *testing.T) {
	longtest.Require(t)
	if !enterWithNAT(t) {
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
