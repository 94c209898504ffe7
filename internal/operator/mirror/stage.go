package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/manifest"
)

// stagingDirectoryName is that of a second Mirror, which no origin serves.
const stagingDirectoryName = "staging"

// listing is the contents of a bucket.
type listing struct {
	objects []bucket.Object // the files of the pack
	names   map[string]bool // of objects
	// omittedPaths has each file or directory that a pack leaves out.
	omittedPaths map[string]bool
}

func (m *Mirror) getStagingPath() string { return filepath.Join(m.directory, stagingDirectoryName) }

// StageBucket returns a directory with the bucket's objects, for manifest.Build with options. It downloads only
// those that m and an earlier call lack. published has the files of the signed versions.
func (m *Mirror) StageBucket(ctx context.Context, options manifest.BuildOptions, published []manifest.File) (string, error) {
	listed, err := listBucket(ctx, m.storage, options)
	if err == nil {
		err = m.takeStagedFiles(published)
	}
	if err != nil {
		return "", err
	}
	stage, err := Open(m.storage, m.getStagingPath())
	if err != nil {
		return "", err
	}
	err = stage.copyObjects(ctx, listed, m)
	return stage.GetFilesDirectory(), errors.Join(err, stage.Close())
}

// CommitStage takes the staged files of published, the signed versions, removes every other file and calls DiscardStage.
func (m *Mirror) CommitStage(published []manifest.File) error {
	if err := m.removeOtherFiles(collectPaths(published)); err != nil {
		return err
	}
	if err := m.takeStagedFiles(published); err != nil {
		return err
	}
	return m.DiscardStage()
}

// DiscardStage deletes the staging directory.
func (m *Mirror) DiscardStage() error { return os.RemoveAll(m.getStagingPath()) }

// takeStagedFiles moves each staged file to m that is one of published, unless m has it from the same object.
func (m *Mirror) takeStagedFiles(published []manifest.File) error {
	stage := &Mirror{directory: m.getStagingPath(), index: readIndex(m.getStagingPath())}
	taken := map[string]entry{}
	for _, file := range published {
		staged, isStaged := stage.findEntry(file.Path)
		if own, isKnown := m.findEntry(file.Path); isStaged && staged.Digest == file.Digest && (!isKnown || own.Digest != staged.Digest || own.ETag != staged.ETag) {
			taken[file.Path] = staged
		}
	}
	if len(taken) == 0 {
		return nil
	}
	err := m.removeOtherFiles(collectPaths(published)) // A file may replace a directory, or the reverse.
	for name, staged := range taken {
		if err == nil {
			err = m.addFile(name, staged, stage.getPath(name), os.Rename)
		}
	}
	return err
}

func collectPaths(files []manifest.File) map[string]bool {
	paths := make(map[string]bool, len(files))
	for _, file := range files {
		paths[file.Path] = true
	}
	return paths
}

// listBucket checks the names of the objects that a pack with options includes.
func listBucket(ctx context.Context, storage *bucket.Storage, options manifest.BuildOptions) (*listing, error) {
	listed, byFoldedName := &listing{names: map[string]bool{}, omittedPaths: map[string]bool{}}, map[string]string{}
	findOmission := manifest.NewOmissionFinder(options.Exclude)
	var nameErr error // It yields to the error of a change log.
	err := storage.VisitObjects(ctx, func(object bucket.Object) error {
		switch name, other, omittedPath := object.Name, byFoldedName[manifest.FoldPath(object.Name)], findOmission(object.Name); {
		case object.IsLogEntry():
			return fmt.Errorf("it contains the change log, such as %q, which has the keys of embargoes; give the files a prefix of their own", name)
		case isDirectoryMarker(object):
		case len(listed.objects)+len(listed.omittedPaths) >= manifest.MaxFileCount:
			return fmt.Errorf("it has more objects than the %d of a pack", manifest.MaxFileCount)
		case omittedPath != "":
			listed.omittedPaths[omittedPath] = true
		case !isLocalPath(name):
			nameErr = fmt.Errorf("%v: the object %q has no valid path; rename it", storage, name)
		case other != "":
			nameErr = fmt.Errorf("%v: the objects %q and %q would be one file on Windows and macOS; rename one", storage, other, name)
		default:
			listed.objects, listed.names[name], byFoldedName[manifest.FoldPath(name)] = append(listed.objects, object), true, name
		}
		return nil
	})
	listed.dropEmptyDirectoryNames()
	if err = cmp.Or(err, nameErr); err == nil && len(listed.objects) == 0 && !options.MayBeEmpty {
		err = fmt.Errorf("%v: it has no file; check the bucket and the prefix", storage)
	}
	return listed, err
}

