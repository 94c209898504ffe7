package lab

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/scenario"
	"pollen/internal/testbed/report"
)

//go:embed libtorrent_node.py
var libtorrentNodeScript string

// completionFileName holds the libtorrentCompletion of a member that has finished.
const completionFileName = "completion.json"

type libtorrentCompletion struct {
	UnixNanoseconds int64 `json:"unix_nanoseconds"`
	PairImbalance   int   `json:"pair_imbalance"`
}

// LibtorrentOptions tunes the libtorrent nodes of RunLibtorrent.
type LibtorrentOptions struct {
	// Python is an interpreter that can import libtorrent.
	Python       string `json:"-"`
	PieceSize    int64  `json:"piece_size"`
	OriginSlots  int    `json:"origin_slots"`
	SuperSeeding bool   `json:"super_seeding"`
	Encrypted    bool   `json:"encrypted"`
	// UsesDeadlines makes a player set deadlines on its next pieces, instead of the sequential mode.
	UsesDeadlines bool `json:"deadlines"`
}

// libtorrentSettings is the class Settings of libtorrent_node.py.
type libtorrentSettings struct {
	LibtorrentOptions
	Role             scenario.Role `json:"role"`
	PackDirectory    string        `json:"pack_directory"`
	TorrentPath      string        `json:"torrent_path"`
	TrackerDirectory string        `json:"tracker_directory"`
	CompletionPath   string        `json:"completion_path"`
	StateDirectory   string        `json:"state_directory"`
	Address          string        `json:"address"`
	OriginAddress    string        `json:"origin_address"`
	MemberCount      int           `json:"member_count"`
	Shaped           bool          `json:"shaped"`
}

func (s libtorrentSettings) buildArguments() []string {
	encoded, _ := json.Marshal(s) // cannot fail for strings, integers and booleans
	return []string{s.Python, "-c", libtorrentNodeScript, string(encoded)}
}

// RunLibtorrent distributes the scenario's pack with libtorrent instead of Pollen, on the same links,
// disks and cores as Run, and measures it in the same way. It needs a network namespace of its own.
func RunLibtorrent(ctx context.Context, config Config, options LibtorrentOptions) (_ *report.Measurements, err error) {
	if s := config.Plan.Scenario; s.HasLive() || s.HasNAT() || len(config.Plan.Faults)+len(s.Misbehavior) > 0 || s.Origin.Count > 1 || s.Viewing.Wait {
		return nil, errors.New("a libtorrent run supports a pack from one origin, without live, NAT, crashes, faults, misbehavior or viewing.wait")
	}
	m, err := newMachine(config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, m.network.Close()) }()
	if err := m.prepareRun(ctx); err != nil {
		return nil, err
	}
	if err := m.substituteLibtorrent(ctx, options); err != nil {
		return nil, err
	}
	if err := m.runSwarm(ctx, m.observeViewers); err != nil {
		return nil, err
	}
	return m.collectLibtorrentMeasurements()
}

// substituteLibtorrent creates the torrent and replaces the command of every node. The kernel
// enforces the budget of this origin.
func (m *machine) substituteLibtorrent(ctx context.Context, options LibtorrentOptions) error {
	origin := scenario.Node{Role: scenario.RoleOrigin}
	if err := m.network.LimitUpload(origin, m.Plan.Scenario.BudgetRate()); err != nil {
		return err
	}
	settings := libtorrentSettings{
		LibtorrentOptions: options, Role: "publisher", PackDirectory: m.getSourceDirectory(),
		TorrentPath: filepath.Join(m.RecordDirectory, "pack.torrent"), TrackerDirectory: filepath.Join(m.RecordDirectory, "tracker"),
		OriginAddress: m.topology.Address(origin).String(),
		MemberCount:   len(m.Plan.Members), Shaped: m.Plan.Scenario.Network.Shaped,
	}
	arguments := settings.buildArguments()
	if output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("create the torrent with %s, which needs the module libtorrent: %w\n%s", options.Python, err, output)
	}
	m.nodes = slices.DeleteFunc(m.nodes, func(n *node) bool { return n.id.Role == scenario.RoleCoordinator })
	viewingStarts := m.Plan.ListViewingStarts()
	for _, n := range m.nodes {
		own := settings
		own.Role, own.Address = n.id.Role, m.topology.Address(n.id).String()
		if n.member != nil {
			own.PackDirectory, own.CompletionPath = n.getOutputDirectory(), filepath.Join(n.recordDirectory, completionFileName)
		}
		if _, isViewer := viewingStarts[n.id.Index]; isViewer && n.member != nil {
			own.StateDirectory = n.getStateDirectory()
		}
		n.arguments = own.buildArguments()
	}
	m.Start = time.Now().Add(serverLeadTime)
	return os.Mkdir(settings.TrackerDirectory, 0o755)
}

// collectLibtorrentMeasurements counts a member as complete only if its output is identical to the
// source. libtorrent has no trace, so all of a member's bytes count as received from peers.
func (m *machine) collectLibtorrentMeasurements() (*report.Measurements, error) {
	state := &m.checkpoint.state
	measurements := &state.Measurements
	measurements.Mode, measurements.Machines = report.ModeReal, []report.MachineLoad{state.Load}
	for _, n := range m.nodes {
		observed := m.checkpoint.getNode(n.name)
		if n.member == nil {
			measurements.OriginBytes += getLastCount(observed.Samples)
			continue
		}
		outcome := report.Outcome{Member: n.member.Index, Usage: observed.Usage, Viewing: observed.Viewing}
		if observed.IsVerified {
			var completion libtorrentCompletion
			text, err := os.ReadFile(filepath.Join(n.recordDirectory, completionFileName))
			if err := errors.Join(err, json.Unmarshal(text, &completion)); err != nil {
				return nil, fmt.Errorf("read the completion of %s: %w", n.name, err)
			}
			outcome.Complete, outcome.Completion = true, time.Unix(0, completion.UnixNanoseconds).Sub(m.Start)
			outcome.PeerBytes = int64(m.Plan.Scenario.Pack.Size)
			measurements.MaxPairImbalance = max(measurements.MaxPairImbalance, completion.PairImbalance)
		}
		measurements.Outcomes = append(measurements.Outcomes, outcome)
	}
	addViewingDetails(measurements)
	addVerdict(measurements, &state.Audit)
	return measurements, nil
}
