// Package operator manages an operator directory: its keys, pollen.toml and the change log, from which
// the package state derives everything else.
//
// Only the subdirectory "private" holds the operator's key, without which the log shows no member's name;
// servers run from a copy without it. A command appends one entry, so it happens wholly or not at all, and is
// repeated if another writer was first. A directory that is a copy, or whose log has forked, signs nothing until the package
// recovery has joined its branches.
//
// The packages publish, takedown, keyrelease and roster have the commands. They write through Update or EditRoster.
package operator

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator/config"
	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
)

// Paths inside an operator directory.
const (
	ConfigFileName       = "pollen.toml"
	PrivateDirectoryName = "private"

	// catalogFileName has a copy of the newest signed catalog, for a machine such as a broadcaster, which should not get the log.
	catalogFileName   = "catalog"
	keyDirectoryName  = "keys"
	authorityFileName = "operator.key"
	// namesKeyFileName, in the private subdirectory, lets a dashboard that cannot read authorityFileName show addresses and names.
	namesKeyFileName = "names.key"
)

var (
	errNoLog       = errors.New("the change log has no entry; restore it from a backup, or copy it from the operator's machine")
	errNoServerKey = errors.New("holds no server key")
)

// Directory is an open operator directory.
type Directory struct {
	Path   string
	Config config.Config
	// Log has the chain in the directory's storage. The caller adds what servers know, and then calls ApplyLog.
	Log *changelog.Copy
	// Catalogs has the catalog of Log. Changes made through this Directory appear at once; those of other processes
	// need WatchCatalog. The caller adds what other nodes know.
	Catalogs *catalog.Holder
	// FirstOriginAccount is the ID of the egress account with which the first origin is
	// running, if it has answered the command.
	FirstOriginAccount string
	// ReportedEgressCounts has, by account, what the servers have told the command that they have sent.
	ReportedEgressCounts map[string]int64
	// AreServersSilent means that no server has answered the command, so Catalogs may lack released keys.
	AreServersSilent bool
	ClockOffsets     ClockOffsets
	// UncopiedHeads are entries that servers have stated to the command, but have failed to send.
	UncopiedHeads []changelog.Stamp
	// FormerServers names each server that has answered the command with the wire version of a release without a change log.
	FormerServers []string
	// Interrupted, which may be nil, ends the wait for another command once it is closed.
	Interrupted <-chan struct{}
	// MirrorParent, unless it is empty, replaces the subdirectory for state as the parent of the copies of buckets.
	MirrorParent string

	serverKey  *identity.Identity
	storage    changelog.Storage
	keys       *changelog.Keys // nil without the private subdirectory
	configText []byte          // that of Config
	machine    host.Host       // that keeps the markers
	entryIDs   func() uint64   // see InitOptions
	// migrationID is that of each planned entry 0, so that UpdateSlowly finds the same revisions twice.
	migrationID changelog.ID

	logMutex    sync.Mutex                 // orders the writes of own and highest
	catalogFile []byte                     // as last read while there was no log
	own         atomic.Pointer[state.View] // of storage
	highest     atomic.Pointer[state.View] // of Log
}

func newDirectory(path string, storage changelog.Storage, operatorKey ed25519.PublicKey) *Directory {
	directory := &Directory{Path: path, Log: changelog.NewCopy(operatorKey), Catalogs: catalog.NewHolder(operatorKey), storage: storage}
	directory.own.Store(&state.View{})
	directory.highest.Store(directory.own.Load())
	return directory
}

// IsDirectory reports whether path has pollen.toml, or the keys that were issued for a server.
func IsDirectory(path string) bool {
	_, configErr := os.Stat(filepath.Join(path, ConfigFileName))
	_, keysErr := os.Stat(filepath.Join(path, keyDirectoryName, catalogFileName))
	return configErr == nil || keysErr == nil
}

// Open reads the configuration and the change log. It needs a server's key or the operator's.
func Open(path string) (*Directory, error) { return openOwnStorage(path, (*Directory).readLog) }

func openOwnStorage(path string, readLog func(*Directory) error) (*Directory, error) {
	storage, err := OpenStorage(path)
	if err != nil {
		return nil, err
	}
	directory, err := openWithReader(path, storage, readLog)
	if err == nil && directory.Catalog() == nil {
		return nil, fmt.Errorf("%v: %w", storage, errNoLog)
	}
	return directory, err
}

// OpenWithoutBucket is Open for a server, which must not wait for a bucket. It reads only a log inside the
// directory. Without one, Catalog may be nil until ApplyLog has found an entry.
func OpenWithoutBucket(path string) (*Directory, error) {
	return openWithStorage(path, newLocalStorage(path))
}

func openWithStorage(path string, storage changelog.Storage) (*Directory, error) {
	return openWithReader(path, storage, (*Directory).readLog)
}

