package systemsim

import (
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/selection"
	"pollen/internal/testbed/audit"
)

// Choices is the rule that a member has the files that it kept, and fetches none that it skips or removed.
const Choices audit.Rule = "choices"

// choice is one run of "pollen files".
type choice struct {
	time       time.Time
	preference selection.Preference
	path       string
	// versions are those of one pack that the member's file list may have shown.
	versions []fileSet
	// finishedFiles were in the output directory before and after the command.
	finishedFiles fileSet
	// hasFailed means that the command returned an error, so that it may have had no effect.
	hasFailed bool
}

// makeChoice runs "pollen files" beside the peer, on a full disk, while the peer is stopped, or beside a player.
func (m *member) makeChoice(random *rand.Rand, duration time.Duration) {
	switch random.IntN(8) {
	case 0:
		m.fillDisk(duration, func() { m.setPreference(random) })
	case 1, 2:
		m.stopProcess()
		m.setPreference(random)
		m.swarm.sleepThroughOutage(m.machine, duration)
		m.startProcess()
	case 3, 4:
		m.setPreference(random)
		m.playFile(random)
	default:
		m.setPreference(random)
	}
}

// playFile keeps a finished file open in another program during the next faults.
func (m *member) playFile(random *rand.Rand) {
	const maxDuration = 20 * time.Second
	if paths, fileSystem := m.readFinishedFiles().listPaths(), m.disk; len(paths) > 0 {
		fileSystem.OpenElsewhere(path.Join(m.getOutputDirectory(), drawElement(random, paths)), false)
		time.AfterFunc(time.Duration(random.Int64N(int64(maxDuration))), func() { fileSystem.OpenElsewhere("", false) })
	}
}

// setPreference does nothing if the member has no file list yet.
func (m *member) setPreference(random *rand.Rand) {
	listed := m.listFiles()
	if len(listed) == 0 {
		return
	}
	preferences := []selection.Preference{selection.PreferSkip, selection.PreferSkip, selection.PreferRemove, selection.PreferRemove, selection.PreferFirst, selection.PreferNormal}
	if m.swarm.plan.PutsFilesFirst {
		preferences = []selection.Preference{selection.PreferFirst}
	}
	made := choice{preference: drawElement(random, preferences), path: drawElement(random, listed).Path, finishedFiles: fileSet{}}
	packName := getPackName(made.path)
	for random.IntN(3) == 0 {
		made.path = path.Dir(made.path)
	}
	if made.needsHiddenName(listed) {
		return
	}
	m.allowRemoval(made)
	before, skipsOwnFile := m.readFinishedFiles(), false
	for _, directory := range listOutputDirectories() { // A correction leaves an own file under its former name.
		for name := range m.findOwnFiles(m.disk, directory) {
			delete(before, name)
			skipsOwnFile = skipsOwnFile || made.preference == selection.PreferSkip && made.coversPath(name)
		}
	}
	err := selection.SetPreference(m.getFileSystem(), m.getStateDirectory(), made.preference, made.path)
	for name, data := range m.readFinishedFiles() {
		if before.hasFile(name, data) {
			made.finishedFiles[name] = data
		}
	}
	listedAfter := m.listFiles()
	for _, version := range m.swarm.listVersions() {
		if version = version.selectPacks(packName); version.matchesList(listed, packName) || version.matchesList(listedAfter, packName) {
			made.versions = append(made.versions, version)
		}
	}
	if len(made.versions) == 0 {
		m.swarm.evidence.addViolation(Choices, "%s listed %v, which are not the files of any version", m.name, listed)
	}
	made.time, made.hasFailed = time.Now(), err != nil || skipsOwnFile // Skip has no effect on a file that is already imported.
	m.logger.Info("preference set", "preference", made.preference, "path", made.path, "finished", made.finishedFiles.listPaths(), "error", err)
	m.choices = append(m.choices, made)
}

func (f fileSet) matchesList(listed []inventory.FileProgress, packName string) bool {
	listed = slices.DeleteFunc(slices.Clone(listed), func(file inventory.FileProgress) bool { return getPackName(file.Path) != packName })
	return slices.EqualFunc(f.listPaths(), listed, func(name string, file inventory.FileProgress) bool {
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
	return len(m.swarm.listTakedowns()) > 0 || slices.ContainsFunc(m.choices, func(made choice) bool { return made.preference == selection.PreferRemove })
}
