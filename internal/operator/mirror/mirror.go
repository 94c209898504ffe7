// Package mirror keeps a local copy of a pack's files that are in a bucket. A command copies
// whatever the bucket has, to publish it. An origin copies the files of the published
// version, and replaces none by an object that differs from it.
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
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/manifest"
)

const (
	filesDirectoryName     = "files"
	temporaryDirectoryName = "temporary"
	// The suffix of indexFileName is the format version.
	indexFileName    = "index-1"
	maxIndexSize     = 1 << 30
	maxDownloadCount = 8
)

// entry describes a local file for as long as that has Size and Modified.
type entry struct {
	_              struct{} `cbor:",toarray"`
	Size, Modified int64
	Digest         manifest.Digest
	// ETag is that of the object that the file was copied from, if any.
	ETag string
}

// rejection is an object that was found to lack Expected, so that it is not fetched again.
type rejection struct {
	_        struct{} `cbor:",toarray"`
	ETag     string
	Expected manifest.Digest
}

// index is by path. It only saves work, so a damaged one counts as empty.
type index struct {
	Entries    map[string]entry     `cbor:"1,keyasint"`
	Rejections map[string]rejection `cbor:"2,keyasint"`
}

// Mirror is a locked copy of one location in a bucket.
type Mirror struct {
	storage   *bucket.Storage
	directory string
	lock      io.Closer
	mutex     sync.Mutex // guards index
	index     index
}

// GetFilesDirectory returns where the Mirror in directory has the files.
func GetFilesDirectory(directory string) string { return filepath.Join(directory, filesDirectoryName) }

// Open fails with disk.ErrLocked while another process uses directory. The caller must call Close.
func Open(storage *bucket.Storage, directory string) (*Mirror, error) {
	if err := os.MkdirAll(GetFilesDirectory(directory), 0o700); err != nil {
		return nil, err
	}
	lock, err := disk.LockDirectory(disk.OS{}, directory)
	if err != nil {
		return nil, err
	}
	m := &Mirror{storage: storage, directory: directory, lock: lock}
	encoded, _ := disk.ReadFile(disk.OS{}, filepath.Join(directory, indexFileName), maxIndexSize)
	decoder, _ := cbor.DecOptions{MaxMapPairs: manifest.MaxFileCount}.DecMode() // The option is in range.
	if decoder.Unmarshal(encoded, &m.index) != nil || m.index.Entries == nil || m.index.Rejections == nil {
		m.index = index{map[string]entry{}, map[string]rejection{}}
	}
	temporaryDirectory := filepath.Join(directory, temporaryDirectoryName)
	if err := errors.Join(os.RemoveAll(temporaryDirectory), os.Mkdir(temporaryDirectory, 0o700)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return m, nil
}

// Close saves the index and releases the directory.
func (m *Mirror) Close() error {
	encoded, err := cbor.Marshal(m.index)
	if err == nil {
		err = disk.ReplaceFile(disk.OS{}, filepath.Join(m.directory, indexFileName), encoded, 0o600)
	}
	return errors.Join(err, m.lock.Close())
}

// CopyBucket makes the files equal to the bucket's objects.
func (m *Mirror) CopyBucket(ctx context.Context) error {
	objects, err := m.storage.ListObjects(ctx, manifest.MaxFileCount)
	if err != nil {
		return err
	}
	names, err := checkNames(objects)
	if err != nil {
		return fmt.Errorf("%v: %w", m.storage, err)
	}
	if err := m.removeOtherFiles(names); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxDownloadCount)
	for _, object := range objects {
		if known, isKnown := m.findEntry(object.Name); strings.HasSuffix("/"+object.Name, "/") || isKnown && known.ETag == object.ETag && known.ETag != "" {
			continue
		}
		group.Go(func() error {
			return m.downloadFile(ctx, object.Name, "", object.Size, func(fetched entry) error {
				if fetched.ETag != object.ETag || fetched.Size != object.Size {
					return fmt.Errorf("%v/%s changed while it was read; publish again when the upload has finished", m.storage, object.Name)
				}
				return nil
			})
		})
	}
	return group.Wait()
}

// checkNames returns the names of the objects that are files. Many tools create others, which end with a slash, for directories.
func checkNames(objects []bucket.Object) (map[string]bool, error) {
	names, byFoldedName := map[string]bool{}, map[string]string{}
	for _, object := range objects {
		switch name, other := object.Name, byFoldedName[manifest.FoldPath(object.Name)]; {
		case strings.HasSuffix("/"+name, "/"):
		case !fs.ValidPath(name) || !filepath.IsLocal(name) || strings.Contains(name, `\`):
			return nil, fmt.Errorf("the object %q has no valid path; rename it", name)
		case other != "":
			return nil, fmt.Errorf("the objects %q and %q would be one file on Windows and macOS; rename one", other, name)
		default:
			names[name], byFoldedName[manifest.FoldPath(name)] = true, name
		}
	}
	if len(names) == 0 {
		return nil, errors.New("it has no file; check the bucket and the prefix")
	}
	return names, nil
}

// CopyFiles makes the files equal to published, as far as the bucket has them, and returns the first
// failure. With isIndexSuspect it hashes every file, and not only those whose size or time has changed.
func (m *Mirror) CopyFiles(ctx context.Context, published []manifest.File, isIndexSuspect bool) error {
	names := map[string]bool{}
	for _, file := range published {
		names[file.Path] = true
	}
	if err := m.removeOtherFiles(names); err != nil {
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
	matches := func(found entry) bool { return !file.Differs(manifest.File{Size: found.Size, Digest: found.Digest}) }
	known, isKnown := m.findEntry(file.Path)
	if ctx.Err() == nil && (!isKnown || isIndexSuspect) {
		found, err := describeFile(m.getPath(file.Path))
		if isKnown = err == nil; found.Digest == known.Digest {
			found.ETag = known.ETag
		}
		known = found
		m.updateIndex(func() { m.index.Entries[file.Path] = found })
	}
	if isKnown && matches(known) || ctx.Err() != nil {
		return ctx.Err()
	}
	var rejected rejection
	if m.updateIndex(func() { rejected = m.index.Rejections[file.Path] }); rejected.Expected != file.Digest {
		rejected.ETag = ""
	}
	errDifferent := fmt.Errorf("%v/%s differs from the published file; upload that, or publish again", m.storage, file.Path)
	err := m.downloadFile(ctx, file.Path, rejected.ETag, file.Size+1, func(fetched entry) error {
		if matches(fetched) {
			return nil
		}
		m.updateIndex(func() { m.index.Rejections[file.Path] = rejection{ETag: fetched.ETag, Expected: file.Digest} })
		return errDifferent
	})
	if errors.Is(err, bucket.ErrUnchanged) {
		return errDifferent
	}
	return err
}

// downloadFile replaces the file called name by its object, if that passes check.
func (m *Mirror) downloadFile(ctx context.Context, name, knownETag string, sizeLimit int64, check func(fetched entry) error) error {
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
	if err := check(fetched); err != nil {
		return err
	}
	if err := os.MkdirAll(m.getPath(path.Dir(name)), 0o700); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), m.getPath(name)); err != nil {
		return err
	}
	m.updateIndex(func() { m.index.Entries[name] = fetched })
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

// removeOtherFiles removes every file that is not one of names, and every directory without one.
func (m *Mirror) removeOtherFiles(names map[string]bool) error {
	directories := map[string]bool{".": true}
	for name := range names {
		for parent := path.Dir(name); !directories[parent]; parent = path.Dir(parent) {
			directories[parent] = true
		}
	}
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
