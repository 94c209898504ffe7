package systemsim

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/testbed/audit"
)

// readOutput adds the files at or under relativePath to files, without the member's state.
func readOutput(fileSystem disk.FS, relativePath string, files fileSet) error {
	fullPath := path.Join(outputDirectory, relativePath)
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
		err = errors.Join(err, readOutput(fileSystem, path.Join(relativePath, name), files))
	}
	return err
}

// compareOutput returns the first difference between the output directory and expected.
func compareOutput(fileSystem disk.FS, expected fileSet) error {
	actual := fileSet{}
	if err := readOutput(fileSystem, "", actual); err != nil {
		return err
	}
	if !slices.Equal(actual.listPaths(), expected.listPaths()) {
		return fmt.Errorf("the output has the files %q, expected %q", actual.listPaths(), expected.listPaths())
	}
	for _, path := range actual.listPaths() {
		if !expected.hasFile(path, actual[path]) {
			return fmt.Errorf("%q differs from the source", path)
		}
	}
	return nil
}

func (f fileSet) hasFile(path string, data []byte) bool {
	expected, exists := f[path]
	return exists && bytes.Equal(data, expected)
}

// checkFinishedFiles requires that every file under a final name on the disk of m, which
// has no process, is whole and belongs to a published version.
func (s *swarm) checkFinishedFiles(m *machine) {
	actual := fileSet{}
	if err := readOutput(m.disk, "", actual); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.evidence.addViolation(audit.MissingEvidence, "read the output of %s: %v", m.name, err)
	}
	for _, path := range actual.listPaths() {
		if !slices.ContainsFunc(s.listVersions(), func(version fileSet) bool { return version.hasFile(path, actual[path]) }) {
			s.evidence.addViolation(audit.Integrity, "%s at %v: %q differs from that file in every version", m.name, time.Since(s.start), path)
		}
	}
}

// verifyOutput reports whether the stopped member has exactly the files of a version. Unless
// it is revoked, that must be the newest version, even after a loss of power.
func (m *member) verifyOutput() bool {
	m.disk.LosePower(nil)
	m.swarm.checkFinishedFiles(m.machine)
	versions := m.swarm.listVersions()
	if m.isRevoked() {
		return slices.ContainsFunc(versions, func(version fileSet) bool { return compareOutput(m.disk, version) == nil })
	}
	if err := compareOutput(m.disk, versions[len(versions)-1]); err != nil {
		m.swarm.evidence.addViolation(audit.Completion, "%s at the end: %v", m.name, err)
		return false
	}
	m.swarm.evidence.countObservation(audit.VerifiedOutputs)
	return true
}
