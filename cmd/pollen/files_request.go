package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait"
)

// tableWaitTimeout covers the poll of a running member and the turn of a queued pack.
const (
	tableWaitTimeout  = 30 * time.Second
	tablePollInterval = 250 * time.Millisecond
)

// setPreference is selection.SetPreference. If a path may be in a pack that lacks its file table, it asks a
// running member for that table and waits for it.
func setPreference(ctx context.Context, stateDirectory string, preference selection.Preference, paths []string) error {
	ctx, cancel := context.WithTimeout(ctx, tableWaitTimeout)
	defer cancel()
	for {
		err := selection.SetPreference(disk.OS{}, stateDirectory, preference, paths...)
		if !errors.As(err, new(*selection.UnlistedPackError)) || !peer.RequestFileTablesOf(stateDirectory) || !wait.Sleep(ctx, tablePollInterval) {
			return err
		}
	}
}

// describeUnlistedPack returns the note of "files list" for a pack without its file table.
func describeUnlistedPack(name string, isRequested bool) string {
	remedy := "start Pollen, and repeat this command"
	if isRequested {
		remedy = "Pollen is fetching it, so repeat this command in a moment"
	}
	return fmt.Sprintf("The list of files of %s has not arrived; %s.", selection.DescribePack(name), remedy)
}

var escapedRunePattern = regexp.MustCompile(`\\(u[0-9a-f]{4}|U[0-9a-f]{8})`)

// unescapePaths undoes what %q does to the characters of paths that are not printable, such as a no-break space.
// Any other backslash stays, because it separates the directories of a Windows path.
func unescapePaths(paths ...string) (unescaped []string) {
	for _, path := range paths {
		unescaped = append(unescaped, escapedRunePattern.ReplaceAllStringFunc(path, func(escape string) string {
			if character, _, _, err := strconv.UnquoteChar(escape, 0); err == nil && !strconv.IsPrint(character) {
				return string(character)
			}
			return escape
		}))
	}
	return unescaped
}
