package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/trace"
	"pollen/internal/protocol/manifest"
)

const (
	takedownsFileName    = "takedowns.json"
	takedownsFormat      = 1
	maxTakedownsFileSize = 1 << 20
)

// Takedowns lists the contents that the operator has taken down. They have PreferRemove in every
// pack and version, whatever the member prefers.
type Takedowns struct {
	// ID is reported in Status.TakedownsID once the files are deleted.
	ID      uint64            `json:"id"`
	Digests []manifest.Digest `json:"digests"`
}

type takedownsFile struct {
	Format int `json:"format"`
	Takedowns
}

// contains requires ascending Digests.
func (t Takedowns) contains(file manifest.File) bool {
	return file.IsListedIn(t.Digests)
}

func (l location) getTakedownsPath() string {
	return filepath.Join(l.stateDirectory, takedownsFileName)
}

// readTakedowns returns none if the file is absent or damaged. SetTakedowns then writes it again.
func (l location) readTakedowns() Takedowns {
	var file takedownsFile
	data, _ := disk.ReadFile(l, l.getTakedownsPath(), maxTakedownsFileSize)
	if json.Unmarshal(data, &file) != nil || file.Format != takedownsFormat {
		return Takedowns{}
	}
	return file.Takedowns
}

// SetTakedowns durably replaces the takedowns, which an open Store applies within seconds. It
// applies them itself to the packs that SetActivePacks has left out, so it must not run during MoveOutput. recorder may be nil.
func SetTakedowns(fileSystem disk.FS, stateDirectory string, takedowns Takedowns, recorder *trace.Recorder) error {
	root, locationErr := readLocation(fileSystem, stateDirectory)
	takedowns.Digests = sortUnique(slices.Clone(takedowns.Digests))
	if stored := root.readTakedowns(); stored.ID != takedowns.ID || !slices.Equal(stored.Digests, takedowns.Digests) {
		data, err := json.Marshal(takedownsFile{takedownsFormat, takedowns})
		if err == nil {
			err = WriteWithReserve(root, stateDirectory, func() error { return disk.ReplaceFile(root, root.getTakedownsPath(), data, 0o600) })
		}
		if err != nil {
			return fmt.Errorf("save the takedowns: %w", err)
		}
	}
	if len(takedowns.Digests) == 0 || locationErr != nil {
		return ignoreNotExist(locationErr)
	}
	if isMoving, err := root.isRegularFile(root.getMoveFilePath()); isMoving || err != nil {
		return errors.Join(err, errors.New("the files are spread over several output directories"))
	}
	versions, err := root.listAllVersions()
	if locked := root.removeLeftovers(); len(locked) > 0 {
		err = errors.Join(err, fmt.Errorf("%q cannot be deleted", locked[0]))
	}
	for _, version := range versions {
		if version.isInactive() {
			err = errors.Join(err, version.deleteTakenDownFiles(takedowns, recorder))
		}
	}
	return err
}

// deleteTakenDownFiles applies takedowns to a version that no Store has open.
func (v *version) deleteTakenDownFiles(takedowns Takedowns, recorder *trace.Recorder) error {
	layouts, err := readLayouts([]*version{v})
	if err := errors.Join(err, v.recognizeOutput()); err != nil || len(layouts) == 0 {
		return err
	}
	isTakenDown := func(index int) bool { return takedowns.contains(layouts[0].table.Files[index]) }
	return errors.Join(layouts[0].deleteFiles(isTakenDown, recorder), layouts[0].disownDeletedFiles(isTakenDown))
}

// disownDeletedFiles makes a later file at the final path of a selected one the member's own. It
// replaces the record, so no Store may have the version open.
func (l *layout) disownDeletedFiles(isSelected func(fileIndex int) bool) error {
	stored, isFound, err := l.readRecord()
	if !isFound {
		return err
	}
	isChanged := false
	for index := range l.table.Files {
		if !isSelected(index) {
			continue
		}
		if exists, err := l.isRegularFile(l.getFinalPath(index)); err == nil && !exists {
			isChanged = stored.owned.Clear(index) || isChanged
		}
	}
	if !isChanged {
		return nil
	}
	return l.createRecord(stored)
}

// appendTakedownRules appends a rule for each file that is taken down.
func (l *layout) appendTakedownRules(rules []rule, takedowns Takedowns) []rule {
	for _, file := range l.table.Files {
		if takedowns.contains(file) {
			rules = append(rules, rule{Path: file.Path, choice: choice{Preference: PreferRemove}})
		}
	}
	return rules
}

// hasPendingTakedown reports whether a file that is taken down may still have its final path, and
// is not known to be the member's edit.
func (p *pack) hasPendingTakedown(takedowns Takedowns) bool {
	for index, file := range p.table.Files {
		if p.files[index].isFinalized() && p.files[index].editInfo == (disk.Info{}) && takedowns.contains(file) {
			return true
		}
	}
	return p.hasLockedOccupant()
}
