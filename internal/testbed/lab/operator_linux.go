package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"

	"pollen/internal/operator"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/scenario"
)

func (m *machine) getSourceDirectory() string   { return filepath.Join(m.RecordDirectory, "source") }
func (m *machine) getOperatorDirectory() string { return filepath.Join(m.RecordDirectory, "operator") }

// createOperatorDirectory yields the same keys, entry IDs and catalog on every machine.
// Anyone who knows the seed has those keys, so they protect nothing.
func (m *machine) createOperatorDirectory(ctx context.Context) error {
	s := m.Plan.Scenario
	var assistLimit float64
	if s.Origin.Assist {
		assistLimit = cmp.Or(float64(s.Origin.AssistLimit), s.BudgetRate()*m.Plan.Deadline().Seconds())
	}
	directory, err := operator.Init(m.getOperatorDirectory(), operator.InitOptions{
		Name:               "Pollen lab",
		Budget:             fmt.Sprintf("%.0fB/s", s.BudgetRate()),
		AssistLimit:        fmt.Sprintf("%.0fB", assistLimit),
		Coordinators:       m.listAddresses(scenario.RoleCoordinator),
		Origins:            m.listAddresses(scenario.RoleOrigin),
		Order:              s.Pack.ListOrder(),
		UnevenSwapsPercent: s.UnevenSwapsPercent, MatchedRescuePercent: &s.Origin.MatchedRescuePercent,
		Random: s.NewSource("keys"), EntryIDs: rand.New(s.NewSource("entries")).Uint64,
		VolatileFileSystem: disktest.New(), // Runs with one seed would delete each other's markers.
	})
	if err != nil {
		return err
	}
	if _, err := roster.AddMembers(directory, s.Members+s.AbsentMembers); err != nil || !s.HasPack() {
		return err
	}
	_, err = publish.Pack(ctx, directory, m.buildPackOptions(), m.getSourceDirectory(), manifest.BuildOptions{
		PieceSize: int(s.Pack.PieceSize), Published: m.Start, Deadline: m.Start.Add(m.Plan.Deadline()),
	})
	if err != nil {
		return err
	}
	return m.publishEdition(ctx, directory)
}

func (m *machine) listAddresses(role scenario.Role) []string {
	var addresses []string
	for index := range m.Plan.Scenario.NodeCount(role) {
		addresses = append(addresses, m.topology.PublishedAddress(scenario.Node{Role: role, Index: index}))
	}
	return addresses
}

// writePack fills directory with the scenario's files of seeded random bytes.
func writePack(ctx context.Context, directory string, s *scenario.Scenario) error {
	if !s.HasPack() {
		return os.MkdirAll(directory, 0o755)
	}
	return writeFiles(ctx, directory, s.DrawFiles(), s.NewSource("pack"))
}

// writeFiles fills directory with files, whose contents it reads from source.
func writeFiles(ctx context.Context, directory string, files []manifest.File, source io.Reader) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for _, drawn := range files {
		file, err := os.Create(filepath.Join(directory, drawn.Path))
		if err != nil {
			return err
		}
		_, err = io.CopyN(file, source, drawn.Size)
		if err := errors.Join(err, file.Close(), ctx.Err()); err != nil {
			return fmt.Errorf("write the source pack: %w", err)
		}
	}
	return nil
}
