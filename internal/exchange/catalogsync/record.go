package catalogsync

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
)

const (
	logDirectoryName  = "log"
	saveRetryInterval = time.Minute
)

// savedState identifies what a Replica had when it was last saved.
type savedState struct {
	// hasLog is false before the first save, which writes even an empty log.
	hasLog   bool
	branches []*changelog.Chain
	catalogs []*catalog.Catalog
	keyCount int
}

// loadState adds what SaveState wrote to stateDirectory.
func (r *Replica) loadState(stateDirectory string) (err error) {
	if r.Log != nil {
		err = errors.Join(r.Log.LoadBranches(r.Host.FS(), filepath.Join(stateDirectory, logDirectoryName)), r.applyLog())
	}
	return errors.Join(err, r.Catalogs.LoadRecord(r.Host.FS(), stateDirectory))
}

// HasSavedLog reports whether a Replica has saved its log, even an empty one, in stateDirectory. Servers of releases without a log have not.
func HasSavedLog(fileSystem disk.FS, stateDirectory string) bool {
	_, err := fileSystem.Lstat(filepath.Join(stateDirectory, logDirectoryName))
	return err == nil
}

// KeepSaved calls SaveState after each change, until ctx is done.
func (r *Replica) KeepSaved(ctx context.Context) {
	for isLast := false; !isLast; {
		isLast = ctx.Err() != nil // A catalog that revokes the server's key also ends ctx.
		logChanged, catalogsChanged := r.Log.Changed(), r.Catalogs.Changed()
		var retry <-chan time.Time
		if err := r.SaveState(); err != nil {
			r.Logger.Error("cannot save the catalog or the change log", "error", err)
			retry = time.After(saveRetryInterval)
		}
		select {
		case <-ctx.Done():
		case <-logChanged:
		case <-catalogsChanged:
		case <-retry:
		}
	}
}

// SaveState returns nil once StateDirectory, if there is one, durably has what Log and Catalogs hold now.
func (r *Replica) SaveState() error {
	if r.StateDirectory == "" {
		return nil
	}
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	var logErr, catalogsErr error
	if branches := r.Log.ListBranches(); !r.saved.hasLog || !slices.Equal(branches, r.saved.branches) {
		if logErr = changelog.SaveBranches(r.Host.FS(), filepath.Join(r.StateDirectory, logDirectoryName), branches, r.saved.branches); logErr == nil {
			r.saved.hasLog, r.saved.branches = true, branches
		}
	}
	if catalogs, keyCount := r.Catalogs.List(), r.Catalogs.ReleasedKeys().Len(); !slices.EqualFunc(catalogs, r.saved.catalogs, (*catalog.Catalog).IsSame) || keyCount != r.saved.keyCount {
		if catalogsErr = r.Catalogs.SaveRecord(r.Host.FS(), r.StateDirectory); catalogsErr == nil {
			r.saved.catalogs, r.saved.keyCount = catalogs, keyCount
		}
	}
	return errors.Join(logErr, catalogsErr)
}
