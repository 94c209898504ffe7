package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"pollen/internal/operator"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/identity"
)

const addressFileName = "address"

var errWrongEntry = errors.New("this origin was started with the entry and the share of another")

// addressRecord says which server has used a state directory. An index changes its meaning when the list is edited.
type addressRecord struct {
	Address string `cbor:"1,keyasint"`
	// DirectoryID, from disk.ReadFileID, tells the directory from a copy on another machine.
	DirectoryID string `cbor:"2,keyasint,omitempty"`
	// Index is the one with which the server was started.
	Index int `cbor:"3,keyasint,omitempty"`
	// OtherOrigins are the entries at which another process has answered since Address was removed from the catalog.
	OtherOrigins []string `cbor:"4,keyasint,omitempty"`
}

// loadAddress returns the zero value unless a server has run from stateDirectory itself.
func (p *Process) loadAddress(stateDirectory string) addressRecord {
	record := loadRecord[addressRecord](p.config.Host.FS(), filepath.Join(stateDirectory, addressFileName))
	if record.DirectoryID != "" {
		if isOriginal, _ := disk.HasFileID(stateDirectory, record.DirectoryID); !isOriginal { // An error leaves the choice to the index.
			return addressRecord{}
		}
	}
	return record
}

// storeAddress is called once served listens, so that a start with a wrong index that fails leaves no record.
func (p *Process) storeAddress(served *role, address string) {
	p.addressMutex.Lock()
	defer p.addressMutex.Unlock()
	if stored := p.loadAddress(served.stateDirectory); stored.Address == address && stored.Index == served.index && len(stored.OtherOrigins) == 0 {
		return
	}
	var err error
	record := addressRecord{Address: address, Index: served.index}
	if _, hasFileIDs := p.config.Host.FS().(disk.OS); hasFileIDs {
		record.DirectoryID, err = disk.ReadFileID(served.stateDirectory)
	}
	if err == nil {
		err = storeRecord(p.config.Host.FS(), filepath.Join(served.stateDirectory, addressFileName), record)
	}
	if err != nil {
		p.config.Logger.Warn("after a restart only the index identifies this server", "error", err)
	}
}

// recordOtherOrigin adds address to addressRecord.OtherOrigins if this process's origin is no longer listed.
func (p *Process) recordOtherOrigin(address string) {
	served := p.roles[0]
	if p.config.Origin == nil || catalog.FindShare(p.config.Directory.Catalog().Origins, served.getAddress()) > 0 {
		return
	}
	p.addressMutex.Lock()
	defer p.addressMutex.Unlock()
	record := p.loadAddress(served.stateDirectory)
	if record.Address != served.getAddress() || slices.Contains(record.OtherOrigins, address) {
		return
	}
	record.OtherOrigins = append(record.OtherOrigins, address)
	if err := storeRecord(p.config.Host.FS(), filepath.Join(served.stateDirectory, addressFileName), record); err != nil {
		p.config.Logger.Warn("after a restart this server may take the entry of another origin", "address", address, "error", err)
	}
}

// findListedAddress returns "" if index is out of range.
func findListedAddress(signed *catalog.Catalog, kind identity.Role, index int) string {
	if listed := catalogsync.ListServers(signed, kind); index >= 0 && index < len(listed) {
		return listed[index].Address
	}
	return ""
}

// findStateDirectory returns the default state directory that address has used under any index, or else that of index.
func (p *Process) findStateDirectory(kind identity.Role, index int, address string) string {
	directory := p.config.Directory
	for _, path := range append([]string{directory.IndexedStateDirectory(kind, index)}, directory.ListStateDirectories()...) {
		if address != "" && filepath.Dir(path) == directory.StateDirectory(kind) && p.loadAddress(path).Address == address {
			return path
		}
	}
	return directory.IndexedStateDirectory(kind, index)
}

