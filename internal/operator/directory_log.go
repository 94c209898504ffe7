package operator

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
)

const watchInterval = time.Second

// ErrOutdated reports that another node holds an entry or a catalog that the directory's log lacks.
var ErrOutdated = errors.New("the operator directory is outdated")

// State returns the state of the highest branch of Log. It has labels only on a machine with the private subdirectory.
func (d *Directory) State() *state.State { return &d.highest.Load().State }

// WatchCatalog reads the log and the released keys every watchInterval until ctx is cancelled,
// and logs when it becomes unreadable or outdated. Catalogs stays in force.
func (d *Directory) WatchCatalog(ctx context.Context, logger *slog.Logger) {
	var previousErr, reloadErr error
	for pollCount := 1; wait.Sleep(ctx, watchInterval); pollCount++ {
		if pollCount%changelog.PollsPerReload == 0 {
			reloadErr = d.reloadLog()
		}
		err := errors.Join(cmp.Or(d.readLog(), reloadErr), d.loadReleasedKeys(), d.checkUnforked())
		if err != nil && previousErr == nil {
			logger.Error("keeping the newest known catalog", "error", err)
		}
		previousErr = err
		_ = d.removeSupersededFiles() // The directory may be read-only.
	}
}

// RefreshCatalog reads the log now. A server calls it for each connection,
// so that it never confirms a version that a finished command has replaced.
func (d *Directory) RefreshCatalog() {
	_ = d.readLog() // WatchCatalog logs a failure.
}

// CheckCurrent returns an error that wraps ErrOutdated if Log or Catalogs has something that the highest branch lacks. The
// error's text has no path, so a server may show it.
func (d *Directory) CheckCurrent() error {
	d.RefreshCatalog()
	return d.checkUnforked()
}

// HasStoredCatalog reports whether the directory itself has the current catalog, so that a restart keeps it.
func (d *Directory) HasStoredCatalog() bool {
	own := d.own.Load().Catalog
	return own != nil && own.IsSame(d.Catalog())
}

func (d *Directory) checkUnforked() error {
	d.logMutex.Lock()
	defer d.logMutex.Unlock()
	if err := d.applyLogLocked(); err != nil { // An entry that has just arrived must not be mistaken for a fork.
		return err
	}
	return d.checkIncluded(d.highest.Load())
}

func (d *Directory) checkIncluded(own *state.View) error {
	const remedy = `run "pollen apply" in the newest operator directory or, if none is newer, "pollen recover"`
	if own.Catalog == nil {
		return nil // A server may start without a log.
	}
	if branches := d.listMissingBranches(own); len(branches) > 0 {
		return fmt.Errorf("%w: its change log ends with entry %v, but a server has entry %v; %s", ErrOutdated, own.Chain.Head().Position, branches[0].Head().Position, remedy)
	}
	if index := slices.IndexFunc(d.UncopiedHeads, func(head changelog.Stamp) bool { return !own.Chain.IncludesEntry(head) }); index >= 0 {
		return fmt.Errorf("%w: a server has entry %v, and has failed to send it; repeat the command", ErrOutdated, d.UncopiedHeads[index].Position)
	}
	if orphans := d.listOrphans(own); len(orphans) > 0 {
		return fmt.Errorf("%w: it has %s, but the swarm has %s; %s", ErrOutdated, own.Catalog.Describe(), orphans[0].Describe(), remedy)
	}
	return nil
}

func (d *Directory) listMissingBranches(own *state.View) []*changelog.Chain {
	return slices.DeleteFunc(slices.Clone(d.Log.ListBranches()), own.Chain.Includes)
}

// listOrphans returns the catalogs that none of views has signed, superseded or merged in a recovery.
func (d *Directory) listOrphans(views ...*state.View) []*catalog.Catalog {
	return slices.DeleteFunc(slices.Clone(d.Catalogs.List()), func(held *catalog.Catalog) bool {
		return slices.ContainsFunc(views, func(view *state.View) bool {
			if held.Entry == (changelog.Stamp{}) {
				return view.Catalog != nil && view.Catalog.CoversFormerCatalog(view.Chain, held)
			}
			return view.Chain.CoversDocument(held.Entry) || view.Chain == nil && view.Catalog != nil && view.Catalog.IsSame(held)
		})
	})
}

// readLog reads what is new in the directory's storage.
func (d *Directory) readLog() error { return d.loadOwnView(changelog.Load) }

// reloadLog is readLog that also notices lost and replaced entries. It precedes every write.
func (d *Directory) reloadLog() error { return d.loadOwnView(changelog.Reload) }

type chainLoader func(ctx context.Context, storage changelog.Storage, operatorKey ed25519.PublicKey, known *changelog.Chain) (*changelog.Chain, error)

// loadOwnView takes the chain that load finds in the storage. Without one, it uses readFilesWithoutLog.
func (d *Directory) loadOwnView(load chainLoader) error {
	d.logMutex.Lock()
	defer d.logMutex.Unlock()
	own, operatorKey := d.own.Load(), d.Catalogs.OperatorKey()
	chain, err := load(context.Background(), d.storage, operatorKey, own.Chain)
	if errors.Is(err, changelog.ErrInvalid) && own.Chain != nil { // Another branch may have been copied over the directory.
		chain, err = load(context.Background(), d.storage, operatorKey, nil)
	}
	switch {
	case errors.Is(err, changelog.ErrInvalid):
		err = fmt.Errorf(`%w; if a server has a copy, "pollen recover" writes it back`, err)
	case err != nil:
	case chain != nil:
		own, err = own.Advance(operatorKey, d.keys, chain)
	default:
		file, _ := disk.ReadFile(disk.OS{}, d.getPath(catalogFileName), catalog.MaxSize)
		if own.Catalog == nil || own.Chain != nil || file != nil && !bytes.Equal(file, d.catalogFile) {
			if own, err = d.readFilesWithoutLog(0); err == nil {
				d.catalogFile = file
			}
		}
	}
	if err != nil {
		return fmt.Errorf("load the change log: %w", err)
	}
	return d.setOwnViewLocked(own)
}

func (d *Directory) setOwnViewLocked(own *state.View) error {
	d.own.Store(own)
	d.Log.Add(own.Chain)
	return d.applyLogLocked()
}

// ApplyLog makes State and Catalogs follow the highest branch of Log.
func (d *Directory) ApplyLog() error {
	d.logMutex.Lock()
	defer d.logMutex.Unlock()
	return d.applyLogLocked()
}

func (d *Directory) applyLogLocked() (err error) {
	view, former := d.own.Load(), d.highest.Load()
	if chain := d.Log.Highest(); chain.Head().ID != view.Chain.Head().ID {
		if view, err = former.Advance(d.Catalogs.OperatorKey(), d.keys, chain); err != nil {
			return err
		}
	}
	if view == former {
		return nil
	}
	d.highest.Store(view)
	d.Catalogs.SetLog(view.Chain)
	if view.Catalog != nil {
		d.Catalogs.Add(view.Catalog)
		d.acceptReleaseRecords(&view.State)
	}
	return nil
}

// isLogLocal reports whether the log is in the directory, which a backup can then roll back.
func (d *Directory) isLogLocal() bool {
	_, isLocal := d.storage.(changelog.Directory)
	return isLocal
}
