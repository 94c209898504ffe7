package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// The written list records each file that Pollen has written at a final path of an output directory. Any other
// file is the member's own, even if it has a pack's bytes: only a command of the member deletes or hides it.
//
// An entry is durable before its file gets the path, and ends only once the path is durably vacated. The list is in
// the output directory, so it follows a move by hand and outlasts the state directory. It is a log with one
// JSON object on each line, and a line that does not decode is ignored.

const (
	writtenListPrefix  = "written-1" // The suffix is the format version.
	writtenLockName    = "written.lock"
	maxWrittenListSize = 1 << 30
	// minCompactedLineCount is the number of obsolete lines that a log may always have.
	minCompactedLineCount = 256
)

// writtenFile names the contents that Pollen has written at Path. The member may have changed them since.
type writtenFile struct {
	Path string `json:"path"` // as in a file table
	Size int64  `json:"bytes"`
	// Digest and PublicDigest are zero if the table has no digests.
	Digest       manifest.Digest `json:"digest"`
	PublicDigest manifest.Digest `json:"public_digest"`
	PackName     string          `json:"pack,omitempty"`
	// Version is a version of the pack that has the file. Like Member, it is 0 if unknown.
	Version uint64            `json:"version,omitempty"`
	Member  identity.MemberID `json:"member,omitempty"`
}

// writtenLine adds an entry or, with IsEnded, ends an equal one.
type writtenLine struct {
	writtenFile
	IsEnded bool `json:"ended,omitempty"`
}

// writtenList maps manifest.FoldPath of a path to its entry.
type writtenList map[string]writtenFile

func (l *layout) newWrittenFile(fileIndex int) writtenFile {
	file := l.table.Files[fileIndex]
	return writtenFile{Path: file.Path, Size: file.Size, Digest: file.Digest, PublicDigest: file.PublicDigest(), PackName: l.packName, Version: l.header.Version}
}

func (e writtenFile) isTakenDown(takedowns Takedowns) bool {
	return e.Digest != 0 && (takedowns.hasDigest(e.Digest) || takedowns.hasDigest(e.PublicDigest))
}

// mayEqual reports whether neither the sizes nor the digests tell the contents apart.
func (e writtenFile) mayEqual(file manifest.File) bool {
	return !file.Differs(manifest.File{Size: e.Size, Digest: e.Digest})
}

func (w writtenList) findEntry(tablePath string) (entry writtenFile, exists bool) {
	entry = w[manifest.FoldPath(tablePath)]
	return entry, entry.Path == tablePath
}

// hasFile reports whether the pack of file has written it at its final path.
func (w writtenList) hasFile(file tableFile) bool {
	entry, exists := w.findEntry(file.Path)
	return exists && entry.PackName == file.layout.packName && entry.mayEqual(file.File)
}

// listEntries returns the entries in a fixed order.
func (w writtenList) listEntries() []writtenFile {
	return slices.SortedFunc(maps.Values(w), func(a, b writtenFile) int { return cmp.Compare(a.Path, b.Path) })
}

func (l location) getIdentityPath() string { return filepath.Join(l.stateDirectory, identity.FileName) }

// readOperatorSuffix returns the part of a list's name that identifies the operator, since downloads of several can
// use one directory in turn. It is empty without an identity. Its error is that of filterTransientError.
func (l location) readOperatorSuffix() (string, error) {
	key, err := identity.ReadOperatorKey(l, l.getIdentityPath())
	if err != nil {
		return "", filterTransientError(err)
	}
	return fmt.Sprintf(".%.8x", []byte(key)), nil
}

func (l location) readWrittenListPath() (string, error) {
	suffix, err := l.readOperatorSuffix()
	return l.getReservedPath(writtenListPrefix + suffix + ".jsonl"), err
}

// readMember returns the number of the stored identity, or else l.member.
func (l location) readMember() identity.MemberID {
	if device, err := identity.Load(l, l.getIdentityPath()); err == nil {
		return device.Member()
	}
	return l.member
}

