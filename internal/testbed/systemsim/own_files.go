package systemsim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/trace"
	"pollen/internal/testbed/audit"
)

// Ownership is the rule that a peer never deletes, hides or changes a file that it did not write.
const Ownership audit.Rule = "ownership"

// ownFiles is the ground truth of what a member has saved itself. The simulated disk gives each write
// another modification time, which therefore identifies a file through renames.
type ownFiles struct {
	mutex sync.Mutex
	files map[int64]ownFile // by disk.Info.Modified
}

type ownFile struct {
	path string // at which it was saved, relative to the output directory
	data []byte
	// mayBeDeleted means that the member has told the peer to delete it.
	mayBeDeleted bool
}

// AddOwnFiles returns p with members that save copies of the pack's files, and with takedowns that follow.
func (p Plan) AddOwnFiles() Plan {
	const period = 20 * time.Second
	random := rand.New(rand.NewPCG(p.Seed, math.MaxUint64-80))
	for range 2 + random.IntN(6) {
		p.addAction(random, OwnFile, formatName(memberRole, 1+random.IntN(len(p.Members))), drawInstant(random, period))
	}
	for range 1 + random.IntN(2) {
		p.addAction(random, Takedown, "", period/2+drawInstant(random, period))
	}
	p.sortFaults()
	return p
}

// saveOwnFiles stops the peer and saves some published files: at their paths, under other names, or with another last byte.
// It does so in the output directory, or in another one to which the member then moves.
func (m *member) saveOwnFiles(random *rand.Rand, duration time.Duration) {
	m.stopForRelocation()
	defer m.startProcess()
	if !m.hasSettledOutput() {
		return
	}
	if count := len(listOutputDirectories()); random.IntN(2) == 0 {
		m.locationIndex, m.hasCopiedOutput = (m.locationIndex+1+random.IntN(count-1))%count, true
	}
	version := drawElement(random, m.swarm.listVersions())
	for _, name := range version.listPaths() {
		data := bytes.Clone(version[name])
		mayBeEmbargoed := slices.ContainsFunc(m.swarm.listVersions(), func(other fileSet) bool { return slices.ContainsFunc(other.findPaths(data), hasTitle) })
		if len(data) < minDistinctSize || mayBeEmbargoed || random.IntN(3) == 0 {
			continue
		}
		if kind := random.IntN(6); kind < 2 {
			name = fmt.Sprint("saved/", random.Uint32())
			data[len(data)-1] ^= byte(kind)
		}
		m.saveOwnFile(name, data)
	}
	m.swarm.sleepThroughOutage(m.machine, duration)
}

// saveOwnFile does nothing if the path or one of its directories is taken by a file.
func (m *member) saveOwnFile(name string, data []byte) {
	fullPath := path.Join(m.getOutputDirectory(), name)
	if _, err := m.disk.Lstat(fullPath); err == nil || disk.MakeDirectories(m.disk, path.Dir(fullPath), 0o700) != nil || disk.ReplaceFile(m.disk, fullPath, data, 0o600) != nil {
		return
	}
	info, _ := m.disk.Lstat(fullPath)
	m.own.mutex.Lock()
	defer m.own.mutex.Unlock()
	if m.own.files == nil {
		m.own.files = map[int64]ownFile{}
	}
	m.own.files[info.Modified] = ownFile{path: name, data: data}
}

// findOwnFiles returns the keys of ownFiles.files by the paths in directory that have such a file, unchanged.
func (m *member) findOwnFiles(fileSystem disk.FS, directory string) map[string]int64 {
	m.own.mutex.Lock()
	own := maps.Clone(m.own.files)
	m.own.mutex.Unlock()
	found, visible := map[string]int64{}, fileSet{}
	if len(own) > 0 {
		_ = readOutput(fileSystem, directory, "", visible) // The directory may not exist.
	}
	for name, data := range visible {
		info, _ := fileSystem.Lstat(path.Join(directory, name))
		if file, isOwn := own[info.Modified]; isOwn && bytes.Equal(data, file.data) {
			found[name] = info.Modified
		}
	}
	return found
}

