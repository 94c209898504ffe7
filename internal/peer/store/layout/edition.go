package layout

import (
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

const (
	// editionFileName is in the state of a pack that is the smaller edition of another.
	editionFileName    = "edition.json"
	EditionFormat      = 1
	MaxEditionFileSize = 4 << 10
)

type editionFile struct {
	Format   int    `json:"format"`
	FullName string `json:"full_pack"`
}

// AddEdition durably records that the member fetches the pack called name as the edition of that called fullName.
// Verify and Fingerprint.Matches leave it out, because it is no part of what completes a member.
func AddEdition(fileSystem disk.FS, stateDirectory, name, fullName string) error {
	pack := Location{FS: fileSystem, StateDirectory: stateDirectory, PackName: name}
	if err := pack.MakeOwnDirectory(pack.GetPackDirectory(), 0o700); err != nil {
		return err
	}
	return pack.WriteJSON(pack.getEditionPath(), editionFile{EditionFormat, fullName})
}

// HasEdition reports whether AddEdition has recorded name.
func HasEdition(fileSystem disk.FS, stateDirectory, name string) bool {
	return Location{FS: fileSystem, StateDirectory: stateDirectory, PackName: name}.IsEdition()
}

// HasTable reports whether header is the newest stored version of the pack called name, and has its file table.
func HasTable(fileSystem disk.FS, stateDirectory, name string, header manifest.Header) bool {
	versions, _ := Location{FS: fileSystem, StateDirectory: stateDirectory, PackName: name}.ListVersions() // none after an error
	return len(versions) > 0 && versions[len(versions)-1].Header.ContentID() == header.ContentID() && versions[len(versions)-1].HasMarker(TableFileName)
}

// HasVersion reports whether the pack called name has a stored version with header. It is true if that cannot be read.
func HasVersion(fileSystem disk.FS, stateDirectory, name string, header manifest.Header) bool {
	versions, err := Location{FS: fileSystem, StateDirectory: stateDirectory, PackName: name}.ListVersions()
	return err != nil || slices.ContainsFunc(versions, func(version *Version) bool { return version.Header.ContentID() == header.ContentID() })
}

// ReadFullName returns the fullName that AddEdition recorded for this pack. It is not known after an error.
func (l Location) ReadFullName() (fullName string, isKnown bool) {
	var file editionFile
	if l.PackName != "" {
		isKnown, _ = fileio.LoadJSON(l.FS, l.getEditionPath(), MaxEditionFileSize, &file)
	}
	return file.FullName, isKnown && file.Format == EditionFormat
}

// IsEdition reports whether AddEdition has recorded this pack. That needs no read, because only editions have the file.
func (l Location) IsEdition() bool {
	exists, _ := fileio.IsRegularFile(l.FS, l.getEditionPath()) // The pack's other state files report the error.
	return l.PackName != "" && exists
}

func (l Location) getEditionPath() string {
	return filepath.Join(l.GetPackDirectory(), editionFileName)
}