// readWrittenList omits the entries of other members, which a copy of their directory has. Those of a
// replaced invitation count.
func (l location) readWrittenList() (writtenList, error) {
	list, _, err := l.decodeWrittenList()
	member := l.readMember()
	isOwn := map[identity.MemberID]bool{0: true, member: true}
	maps.DeleteFunc(list, func(_ string, entry writtenFile) bool {
		if _, isKnown := isOwn[entry.Member]; !isKnown {
			isOwn[entry.Member] = l.isPredecessor(entry.Member) || member == 0
		}
		return !isOwn[entry.Member]
	})
	return list, err
}

func (l location) decodeWrittenList() (list writtenList, lineCount int, err error) {
	path, err := l.readWrittenListPath()
	if err != nil {
		return nil, 0, err
	}
	data, err := disk.ReadFile(l, path, maxWrittenListSize)
	list = writtenList{}
	for encoded := range bytes.Lines(data) {
		var line writtenLine
		if json.Unmarshal(encoded, &line) != nil || !filepath.IsLocal(line.Path) {
			continue
		}
		lineCount++
		if key := manifest.FoldPath(line.Path); !line.IsEnded {
			list[key] = line.writtenFile
		} else if list[key] == line.writtenFile {
			delete(list, key)
		}
	}
	return list, lineCount, ignoreNotExist(err)
}

// addWrittenFiles durably adds entries, each of which replaces any other for its path. It sets Member unless that is set.
func (l location) addWrittenFiles(entries ...writtenFile) error {
	if len(entries) == 0 {
		return nil
	}
	member := l.readMember()
	for index := range entries {
		entries[index].Member = cmp.Or(entries[index].Member, member)
	}
	return l.updateWrittenList(func(path string) error { return l.appendLines(path, encodeWrittenLines(entries, false)) })
}

// endWrittenFiles durably ends entries, after it has made the absence of their files durable.
func (l location) endWrittenFiles(entries ...writtenFile) error {
	if len(entries) == 0 {
		return nil
	}
	paths := make([]string, len(entries))
	for index, entry := range entries {
		paths[index] = entry.Path
	}
	if err := cmp.Or(l.findOutput(), l.syncDeletions(paths...)); err != nil { // The files of an unplugged drive are missing, but not deleted.
		return err
	}
	return l.updateWrittenList(func(path string) error {
		if err := l.appendLines(path, encodeWrittenLines(entries, true)); err != nil {
			return err
		}
		if list, lineCount, err := l.decodeWrittenList(); err == nil && lineCount > 2*len(list)+minCompactedLineCount {
			_ = disk.ReplaceFile(l, path, encodeWrittenLines(list.listEntries(), false), 0o666) // The log stays valid.
		}
		return nil
	})
}

// updateWrittenList calls update with the list's path, under a lock that the stores of all packs share.
func (l location) updateWrittenList(update func(path string) error) error {
	path, err := l.readWrittenListPath()
	if err != nil {
		return err
	}
	return WriteWithReserve(l, l.stateDirectory, func() error {
		lock, err := l.LockFile(filepath.Join(l.stateDirectory, writtenLockName), true)
		if err != nil {
			return err
		}
		return errors.Join(update(path), lock.Close())
	})
}

// encodeWrittenLines starts with a newline, which ends a line that a crash has torn.
func encodeWrittenLines(entries []writtenFile, isEnded bool) []byte {
	encoded := bytes.NewBufferString("\n")
	encoder := json.NewEncoder(encoded)
	for _, entry := range entries {
		_ = encoder.Encode(writtenLine{entry, isEnded}) // It has only strings and numbers.
	}
	return encoded.Bytes()
}

func (l location) appendLines(path string, lines []byte) error {
	info, err := l.Lstat(path)
	if ignoreNotExist(err) != nil {
		return err
	}
	err = l.useFileAt(path, os.O_WRONLY|os.O_CREATE, 0o666, func(file disk.File) error { return disk.WriteAndSync(file, lines, info.Size) })
	if err != nil || info.Size > 0 {
		return err
	}
	return l.SyncDirectory(filepath.Dir(path))
}

