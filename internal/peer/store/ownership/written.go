package ownership

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/space"
	"pollen/internal/peer/store/takedown"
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
	MaxWrittenListSize = 1 << 30
	// minCompactedLineCount is the number of obsolete lines that a log may always have.
	minCompactedLineCount = 256
)

// WrittenFile names the contents that Pollen has written at Path. The member may have changed them since.
type WrittenFile struct {
	Path string `json:"path"` // as in a file table
	Size int64  `json:"bytes"`
	// Digest and PublicDigest are zero if the table has no digests.
	Digest       manifest.Digest `json:"digest"`
	PublicDigest manifest.Digest `json:"public_digest"`
	PackName     string          `json:"pack,omitempty"`
	// Version is a version of the pack that has the file. Like Member, it is 0 if unknown.
	Version uint64            `json:"version,omitempty"`
	Member  identity.MemberID `json:"member,omitempty"`
	// NeedsConsent marks one of the member's own files. The entry counts only while RemovalConsent has Path.
	NeedsConsent bool `json:"needs_consent,omitempty"`
}

// writtenLine adds an entry or, with IsEnded, ends an equal one.
type writtenLine struct {
	WrittenFile
	IsEnded bool `json:"ended,omitempty"`
}

// WrittenList maps manifest.FoldPath of a path to its entry.
type WrittenList map[string]WrittenFile

// NewWrittenFile returns the entry for a file of l, without a Member.
func NewWrittenFile(l *layout.Layout, fileIndex int) WrittenFile {
	file := l.Table.Files[fileIndex]
	return WrittenFile{Path: file.Path, Size: file.Size, Digest: file.Digest, PublicDigest: file.PublicDigest(), PackName: l.PackName, Version: l.Header.Version}
}

// IsTakenDown reports whether takedowns has either digest of e.
func (e WrittenFile) IsTakenDown(takedowns takedown.Set) bool {
	return e.Digest != 0 && (takedowns.HasDigest(e.Digest) || takedowns.HasDigest(e.PublicDigest))
}

// MayEqual reports whether neither the sizes nor the digests tell the contents apart.
func (e WrittenFile) MayEqual(file manifest.File) bool {
	return !file.Differs(manifest.File{Size: e.Size, Digest: e.Digest})
}

// FindEntry returns the entry for tablePath, in the same letter case.
func (w WrittenList) FindEntry(tablePath string) (entry WrittenFile, exists bool) {
	entry = w[manifest.FoldPath(tablePath)]
	return entry, entry.Path == tablePath
}

// HasFile reports whether the pack of file has written it at its final path.
func (w WrittenList) HasFile(file layout.TableFile) bool {
	entry, exists := w.FindEntry(file.Path)
	return exists && entry.PackName == file.Layout.PackName && entry.MayEqual(file.File)
}

// ListEntries returns the entries in a fixed order.
func (w WrittenList) ListEntries() []WrittenFile {
	return slices.SortedFunc(maps.Values(w), func(a, b WrittenFile) int { return cmp.Compare(a.Path, b.Path) })
}

// GetIdentityPath returns the path of the member's identity file.
func GetIdentityPath(l layout.Location) string {
	return filepath.Join(l.StateDirectory, identity.FileName)
}

// ReadOperatorSuffix returns the part of a list's name that identifies the operator, since downloads of several can
// use one directory in turn. It is empty without an identity.
func ReadOperatorSuffix(l layout.Location) (string, error) {
	key, err := identity.ReadOperatorKey(l, GetIdentityPath(l))
	if err != nil {
		return "", filterIdentityError(err)
	}
	return fmt.Sprintf(".%.8x", []byte(key)), nil
}

// ReadWrittenListPath returns the path of the written list, whose name depends on the operator's key.
func ReadWrittenListPath(l layout.Location) (string, error) {
	suffix, err := ReadOperatorSuffix(l)
	return l.GetReservedPath(writtenListPrefix + suffix + ".jsonl"), err
}

