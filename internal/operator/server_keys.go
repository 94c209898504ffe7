package operator

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// lostGenerationCount is how many later keys a recovered directory revokes too, since a lost entry may have led to them.
const lostGenerationCount = 3

// ErrKeyRevoked reports that a server's own key is no longer valid.
var ErrKeyRevoked = errors.New("this server's key is revoked")

var serverNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,252}$`)

// IssueServerKeys writes the current keys of the server called name to outputDirectory.
// They are derived from the operator key, so a repeated call gives the same ones.
func (d *Directory) IssueServerKeys(name string, roles []identity.Role, outputDirectory string) error {
	if !serverNamePattern.MatchString(name) {
		return fmt.Errorf("server name is %.80q, expected lower-case letters, digits, periods and hyphens, such as b.example.org", name)
	}
	var authority *identity.Authority
	err := d.Update(func(t *Transaction) error {
		authority = t.Authority
		t.PutPrivateRecord(state.ServerRecordPrefix+name, nil)
		return nil
	})
	if err != nil {
		return err
	}
	if err := saveServerKeys(authority, d.Catalog(), name, roles, outputDirectory); err != nil {
		return err
	}
	if slices.Contains(roles, identity.RoleCoordinator) {
		if err := d.issueStartedNames(outputDirectory); err != nil {
			return err
		}
	}
	return disk.WriteFile(filepath.Join(outputDirectory, catalogFileName), d.Catalog().Signed(), 0o644)
}

// loadIssuedCatalog reads the catalog that IssueServerKeys wrote beside the keys. It tells a machine that has nothing else which servers to ask.
func (d *Directory) loadIssuedCatalog() error {
	signed, err := disk.ReadFile(disk.OS{}, d.getPath(keyDirectoryName, catalogFileName), catalog.MaxSize)
	if err == nil {
		_, err = d.Catalogs.Accept(signed)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("load the catalog beside the keys: %w", err)
	}
	return nil
}

// CheckCaughtUp returns an error that wraps fs.ErrNotExist while a server has a catalog, of any age, but no log. It must
// answer no member then. The files of a directory from before the log stand in for one.
func (d *Directory) CheckCaughtUp() error {
	if stored := d.State().Catalog; d.Log.Highest() == nil && (stored == nil || stored.Entry != changelog.Stamp{}) {
		return fmt.Errorf(`this server waits for the change log, from another server or "pollen apply": %w`, fs.ErrNotExist)
	}
	return nil
}

// RevokeServerKeys revokes the current keys of the server called name. The empty name
// stands for the keys in the directory itself, which it replaces.
func (d *Directory) RevokeServerKeys(name string) error {
	err := d.Update(func(t *Transaction) error {
		if names := state.ListRecordNames(t.Base.PrivateRecords, state.ServerRecordPrefix); name != "" && !slices.Contains(names, name) {
			return fmt.Errorf("no keys were issued for %.80q, only for %q; after restoring a backup, issue them again first", name, names)
		}
		next, generationCount := t.Catalog, 1
		if next.IsRecovered() {
			generationCount += lostGenerationCount
		}
		for _, role := range listServerRoles() {
			for range generationCount {
				key, err := deriveServerKey(t.Authority, next, name, role)
				if err != nil {
					return err
				}
				next.RevokedKeys = append(slices.Clip(next.RevokedKeys), key.DeviceKey())
			}
			// A directory that has moved to another server has the keys that were issued for that server's name.
			if own, err := d.LoadIdentity(role); err == nil && name == "" && !next.IsKeyRevoked(own.DeviceKey()) {
				next.RevokedKeys = append(next.RevokedKeys, own.DeviceKey())
			}
		}
		return nil
	})
	if err != nil || name != "" {
		return err
	}
	return d.runWriter(d.replaceOwnKeysLocked)
}

// restoreOwnKeys writes the server keys of a directory that has none, or revoked ones.
func (d *Directory) restoreOwnKeys() error {
	if _, err := d.findServerKey(); !errors.Is(err, errNoServerKey) && !d.hasRevokedKey() {
		return nil
	}
	authority, err := d.LoadAuthority()
	if err != nil {
		return err
	}
	return d.replaceOwnKeysLocked(authority)
}

// ReplaceRevokedKeys replaces the keys in the directory, and reports true, if the catalog revokes any of them.
// A restored backup has such keys, and no server would answer it.
func (d *Directory) ReplaceRevokedKeys() (bool, error) {
	if !d.hasRevokedKey() {
		return false, nil
	}
	return true, d.runWriter(d.replaceOwnKeysLocked)
}

func (d *Directory) hasRevokedKey() bool {
	return slices.ContainsFunc(listServerRoles(), func(role identity.Role) bool {
		key, err := d.LoadIdentity(role)
		return err == nil && d.CheckKey(key) != nil
	})
}

func (d *Directory) replaceOwnKeysLocked(authority *identity.Authority) (err error) {
	if err = saveServerKeys(authority, d.Catalog(), "", listServerRoles(), d.getPath(keyDirectoryName)); err == nil {
		d.serverKey, err = d.findServerKey()
	}
	return err
}

// CheckKey returns an error that wraps ErrKeyRevoked if the catalog revokes server.
func (d *Directory) CheckKey(server *identity.Identity) error {
	if d.Catalog().IsKeyRevoked(server.DeviceKey()) {
		return fmt.Errorf(`%w; start it with a new one from "pollen key" in %s`, ErrKeyRevoked, d.getKeyPath(server.Role()))
	}
	return nil
}

// deriveServerKey returns the first generation that current does not revoke. current may be nil.
func deriveServerKey(authority *identity.Authority, current *catalog.Catalog, name string, role identity.Role) (*identity.Identity, error) {
	for generation := 0; ; generation++ {
		if key, err := authority.NewNamedServer(role, name, generation); err != nil || !current.IsKeyRevoked(key.DeviceKey()) {
			return key, err
		}
	}
}

func saveServerKeys(authority *identity.Authority, current *catalog.Catalog, name string, roles []identity.Role, directory string) error {
	if err := disk.MakeDirectories(disk.OS{}, directory, 0o700); err != nil {
		return err
	}
	for _, role := range roles {
		key, err := deriveServerKey(authority, current, name, role)
		if err != nil {
			return err
		}
		if err := key.Save(disk.OS{}, filepath.Join(directory, role.String()+".key")); err != nil {
			return err
		}
	}
	return nil
}

// CheckKeysOutside refuses a sourceDirectory whose publication would send the directory's keys to every member.
func (d *Directory) CheckKeysOutside(sourceDirectory string) error {
	return cmp.Or(checkKeysOutside(sourceDirectory, d.getPath(PrivateDirectoryName)), checkKeysOutside(sourceDirectory, d.getPath(keyDirectoryName)))
}

func checkKeysOutside(sourceDirectory, keyDirectory string) error {
	sourceInfo, err := os.Stat(sourceDirectory)
	if err != nil {
		return fmt.Errorf("read source directory: %w", err)
	}
	path, err := filepath.Abs(keyDirectory)
	if err != nil {
		return err
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	for previous := ""; path != previous; previous, path = path, filepath.Dir(path) {
		if info, err := os.Stat(path); err == nil && os.SameFile(info, sourceInfo) {
			return fmt.Errorf("source directory %s contains the operator's keys in %s; move one of the two", sourceDirectory, keyDirectory)
		}
	}
	return nil
}