// selectAddress returns the address under which the state directory was last used with index, or else the one at index in
// configured, the catalog of pollen.toml. If that is no longer listed, the entry at index is taken as its new
// address, unless it is that of another origin.
func (p *Process) selectAddress(configured *catalog.Catalog, kind identity.Role, index int, stateDirectory string) (string, error) {
	current := p.config.Directory.Catalog()
	listed := catalogsync.ListServers(current, kind)
	former, indexed := findListedAddress(configured, kind, index), findListedAddress(current, kind, index)
	if stored := p.loadAddress(stateDirectory); stored.Index == index || stored.Address == indexed { // Otherwise the operator has corrected the index.
		former = cmp.Or(stored.Address, former)
	}
	if silent := p.listSilentAddresses(kind); p.loadAddress(stateDirectory).Address == "" && former == indexed && indexed != "" && len(silent) > 0 && !slices.Contains(silent, indexed) {
		if len(silent) > 1 {
			return "", fmt.Errorf("another %v is running at %s, which has the index %d in %s; correct --index, or first start the other servers", kind, indexed, index, operator.ConfigFileName)
		}
		p.config.Logger.Warn("another server is running at this one's index, so it takes the only other entry", "role", kind, "address", silent[0], "index", index)
		return silent[0], nil
	}
	if kind == identity.RoleOrigin && p.config.Coordinator != nil && p.loadAddress(stateDirectory).Address == "" {
		former = cmp.Or(p.inferRemovedOrigin(), former)
		p.assumedRename = assumedRename{findLastRemovedOrigin(current), former}
	}
	switch {
	case slices.Contains(listed, catalogsync.Server{Role: kind, Address: former}):
		if former != indexed {
			p.config.Logger.Warn("this server keeps its address, although its index now names another", "role", kind, "address", former, "index", index,
				"record", filepath.Join(stateDirectory, addressFileName))
		}
		return former, nil
	case indexed == "":
		return "", fmt.Errorf("--index is %d, but the %vs in %s are numbered 0 to %d", index, kind, operator.ConfigFileName, len(listed)-1)
	case kind == identity.RoleOrigin && former != "" && p.mayBeAnotherOrigin(former, indexed, stateDirectory):
		err := fmt.Errorf("origin %s is no longer listed, and index %d may now be another origin, %s; if that is this machine, copy the newest operator directory and delete %s",
			former, index, indexed, filepath.Join(stateDirectory, addressFileName))
		if p.config.Coordinator == nil {
			return "", err
		}
		p.config.Logger.Warn("only the coordinator starts", "cause", err)
		return former, nil
	case kind == identity.RoleOrigin && former != "" && p.config.Coordinator != nil:
		p.assumedRename = assumedRename{former, indexed}
		return indexed, nil
	default:
		return indexed, nil
	}
}

// mayBeAnotherOrigin reports whether a start must not take indexed for the new address of former.
func (p *Process) mayBeAnotherOrigin(former, indexed, stateDirectory string) bool {
	return p.config.Directory.Catalog().HasListedTogether(former, indexed) || !slices.Contains(p.listSilentAddresses(identity.RoleOrigin), indexed) ||
		slices.Contains(p.loadAddress(stateDirectory).OtherOrigins, indexed)
}

// inferRemovedOrigin returns the origin that was removed last, if other processes answer at every listed
// origin and none at this process's coordinator. Otherwise it returns "".
func (p *Process) inferRemovedOrigin() string {
	current := p.config.Directory.Catalog()
	coordinator := findListedAddress(current, identity.RoleCoordinator, p.config.Coordinator.Index)
	if len(p.listSilentAddresses(identity.RoleOrigin)) > 0 || !slices.Contains(p.listSilentAddresses(identity.RoleCoordinator), coordinator) {
		return ""
	}
	return findLastRemovedOrigin(current)
}

// findLastRemovedOrigin returns "" if current records none.
func findLastRemovedOrigin(current *catalog.Catalog) (removed string) {
	for _, change := range current.ShareChanges {
		for _, address := range change.Lowered {
			if catalog.FindShare(current.Origins, address) == 0 {
				removed = address
			}
		}
	}
	return removed
}

// listSilentAddresses returns the servers of kind that have not answered. Before this process listens, they include it.
func (p *Process) listSilentAddresses(kind identity.Role) (addresses []string) {
	for _, result := range p.replica.ListResults() {
		if result.Server.Role == kind && result.Status == nil {
			addresses = append(addresses, result.Server.Address)
		}
	}
	return addresses
}

// checkOwnEntry returns errWrongEntry if this process has answered its own poll of another origin, and its own entry
// belongs to another process or to none. It records the other address for the next start.
func (p *Process) checkOwnEntry(ctx context.Context) error {
	results := p.replica.ListResults()
	index := slices.IndexFunc(results, func(result catalogsync.Result) bool {
		return result.Server.Role == identity.RoleOrigin && result.Status != nil && result.Status.ProcessID == p.id
	})
	if index < 0 || time.Since(p.lastEntryCheck) < confirmationTimeout || p.checkShare() != nil {
		return nil
	}
	p.lastEntryCheck = time.Now()
	own, other := p.roles[0].getAddress(), results[index].Server.Address
	status, err := p.offerCatalog(ctx, confirmationTimeout, own, p.config.Directory.Catalogs.List()[0])
	isElsewhere := status != nil && status.ProcessID != p.id || isRefused(err) && p.origin.Load() != nil
	if !isElsewhere || own != p.roles[0].getAddress() || p.checkShare() != nil { // One machine may have several names.
		return nil
	}
	p.storeAddress(p.roles[0], other)
	return fmt.Errorf("%w, %s, but answers at %s; start it again, and it takes that entry", errWrongEntry, own, other)
}
