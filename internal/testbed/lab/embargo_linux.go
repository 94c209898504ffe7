package lab

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"pollen/internal/operator/publish"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/report"
)

const (
	// secrecyLeadTime is how long before the release the search of the members' disks begins.
	secrecyLeadTime = 10 * time.Second
	// releaseTolerance is the most by which the clocks of several machines may differ.
	releaseTolerance = 500 * time.Millisecond
)

// getEarliestRelease returns the first time, by this machine's clock, at which any server may release the key.
func (m *machine) getEarliestRelease() time.Time {
	release := m.Start.Add(time.Duration(m.Plan.Scenario.Pack.Release))
	if len(m.Hosts) > 1 {
		return release.Add(-releaseTolerance)
	}
	return release
}

// buildPackOptions rounds the release up, since a catalog has whole seconds.
func (m *machine) buildPackOptions() publish.PackOptions {
	if offset := time.Duration(m.Plan.Scenario.Pack.Release); offset > 0 {
		return publish.PackOptions{Embargoes: []string{"*"}, ReleaseTime: m.Start.Add(offset + time.Second - time.Nanosecond)}
	}
	return publish.PackOptions{}
}

// observeSecrecy searches the members' disks for the pack's names and contents, shortly before the release.
func (m *machine) observeSecrecy(ctx context.Context) error {
	if m.Plan.Scenario.Pack.Release == 0 {
		return nil
	}
	var secrets audit.Secrets
	for _, file := range m.sourceFiles {
		data, err := os.ReadFile(filepath.Join(m.getSourceDirectory(), file.Path))
		if err != nil {
			return err
		}
		secrets = append(secrets, []byte(file.Path))
		secrets.AddContents(data)
	}
	m.requireEvidence(audit.EmbargoedFiles)
	wait.Sleep(ctx, time.Until(m.getEarliestRelease())-secrecyLeadTime)
	for _, n := range m.listHonestMembers() {
		result := n.searchDisk(secrets)
		if ctx.Err() != nil || !time.Now().Before(m.getEarliestRelease()) {
			break
		}
		m.checkpoint.updateObservations(func(state *observations) { state.Audit.Merge(result) })
	}
	return nil
}

// searchDisk ignores errors, because the member replaces files meanwhile.
func (n *node) searchDisk(secrets audit.Secrets) (result audit.Result) {
	for _, root := range []string{n.getOutputDirectory(), n.getStateDirectory()} {
		_ = filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
			if data, err := os.ReadFile(path); err == nil {
				result.Merge(secrets.CheckFile(n.member.ID(), path, data))
			}
			return nil
		})
	}
	return result
}

// collectKeyTimes sets Outcome.KeyTime for each member, and reports any key that came early.
func (m *machine) collectKeyTimes(current *catalog.Catalog, outcomes []report.Outcome) {
	for _, entry := range current.Embargoes {
		releaseTimes := map[uint64]time.Time{uint64(entry.ID): m.getEarliestRelease()}
		for index, n := range m.listMembers() {
			_ = trace.ReadDirectory(n.recordDirectory, func(event trace.Event) { // collectOutcome has read it.
				if event.Kind == trace.KeyReceived && outcomes[index].KeyTime == 0 {
					outcomes[index].KeyTime = time.Unix(0, event.Time).Sub(m.Start)
					m.checkpoint.updateObservations(func(state *observations) { state.Audit.CheckKeyEvent(n.member.ID(), event, releaseTimes) })
				}
			})
		}
	}
}
