package lab

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
)

const (
	// minInspectionInterval separates two inspections of one member.
	minInspectionInterval = time.Second
	// A machine inspects one member per coreInspectionInterval and core, on at
	// most maxInspectionCores. An inspection costs about 10 ms.
	coreInspectionInterval = 2 * time.Second
	maxInspectionCores     = 20
	// An inspection tries sampledFileCount files, and hashes at most maxSampledBytes.
	sampledFileCount = 16
	maxSampledBytes  = 2 << 20

	statusTimeout = 10 * time.Second
)

// observeMembers inspects the running honest members in turn.
func (m *machine) observeMembers(ctx context.Context) error {
	members := m.listHonestMembers()
	if len(members) == 0 {
		return nil
	}
	m.requireEvidence(audit.StatusReports)
	interval := max(minInspectionInterval/time.Duration(len(members)), coreInspectionInterval/time.Duration(min(runtime.NumCPU(), maxInspectionCores)))
	index := 0
	return repeatUntilDone(ctx, m.Start.Add(minInspectionInterval/2), interval, func() error {
		for range members {
			index = (index + 1) % len(members)
			if process := members[index].process.Load(); process != nil {
				members[index].inspectMember(ctx, process)
				break
			}
		}
		return nil
	})
}

func (m *machine) listHonestMembers() []*node {
	return slices.DeleteFunc(m.listMembers(), func(n *node) bool { return n.member.Behavior != scenario.Honest })
}

// requireEvidence makes the run fail unless some machine has evidence of the kind.
func (m *machine) requireEvidence(kind audit.Evidence) {
	m.checkpoint.updateObservations(func(state *observations) { state.Audit.CountEvidence(kind, 0) })
}

// inspectMember compares the answer of "pollen status" with the member's files.
func (n *node) inspectMember(ctx context.Context, process *os.Process) {
	isComplete, err := n.queryCompletion(ctx)
	if err != nil {
		return // The member has not yet created its state directory.
	}
	var result audit.Result
	result.CountEvidence(audit.StatusReports, 1)
	// A viewer stays after its completion, so each process's claim is verified once.
	if isComplete && n.verifiedProcess != process {
		n.verifiedProcess = process
		if err := n.describeMember().CompareOutput(n.machine.sourceFiles, n.machine.namedPacks...); err != nil {
			result.AddViolation(audit.Completion, `"pollen status" reported member %d complete, but %v`, n.member.ID(), err)
		}
	}
	n.sampleFiles(&result)
	// The test bed records a corruption before it applies it, and replaces or deletes
	// a disk only after the process has ended. What it damaged proves nothing.
	if n.process.Load() != process || n.describeMember().IsCorrupted() {
		return
	}
	n.machine.checkpoint.updateNode(n.name, func(observed *nodeObservations) { observed.HasStatus = true })
	n.machine.checkpoint.updateObservations(func(state *observations) { state.Audit.Merge(result) })
}

func (n *node) queryCompletion(ctx context.Context) (isComplete bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, n.machine.PollenPath, "status", "--json", n.getStateDirectory()).Output()
	if err != nil {
		return false, err
	}
	var status struct {
		State string `json:"state"`
	}
	err = json.Unmarshal(output, &status)
	return status.State == "complete", err
}

// sampleFiles checks that random files, if they have their final name, are whole.
func (n *node) sampleFiles(result *audit.Result) {
	files, remainingBytes := n.machine.sourceFiles, int64(maxSampledBytes)
	for range min(sampledFileCount, len(files)) {
		file := files[rand.N(len(files))]
		path := filepath.Join(n.getOutputDirectory(), file.Path)
		if info, err := os.Stat(path); err != nil || info.Size() > remainingBytes {
			continue
		}
		data, err := os.ReadFile(path)
		if err != nil {
			continue
		}
		remainingBytes -= int64(len(data))
		result.CountEvidence(audit.SampledFiles, 1)
		if audit.HashBytes(data) != file.SHA256 {
			result.AddViolation(audit.Integrity, "member %d has %q under its final name, but it differs from the source", n.member.ID(), file.Path)
		}
	}
}