func openWithReader(path string, storage changelog.Storage, readLog func(*Directory) error) (*Directory, error) {
	files := &Directory{Path: path}
	text, err := files.readConfigText()
	if err == nil && text != nil {
		err = files.setConfigText(text)
	}
	if err != nil {
		return nil, err
	}
	authority, _ := files.readAuthority() // A command that needs it reports the error.
	serverKey, err := files.findServerKey()
	switch {
	case errors.Is(err, errNoServerKey) && authority != nil:
		serverKey, err = deriveServerKey(authority, nil, "", identity.RoleOrigin)
	case errors.Is(err, errNoServerKey) && text == nil:
		err = fmt.Errorf("%s is not an operator directory; create it with \"pollen init\": %w", path, fs.ErrNotExist)
	}
	if err != nil {
		return nil, err
	}
	directory := newDirectory(path, storage, serverKey.OperatorKey())
	directory.serverKey, directory.Config, directory.configText = serverKey, files.Config, files.configText
	if authority != nil && authority.PublicKey().Equal(serverKey.OperatorKey()) {
		directory.keys = changelog.NewOperatorKeys(authority)
	} else if keys := directory.ReadNamesKey(); keys != nil {
		directory.keys = keys
	} else if key, err := LoadShopKey(path); err == nil {
		directory.keys = changelog.NewReaderKeys(key.personal)
	}
	if err := readLog(directory); err != nil {
		return nil, err
	}
	if directory.own.Load().Chain == nil { // The catalog file may be older, as on a machine that once needed a copy of the directory.
		if err := directory.loadIssuedCatalog(); err != nil && directory.Catalog() == nil {
			return nil, err
		}
	}
	if signed := directory.State().Records[state.SettingsRecord]; text == nil && signed != nil {
		err = directory.setConfigText(signed)
	}
	_ = directory.loadReleasedKeys() // WatchCatalog logs a failure, and ReleaseEmbargo replaces the file.
	return directory, err
}

// Catalog returns the current catalog.
func (d *Directory) Catalog() *catalog.Catalog { return d.Catalogs.Current() }

// LoadAuthority returns the operator's private key.
func (d *Directory) LoadAuthority() (*identity.Authority, error) {
	authority, err := d.readAuthority()
	if err == nil && !authority.PublicKey().Equal(d.Catalogs.OperatorKey()) {
		return nil, fmt.Errorf("%s is the key of another operator directory", d.getPath(PrivateDirectoryName, authorityFileName))
	}
	return authority, err
}

// ReadNamesKey returns the keys that decrypt the labels, or nil if the directory has no such file now.
func (d *Directory) ReadNamesKey() *changelog.Keys {
	if key, _ := os.ReadFile(d.getPath(PrivateDirectoryName, namesKeyFileName)); len(key) == embargo.KeySize {
		return changelog.NewReaderKeys(embargo.Key(key))
	}
	return nil
}

func (d *Directory) saveNamesKey() error {
	path, key := d.getPath(PrivateDirectoryName, namesKeyFileName), d.keys.PersonalKey()
	if saved, _ := os.ReadFile(path); bytes.Equal(saved, key[:]) {
		return nil
	}
	return disk.WriteFile(path, key[:], 0o600)
}

func (d *Directory) readAuthority() (*identity.Authority, error) {
	path := d.getPath(PrivateDirectoryName, authorityFileName)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("this command needs the operator key; run it on the machine that has the key: %w", err)
	}
	authority, err := identity.DecodeAuthority(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return authority, nil
}

// ServerKey returns a key of any server role, for a directory from Open.
func (d *Directory) ServerKey() *identity.Identity { return d.serverKey }

// SelectClientKey returns the key with which a command dials the servers. That is ServerKey, unless
// they would give it no log and the directory has the operator's key, from which a valid one is derived.
func (d *Directory) SelectClientKey() *identity.Identity {
	if d.serverKey != nil && d.serverKey.Role() != identity.RoleFeed && d.CheckKey(d.serverKey) == nil {
		return d.serverKey
	}
	if authority, err := d.LoadAuthority(); err == nil {
		if key, err := deriveServerKey(authority, d.Catalog(), "", identity.RoleOrigin); err == nil {
			return key
		}
	}
	return d.serverKey
}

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

// HasRunServer reports whether a server has saved its state in the directory. Such a server reads the directory at its start.
func (d *Directory) HasRunServer() bool {
	return slices.ContainsFunc(d.ListStateDirectories(), func(path string) bool { return catalogsync.HasSavedLog(disk.OS{}, path) })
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
	return nil, fmt.Errorf("%s %w; copy it from the operator's machine", d.getPath(keyDirectoryName), errNoServerKey)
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

// HasPersonalKey reports whether State can have labels.
func (d *Directory) HasPersonalKey() bool { return d.keys != nil }
