package store

import (
	"slices"

	"pollen/internal/platform/disk"
)

const maxRecentFiles = 10

// fileStage is a file's progress towards its final path. A withdrawn piece resets it.
type fileStage uint8

const (
	stageIncomplete fileStage = iota
	stageQueued               // all of its pieces are held
	stageHashing
	stageVerified // waiting for the commit that sets record.owned
	stageFinished
)

type fileState struct {
	info         disk.Info // from before it was hashed
	importInfo   disk.Info // of the final path, when an import from it was last planned
	editInfo     disk.Info // of the final path, when a removal last found it edited
	stamp        stamp
	missingCount int32 // pieces
	stage        fileStage
	preference   Preference
	// finalized means that it is at its final path, where it is only read. It can lack
	// pieces. Changing it requires renameLock.
	finalized bool
	// intact means that it is finalized and not known to be wrong.
	intact bool
	// linked means that its partial path is known to be durable.
	linked bool
	// importable means that an unowned file of the right size was at the final path at the last load or scan.
	importable bool
	// imported means that acquireFinalPaths found an identical file at the final path.
	imported bool
}

// isOmitted reports whether the file stays a partial file even if all of its pieces are held.
func (f *fileState) isOmitted() bool { return f.preference.IsSkipped() && !f.finalized }

func (p *pack) setStage(fileIndex int, stage fileStage) {
	path := p.table.Files[fileIndex].Path
	if p.files[fileIndex].stage == stageFinished {
		p.finishedCount--
		p.complete = false
		p.recentFiles = slices.DeleteFunc(slices.Clone(p.recentFiles), func(recent string) bool { return recent == path })
	}
	p.files[fileIndex].stage = stage
	if stage == stageFinished {
		p.finishedCount++
		p.recentFiles = append([]string{path}, p.recentFiles[:min(len(p.recentFiles), maxRecentFiles-1)]...)
	}
}

func (p *pack) setIntact(fileIndex int, intact bool) {
	if p.files[fileIndex].intact {
		p.intactCount--
	}
	p.files[fileIndex].intact = intact
	if intact {
		p.intactCount++
	}
}

func (p *pack) queueFile(fileIndex int) {
	if p.files[fileIndex].isOmitted() {
		return
	}
	p.setStage(fileIndex, stageQueued)
	p.queued = append(p.queued, fileIndex)
}

// takeFiles empties a stage's list and returns the files still in that stage.
func (p *pack) takeFiles(list *[]int, stage fileStage) []int {
	files := slices.DeleteFunc(sortUnique(*list), func(index int) bool { return p.files[index].stage != stage })
	*list = nil
	return files
}
