// Package mirror keeps a local copy of a pack's files that are in a bucket.
//
// The copy takes only files of a signed version. A command collects whatever the bucket has in a
// staging directory, and publishes that. Once the version is signed, the command moves its files
// into the copy. If it is killed first, the next origin or command does.
package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/manifest"
)

const (
	filesDirectoryName     = "files"
	temporaryDirectoryName = "temporary"
	lockFileName           = "lock" // as disk.LockExistingDirectory names it
	// The suffix of indexFileName is the format version.
	indexFileName     = "index-1"
	maxIndexSize      = 1 << 30
	maxDownloadCount  = 8
	rejectionLifetime = time.Hour
)

// entry describes a local file for as long as that has Size and Modified.
type entry struct {
	_              struct{} `cbor:",toarray"`
	Size, Modified int64
	Digest         manifest.Digest
	// ETag is that of the object that the file was copied from, if any.
	ETag string
}

func (e entry) matches(file manifest.File) bool {
	return !file.Differs(manifest.File{Size: e.Size, Digest: e.Digest})
}

// rejection is an object that had Actual instead of Expected. One answer may have been damaged in transit, so only
// a second one with the same Actual confirms it. The object is then not fetched again for rejectionLifetime, or until the next process.
type rejection struct {
	_                struct{} `cbor:",toarray"`
	ETag             string
	Expected, Actual manifest.Digest
	// ConfirmedTime is in Unix nanoseconds, or zero.
	ConfirmedTime int64
}

var processStartTime = time.Now()

func (r rejection) isInForce() bool {
	confirmed := time.Unix(0, r.ConfirmedTime)
	return confirmed.After(processStartTime) && time.Since(confirmed).Abs() < rejectionLifetime
}

// index is by path. It only saves work, so a damaged one counts as empty.
type index struct {
	Entries    map[string]entry     `cbor:"1,keyasint"`
	Rejections map[string]rejection `cbor:"3,keyasint"`
}

// Mirror is a locked copy of one location in a bucket.
type Mirror struct {
	storage   *bucket.Storage
	directory string
	lock      io.Closer
	// created has directory and each of its parents that Open has created, the deepest first.
	created []string
	mutex   sync.Mutex // guards index
	index   index
	saved   index // as Open has read it
}

// GetFilesDirectory returns where the Mirror in directory has the files.
func GetFilesDirectory(directory string) string { return filepath.Join(directory, filesDirectoryName) }

// Open fails with disk.ErrLocked while another process uses directory. The caller must call Close.
func Open(storage *bucket.Storage, directory string) (*Mirror, error) {
	created := listAbsentDirectories(directory)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := disk.LockExistingDirectory(disk.OS{}, directory)
	if err != nil {
		return nil, err
	}
	if _, err := os.Lstat(filepath.Join(directory, lockFileName)); err != nil { // RemoveIfUnused has deleted the file that lock holds.
		return nil, errors.Join(disk.ErrLocked, lock.Close())
	}
	m := &Mirror{storage: storage, directory: directory, lock: lock, created: created, saved: readIndex(directory)}
	m.index = index{maps.Clone(m.saved.Entries), maps.Clone(m.saved.Rejections)}
	temporaryDirectory := filepath.Join(directory, temporaryDirectoryName)
	if err := errors.Join(os.MkdirAll(m.GetFilesDirectory(), 0o700), os.RemoveAll(temporaryDirectory), os.Mkdir(temporaryDirectory, 0o700)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return m, nil
}

// listAbsentDirectories returns directory and its parents, as far as they do not exist.
func listAbsentDirectories(directory string) (absent []string) {
	for ; !slices.Contains(absent, directory); directory = filepath.Dir(directory) {
		if _, err := os.Lstat(directory); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		absent = append(absent, directory)
	}
	return absent
}

// HasFiles reports whether the Mirror in directory has each of published, by its saved index. It needs no lock.
func HasFiles(directory string, published []manifest.File) bool {
	m := &Mirror{directory: directory, index: readIndex(directory)}
	return !slices.ContainsFunc(published, func(file manifest.File) bool {
		known, isCurrent := m.findEntry(file.Path)
		return !isCurrent || !known.matches(file)
	})
}

// readIndex returns an index whose maps are not nil.
func readIndex(directory string) index {
	saved := index{map[string]entry{}, map[string]rejection{}}
	encoded, _ := disk.ReadFile(disk.OS{}, filepath.Join(directory, indexFileName), maxIndexSize)
	decoder, _ := cbor.DecOptions{MaxMapPairs: manifest.MaxFileCount}.DecMode() // The option is in range.
	if decoder.Unmarshal(encoded, &saved) != nil || saved.Entries == nil || saved.Rejections == nil {
		return index{map[string]entry{}, map[string]rejection{}}
	}
	return saved
}

// GetFilesDirectory returns where m has the files.
func (m *Mirror) GetFilesDirectory() string { return GetFilesDirectory(m.directory) }

// Close saves the index if it has changed, and releases the directory.
func (m *Mirror) Close() error {
	if maps.Equal(m.index.Entries, m.saved.Entries) && maps.Equal(m.index.Rejections, m.saved.Rejections) {
		return m.lock.Close()
	}
	encoded, err := cbor.Marshal(m.index)
	if err == nil {
		err = disk.ReplaceFile(disk.OS{}, filepath.Join(m.directory, indexFileName), encoded, 0o600)
	}
	return errors.Join(err, m.lock.Close())
}

// RemoveIfUnused deletes what Open has created, unless m has a file or a staging directory. Only Close may follow.
func (m *Mirror) RemoveIfUnused() {
	if _, err := os.Lstat(m.getStagingPath()); err == nil || len(m.created) == 0 {
		return
	}
	contents := []string{m.GetFilesDirectory(), filepath.Join(m.directory, temporaryDirectoryName), filepath.Join(m.directory, lockFileName)}
	for _, name := range slices.Concat(contents, m.created) {
		if os.Remove(name) != nil { // It is not empty, or Windows keeps the open lock.
			return
		}
	}
}

// CopyFiles makes the files equal to published, as far as the bucket has them, and returns the first
// failure. With isIndexSuspect it hashes every file, and not only those whose size or time has changed.
func (m *Mirror) CopyFiles(ctx context.Context, published []manifest.File, isIndexSuspect bool) error {
	if err := m.CommitStage(published); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxDownloadCount)
	for _, file := range published {
		group.Go(func() error { return m.copyFile(ctx, file, isIndexSuspect) })
	}
	return group.Wait()
}

