package lab

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"pollen/internal/scenario"
	"pollen/internal/testbed/namespacetest"
)

func TestSlowUploadLowersAndRestoresTheRateLimit(t *testing.T) {
	if !namespacetest.Enter(t) {
		return
	}
	s, err := scenario.Parse("test.toml", []byte("members = 1\ndeadline = '1h'\npack.size = '1MB'"), "network.congestion_control=reno",
		`links=[{upload="20Mbit/s", share=1}]`, `faults=[{kind="slow-upload", factor=0.25, start="1s", duration="1s"}]`)
	if err != nil {
		t.Fatal(err)
	}
	m, err := newMachine(Config{Plan: s.Expand()})
	if err != nil {
		t.Fatal(err)
	}
	defer m.network.Close()
	n := m.newNode(m.Plan.Members[0].Node())
	n.faults = m.Plan.Faults
	steps := n.listFaultSteps(n.faults[0])
	for index, expected := range []string{"rate 5Mbit", "rate 20Mbit"} {
		if err := steps[index].action(); err != nil {
			t.Fatal(err)
		}
		actual, err := exec.Command("tc", "class", "show", "dev", "lo", "classid", fmt.Sprintf("1:%x", m.topology.Address(n.id).Port())).Output()
		if err != nil || !strings.Contains(string(actual), expected) {
			t.Errorf("at %v: actual %q, %v, expected %q", steps[index].time, actual, err, expected)
		}
	}
}
