package ownership

import (
	"fmt"
	"path/filepath"
	"slices"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
)

// AddPredecessors durably records members whose invitations the stored one has replaced. Their
// entries in the written list then count as its own, although their state directory is lost.
func AddPredecessors(fileSystem disk.FS, stateDirectory string, members []identity.MemberID) error {
	root := layout.Location{FS: fileSystem, StateDirectory: stateDirectory}
	for _, member := range slices.DeleteFunc(slices.Clone(members), func(member identity.MemberID) bool { return isPredecessor(root, member) }) {
		if err := disk.ReplaceFile(root, getPredecessorPath(root, member), nil, 0o600); err != nil {
			return fmt.Errorf("record the replaced member %d: %w", member, err)
		}
	}
	return nil
}

func getPredecessorPath(l layout.Location, member identity.MemberID) string {
	return filepath.Join(l.StateDirectory, fmt.Sprint("predecessor-", member))
}

// isPredecessor reports whether member has used the state directory, or was passed to AddPredecessors. It is false after an error.
func isPredecessor(l layout.Location, member identity.MemberID) bool {
	hasIdentity, _ := fileio.IsRegularFile(l.FS, fmt.Sprintf("%s-%d", GetIdentityPath(l), member))
	isRecorded, _ := fileio.IsRegularFile(l.FS, getPredecessorPath(l, member))
	return hasIdentity || isRecorded
}
