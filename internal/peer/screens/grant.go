package screens

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"pollen/internal/platform/disk"
)

const (
	grantFormat  = 1
	maxGrantSize = 4 << 10
	// minTokenLength is that of rand.Text, which has 130 bits.
	minTokenLength = 26
)

var errNoToken = errors.New("there is no link to revoke, because sharing is off")

// grant is the member's consent to share on one network. Its file exists only while the switch is
// on, so that turning it off also works on a full disk.
type grant struct {
	Format  int     `json:"format"`
	Network Network `json:"network"`
	// Port is that of the last start, so that a link outlasts a restart.
	Port  int    `json:"port"`
	Token string `json:"token"`
}

func getGrantPath(stateDirectory, name string) string {
	return filepath.Join(stateDirectory, "share-"+name+".json")
}

// readGrant returns nil if the switch is off.
func readGrant(path string) (*grant, error) {
	var saved grant
	encoded, err := disk.ReadFile(disk.OS{}, path, maxGrantSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(encoded, &saved)
	}
	if err == nil && (saved.Format != grantFormat || len(saved.Token) < minTokenLength) {
		err = fmt.Errorf("format is %d with a token of %d characters, expected %d and %d", saved.Format, len(saved.Token), grantFormat, minTokenLength)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is unreadable, so nothing is shared; turn the switch on again: %w", path, err)
	}
	return &saved, nil
}

func (g *grant) writeFile(path string) error {
	encoded, _ := json.Marshal(g) // It accepts every field's type.
	return disk.WriteFile(path, encoded, 0o600)
}

// TurnOffStopped durably turns off the switch called name of a member that is not running.
func TurnOffStopped(stateDirectory, name string) error {
	err := disk.OS{}.Remove(getGrantPath(stateDirectory, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.OS{}.SyncDirectory(stateDirectory)
}

// RevokeStopped durably replaces the token of the switch called name of a member that is not running.
func RevokeStopped(stateDirectory, name string) error {
	path := getGrantPath(stateDirectory, name)
	saved, err := readGrant(path)
	if saved == nil {
		return cmp.Or(err, errNoToken)
	}
	saved.Token = rand.Text()
	return saved.writeFile(path)
}