// readMember returns the number of the stored identity, or else l.member.
func readMember(l layout.Location) (identity.MemberID, error) {
	device, err := identity.Load(l, GetIdentityPath(l))
	if err != nil {
		return l.Member, filterIdentityError(err)
	}
	return device.Member(), nil
}

// filterIdentityError returns nil if err shows that the identity is absent or invalid.
func filterIdentityError(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return err
	}
	return fileio.FilterTransientError(err)
}

// ReadWrittenList omits the entries of other members, which a copy of their directory has. Those of a
// replaced invitation count. It also omits the own files whose removal the member has undone.
func ReadWrittenList(l layout.Location) (WrittenList, error) {
	list, _, err := decodeWrittenList(l)
	member, memberErr := readMember(l)
	if memberErr != nil {
		return nil, memberErr
	}
	isOwn := map[identity.MemberID]bool{0: true, member: true}
	maps.DeleteFunc(list, func(_ string, entry WrittenFile) bool {
		if _, isKnown := isOwn[entry.Member]; !isKnown {
			isListed, statErr := isPredecessor(l, entry.Member)
			isOwn[entry.Member], err = isListed || member == 0, cmp.Or(err, statErr)
		}
		return !isOwn[entry.Member]
	})
	return list, cmp.Or(err, list.omitEntriesWithoutConsent(l))
}

func decodeWrittenList(l layout.Location) (list WrittenList, lineCount int, err error) {
	path, err := ReadWrittenListPath(l)
	if err != nil {
		return nil, 0, err
	}
	data, err := disk.ReadFile(l, path, MaxWrittenListSize)
	list = WrittenList{}
	for encoded := range bytes.Lines(data) {
		var line writtenLine
		if json.Unmarshal(encoded, &line) != nil || !filepath.IsLocal(line.Path) {
			continue
		}
		lineCount++
		if key := manifest.FoldPath(line.Path); !line.IsEnded {
			list[key] = line.WrittenFile
		} else if list[key] == line.WrittenFile {
			delete(list, key)
		}
	}
	return list, lineCount, fileio.IgnoreNotExist(err)
}

// AddWrittenFiles durably adds entries, each of which replaces any other for its path. It sets Member unless that is set.
func AddWrittenFiles(l layout.Location, entries ...WrittenFile) error {
	if len(entries) == 0 {
		return nil
	}
	member := l.Member // A store calls this for each group of files, and loading the identity verifies signatures.
	if member == 0 {
		var err error
		if member, err = readMember(l); err != nil {
			return err
		}
	}
	for index := range entries {
		entries[index].Member = cmp.Or(entries[index].Member, member)
	}
	return UpdateWithLock(l, func(path string) error { return appendLines(l, path, encodeWrittenLines(entries, false)) })
}

// EndWrittenFiles durably ends entries, after it has made the absence of their files durable.
func EndWrittenFiles(l layout.Location, entries ...WrittenFile) error {
	if len(entries) == 0 {
		return nil
	}
	paths := make([]string, len(entries))
	for index, entry := range entries {
		paths[index] = entry.Path
	}
	if err := cmp.Or(l.FindOutput(), l.SyncDeletions(paths...)); err != nil { // The files of an unplugged drive are missing, but not deleted.
		return err
	}
	return UpdateWithLock(l, func(path string) error {
		if err := appendLines(l, path, encodeWrittenLines(entries, true)); err != nil {
			return err
		}
		if list, lineCount, err := decodeWrittenList(l); err == nil && lineCount > 2*len(list)+minCompactedLineCount {
			_ = disk.ReplaceFile(l, path, encodeWrittenLines(list.ListEntries(), false), 0o666) // The log stays valid.
		}
		return nil
	})
}

// UpdateWithLock calls update with the list's path, under a lock that the stores of all packs share.
func UpdateWithLock(l layout.Location, update func(path string) error) error {
	path, err := ReadWrittenListPath(l)
	if err != nil {
		return err
	}
	return space.WriteWithReserve(l, l.StateDirectory, func() error {
		lock, err := l.LockFile(filepath.Join(l.StateDirectory, writtenLockName), true)
		if err != nil {
			return err
		}
		return errors.Join(update(path), lock.Close())
	})
}