// selectAbsentFiles returns those of entries whose paths are known to have no regular file.
func (l location) selectAbsentFiles(entries []writtenFile) (absent []writtenFile) {
	for _, entry := range entries {
		if exists, err := l.isFileAt(entry.Path); !exists && err == nil {
			absent = append(absent, entry)
		}
	}
	return absent
}

// EndAbsentFiles ends the entries whose files are gone, also in the lists of a move's directories, so that a file which the member saves
// at such a path is its own. No Store may be open.
func EndAbsentFiles(fileSystem disk.FS, stateDirectory string) error {
	output, err := readLocation(fileSystem, stateDirectory)
	if err != nil {
		return ignoreNotExist(err)
	}
	directories, _ := output.readMoveFile() // none without a move
	formerOutputs, err := output.readFormerOutputs()
	for _, former := range formerOutputs {
		if !former.IsCleared {
			directories = append(directories, output.selectOutput(former.Directory))
		}
	}
	for _, directory := range append(directories, output) {
		if directory.findOtherState() == "" {
			err = errors.Join(err, directory.endAbsentFiles(selectEveryEntry))
		}
	}
	return err
}

func selectEveryEntry(writtenFile) bool { return true }

func (l location) endAbsentFiles(isSelected func(writtenFile) bool) error {
	written, err := l.readWrittenList()
	selected := slices.DeleteFunc(written.listEntries(), func(entry writtenFile) bool { return !isSelected(entry) })
	return cmp.Or(err, l.endWrittenFiles(l.selectAbsentFiles(selected)...))
}

// hasSizeOf reports whether a regular file of size bytes is at tablePath.
func (l location) hasSizeOf(tablePath string, size int64) bool {
	exists, _ := l.isFileAt(tablePath) // false after an error
	info, _ := l.Lstat(l.getOutputPath(tablePath))
	return exists && info.Size == size
}

// isAsWritten reports whether the file of entry exists and has its digest.
func (l location) isAsWritten(entry writtenFile) (bool, error) {
	if exists, err := l.isFileAt(entry.Path); !exists || entry.Digest == 0 {
		return false, err
	}
	path := l.getOutputPath(entry.Path)
	info, err := l.Lstat(path)
	if err != nil || info.Size != entry.Size {
		return false, err
	}
	digest, err := l.cache.readDigest(l, path, info)
	return err == nil && digest == entry.Digest, err
}

// deleteWrittenFiles durably deletes the files of entries, except edited ones, which become the member's own.
// It returns the entries whose files it could not read or delete.
func (l location) deleteWrittenFiles(entries []writtenFile) (remaining []writtenFile, err error) {
	var ended []writtenFile
	var paths []string
	for _, entry := range entries {
		if deleteErr := l.deleteWrittenFile(entry); deleteErr != nil {
			remaining, err = append(remaining, entry), errors.Join(err, deleteErr)
		} else {
			ended, paths = append(ended, entry), append(paths, entry.Path)
		}
	}
	if len(ended) == 0 {
		return remaining, err
	}
	if syncErr := cmp.Or(l.syncDeletions(paths...), l.findOutput()); syncErr != nil {
		return entries, syncErr
	}
	_ = l.endWrittenFiles(ended...) // A full disk must not stop a deletion. The next call repeats it.
	return remaining, err
}

func (l location) deleteWrittenFile(entry writtenFile) error {
	path := l.getOutputPath(entry.Path)
	if l.hasSizeOf(entry.Path, entry.Size) {
		if err := l.checkRemovable(path); err != nil { // It saves the hashing.
			return err
		}
	}
	isAsWritten, err := l.isAsWritten(entry)
	if isAsWritten {
		return ignoreNotExist(l.Remove(path))
	}
	return ignoreNotExist(err)
}
