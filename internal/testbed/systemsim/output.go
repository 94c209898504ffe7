package systemsim

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/testbed/audit"
)

// readOutput adds the files at or under relativePath in directory to files, without the member's state.
func readOutput(fileSystem disk.FS, directory, relativePath string, files fileSet) error {
	fullPath := path.Join(directory, relativePath)
	info, err := fileSystem.Lstat(fullPath)
	if err != nil || relativePath == ".pollen" {
		return err
	}
	if !info.Type.IsDir() {
		files[relativePath], err = disk.ReadFile(fileSystem, fullPath, info.Size)
		return err
	}
	names, err := fileSystem.ListDirectory(fullPath)
	for _, name := range names {
		err = errors.Join(err, readOutput(fileSystem, directory, path.Join(relativePath, name), files))
	}
	return err
}

// readFinishedFiles returns the files in all output directories, as of one instant.
func (m *member) readFinishedFiles() fileSet {
	files, snapshot := fileSet{}, m.disk.Clone()
	for _, directory := range listOutputDirectories() {
		_ = readOutput(snapshot, directory, "", files) // The directory may not exist.
	}
	return files
}

// readAllVisibleFiles is readFinishedFiles by full path, so that no file hides one of another directory.
func (m *member) readAllVisibleFiles() fileSet {
	files, snapshot := fileSet{}, m.disk.Clone()
	for _, directory := range listOutputDirectories() {
		inDirectory := fileSet{}
		_ = readOutput(snapshot, directory, "", inDirectory) // The directory may not exist.
		for name, data := range inDirectory {
			files[path.Join(directory, name)] = data
		}
	}
	return files
}

// compareOutput is compareFiles for the output directory.
func (m *member) compareOutput(fileSystem disk.FS, version fileSet, expect expectationFunc) error {
	actual := fileSet{}
	if err := readOutput(fileSystem, m.getOutputDirectory(), "", actual); err != nil {
		return err
	}
	for name := range m.findOwnFiles(fileSystem, m.getOutputDirectory()) { // Such a file may stay, and can take the place of the pack's.
		if !version.hasFile(name, actual[name]) || !expect(name, actual[name]).mayBePresent {
			delete(actual, name)
		}
	}
	return m.compareFiles(actual, version, expect)
}

// compareFiles returns the first difference between actual, which it consumes, and what expect leaves of version.
func (m *member) compareFiles(actual, version fileSet, expect expectationFunc) error {
	if m.wasJuror.Load() && len(version.selectPacks(juryPack)) == 0 { // A member that leaves a group keeps its files.
		actual = actual.selectPacks("", publicPack)
	}
	maps.DeleteFunc(actual, m.swarm.isEditionFile) // findStaleEditionFile checks them.
	for _, path := range version.listPaths() {
		expected := expect(path, version[path])
		switch data, isPresent := actual[path]; {
		case !isPresent && !expected.mayBeAbsent:
			return fmt.Errorf("the output lacks %q, of %d bytes", path, len(version[path]))
		case isPresent && !expected.mayBePresent:
			return fmt.Errorf("the output has the removed file %q, of %d bytes", path, len(version[path]))
		case isPresent && !version.hasFile(path, data):
			return fmt.Errorf("%q differs from the source, of %d bytes", path, len(version[path]))
		}
		delete(actual, path)
	}
	if len(actual) > 0 {
		return fmt.Errorf("the output has the files %q, which are not in the version", actual.listPaths())
	}
	return nil
}

// compareWithChoices is compareOutput for the newest version. No file may be left in a former output directory.
func (m *member) compareWithChoices() error {
	for _, directory := range listOutputDirectories() {
		if files, err := m.readWrittenFiles(directory); directory != m.getOutputDirectory() && err == nil && len(files) > 0 {
			return fmt.Errorf("the former output directory %s has the files %q", directory, files.listPaths())
		}
	}
	versions := m.swarm.listVersions()
	return errors.Join(m.compareOutput(m.disk, versions[len(versions)-1].selectPacks(m.listPackNames()...), m.computeFinalExpectation), m.findStaleEditionFile())
}

func (f fileSet) hasFile(path string, data []byte) bool {
	expected, exists := f[path]
	return exists && bytes.Equal(data, expected)
}

// checkFinishedFiles requires that every file under a final name on the disk of m, which
// has no process, is whole and belongs to a published version.
func (s *swarm) checkFinishedFiles(m *machine) {
	for _, directory := range listOutputDirectories() {
		actual := fileSet{}
		if err := readOutput(m.disk, directory, "", actual); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.evidence.addViolation(audit.MissingEvidence, "read the output of %s: %v", m.name, err)
		}
		if owner := s.findMember(m); owner != nil {
			for name := range owner.findOwnFiles(m.disk, directory) {
				delete(actual, name)
			}
		}
		for _, path := range actual.listPaths() {
			if !slices.ContainsFunc(s.listVersions(), func(version fileSet) bool { return version.hasFile(path, actual[path]) }) && !s.isEditionFile(path, actual[path]) {
				s.evidence.addViolation(audit.Integrity, "%s at %v: %q differs from that file in every version", m.name, time.Since(s.start), path)
			}
		}
	}
}

// verifyOutput reports whether the stopped member has exactly the files of a version. Unless
// it is revoked, those must be what it chose of the newest version, even after a loss of power.
func (m *member) verifyOutput() bool {
	m.disk.LosePower(nil)
	m.swarm.checkFinishedFiles(m.machine)
	m.checkOwnFiles()
	versions := m.swarm.listVersions()
	if m.isRevoked() {
		// It may have stopped before or during a removal.
		return m.removesFiles() || slices.ContainsFunc(versions, func(version fileSet) bool {
			return m.compareFiles(m.readFinishedFiles().selectPacks(""), version.selectPacks(""), expectEveryFile) == nil
		})
	}
	if err := m.compareWithChoices(); err != nil {
		m.swarm.evidence.addViolation(audit.Completion, "%s at the end: %v", m.name, err)
		return false
	}
	m.swarm.evidence.countObservation(audit.VerifiedOutputs)
	return true
}