// readWrittenFiles is readOutput without the member's own files.
func (m *member) readWrittenFiles(directory string) (fileSet, error) {
	files := fileSet{}
	err := readOutput(m.disk, directory, "", files)
	for name := range m.findOwnFiles(m.disk, directory) {
		delete(files, name)
	}
	return files, err
}

// trackCopiedOwnFiles returns a function to call once the member has copied original to target and deleted it.
func (m *member) trackCopiedOwnFiles(original, target string) (finish func()) {
	before := m.findOwnFiles(m.disk, original)
	return func() {
		m.own.mutex.Lock()
		defer m.own.mutex.Unlock()
		for name, key := range before {
			info, _ := m.disk.Lstat(path.Join(target, name))
			m.own.files[info.Modified] = m.own.files[key]
			delete(m.own.files, key)
		}
	}
}

// trackMovedOwnFiles follows an own file that a move copies to another volume and then deletes, as it does with one that the member
// has removed. The copy is as much the member's own as a renamed file would be. The original can return after a loss of power.
func (m *member) trackMovedOwnFiles(fileSystem disk.FS) disk.FS {
	if !m.swarm.plan.hasFault(OwnFile) {
		return fileSystem
	}
	storage, target, movePath := m.disk, m.getOutputDirectory(), path.Join(m.getStateDirectory(), "move")
	return disktest.Intercept(fileSystem, func(call disktest.Call) error {
		if call.Operation != disktest.OperationRemove {
			return nil
		}
		if _, err := storage.Lstat(movePath); err != nil {
			return nil
		}
		for _, source := range listOutputDirectories() {
			name, isInSource := strings.CutPrefix(call.Path, source+"/")
			if !isInSource || source == target {
				continue
			}
			original, _ := storage.Lstat(call.Path)
			copied, _ := storage.Lstat(path.Join(target, name))
			data, err := disk.ReadFile(storage, path.Join(target, name), copied.Size)
			m.own.mutex.Lock()
			if file, isOwn := m.own.files[original.Modified]; isOwn && err == nil && bytes.Equal(data, file.data) {
				m.own.files[copied.Modified] = file
			}
			m.own.mutex.Unlock()
		}
		return nil
	})
}

// checkOwnFiles requires that each own file is visible and unchanged, unless the member has deleted or removed it.
// A correction or a repair may have given it an edited name.
func (m *member) checkOwnFiles() {
	m.own.mutex.Lock()
	missing := maps.Clone(m.own.files)
	m.own.mutex.Unlock()
	if len(missing) == 0 {
		return
	}
	snapshot := m.disk.Clone()
	for _, directory := range listOutputDirectories() {
		for _, key := range m.findOwnFiles(snapshot, directory) {
			delete(missing, key)
		}
	}
	m.own.mutex.Lock()
	defer m.own.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(missing)) {
		if file, isTracked := m.own.files[key]; isTracked && !file.mayBeDeleted {
			m.swarm.evidence.addViolation(Ownership, "%s at %v: its own file %q, of %d bytes, is deleted, hidden or changed", m.name, time.Since(m.swarm.start), file.path, len(file.data))
			delete(m.own.files, key)
		}
	}
}

// allowRemoval precedes made, which may delete the own files that the pack has imported.
func (m *member) allowRemoval(made choice) {
	m.own.mutex.Lock()
	defer m.own.mutex.Unlock()
	for key, file := range m.own.files {
		if made.preference == selection.PreferRemove && !strings.HasPrefix(file.path, "saved/") && (made.coversPath(file.path) || made.coversAnyPath(m.swarm.listVersions(), file.data)) {
			file.mayBeDeleted = true
			m.own.files[key] = file
		}
	}
}

