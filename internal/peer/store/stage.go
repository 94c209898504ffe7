package store

import (
	"slices"

	"pollen/internal/platform/disk"
)

const maxRecentFiles = 10

// fileStage is a step on a file's way to its real name. Damage moves it back.
type fileStage uint8

const (
	stageIncomplete fileStage = iota
	stageQueued               // all of its pieces are held
	stageHashing
	stageVerified // waiting for the commit that claims its real name
	stageFinished
)

type fileState struct {
	info         disk.Info // from before it was hashed
	stamp        stamp
	missingCount int32 // pieces
	stage        fileStage
	// placed means that it has its real name, where it is only read. It can lack
	// pieces. Changing it requires renameLock.
	placed bool
	// intact means that it is placed and not known to be wrong.
	intact bool
	// linked means that its partial name is known to be durable.
	linked bool
	// importable means that an unclaimed file of the right size had the real name at the last load.
	importable bool
	// adopted means that its claim found an identical file under the real name.
	adopted bool
}

func (p *pack) setStage(fileIndex int, stage fileStage) {
	path := p.table.Files[fileIndex].Path
	if p.files[fileIndex].stage == stageFinished {
		p.finishedCount--
		p.complete = false
		p.recentFiles = slices.DeleteFunc(slices.Clone(p.recentFiles), func(recent string) bool { return recent == path })
	}
	if p.files[fileIndex].stage = stage; stage == stageFinished {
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
	p.setStage(fileIndex, stageQueued)
	p.queued = append(p.queued, fileIndex)
}

// takeFiles empties a stage's list and returns the files still in that stage.
func (p *pack) takeFiles(list *[]int, stage fileStage) []int {
	files := slices.DeleteFunc(sortUnique(*list), func(index int) bool { return p.files[index].stage != stage })
	*list = nil
	return files
}
