package lab

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"pollen/internal/operator"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/identity"
	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/lab/network"
	"pollen/internal/transport/proxy"
)

const invitationFileName = "invitation"

// createNodes describes each local node and creates its directories.
func (m *machine) createNodes() error {
	directory, err := operator.Open(m.getOperatorDirectory())
	if err != nil {
		return err
	}
	authority, err := directory.LoadAuthority()
	if err != nil {
		return err
	}
	byID := make(map[scenario.Node]*node)
	for _, id := range m.topology.ListNodes(m.Machine) {
		n := m.newNode(id)
		if err := n.createFiles(authority); err != nil {
			return err
		}
		byID[id] = n
		m.nodes = append(m.nodes, n)
	}
	for _, fault := range m.Plan.Faults {
		// A resumed run skips the faults that ended before it.
		if n := byID[fault.Node]; n != nil && fault.End >= time.Since(m.Start) {
			n.faults = append(n.faults, fault)
		}
	}
	return nil
}

func (m *machine) newNode(id scenario.Node) *node {
	n := &node{machine: m, id: id, name: id.String(), arrival: -serverLeadTime}
	n.disk = filepath.Join(m.getDiskDirectory(), n.name)
	n.recordDirectory = filepath.Join(m.RecordDirectory, n.name)
	switch id.Role {
	case scenario.RoleMember:
		n.configureMember(&m.Plan.Members[id.Index])
	case scenario.RoleOrigin:
		n.configureServer()
	case scenario.RoleCoordinator:
		n.configureServer("--matching", string(m.Plan.Scenario.Policy.Matching))
	case network.RoleFeed:
		n.configureFeed()
	}
	if m.Verbose && n.arguments[0] == m.PollenPath {
		n.arguments = append(n.arguments, "--verbose")
	}
	n.arguments = m.network.AddNetworkArguments(id, n.arguments)
	if n.member != nil {
		settings := m.Plan.Scenario.Network
		restrictions := host.Restrictions{IsPortable: settings.Portable, ForcesQUIC: settings.ForceQUIC}
		// In a deployment, members do not share cores with the servers or the network.
		n.arguments = slices.Concat([]string{"env", proxy.DisablingVariable}, restrictions.FormatEnvironment(), []string{"nice", "-n", "10"}, n.arguments)
	}
	if day := m.Plan.Scenario.Day; day > 0 {
		n.arguments = append([]string{"env", fmt.Sprint(host.DayVariable, "=", time.Duration(day))}, n.arguments...)
	}
	return n
}

func (n *node) configureServer(flags ...string) {
	m := n.machine
	n.arguments = append([]string{
		m.PollenPath, string(n.id.Role), m.getOperatorDirectory(), "--index", strconv.Itoa(n.id.Index), "--state", n.getStateDirectory(),
	}, flags...)
}

// configureMember gives a peer no hint of its link rate: it has to measure it.
func (n *node) configureMember(member *scenario.Member) {
	m := n.machine
	n.member, n.arrival = member, member.Arrival
	n.recordDirectory = audit.MemberDirectory(m.RecordDirectory, member.ID())
	n.arguments = []string{m.PollenPath, "join"}
	if member.Behavior != scenario.Honest {
		n.arguments = []string{m.LabPath, "misbehave", "--behavior", string(member.Behavior)}
	}
	mode := "--exit-on-complete"
	if member.Viewer {
		mode = "--watch"
	}
	n.arguments = append(n.arguments, filepath.Join(n.recordDirectory, invitationFileName), mode, "--no-port-mapping",
		"--output", n.getOutputDirectory(), "--state", n.getStateDirectory(), "--trace", n.recordDirectory)
	if member.DeclinesDonation && member.Behavior == scenario.Honest {
		n.arguments = append(n.arguments, "--no-donation")
	}
	if scale := m.Plan.Scenario.NAT.EntryRateScale; scale > 1 {
		n.arguments = append(n.arguments, fmt.Sprint("--entry-rate-scale=", scale))
	}
}

func (n *node) configureFeed() {
	m, live := n.machine, n.machine.Plan.Scenario.Live
	n.arrival, n.recordDirectory = time.Duration(live.Start), audit.FeedDirectory(m.RecordDirectory)
	n.arguments = []string{
		m.PollenPath, "broadcast", m.getOperatorDirectory(), "--trace", n.recordDirectory,
		"--test-pattern", live.Duration.String(), "--pre-roll", live.PreRoll.String(),
		"--size-spread", fmt.Sprint(live.SizeSpread),
		"--segment-duration", live.ChunkDuration.String(), "--deadline", live.ChunkDeadline.String(),
	}
	for _, rate := range live.ListRates() {
		n.arguments = append(n.arguments, "--bitrate", fmt.Sprintf("%dB/s", rate))
	}
}

func (n *node) createFiles(authority *identity.Authority) error {
	for _, directory := range []string{n.recordDirectory, n.disk} {
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return err
		}
	}
	if n.member == nil {
		return nil
	}
	invitation := authority.Invite(n.member.ID(), n.machine.listAddresses(scenario.RoleCoordinator))
	return os.WriteFile(filepath.Join(n.recordDirectory, invitationFileName), []byte(invitation.Encode()), 0o600)
}
