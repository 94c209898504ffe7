package operator

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
)

// The suffix of each name is its format version.
const (
	// originalFileName, in the private subdirectory, has its own disk.ReadFileID, so a copied or restored one is void.
	originalFileName = "original-1"
	// unservedFileName is that file as 0.5.0 wrote it, and deleted it at the first start of a coordinator.
	unservedFileName = "unserved-1"
	// startedFileName has a line with the name of each coordinator that is known to have run. The original
	// directory keeps it in the private subdirectory, and passes it on with the keys that it issues.
	startedFileName = "started-1"
)

// markOriginal does not sync, since a lost file only makes the dashboard leave more outcomes unknown.
func (d *Directory) markOriginal() error {
	path := d.getPath(PrivateDirectoryName, originalFileName)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	fileID, err := disk.ReadFileID(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(fileID), 0o600)
}

// isOriginal reports whether markOriginal has marked this very directory, which is then no copy and no restored backup.
func (d *Directory) isOriginal() bool {
	path := d.getPath(PrivateDirectoryName, originalFileName)
	_ = os.Rename(d.getPath(PrivateDirectoryName, unservedFileName), path) // It is usually absent.
	savedID, err := os.ReadFile(path)
	if err != nil {
		return false
	}
	isOriginal, _ := disk.HasFileID(path, string(savedID)) // false after an error
	return isOriginal
}

// readStartedNames returns the path and the lines of startedFileName, or an error if the directory cannot know them.
func (d *Directory) readStartedNames() (path string, names []string, err error) {
	isOriginal, path := d.isOriginal(), d.getPath(keyDirectoryName, startedFileName)
	if isOriginal {
		path = d.getPath(PrivateDirectoryName, startedFileName)
	}
	text, err := os.ReadFile(path)
	if isOriginal && errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return path, strings.FieldsFunc(string(text), func(character rune) bool { return character == '\n' }), err
}

// isKnownUnserved reports whether no server has run from the directory, or answered one of its commands.
func (d *Directory) isKnownUnserved() bool {
	_, names, err := d.readStartedNames()
	return err == nil && len(names) == 0 && !d.HasRunServer()
}

// ClaimFirstStart records that the coordinator called name runs, and reports whether it is known never to have run before.
// That is true at most once for a name, and never in a copy of the original directory.
func (d *Directory) ClaimFirstStart(name string) bool {
	path, names, err := d.readStartedNames()
	if err != nil || slices.Contains(names, name) {
		return false
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return false
	}
	_, err = file.WriteString("\n" + name + "\n")
	return errors.Join(err, file.Sync(), file.Close(), disk.OS{}.SyncDirectory(filepath.Dir(path))) == nil
}

// RecordStartedCoordinator notes that the coordinator at address has answered, so keys that are issued later claim no first start for it.
func (d *Directory) RecordStartedCoordinator(address string) {
	if !d.isOriginal() {
		d.adoptAsOriginal()
	}
	if entry, isListed := d.Catalog().FindServerEntry(identity.RoleCoordinator, address); isListed && d.isOriginal() {
		d.ClaimFirstStart(entry.Name)
	}
}

// adoptAsOriginal marks a directory that signs with a local log, but is of an earlier release or was recovered. Any listed coordinator may have run.
func (d *Directory) adoptAsOriginal() {
	if isCopy, err := d.IsCopy(); isCopy || err != nil || d.HasBucket() {
		return
	}
	var names []string
	for _, entry := range d.Catalog().ListServerEntries(identity.RoleCoordinator) {
		names = append(names, entry.Name)
	}
	if disk.WriteFile(d.getPath(PrivateDirectoryName, startedFileName), []byte(strings.Join(names, "\n")+"\n"), 0o600) == nil {
		_ = d.markOriginal() // The next command repeats it.
	}
}

// issueStartedNames writes startedFileName to outputDirectory if this is the original directory. It keeps the names of an existing one.
func (d *Directory) issueStartedNames(outputDirectory string) error {
	_, names, err := d.readStartedNames()
	if err != nil || !d.isOriginal() {
		return nil //nolint:nilerr // Without the file, a server claims no first start.
	}
	path := filepath.Join(outputDirectory, startedFileName)
	existing, _ := os.ReadFile(path) // It is usually absent.
	return disk.WriteFile(path, []byte(string(existing)+strings.Join(names, "\n")+"\n"), 0o600)
}
