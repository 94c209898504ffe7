package store

import (
	"fmt"
	"path/filepath"
	"slices"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
)

// AddPredecessors durably records members whose invitations the stored one has replaced. Their
// entries in the written list then count as its own, although their state directory is lost.
func AddPredecessors(fileSystem disk.FS, stateDirectory string, members []identity.MemberID) error {
	root := location{FS: fileSystem, stateDirectory: stateDirectory}
	for _, member := range slices.DeleteFunc(slices.Clone(members), root.isPredecessor) {
		if err := disk.ReplaceFile(root, root.getPredecessorPath(member), nil, 0o600); err != nil {
			return fmt.Errorf("record the replaced member %d: %w", member, err)
		}
	}
	return nil
}

func (l location) getPredecessorPath(member identity.MemberID) string {
	return filepath.Join(l.stateDirectory, fmt.Sprint("predecessor-", member))
}

// isPredecessor reports whether member has used the state directory, or was passed to AddPredecessors. It is false after an error.
func (l location) isPredecessor(member identity.MemberID) bool {
	hasIdentity, _ := l.isRegularFile(fmt.Sprintf("%s-%d", l.getIdentityPath(), member))
	isRecorded, _ := l.isRegularFile(l.getPredecessorPath(member))
	return hasIdentity || isRecorded
}