// encodeWrittenLines starts with a newline, which ends a line that a crash has torn.
func encodeWrittenLines(entries []WrittenFile, isEnded bool) []byte {
	encoded := bytes.NewBufferString("\n")
	encoder := json.NewEncoder(encoded)
	for _, entry := range entries {
		_ = encoder.Encode(writtenLine{entry, isEnded}) // It has only strings and numbers.
	}
	return encoded.Bytes()
}

func appendLines(l layout.Location, path string, lines []byte) error {
	info, err := l.Lstat(path)
	if fileio.IgnoreNotExist(err) != nil {
		return err
	}
	err = fileio.UseFile(l.FS, path, os.O_WRONLY|os.O_CREATE, 0o666, func(file disk.File) error { return disk.WriteAndSync(file, lines, info.Size) })
	if err != nil || info.Size > 0 {
		return err
	}
	return l.SyncDirectory(filepath.Dir(path))
}

// SelectAbsentFiles returns those of entries whose paths are known to have no regular file.
func SelectAbsentFiles(l layout.Location, entries []WrittenFile) (absent []WrittenFile) {
	for _, entry := range entries {
		if exists, err := l.IsFileAt(entry.Path); !exists && err == nil {
			absent = append(absent, entry)
		}
	}
	return absent
}

// SelectEveryEntry is an argument of EndAbsentFiles.
func SelectEveryEntry(WrittenFile) bool { return true }

// EndAbsentFiles durably ends each entry for which isSelected holds and whose file is gone.
func EndAbsentFiles(l layout.Location, isSelected func(WrittenFile) bool) error {
	written, err := ReadWrittenList(l)
	selected := slices.DeleteFunc(written.ListEntries(), func(entry WrittenFile) bool { return !isSelected(entry) })
	return cmp.Or(err, EndWrittenFiles(l, SelectAbsentFiles(l, selected)...))
}

// FindUneditedFile returns the file of entry, or nil unless it exists and has the entry's digest.
func FindUneditedFile(l layout.Location, entry WrittenFile) (*fileio.CheckedFile, error) {
	if exists, err := l.IsFileAt(entry.Path); !exists || entry.Digest == 0 {
		return nil, err
	}
	file, err := fileio.InspectFile(l.FS, l.GetOutputPath(entry.Path))
	if err != nil || file.Info.Size != entry.Size {
		return nil, err
	}
	if digest, err := l.Cache.ReadDigest(l, file.Path, file.Info); err != nil || digest != entry.Digest {
		return nil, err
	}
	return &file, nil
}

// DeleteWrittenFiles durably deletes the files of entries, except edited ones, which become the member's own.
// It returns the entries whose files it could not read or delete.
func DeleteWrittenFiles(l layout.Location, entries []WrittenFile) (remaining []WrittenFile, err error) {
	var ended []WrittenFile
	var paths []string
	for _, entry := range entries {
		if deleteErr := deleteWrittenFile(l, entry); deleteErr != nil {
			remaining, err = append(remaining, entry), errors.Join(err, deleteErr)
		} else {
			ended, paths = append(ended, entry), append(paths, entry.Path)
		}
	}
	if len(ended) == 0 {
		return remaining, err
	}
	if syncErr := cmp.Or(l.SyncDeletions(paths...), l.FindOutput()); syncErr != nil {
		return entries, syncErr
	}
	_ = EndWrittenFiles(l, ended...) // A full disk must not stop a deletion. The next call repeats it.
	return remaining, err
}

func deleteWrittenFile(l layout.Location, entry WrittenFile) error {
	path := l.GetOutputPath(entry.Path)
	if l.HasSizeOf(entry.Path, entry.Size) {
		if err := fileio.CheckRemovable(l.FS, path); err != nil { // A file that cannot be deleted need not be hashed.
			return err
		}
	}
	file, err := FindUneditedFile(l, entry)
	if file != nil {
		err = file.Remove(l.FS)
	}
	return fileio.IgnoreNotExist(err)
}
