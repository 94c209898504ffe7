package install

import (
	"fmt"
	"path/filepath"
	"slices"
)

// trustedOwners are the users whose files this process may run: its own, the system's, and those who could have
// replaced the program that is running.
type trustedOwners []string

// listAncestors returns the directories of path, from the root on, and then path.
func listAncestors(path string) []string {
	if parent := filepath.Dir(path); parent != path {
		return append(listAncestors(parent), path)
	}
	return []string{path}
}

func findTrustedOwners(executable string) trustedOwners {
	owners := listOwnAndSystemUsers()
	for _, path := range listAncestors(executable) {
		if owner, err := readOwner(path); err == nil {
			owners = append(owners, owner)
		}
	}
	return owners
}

// checkProgram refuses a path that another user may have created since it was recorded, as is possible below /tmp.
func (t trustedOwners) checkProgram(programPath string) error {
	resolvedPath, err := filepath.EvalSymlinks(programPath)
	if err != nil {
		return err
	}
	for _, path := range slices.Concat(listAncestors(programPath), listAncestors(resolvedPath)) {
		if owner, err := readOwner(path); err != nil {
			return err
		} else if !slices.Contains(t, owner) {
			return fmt.Errorf("the program's file or one of its directories belongs to another user, %s", owner)
		}
	}
	return nil
}
