package systemsim

import (
	"path"
	"slices"
	"time"

	"pollen/internal/peer/store/selection"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
)

// checkRemovals requires that each piece which m reports as removed overlaps a file that it
// had chosen to remove, or that the operator takes down. The audit excuses every such report.
func (m *member) checkRemovals() {
	for index, source := range m.swarm.publications {
		m.visitEvents(func(event trace.Event) {
			if event.Kind != trace.PieceRemoved || event.Content != source.Header().ContentID() {
				return
			}
			instant := time.Unix(0, event.Time)
			if m.isPurgedWithoutTable(source, instant) {
				return
			}
			for extent := range source.Table().Extents(source.Header(), int(event.Piece)) {
				name := path.Join(source.packName, source.Table().Files[extent.FileIndex].Path)
				if m.mayRemoveFile(name, m.swarm.versions[index][name], instant) || m.mayRemoveEditionFile(name, m.swarm.versions[index], instant) {
					return
				}
			}
			m.swarm.evidence.addViolation(Choices, "%s at %v removed piece %d of version %d, which is in no removed file",
				m.name, instant.Sub(m.swarm.start), event.Piece, index+1)
		})
	}
}

// isPurgedWithoutTable reports whether a takedown had to delete the spool of source at instant, because m could not
// map its pieces to files and will get no more: it lacked a table piece, and had not opened source since it left the group.
func (m *member) isPurgedWithoutTable(source publication, instant time.Time) bool {
	header, tablePieces := source.Header(), map[uint64]bool{}
	var openTime time.Time
	m.visitEvents(func(event trace.Event) {
		if event.Content != header.ContentID() || event.Time > instant.UnixNano() {
			return
		}
		if event.Kind == trace.StoreOpened {
			openTime = time.Unix(0, event.Time)
		} else if event.Kind == trace.PieceHeld && int(event.Piece) < header.TablePieceCount() {
			tablePieces[event.Piece] = true
		}
	})
	hasLeftGroup := slices.ContainsFunc(m.juryAbsences, func(absence audit.GroupAbsence) bool {
		hasReopened := !absence.End.IsZero() && !openTime.Before(absence.End)
		return absence.Pack == source.packName && absence.Start.Before(instant) && !hasReopened
	})
	hasTakedown := slices.ContainsFunc(m.swarm.takedowns, func(signed signedTakedown) bool { return !signed.time.After(instant) })
	return hasLeftGroup && hasTakedown && len(tablePieces) < header.TablePieceCount()
}

func (m *member) mayRemoveFile(name string, data []byte, instant time.Time) bool {
	removesFile := func(made choice) bool {
		return made.preference == selection.PreferRemove && computeExpectation(m.swarm.versions, []choice{made}, name, data).mayBeAbsent
	}
	return m.swarm.mayTakeDown(data) || slices.ContainsFunc(m.listStartedChoices(instant), removesFile)
}

func (s *swarm) mayTakeDown(data []byte) bool {
	return slices.ContainsFunc(s.takedowns, func(signed signedTakedown) bool {
		return signed.contents.contains(data) || signed.possibleContents.contains(data)
	})
}

// listStartedChoices adds to listChoices the command that may have been running at instant.
func (m *member) listStartedChoices(instant time.Time) []choice {
	choices := m.listChoices(instant)
	if index := slices.IndexFunc(m.choices, func(made choice) bool { return made.time.After(instant) }); index >= 0 {
		return append(choices, m.choices[index])
	}
	return choices
}
