package systemsim

import (
	"bytes"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"pollen/internal/protocol/trace"
)

// This file checks that a member neither fetches what it skips nor stores what it has removed.

// choiceAllowance is the time in which a running peer must stop requesting a skipped file.
const choiceAllowance = 5 * time.Second

// checkRequests reports each request for a piece that lies inside a skipped or removed file,
// once m has had both its last choice and the file table for choiceAllowance.
func (m *member) checkRequests() {
	for index, source := range m.swarm.publications {
		header, tablePieces, tableTime := source.Header(), map[uint64]bool{}, time.Time{}
		m.visitEvents(func(event trace.Event) {
			switch instant := time.Unix(0, event.Time); {
			case event.Kind == trace.ProcessStarted:
				clear(tablePieces)
			case event.Content != header.ContentID():
			case event.Kind == trace.PieceHeld || event.Kind == trace.PieceRestored:
				for piece := event.Piece; piece < min(event.Piece+uint64(event.Length), uint64(header.TablePieceCount())); piece++ {
					tablePieces[piece], tableTime = true, instant
				}
			case event.Kind == trace.SwapRequested && len(tablePieces) == header.TablePieceCount():
				if path := m.findSkippedFile(index, int(event.Piece), instant); path != "" && m.hadTimeToApply(tableTime, instant) {
					m.swarm.evidence.addViolation(Choices, "%s at %v requested piece %d of version %d, which is inside the skipped file %q",
						m.name, instant.Sub(m.swarm.start), event.Piece, index+1, path)
				}
			}
		})
	}
}

func (m *member) hadTimeToApply(start, end time.Time) bool {
	return m.swarm.evidence.findQuietPeriodEnd(m.machine, start, choiceAllowance).Before(end)
}

// findSkippedFile returns the file that contains all of a piece, if m must not fetch it at instant.
func (m *member) findSkippedFile(versionIndex, pieceIndex int, instant time.Time) string {
	choices, versions, source := m.listChoices(instant), m.swarm.listVersions(), m.swarm.publications[versionIndex]
	if len(choices) == 0 || !m.hadTimeToApply(choices[len(choices)-1].time, instant) {
		return ""
	}
	start, end := source.Header().PieceOffset(pieceIndex), source.Header().PieceOffset(pieceIndex+1)
	for _, file := range source.Table().Files {
		name := path.Join(source.packName, file.Path)
		if file.Offset <= start && end <= file.End() && !computeExpectation(versions, choices, name, versions[versionIndex][name]).mayBeFetched {
			return name
		}
	}
	return ""
}

// findRemovedData returns an error if the disk has most of a large removed file under any name.
func (m *member) findRemovedData() error {
	const minPieceCount, sampleSize = 16, 32
	if !m.plan.HasSparseFiles { // The member guide promises no space then.
		return nil
	}
	versions, pieceSize := m.swarm.listVersions(), m.swarm.plan.PieceSize
	hidden := fileSet{}
	for _, directory := range listOutputDirectories() {
		_ = readOutput(m.disk, "/", path.Join(directory, ".pollen"), hidden) // The directory may not exist.
	}
	hiddenData := slices.Concat(slices.Collect(maps.Values(hidden))...)
	for name, data := range versions[len(versions)-1].selectPacks(m.listPackNames()...) {
		pieceCount, foundCount := len(data)/pieceSize, 0
		if pieceCount < minPieceCount || m.computeFinalExpectation(name, data) != expectRemoved {
			continue
		}
		for index := range pieceCount {
			if sample := data[index*pieceSize:][:sampleSize]; bytes.Contains(hiddenData, sample) && !isInOtherFile(versions, name, data, sample) {
				foundCount++
			}
		}
		if foundCount > pieceCount/2 {
			return fmt.Errorf(".pollen has %d of the %d pieces of the removed file %q", foundCount, pieceCount, name)
		}
	}
	return nil
}

// isInOtherFile reports whether sample is in a file that has neither name nor data.
func isInOtherFile(versions []fileSet, name string, data, sample []byte) bool {
	for _, version := range versions {
		for otherName, other := range version {
			if otherName != name && !bytes.Equal(other, data) && bytes.Contains(other, sample) {
				return true
			}
		}
	}
	return false
}
