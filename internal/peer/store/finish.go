package store

import (
	"errors"
	"io/fs"
	"path"
	"path/filepath"

	"pollen/internal/platform/disk"
)

// inspectOutput creates the pack's directories and marks existing files for import.
// It reports a real name that is unusable, or taken by something that cannot be the
// pack's file.
func (p *pack) inspectOutput() error {
	if err := p.makeDirectories(p.listDirectories()); err != nil {
		return err
	}
	for index := range p.files {
		if p.files[index].placed {
			continue
		}
		if _, err := p.inspectRealName(index); err == nil {
			p.files[index].importable = true
		} else if ignoreNotExist(err) != nil {
			return err
		}
	}
	return nil
}

// inspectRealName fails unless a file of the right size has the real name.
func (p *pack) inspectRealName(fileIndex int) (disk.Info, error) {
	info, err := p.Lstat(p.getRealPath(fileIndex))
	if err == nil && (!info.Type.IsRegular() || info.Size != p.table.Files[fileIndex].Size) {
		err = &ConflictError{p.getRealPath(fileIndex), info}
	}
	return info, err
}

// claimNames sets the claim of each file whose real name is free. A name that
// already has the right bytes, as after a loss of the state directory, is
// claimed too.
func (p *pack) claimNames(files []int) error {
	directories := make([]string, len(files))
	for position, index := range files {
		directories[position] = path.Dir(p.table.Files[index].Path)
	}
	if err := p.makeDirectories(addAncestors(directories)); err != nil {
		return err
	}
	for _, index := range files {
		info, err := p.inspectRealName(index)
		if p.files[index].adopted = err == nil; err == nil {
			err = p.syncIdenticalFile(p.getRealPath(index), info, p.getPartialPath(index), func(int64) error { return nil })
		}
		if ignoreNotExist(err) != nil {
			return err
		}
		p.record.claimed.Set(index)
	}
	return nil
}

// placeVerifiedFiles gives their real names to the files that the last commit claimed.
func (p *pack) placeVerifiedFiles() error {
	for _, index := range p.takeFiles(&p.verified, stageVerified) {
		file := &p.files[index]
		if !p.isUnchanged(index) {
			p.record.claimed.Clear(index)
			p.queueFile(index)
			continue
		}
		err := p.moveFile(index, true, func(partialPath, realPath string) error {
			if !file.adopted {
				return p.RenameExclusive(partialPath, realPath)
			}
			if p.table.Files[index].Executable {
				_ = p.SetExecutable(realPath, true) // FAT volumes have no such permission
			}
			return p.Remove(partialPath)
		})
		if err != nil {
			return err
		}
		if file.info, err = p.Lstat(p.getRealPath(index)); err != nil { // a rename sets the change time
			return err
		}
		if err := p.finishFile(index); err != nil {
			return err
		}
	}
	return nil
}

// finishFile takes a placed file that has been verified.
func (p *pack) finishFile(fileIndex int) error {
	p.record.claimed.Set(fileIndex)
	p.setStage(fileIndex, stageFinished)
	p.setIntact(fileIndex, true)
	return p.saveStamp(fileIndex)
}

// moveFunc changes the name of a file.
type moveFunc func(partialPath, realPath string) error

func skipMove(_, _ string) error { return nil }

// unplaceFile gives up a real name, which move vacates. The caller saves the record.
func (p *pack) unplaceFile(fileIndex int, move moveFunc) error {
	if err := p.moveFile(fileIndex, false, move); err != nil {
		return err
	}
	p.record.claimed.Clear(fileIndex)
	p.setIntact(fileIndex, false)
	return nil
}

// moveFile calls move with the file closed, as Windows requires, and with
// piece I/O locked out.
func (p *pack) moveFile(fileIndex int, placed bool, move moveFunc) error {
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	if err := p.handles.closeFile(fileIndex); err != nil {
		return err
	}
	if err := move(p.getPartialPath(fileIndex), p.getRealPath(fileIndex)); err != nil {
		return err
	}
	p.files[fileIndex].placed, p.files[fileIndex].linked = placed, false
	return nil
}

// checkComplete sets complete once every file is finished, durably named and
// unchanged since it was hashed.
func (p *pack) checkComplete() error {
	if p.complete || p.finishedCount < len(p.files) || !p.record.held.IsFull() {
		return nil
	}
	directories := p.listDirectories()
	if err := errors.Join(p.saveRecord(), p.syncStamps(), p.makeDirectories(directories)); err != nil {
		return err
	}
	if err := p.syncDirectories(append(directories, "."), p.workerCount); err != nil {
		return err
	}
	if p.scanFinishedFiles(); p.finishedCount < len(p.files) {
		return nil
	}
	p.complete = true
	// A directory that is not empty stays; the parent usually holds the state.
	for _, directory := range []string{p.partialDirectory, filepath.Dir(p.partialDirectory)} {
		if err := p.Remove(directory); ignoreNotExist(err) != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	return p.handles.closeAll() // open files keep a drive from being ejected
}
