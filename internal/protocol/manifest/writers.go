package manifest

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pollen/internal/platform/wait"
)

// This file detects a source that is still being copied, which would otherwise be
// signed with truncated, partly written or missing files.

const (
	// maxNamedFiles limits the paths in one error.
	maxNamedFiles = 10
	// zeroTailSize is more than the padding at the end of an archive or an ISO image.
	zeroTailSize = 1 << 20
	probeSize    = 4 << 10
	// closeTimeout is the wait for a descriptor that outlasts its writer: a child process keeps an inherited one until its exec.
	closeTimeout       = 10 * time.Second
	closeCheckInterval = 100 * time.Millisecond
)

// partialExtensions are what browsers and transfer programs append until a file is whole.
var partialExtensions = []string{".part", ".partial", ".filepart", ".crdownload", ".aspera-ckpt"}

// waitUntilSettled returns once no file has been modified for options.SettleTime, or
// an error if a file then stays open for writing for closeTimeout, or changes meanwhile.
func (l *listing) waitUntilSettled(ctx context.Context, directory string, options BuildOptions) error {
	if options.SettleTime == 0 {
		return nil
	}
	var lastWrite int64
	for _, info := range l.infos {
		lastWrite = max(lastWrite, info.Modified, info.Changed)
	}
	if !wait.Sleep(ctx, options.SettleTime-max(time.Since(time.Unix(0, lastWrite)), 0)) {
		return ctx.Err()
	}
	isClosed := func(path string) bool { return !isOpenForWriting(filepath.Join(directory, path)) }
	openPaths := slices.DeleteFunc(slices.Collect(maps.Keys(l.infos)), isClosed)
	for start := time.Now(); len(openPaths) > 0 && time.Since(start) < closeTimeout; openPaths = slices.DeleteFunc(openPaths, isClosed) {
		if !wait.Sleep(ctx, closeCheckInterval) {
			return ctx.Err()
		}
	}
	if len(openPaths) > 0 {
		return fmt.Errorf("a program has %s open for writing; publish again when it has finished", formatPaths(openPaths))
	}
	return l.checkUnchanged(directory, options.Exclude)
}

// checkUnchanged names the files that were written, added or removed since the scan.
func (l *listing) checkUnchanged(directory string, excludePatterns []string) error {
	current, err := scanDirectory(directory, excludePatterns)
	if err != nil {
		return err
	}
	changed := current.infos
	for path, info := range l.infos {
		if changed[path] == info {
			delete(changed, path)
		} else {
			changed[path] = info
		}
	}
	if len(changed) > 0 {
		return fmt.Errorf("%s changed during hashing; publish again when nothing writes to %s", formatPaths(slices.Collect(maps.Keys(changed))), directory)
	}
	return nil
}

// formatPaths sorts paths and quotes the first of them.
func formatPaths(paths []string) string {
	slices.Sort(paths)
	if excessCount := len(paths) - maxNamedFiles; excessCount > 0 {
		return fmt.Sprintf("the source files %q and %d more", paths[:maxNamedFiles], excessCount)
	}
	return fmt.Sprintf("the source files %q", paths)
}

// inspectFile records file if it looks like an interrupted or paused copy.
func (r *Report) inspectFile(directory string, file File) (err error) {
	isZero := func(offset, size int64) bool {
		data := make([]byte, size)
		err = readFileRange(filepath.Join(directory, file.Path), offset, data)
		return err == nil && len(bytes.TrimLeft(data, "\x00")) == 0
	}
	switch {
	case slices.Contains(partialExtensions, strings.ToLower(path.Ext(file.Path))):
		r.Incomplete = append(r.Incomplete, PathProblem{file.Path, "has the name of an unfinished transfer"})
	case file.Size < zeroTailSize || !isZero(file.Size-probeSize, probeSize) || !isZero(file.Size-zeroTailSize, zeroTailSize):
	case isZero(0, probeSize):
		r.BlankPaths = append(r.BlankPaths, file.Path)
	default:
		r.Incomplete = append(r.Incomplete, PathProblem{file.Path, "ends in at least 1 MiB of zeros, like an unfinished copy"})
	}
	return err
}
