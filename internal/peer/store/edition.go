package store

import (
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/edition"
	"pollen/internal/protocol/manifest"
)

const (
	// editionFileName is in the state of a pack that is the smaller edition of another.
	editionFileName = "edition.json"
	// editionChoiceFileName is in the state directory.
	editionChoiceFileName = "edition-choice.json"
	editionFormat         = 1
	maxEditionFileSize    = 4 << 10
)

type editionFile struct {
	Format   int    `json:"format"`
	FullName string `json:"full_pack"`
}

type editionChoiceFile struct {
	Format int            `json:"format"`
	Choice edition.Choice `json:"choice"`
}

// AddEdition durably records that the member fetches the pack called name as the edition of that called fullName.
// Verify and Fingerprint.Matches leave it out, because it is no part of what completes a member.
func AddEdition(fileSystem disk.FS, stateDirectory, name, fullName string) error {
	pack := location{FS: fileSystem, stateDirectory: stateDirectory, packName: name}
	if err := disk.MakeDirectories(pack, pack.getPackDirectory(), 0o700); err != nil {
		return err
	}
	return pack.writeJSON(filepath.Join(pack.getPackDirectory(), editionFileName), editionFile{editionFormat, fullName})
}

// HasEdition reports whether AddEdition has recorded name.
func HasEdition(fileSystem disk.FS, stateDirectory, name string) bool {
	return location{FS: fileSystem, stateDirectory: stateDirectory, packName: name}.isEdition()
}

// HasTable reports whether header is the newest stored version of the pack called name, and has its file table.
func HasTable(fileSystem disk.FS, stateDirectory, name string, header manifest.Header) bool {
	versions, _ := location{FS: fileSystem, stateDirectory: stateDirectory, packName: name}.listVersions() // none after an error
	return len(versions) > 0 && versions[len(versions)-1].header.ContentID() == header.ContentID() && versions[len(versions)-1].hasMarker(tableFileName)
}

func (l location) readFullName() (fullName string, isEdition bool) {
	var file editionFile
	isEdition = l.packName != "" && l.readJSON(filepath.Join(l.getPackDirectory(), editionFileName), maxEditionFileSize, &file) && file.Format == editionFormat
	return file.FullName, isEdition
}

func (l location) isEdition() bool {
	_, isEdition := l.readFullName()
	return isEdition
}

// listFullVersions is listNewestVersions without the editions.
func listFullVersions(fileSystem disk.FS, stateDirectory, outputDirectory string) ([]*version, error) {
	versions, err := listNewestVersions(fileSystem, stateDirectory, outputDirectory)
	if versions = slices.DeleteFunc(versions, (*version).isEdition); err == nil && len(versions) == 0 {
		err = fmt.Errorf("read %s: %w", stateDirectory, ErrNoPack)
	}
	return versions, err
}

// SetEditionChoice durably replaces the member's choice. It can run beside a peer, which applies it within seconds.
func SetEditionChoice(fileSystem disk.FS, stateDirectory string, choice edition.Choice) error {
	root := location{FS: fileSystem, stateDirectory: stateDirectory}
	return ExplainNoSpace(root.writeJSON(filepath.Join(stateDirectory, editionChoiceFileName), editionChoiceFile{editionFormat, choice}))
}

// ReadEditionChoice returns edition.ChoiceAuto if none is stored. Its error is one that a later read may not have.
func ReadEditionChoice(fileSystem disk.FS, stateDirectory string) (edition.Choice, error) {
	var file editionChoiceFile
	isIntact, err := location{FS: fileSystem}.loadJSON(filepath.Join(stateDirectory, editionChoiceFileName), maxEditionFileSize, &file)
	if !isIntact || file.Format != editionFormat {
		return edition.ChoiceAuto, err
	}
	return file.Choice, nil
}

// LinkOriginals sets IsEdition and Original in files, which are those of the edition called name. fullFiles are those of the pack called fullName.
func LinkOriginals(files []FileProgress, name string, fullFiles []FileProgress, fullName string) {
	var paths []string
	for _, file := range OmitEmbargoed(slices.Clone(fullFiles)) {
		paths = append(paths, strings.TrimPrefix(file.Path, fullName+"/"))
	}
	originals := edition.NewOriginals(paths)
	for index, file := range files {
		files[index].IsEdition = true
		if originalIndex, err := originals.FindOriginal(strings.TrimPrefix(file.Path, name+"/")); err == nil && !file.IsEmbargoed {
			files[index].Original = path.Join(fullName, paths[originalIndex])
		}
	}
}