func (m *Mirror) copyFile(ctx context.Context, file manifest.File, isIndexSuspect bool) error {
	known, isKnown := m.findEntry(file.Path)
	if ctx.Err() == nil && (!isKnown || isIndexSuspect) {
		found, err := describeFile(m.getPath(file.Path))
		if isKnown = err == nil; found.Digest == known.Digest {
			found.ETag = known.ETag
		}
		known = found
		m.updateIndex(func() { m.index.Entries[file.Path] = found })
	}
	if isKnown && known.matches(file) || ctx.Err() != nil {
		return ctx.Err()
	}
	var rejected rejection
	var rejectedETag string
	if m.updateIndex(func() { rejected = m.index.Rejections[file.Path] }); rejected.isInForce() && rejected.Expected == file.Digest {
		rejectedETag = rejected.ETag
	}
	errDifferent := fmt.Errorf("%v/%s differs from the published file; upload that, or publish again", m.storage, file.Path)
	err := m.downloadFile(ctx, file.Path, rejectedETag, file.Size+1, func(fetched entry, _ string) error {
		if fetched.matches(file) {
			return nil
		}
		found := rejection{ETag: fetched.ETag, Expected: file.Digest, Actual: fetched.Digest}
		if rejected.ConfirmedTime = 0; found == rejected {
			found.ConfirmedTime = time.Now().UnixNano()
		}
		m.updateIndex(func() { m.index.Rejections[file.Path] = found })
		return errDifferent
	})
	if errors.Is(err, bucket.ErrUnchanged) {
		return errDifferent
	}
	return err
}

// downloadFile replaces the file called name by its object, if that passes check, which also gets the path of the download.
func (m *Mirror) downloadFile(ctx context.Context, name, knownETag string, sizeLimit int64, check func(fetched entry, path string) error) error {
	file, err := os.OpenFile(filepath.Join(m.directory, temporaryDirectoryName, rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	eTag, err := m.storage.CopyObject(ctx, name, knownETag, sizeLimit, file)
	if err == nil {
		err = file.Sync() // The index must not describe data that a loss of power can take.
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	fetched, err := describeFile(file.Name())
	if err != nil {
		return err
	}
	fetched.ETag = eTag
	if err := check(fetched, file.Name()); err != nil {
		return err
	}
	return m.addFile(name, fetched, file.Name(), os.Rename)
}

// addFile makes the file at sourcePath, which source describes, the one called name. transfer must keep its modification time.
func (m *Mirror) addFile(name string, source entry, sourcePath string, transfer func(sourcePath, targetPath string) error) error {
	if err := os.MkdirAll(m.getPath(path.Dir(name)), 0o700); err != nil {
		return err
	}
	if err := transfer(sourcePath, m.getPath(name)); err != nil {
		return err
	}
	m.updateIndex(func() { m.index.Entries[name] = source })
	return nil
}

func describeFile(filePath string) (entry, error) {
	file, err := os.Open(filePath)
	if err != nil {
		return entry{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return entry{}, err
	}
	digest, err := manifest.ComputeDigest(file, info.Size())
	return entry{Size: info.Size(), Modified: info.ModTime().UnixNano(), Digest: digest}, err
}

func (m *Mirror) getPath(name string) string {
	return filepath.Join(GetFilesDirectory(m.directory), filepath.FromSlash(name))
}

func (m *Mirror) updateIndex(update func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update()
}

// findEntry returns the entry of the file called name, and whether it still describes that file.
func (m *Mirror) findEntry(name string) (found entry, isCurrent bool) {
	m.updateIndex(func() { found = m.index.Entries[name] })
	info, err := os.Lstat(m.getPath(name))
	return found, err == nil && info.Mode().IsRegular() && info.Size() == found.Size && info.ModTime().UnixNano() == found.Modified
}

// collectDirectories returns the root, and every directory above one of names.
func collectDirectories(names map[string]bool) map[string]bool {
	directories := map[string]bool{".": true}
	for name := range names {
		for parent := path.Dir(name); !directories[parent]; parent = path.Dir(parent) {
			directories[parent] = true
		}
	}
	return directories
}

// removeOtherFiles removes every file that is not one of names, and every directory without one.
func (m *Mirror) removeOtherFiles(names map[string]bool) error {
	directories := collectDirectories(names)
	maps.DeleteFunc(m.index.Entries, func(name string, _ entry) bool { return !names[name] })
	maps.DeleteFunc(m.index.Rejections, func(name string, _ rejection) bool { return !names[name] })
	return fs.WalkDir(os.DirFS(GetFilesDirectory(m.directory)), ".", func(name string, found fs.DirEntry, err error) error {
		if err != nil || found.IsDir() && directories[name] || found.Type().IsRegular() && names[name] {
			return err
		}
		if err := os.RemoveAll(m.getPath(name)); err != nil || !found.IsDir() {
			return err
		}
		return fs.SkipDir
	})
}
