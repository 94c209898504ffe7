package operator

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/operator/config"
	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// Defaults of Init.
const (
	DefaultAddress = "127.0.0.1:7400"
	DefaultBudget  = "1.5copies/h"
)

// incompleteFileName exists while Init writes. Nothing has been signed with the keys beside it.
const incompleteFileName = "init.incomplete"

const configTemplate = `# After changing this file, run "pollen apply DIR" to sign the new settings.

# The title that members see.
name = %q

# What the members' page also shows, and when their programs stop starting at login.
# message = "The opening film is ready."
# support = "help@example.org"
# release_end = "2030-05-08 23:00+02:00"

# Where you host the download page of a release. Each invitation is then a link to it.
# invitation_page = "https://example.org/pollen/"

# The most that all origins together may send: "1.5copies/h", "72GB/h", "160Mbit/s".
budget = %q

# The total that may be spent on members who would narrowly miss the deadline:
# "1copy", "50GB", or "0" for nothing.
assist_limit = %q

# The most that goes to members who find too few partners, in percent of the budget until
# the deadline. They upload as much to the origin as they get from it.
matched_rescue_percent = %d

# The most that a member with time to spare uploads extra, in percent of the pack, to
# members who would otherwise miss the deadline. With 0, every swap is one piece for one.
uneven_swaps_percent = %d

# The price of 1 GB of origin egress, for the dashboard and the forecast.
cost_per_gb = 0.0
# currency = "EUR"

# The most that all servers together ever send, in bytes or in money. They stop there.
# egress_limit = "2.5TB"
# cost_limit = 200.0

# Where an origin finds the files if they are not at the published path.
# source_directory = "../pack"

# Files and directories that "pollen publish" leaves out.
# exclude = ["*.psd", "/Drafts"]

# Files and directories that members get first, in this order.
%s

# The addresses that members dial. Open each port for TCP and UDP.
coordinators = [%s]
`

const originTemplate = `
[[origins]]
address = %q
share = %v # of the budget; all shares add up to at most 1
`

// InitOptions are the first values of pollen.toml. Every field has a default.
type InitOptions struct {
	Name                 string
	Budget               string   // as written in pollen.toml
	AssistLimit          string   // as written in pollen.toml
	Coordinators         []string // default: DefaultAddress
	Origins              []string // with equal shares; default: the first coordinator's next port
	Order                []string
	UnevenSwapsPercent   int
	MatchedRescuePercent *int
	// Random supplies the 32 bytes from which every key is derived.
	Random io.Reader
	// EntryIDs, if set, supplies the IDs of the entries that the returned Directory writes. Equal
	// commands then yield one log on every machine of a test bed, and not forks.
	EntryIDs func() uint64
	// VolatileFileSystem keeps the markers of the returned Directory instead of the machine.
	VolatileFileSystem disk.FS
}

// Init creates an operator directory at path, which must be absent, empty or left by an interrupted Init.
func Init(path string, options InitOptions) (_ *Directory, err error) {
	text, err := options.formatConfig()
	if err != nil {
		return nil, err
	}
	configuration, err := config.Parse(ConfigFileName, text)
	if err != nil {
		return nil, err
	}
	lock, err := claimDirectory(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	authority, err := identity.NewAuthority(cmp.Or(options.Random, rand.Reader))
	if err != nil {
		return nil, err
	}
	directory := newDirectory(path, newLocalStorage(path), authority.PublicKey())
	directory.Config, directory.configText, directory.keys = configuration, text, changelog.NewOperatorKeys(authority)
	directory.machine.VolatileFileSystem, directory.entryIDs = options.VolatileFileSystem, options.EntryIDs
	if err := errors.Join(os.RemoveAll(directory.getPath(logDirectoryName)), directory.writeKeys(authority), directory.saveNamesKey()); err != nil {
		return nil, err
	}
	first := &Transaction{Transaction: directory.State().Begin(), Authority: authority, draft: directory.own.Load().Chain.NewDraft(), settings: settingsFile{text, text}}
	first.PutRecord(state.SettingsRecord, text)
	if err := directory.commit(first); err != nil {
		return nil, err
	}
	directory.markNewest()
	if err := directory.markOriginal(); err != nil {
		return nil, err
	}
	if err := disk.WriteFile(directory.getPath(ConfigFileName), text, 0o644); err != nil {
		return nil, err
	}
	return directory, os.Remove(directory.getPath(incompleteFileName))
}

// claimDirectory marks path as incomplete and locks it, unless it has files that Init must not overwrite.
func claimDirectory(path string) (io.Closer, error) {
	if err := checkUnused(path); err != nil {
		return nil, err
	}
	if err := disk.MakeDirectories(disk.OS{}, path, 0o700); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(path, incompleteFileName), nil, 0o644); err != nil {
		return nil, err
	}
	lock, err := disk.LockDirectory(disk.OS{}, filepath.Join(path, PrivateDirectoryName)) // It also syncs path.
	if err != nil {
		return nil, err
	}
	if err := checkUnused(path); err != nil { // Another Init may have finished since.
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func checkUnused(path string) error {
	names, err := disk.OS{}.ListDirectory(path)
	if len(names) > 0 && (!slices.Contains(names, incompleteFileName) || slices.Contains(names, ConfigFileName)) {
		return fmt.Errorf("%s is not empty; choose a new directory, so that no key is overwritten", path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (o InitOptions) formatConfig() ([]byte, error) {
	if len(o.Coordinators) == 0 {
		o.Coordinators = []string{DefaultAddress}
	}
	if len(o.Origins) == 0 {
		host, port, err := config.SplitAddress(o.Coordinators[0])
		if err != nil {
			return nil, err
		}
		o.Origins = []string{net.JoinHostPort(host, strconv.Itoa(port+1))}
	}
	orderLine := `# order = ["Opening Night*", "/Shorts"]`
	if len(o.Order) > 0 {
		orderLine = "order = [" + formatStrings(o.Order) + "]"
	}
	text := fmt.Appendf(nil, configTemplate, o.Name, cmp.Or(o.Budget, DefaultBudget), cmp.Or(o.AssistLimit, "1copy"),
		*cmp.Or(o.MatchedRescuePercent, new(catalog.DefaultMatchedRescuePercent)), o.UnevenSwapsPercent, orderLine, formatStrings(o.Coordinators))
	for _, address := range o.Origins {
		text = fmt.Appendf(text, originTemplate, address, 1/float64(len(o.Origins)))
	}
	return text, nil
}

func formatStrings(values []string) string {
	var quoted []string
	for _, value := range values {
		quoted = append(quoted, strconv.Quote(value))
	}
	return strings.Join(quoted, ", ")
}

func (d *Directory) writeKeys(authority *identity.Authority) error {
	for _, name := range []string{PrivateDirectoryName, keyDirectoryName} {
		if err := disk.MakeDirectories(disk.OS{}, d.getPath(name), 0o700); err != nil {
			return err
		}
	}
	if err := saveServerKeys(authority, nil, "", listServerRoles(), d.getPath(keyDirectoryName)); err != nil {
		return err
	}
	encoded, err := authority.Encode()
	if err != nil {
		return err
	}
	return disk.WriteFile(d.getPath(PrivateDirectoryName, authorityFileName), encoded, 0o600)
}
