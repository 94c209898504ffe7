package selection

import (
	"cmp"
	"path/filepath"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/edition"
)

// editionChoiceFileName is in the state directory.
const editionChoiceFileName = "edition-choice.json"

type editionChoiceFile struct {
	Format int            `json:"format"`
	Choice edition.Choice `json:"choice"`
}

// SetEditionChoice durably replaces the member's choice. It can run beside a peer, which applies it within seconds.
func SetEditionChoice(fileSystem disk.FS, stateDirectory string, choice edition.Choice) error {
	root := layout.Location{FS: fileSystem, StateDirectory: stateDirectory}
	return space.ExplainNoSpace(root.WriteJSON(filepath.Join(stateDirectory, editionChoiceFileName), editionChoiceFile{layout.EditionFormat, choice}))
}

// ReadEditionChoice returns edition.ChoiceAuto if none is stored. Its error is one that a later read may not have.
func ReadEditionChoice(fileSystem disk.FS, stateDirectory string) (edition.Choice, error) {
	var file editionChoiceFile
	isIntact, err := fileio.LoadJSON(fileSystem, filepath.Join(stateDirectory, editionChoiceFileName), layout.MaxEditionFileSize, &file)
	if !isIntact || file.Format != layout.EditionFormat {
		return edition.ChoiceAuto, cmp.Or(err, layout.Location{FS: fileSystem, StateDirectory: stateDirectory}.CheckStatePresent())
	}
	return file.Choice, nil
}
