package ownership

import (
	"errors"
	"fmt"
	"path/filepath"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
)

// AddPredecessors durably records members whose invitations the stored one has replaced. Their
// entries in the written list then count as its own, although their state directory is lost.
func AddPredecessors(fileSystem disk.FS, stateDirectory string, members []identity.MemberID) error {
	root := layout.Location{FS: fileSystem, StateDirectory: stateDirectory}
	for _, member := range members {
		if isListed, _ := isPredecessor(root, member); isListed { // After an error it is recorded again.
			continue
		}
		if err := disk.ReplaceFile(root, getPredecessorPath(root, member), nil, 0o600); err != nil {
			return fmt.Errorf("record the replaced member %d: %w", member, err)
		}
	}
	return nil
}

func getPredecessorPath(l layout.Location, member identity.MemberID) string {
	return filepath.Join(l.StateDirectory, fmt.Sprint("predecessor-", member))
}

// isPredecessor reports whether member has used the state directory, or was passed to AddPredecessors.
func isPredecessor(l layout.Location, member identity.MemberID) (bool, error) {
	hasIdentity, identityErr := fileio.IsRegularFile(l.FS, fmt.Sprintf("%s-%d", GetIdentityPath(l), member))
	isRecorded, recordErr := fileio.IsRegularFile(l.FS, getPredecessorPath(l, member))
	return hasIdentity || isRecorded, errors.Join(identityErr, recordErr)
}
