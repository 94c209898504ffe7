package server

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

const (
	nameFileName = "address" // A name defaults to the address.
	// NoIndex is the index of a server that is started only by its name.
	NoIndex = -1
)

var (
	errNotListed  = errors.New("is not listed in " + operator.ConfigFileName)
	errEntryInUse = errors.New("another process answers at its address")
)

// nameRecord says which server uses a state directory. Index is the one that stands for Name in later starts.
type nameRecord struct {
	Name  string `cbor:"1,keyasint"`
	Index int    `cbor:"3,keyasint,omitempty"`
}

func (p *Process) loadName(stateDirectory string) nameRecord {
	return loadRecord[nameRecord](p.config.Host.FS(), filepath.Join(stateDirectory, nameFileName))
}

// storeName is called once served listens, so that a start with a wrong index that fails leaves no record.
func (p *Process) storeName(served *role) {
	served.storeMutex.Lock()
	defer served.storeMutex.Unlock()
	if record := (nameRecord{served.getName(), served.index}); record != p.loadName(served.stateDirectory) {
		if err := storeRecord(p.config.Host.FS(), filepath.Join(served.stateDirectory, nameFileName), record); err != nil {
			p.config.Logger.Warn("this server's name was not stored, so start it with its name", "name", record.Name, "error", err)
		}
	}
}

// resolveEntry sets the entry of added, and its state directory unless it has one. Without declaredName, the name is the
// one that is recorded for the index, or else that at the index in configured, the catalog of pollen.toml.
func (p *Process) resolveEntry(added *role, configured *catalog.Catalog, declaredName string) error {
	directory, kind, current := p.config.Directory, added.identity.Role(), p.config.Directory.Catalog()
	paths := []string{added.stateDirectory}
	if added.stateDirectory == "" {
		paths = slices.DeleteFunc(directory.ListStateDirectories(), func(path string) bool { return filepath.Dir(path) != directory.StateDirectory(kind) })
		paths = slices.Insert(paths, 0, directory.IndexedStateDirectory(kind, added.index))
	}
	findPath := func(isMatch func(nameRecord) bool) string {
		if index := slices.IndexFunc(paths, func(path string) bool { record := p.loadName(path); return record.Name != "" && isMatch(record) }); index >= 0 {
			return paths[index]
		}
		return ""
	}
	name, indexedPath := declaredName, findPath(func(record nameRecord) bool { return added.index != NoIndex && record.Index == added.index })
	if name == "" && indexedPath != "" {
		name = p.loadName(indexedPath).Name
	}
	for _, signed := range []*catalog.Catalog{configured, current} {
		if entries := signed.ListServerEntries(kind); name == "" && added.index >= 0 && added.index < len(entries) {
			name = entries[added.index].Name
		}
	}
	entries := current.ListServerEntries(kind)
	if name == "" {
		return fmt.Errorf("--index is %d, but the %vs in %s are numbered 0 to %d", added.index, kind, operator.ConfigFileName, len(entries)-1)
	}
	entry, isListed := current.FindServerEntry(kind, name)
	added.entry.Store(&entry)
	firstPath := directory.IndexedStateDirectory(kind, max(added.index, 0))
	if added.index == NoIndex && isListed { // A directory without a name record, as versions up to 0.3.0 wrote it, belongs to the entry at its index.
		firstPath = directory.IndexedStateDirectory(kind, slices.Index(entries, entry))
	}
	if p.loadName(firstPath).Name != "" {
		firstPath = filepath.Join(directory.StateDirectory(kind), "name-"+url.QueryEscape(entry.Name))
	}
	added.stateDirectory = cmp.Or(added.stateDirectory, indexedPath, findPath(func(record nameRecord) bool { return record.Name == name || record.Name == entry.Address }), firstPath)

	flag, spelling := "--name", fmt.Sprintf("name = %q", name)
	if kind == identity.RoleCoordinator {
		spelling = fmt.Sprintf("%q before the address", name+"=")
	}
	if p.config.Origin != nil && p.config.Coordinator != nil {
		flag = fmt.Sprintf("--%v-name", kind)
	}
	switch {
	case !isListed:
		return fmt.Errorf("%v %q %w, which has %v; start it with %s and the name of its entry, or if only its address has changed, write %s in its entry", kind, name, errNotListed, entries, flag, spelling)
	case declaredName == "" && p.isEntryInUse(catalogsync.Server{Role: kind, Address: entry.Address}):
		return fmt.Errorf("this is %v %q, but %w %s; start it with %s and the name of its own entry", kind, name, errEntryInUse, entry.Address, flag)
	}
	return nil
}

// isEntryInUse reports whether another process has answered at own, and some server has not. If all have, this process replaces one.
func (p *Process) isEntryInUse(own catalogsync.Server) bool {
	results := p.replica.ListResults()
	return slices.ContainsFunc(results, func(result catalogsync.Result) bool { return result.Server == own && result.Status != nil }) &&
		slices.ContainsFunc(results, func(result catalogsync.Result) bool { return result.Status == nil })
}

// followEntries gives each role its entry in current. A role with a new address listens anew.
func (p *Process) followEntries(current *catalog.Catalog) {
	p.raiseAssistCounts(nil) // It moves the count of an entry that has been given a name, before that can change its address.
	for index, served := range p.roles {
		former := *served.entry.Load()
		entry, isListed := current.FindServerEntry(served.identity.Role(), former.Name)
		if entry == former {
			continue
		}
		p.config.Logger.Info("this server's entry has changed", "role", served.identity.Role(), "name", entry.Name, "address", entry.Address, "is_listed", isListed)
		served.entry.Store(&entry)
		p.replica.RenameLocalServer(catalogsync.Server{Role: served.identity.Role(), Address: former.Address}, entry.Address)
		if index == 0 {
			p.account.SetAddress(entry.Address)
		}
		// This precedes the confirmation, which would let the origin start only to be restarted.
		if isListed && served.lastAddress.Swap(entry.Address) != entry.Address {
			if restart := p.restartRoles.Load(); restart != nil {
				(*restart)()
			}
		}
		if served.identity.Role() == identity.RoleOrigin && isListed && former.Address != "" && former.Address != entry.Address {
			p.recordConfirmation(former.Address, current.Sequence) // This process was the origin there.
		}
		if entry.Name != former.Name {
			p.storeName(served)
		}
		p.confirmations.changed.Notify()
		p.entryChanged.Notify()
	}
}