// isDirectoryMarker reports whether a tool has created object to stand for a directory.
func isDirectoryMarker(object bucket.Object) bool {
	name := "/" + object.Name
	return strings.HasSuffix(name, "/") || object.Size == 0 && (strings.HasSuffix(name, "_$folder$") || strings.HasSuffix(name, "/.bzEmpty"))
}

// dropEmptyDirectoryNames drops each empty object that has the name of a directory, as the marker of some tools does.
func (l *listing) dropEmptyDirectoryNames() {
	directories := collectDirectories(l.names)
	l.objects = slices.DeleteFunc(l.objects, func(object bucket.Object) bool {
		if object.Size == 0 && directories[object.Name] {
			delete(l.names, object.Name)
		}
		return !l.names[object.Name]
	})
}

func isLocalPath(name string) bool {
	return fs.ValidPath(name) && filepath.IsLocal(name) && !strings.Contains(name, `\`)
}

// copyObjects makes the files equal to the objects of listed, and takes the unchanged ones from served.
func (m *Mirror) copyObjects(ctx context.Context, listed *listing, served *Mirror) error {
	if err := m.removeOtherFiles(listed.names); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxDownloadCount)
	for _, object := range listed.objects {
		group.Go(func() error {
			if _, isStaged := m.findObject(object); isStaged || ctx.Err() != nil {
				return ctx.Err()
			}
			if known, isServed := served.findObject(object); isServed {
				return m.addFile(object.Name, known, served.getPath(object.Name), linkFile)
			}
			return m.downloadObject(ctx, object)
		})
	}
	err := group.Wait()
	for omittedPath := range listed.omittedPaths {
		if isLocalPath(omittedPath) {
			_ = os.MkdirAll(m.getPath(omittedPath), 0o700) // It only makes manifest.Build report the omission.
		}
	}
	return err
}

// findObject returns the entry of the file with the name of object, and whether that is a copy of it. It hashes
// the file, because damage that changes no timestamp would be signed as a correction, and forgets a damaged one.
func (m *Mirror) findObject(object bucket.Object) (found entry, isCopy bool) {
	found, isCurrent := m.findEntry(object.Name)
	if !isCurrent || found.ETag != object.ETag || found.ETag == "" {
		return found, false
	}
	if actual, err := describeFile(m.getPath(object.Name)); err != nil || actual.Digest != found.Digest {
		m.updateIndex(func() { delete(m.index.Entries, object.Name) })
		return found, false
	}
	return found, true
}

// linkFile replaces targetPath by a hard link to sourcePath or, on a file system without those, by a copy with the same modification time.
func linkFile(sourcePath, targetPath string) error {
	info, err := os.Stat(sourcePath)
	if err = errors.Join(err, os.RemoveAll(targetPath)); err != nil || os.Link(sourcePath, targetPath) == nil {
		return err
	}
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(copyContents(target, sourcePath), target.Sync(), target.Close(), os.Chtimes(targetPath, info.ModTime(), info.ModTime()))
}

func copyContents(target io.Writer, sourcePath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	_, err = io.Copy(target, source)
	return err
}