// followAdvice does what status asks of the member: it moves away an own file that is in the way, and deletes the named copies of taken-down files.
func (m *member) followAdvice(node *peer.Peer, status *peer.Status) {
	for _, directory := range listOutputDirectories() {
		own := m.findOwnFiles(m.disk, directory)
		for _, name := range slices.Sorted(maps.Keys(own)) {
			fullPath := path.Join(directory, name)
			if conflict, isConflict := errors.AsType[*fileio.ConflictError](status.StorageError); isConflict && strings.HasPrefix(fullPath+"/", conflict.Path+"/") {
				m.moveOwnFileAway(directory, fullPath, own[name])
			}
			if named := slices.IndexFunc(status.TakenDownCopies, func(found string) bool {
				return found == fullPath || found == name && directory == m.getOutputDirectory()
			}); named >= 0 {
				m.deleteOwnCopy(node, status.TakenDownCopies[named], own[name])
			}
		}
	}
}

func (m *member) moveOwnFileAway(directory, fullPath string, key int64) {
	target := path.Join(directory, "saved", fmt.Sprint(key))
	if disk.MakeDirectories(m.disk, path.Dir(target), 0o700) == nil && m.disk.Rename(fullPath, target) == nil { // The next status repeats it.
		_ = m.disk.SyncDirectory(path.Dir(fullPath))
		_ = m.disk.Remove(path.Dir(fullPath)) // if it is empty
	}
}

func (m *member) deleteOwnCopy(node *peer.Peer, namedPath string, key int64) {
	m.own.mutex.Lock()
	file := m.own.files[key]
	file.mayBeDeleted = true
	m.own.files[key] = file
	m.own.mutex.Unlock()
	isTakenDown := func(signed signedTakedown) bool {
		return signed.contents.contains(file.data) || signed.possibleContents.contains(file.data)
	}
	if !slices.ContainsFunc(m.swarm.listTakedowns(), isTakenDown) {
		m.swarm.evidence.addViolation(Ownership, "%s at %v was told to delete %q, which is not taken down", m.name, time.Since(m.swarm.start), namedPath)
	}
	_ = node.DeleteCopies(namedPath) // The next status repeats it.
}

// hasConfirmedTakedowns reports whether status confirms every takedown that is not cancelled.
func (m *member) hasConfirmedTakedowns(status *peer.Status) bool {
	for index, signed := range m.swarm.listTakedowns() {
		if !signed.isCancelled && !status.AppliedTakedowns.Has(index) {
			return false
		}
	}
	return true
}

// listImportablePieces returns audit.Member.ImportablePieces.
func (m *member) listImportablePieces() (ranges []audit.PieceRange) {
	own, isOpened := slices.Collect(maps.Values(m.own.files)), map[uint64]bool{}
	m.visitEvents(func(event trace.Event) {
		isOpened[event.Content] = isOpened[event.Content] || event.Kind == trace.StoreOpened
	})
	for index, source := range m.swarm.publications {
		for _, file := range source.Table().Files {
			name := path.Join(source.packName, file.Path)
			data := m.swarm.versions[index][name]
			isOwn := slices.ContainsFunc(own, func(saved ownFile) bool { return saved.path == name || bytes.Equal(saved.data, data) })
			isInOtherPack := false // of which m has opened a version with those contents
			for otherIndex, other := range m.swarm.publications {
				if other.packName != source.packName && isOpened[other.Header().ContentID()] {
					for _, otherData := range m.swarm.versions[otherIndex].selectPacks(other.packName) { // Files of one byte can be equal by chance.
						isInOtherPack = isInOtherPack || bytes.Equal(otherData, data)
					}
				}
			}
			if start, end := source.Header().PieceRange(file); isOwn || isInOtherPack {
				ranges = append(ranges, audit.PieceRange{Content: source.Header().ContentID(), Start: uint64(start), End: uint64(end)})
			}
		}
	}
	return ranges
}
