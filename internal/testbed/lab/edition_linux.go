package lab

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/publish"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/report"
)

func (m *machine) getEditionDirectory() string { return filepath.Join(m.RecordDirectory, "edition") }

// publishEdition does nothing in a scenario without one.
func (m *machine) publishEdition(ctx context.Context, directory *operator.Directory) error {
	s := m.Plan.Scenario
	if s.Pack.EditionSize == 0 {
		return nil
	}
	if err := writeFiles(ctx, m.getEditionDirectory(), s.DrawEditionFiles(), s.NewSource("edition")); err != nil {
		return err
	}
	_, err := publish.Pack(ctx, directory, publish.PackOptions{IsEdition: true}, m.getEditionDirectory(), manifest.BuildOptions{Published: m.Start})
	return err
}

// openEdition sets edition and namedPacks, if the scenario has an edition.
func (m *machine) openEdition() error {
	if m.Plan.Scenario.Pack.EditionSize == 0 {
		return nil
	}
	directory, err := operator.Open(m.getOperatorDirectory())
	if err != nil {
		return err
	}
	pack, _ := directory.Catalog().FindEdition("")
	files, err := audit.HashDirectory(m.getEditionDirectory())
	m.namedPacks = []audit.NamedPack{{Name: pack.Name, Contents: []uint64{pack.Manifest.ContentID()}, Deadline: pack.Manifest.Deadline, Files: files, IsEdition: true}}
	if err == nil {
		m.edition, err = directory.OpenSource(&pack.Manifest)
	}
	return err
}

// collectFallbacks sets what outcome held at the deadline besides the whole of pack, from the member's trace.
func (n *node) collectFallbacks(pack *manifest.Source, outcome *report.Outcome) error {
	m := n.machine
	if m.edition == nil && m.Plan.Scenario.Pack.OrderedFiles == 0 {
		return nil
	}
	full, small := newHoldingsReader(pack), newHoldingsReader(m.edition)
	err := trace.ReadDirectory(n.recordDirectory, func(event trace.Event) {
		if !time.Unix(0, event.Time).After(m.Start.Add(m.Plan.Deadline())) {
			full.addEvent(event)
			small.addEvent(event)
		}
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	outcome.HasEdition, outcome.HasOrderedFiles = m.edition != nil, m.Plan.Scenario.Pack.OrderedFiles > 0
	for index := range pack.Table().Files { // The edition has the same paths.
		hasOriginal := full.hasFile(index)
		outcome.HasOrderedFiles = outcome.HasOrderedFiles && (hasOriginal || index >= m.Plan.Scenario.Pack.OrderedFiles)
		outcome.HasEdition = outcome.HasEdition && (hasOriginal || small.hasFile(index))
	}
	if small != nil {
		outcome.EditionBytes, outcome.PeerBytes = small.swappedBytes+small.grantedBytes, outcome.PeerBytes-small.swappedBytes
	}
	return nil
}

// holdingsReader follows one pack through a member's trace. A nil one ignores every event.
type holdingsReader struct {
	source                     *manifest.Source
	held, restored             *bitmap.Bitmap
	swappedBytes, grantedBytes int64
}

func newHoldingsReader(source *manifest.Source) *holdingsReader {
	if source == nil {
		return nil
	}
	pieceCount := source.Header().PieceCount()
	return &holdingsReader{source: source, held: bitmap.New(pieceCount), restored: bitmap.New(pieceCount)}
}

func (r *holdingsReader) addEvent(event trace.Event) {
	if r == nil || event.Content != r.source.Header().ContentID() {
		return
	}
	switch piece := int(event.Piece); event.Kind {
	case trace.PieceRestored:
		r.restored.SetRange(piece, piece+int(event.Length))
		r.held.SetRange(piece, piece+int(event.Length))
	case trace.StoreOpened:
		r.held, r.restored = r.restored, bitmap.New(r.held.Len())
	case trace.PieceHeld:
		r.held.SetRange(piece, piece+int(event.Length))
	case trace.PieceWithdrawn, trace.PieceRemoved:
		r.held.Clear(piece)
	case trace.BlockReceived:
		r.swappedBytes += int64(event.Length)
	case trace.PieceGranted:
		r.grantedBytes += int64(r.source.Header().PieceLength(piece))
	default:
	}
}

func (r *holdingsReader) hasFile(index int) bool {
	first, end := r.source.Header().PieceRange(r.source.Table().Files[index])
	return r.held.CountRange(first, end) == end-first
}
