package systemsim

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"pollen/internal/peer/store"
	"pollen/internal/platform/trace"
	"pollen/internal/testbed/audit"
)

// Choices is the rule that a member has the files that it kept, and fetches none that it skips or removed.
const Choices audit.Rule = "choices"

// choiceAllowance is the time in which a running peer must stop requesting a skipped file.
const choiceAllowance = 5 * time.Second

// choice is one run of "pollen files".
type choice struct {
	time       time.Time
	preference store.Preference
	path       string
	// versions are those of one pack that the member's file list may have shown.
	versions []fileSet
	// finishedFiles were in the output directory before and after the command.
	finishedFiles fileSet
	// hasFailed means that the command returned an error, so that it may have had no effect.
	hasFailed bool
}

// makeChoice runs "pollen files" beside the peer, on a full disk, or while the peer is stopped.
func (m *member) makeChoice(random *rand.Rand, duration time.Duration) {
	switch random.IntN(8) {
	case 0:
		m.disk.SetFull(true)
		m.setPreference(random)
		m.swarm.sleepThroughOutage(m.machine, duration)
		m.disk.SetFull(false)
	case 1, 2:
		m.stopProcess()
		m.setPreference(random)
		m.swarm.sleepThroughOutage(m.machine, duration)
		m.startProcess()
	default:
		m.setPreference(random)
	}
}

// setPreference does nothing if the member has no file list yet.
func (m *member) setPreference(random *rand.Rand) {
	listed, _ := store.ListFiles(m.disk, m.getStateDirectory())
	if len(listed) == 0 {
		return
	}
	preferences := []store.Preference{store.PreferSkip, store.PreferSkip, store.PreferRemove, store.PreferRemove, store.PreferFirst, store.PreferNormal}
	made := choice{preference: drawElement(random, preferences), path: drawElement(random, listed).Path, finishedFiles: fileSet{}}
	packName := getPackName(made.path)
	for random.IntN(3) == 0 {
		made.path = path.Dir(made.path)
	}
	before := m.readFinishedFiles()
	err := store.SetPreference(m.disk, m.getStateDirectory(), made.preference, made.path)
	for name, data := range m.readFinishedFiles() {
		if before.hasFile(name, data) {
			made.finishedFiles[name] = data
		}
	}
	listedAfter, _ := store.ListFiles(m.disk, m.getStateDirectory())
	for _, version := range m.swarm.listVersions() {
		if version = version.selectPacks(packName); version.matchesList(listed, packName) || version.matchesList(listedAfter, packName) {
			made.versions = append(made.versions, version)
		}
	}
	if len(made.versions) == 0 {
		m.swarm.evidence.addViolation(Choices, "%s listed %v, which are not the files of any version", m.name, listed)
	}
	made.time, made.hasFailed = time.Now(), err != nil
	m.logger.Info("preference set", "preference", made.preference, "path", made.path, "finished", made.finishedFiles.listPaths(), "error", err)
	m.choices = append(m.choices, made)
}

func (f fileSet) matchesList(listed []store.FileProgress, packName string) bool {
	listed = slices.DeleteFunc(slices.Clone(listed), func(file store.FileProgress) bool { return getPackName(file.Path) != packName })
	return slices.EqualFunc(f.listPaths(), listed, func(name string, file store.FileProgress) bool {
		return name == file.Path && int64(len(f[name])) == file.Size
	})
}

// listChoices returns the choices that the disk of m had at instant, oldest first.
func (m *member) listChoices(instant time.Time) (kept []choice) {
	var start time.Time
	for _, fault := range slices.Backward(m.diskFaults) {
		if !fault.Time.After(instant) {
			start, kept = fault.Time, m.listChoices(fault.SnapshotTime)
			break
		}
	}
	for _, made := range m.choices {
		if made.time.After(start) && !made.time.After(instant) {
			kept = append(kept, made)
		}
	}
	return kept
}

func (m *member) removesFiles() bool {
	return slices.ContainsFunc(m.choices, func(made choice) bool { return made.preference == store.PreferRemove })
}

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
	versions, choices, pieceSize := m.swarm.listVersions(), m.listChoices(time.Now()), m.swarm.plan.PieceSize
	hidden := fileSet{}
	for _, directory := range listOutputDirectories() {
		_ = readOutput(m.disk, "/", path.Join(directory, ".pollen"), hidden) // The directory may not exist.
	}
	hiddenData := slices.Concat(slices.Collect(maps.Values(hidden))...)
	for name, data := range versions[len(versions)-1].selectPacks(m.listPackNames()...) {
		pieceCount, foundCount := len(data)/pieceSize, 0
		if pieceCount < minPieceCount || computeExpectation(versions, choices, name, data) != expectRemoved {
			continue
		}
		for index := range pieceCount {
			if bytes.Contains(hiddenData, data[index*pieceSize:][:sampleSize]) {
				foundCount++
			}
		}
		if foundCount > pieceCount/2 {
			return fmt.Errorf(".pollen has %d of the %d pieces of the removed file %q", foundCount, pieceCount, name)
		}
	}
	return nil
}
