// Package operator manages an operator directory: keys, configuration, roster,
// published packs and the signed catalog.
//
// Only the subdirectory "private" holds the operator's key and the members'
// names; servers run from a copy without it. A command holds a lock from its first read, writes
// each file atomically and replaces the catalog last, so an interrupted command
// can simply be repeated. A directory that is outdated, or that is a copy and so
// may be, signs nothing until Recover has run.
package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"pollen/internal/operator/config"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// Paths inside an operator directory.
const (
	ConfigFileName       = "pollen.toml"
	PrivateDirectoryName = "private"

	catalogFileName    = "catalog"
	keyDirectoryName   = "keys"
	packDirectoryName  = "packs"
	authorityFileName  = "operator.key"
	rosterFileName     = "members.csv"
	checkpointFileName = "checkpoint"
)

const watchInterval = time.Second

// Directory is an open operator directory.
type Directory struct {
	Path   string
	Config config.Config
	// Catalogs always holds a catalog. Changes made through this Directory
	// appear at once; those of other processes need WatchCatalog. The caller
	// adds what other nodes know.
	Catalogs *catalog.Holder
	// MinSequence is the lowest sequence number to sign. Commands set it from the
	// clock, so that even a disk image that was rolled back repeats no number.
	MinSequence uint64
	// FirstOriginAccount is the ID of the egress account with which the first origin is
	// running, if it has answered the command.
	FirstOriginAccount string
	// AreServersSilent means that no server has answered the command, so Catalogs may lack released keys.
	AreServersSilent bool
	ClockOffsets     ClockOffsets

	serverKey *identity.Identity
	stored    atomic.Pointer[catalog.Catalog] // the catalog file as last read or written
	staged    atomic.Pointer[[]stagedFile]    // nil outside runWithNextCatalog
	lock      io.Closer                       // nil unless it is from OpenLocked
}

// Open reads the configuration and the catalog. It does not need the
// operator's private key.
func Open(path string) (*Directory, error) {
	configuration, err := config.Load(filepath.Join(path, ConfigFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not an operator directory; create it with \"pollen init\": %w", path, err)
	}
	if err != nil {
		return nil, err
	}
	directory := &Directory{Path: path, Config: configuration}
	if directory.serverKey, err = directory.findServerKey(); err != nil {
		return nil, err
	}
	directory.Catalogs = catalog.NewHolder(directory.serverKey.OperatorKey())
	if err := directory.loadCatalog(); err != nil {
		return nil, err
	}
	_ = directory.loadReleasedKeys() // WatchCatalog logs a failure, and ReleaseEmbargo replaces the file.
	return directory, nil
}

// Catalog returns the current catalog.
func (d *Directory) Catalog() *catalog.Catalog { return d.Catalogs.Current() }

// WatchCatalog reads the catalog and the released keys every watchInterval until ctx is cancelled,
// and logs when it becomes unreadable or outdated. Catalogs stays in force.
func (d *Directory) WatchCatalog(ctx context.Context, logger *slog.Logger) {
	var previousErr error
	for wait.Sleep(ctx, watchInterval) {
		err := errors.Join(d.loadCatalog(), d.loadReleasedKeys(), d.checkCovered(d.stored.Load()))
		if err != nil && previousErr == nil {
			logger.Error("keeping the newest known catalog", "error", err)
		}
		previousErr = err
	}
}

// RefreshCatalog reads the catalog file now. A server calls it for each connection,
// so that it never confirms a version that a finished command has replaced.
func (d *Directory) RefreshCatalog() {
	_ = d.loadCatalog() // WatchCatalog logs a failure.
}

func (d *Directory) loadCatalog() error {
	path := d.getPath(catalogFileName)
	signed, err := disk.ReadFile(disk.OS{}, path, catalog.MaxSize)
	if err != nil {
		return fmt.Errorf("load the catalog: %w", err)
	}
	if stored := d.stored.Load(); stored != nil && bytes.Equal(signed, stored.Signed()) {
		return nil
	}
	stored, err := d.Catalogs.Decode(signed)
	if err != nil {
		return fmt.Errorf("load %s: %w", path, err)
	}
	d.Catalogs.Add(stored)
	d.stored.Store(stored)
	return nil
}

// ServerKey returns a key of any server role, for a directory from Open.
func (d *Directory) ServerKey() *identity.Identity { return d.serverKey }

// LoadIdentity returns the key of the origins, the coordinators or the feed.
func (d *Directory) LoadIdentity(role identity.Role) (*identity.Identity, error) {
	return identity.Load(disk.OS{}, d.getKeyPath(role))
}

// StateDirectory returns where a server of role keeps its own state by
// default. The server creates it.
func (d *Directory) StateDirectory(role identity.Role) string {
	return d.getPath("state", role.String())
}

// IndexedStateDirectory is StateDirectory for the origin or coordinator at index.
func (d *Directory) IndexedStateDirectory(role identity.Role, index int) string {
	return filepath.Join(d.StateDirectory(role), strconv.Itoa(index))
}

// ListStateDirectories returns each IndexedStateDirectory that can be listed.
func (d *Directory) ListStateDirectories() []string {
	var paths []string
	for _, role := range listServerRoles() {
		entries, _ := os.ReadDir(d.StateDirectory(role)) // It is absent unless such a server has run here.
		for _, entry := range entries {
			if entry.IsDir() {
				paths = append(paths, filepath.Join(d.StateDirectory(role), entry.Name()))
			}
		}
	}
	return paths
}

// findServerKey tries every role, because a machine may have been given only the
// key of its own.
func (d *Directory) findServerKey() (*identity.Identity, error) {
	for _, role := range listServerRoles() {
		server, err := d.LoadIdentity(role)
		if err == nil {
			return server, nil
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%s holds no server key; copy it from the operator's machine", d.getPath(keyDirectoryName))
}

func (d *Directory) getPath(elements ...string) string {
	return filepath.Join(d.Path, filepath.Join(elements...))
}

func (d *Directory) getKeyPath(role identity.Role) string {
	return d.getPath(keyDirectoryName, role.String()+".key")
}

func listServerRoles() []identity.Role {
	return []identity.Role{identity.RoleOrigin, identity.RoleCoordinator, identity.RoleFeed}
}
