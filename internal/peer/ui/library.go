package ui

import (
	"context"
	"errors"
	"slices"
	"strings"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/page"
)

// libraryPageSize is the most entries in one response.
const libraryPageSize = 100

var errNotRunning = errors.New("the download is not running; try again in a moment")

// action is a button of the library: the name of a selection.Preference, or one of the constants.
type action = string

const (
	actionOpen action = "open"
	// actionUndoFirst differs from selection.PreferNormal by leaving skipped files skipped.
	actionUndoFirst action = "undo-first"
)

type libraryQuery struct {
	// Directory is a path of the pack, or empty for its root. A Search, which lists every entry
	// whose path has all of its words, ignores it.
	Directory string `json:"directory"`
	Search    string `json:"search"`
	// IsChangesOnly lists the files that the last correction changed, in every directory.
	IsChangesOnly bool `json:"changes"`
	Page          int  `json:"page"` // from 0
}

type libraryPage struct {
	Entries   []*libraryEntry `json:"entries"`
	Page      int             `json:"page"`
	PageCount int             `json:"pages"`
	// HasUnlistedFiles means that a pack's file table or an embargo's key has yet to arrive.
	HasUnlistedFiles bool `json:"unlisted"`
}

// libraryEntry is a file, or the sum of all files below a directory.
type libraryEntry struct {
	Path        string `json:"path"`
	IsDirectory bool   `json:"directory"`
	Size        int64  `json:"bytes"`
	HeldBytes   int64  `json:"held_bytes"`
	FileCount   int    `json:"files"`
	ReadyCount  int    `json:"ready_files"`
	State       string `json:"state"`
	// Change is a lineage.Change, or "changed" for a directory with any.
	Change  string   `json:"change,omitempty"`
	Actions []action `json:"actions"`

	// unreadyCounts counts the files that are not ready.
	unreadyCounts  map[selection.Preference]int
	takenDownCount int
	// replacedCount counts the files of an edition that were removed for their originals.
	replacedCount int
	sortKey       string
}

func (a *api) listLibrary(_ context.Context, query libraryQuery) (any, error) {
	files, err := a.listFiles()
	_, member, _ := a.member.getState()
	if member == nil {
		return buildLibraryPage(files, query), err
	}
	result := buildLibraryPage(files, query, member.ListWithdrawnFiles()...)
	result.HasUnlistedFiles = len(inventory.OmitEmbargoed(files)) < member.CachedStatus().FileCount
	return result, err
}

// listFiles also works without a peer, which a full disk can keep from starting.
func (a *api) listFiles() ([]inventory.FileProgress, error) {
	if _, member, _ := a.member.getState(); member != nil {
		return member.ListFiles()
	}
	files, _ := inventory.ListFiles(disk.OS{}, a.getStateDirectory()) // The status names any fault.
	return files, nil
}

type preferenceRequest struct {
	Path   string `json:"path"`
	Action action `json:"preference"`
}

func (a *api) setFilePreference(_ context.Context, request preferenceRequest) (any, error) {
	preference, paths := selection.Preference(request.Action), []string{request.Path}
	if request.Action == actionUndoFirst {
		files, err := a.listFiles()
		if err != nil {
			return nil, err
		}
		preference, paths = selection.PreferNormal, nil
		for _, file := range files {
			if file.Preference == selection.PreferFirst && strings.HasPrefix(file.Path+"/", request.Path+"/") {
				paths = append(paths, file.Path)
			}
		}
	}
	if _, member, _ := a.member.getState(); member != nil {
		return nil, member.SetPreference(preference, paths...)
	}
	return nil, selection.SetPreference(disk.OS{}, a.getStateDirectory(), preference, paths...)
}

// buildLibraryPage lists withdrawnPaths only among the changes and in a search.
func buildLibraryPage(files []inventory.FileProgress, query libraryQuery, withdrawnPaths ...string) libraryPage {
	isListed := query.newFilter()
	entries := collectEntries(inventory.OmitEmbargoed(files), isListed)
	if query.IsChangesOnly {
		entries = slices.DeleteFunc(entries, func(entry *libraryEntry) bool { return entry.IsDirectory || entry.Change == "" })
	}
	if query.IsChangesOnly || strings.TrimSpace(query.Search) != "" {
		entries = appendWithdrawnEntries(entries, files, withdrawnPaths, isListed)
	}
	sortEntries(entries)
	pageCount := (len(entries) + libraryPageSize - 1) / libraryPageSize
	page := max(min(query.Page, pageCount-1), 0)
	entries = entries[page*libraryPageSize : min((page+1)*libraryPageSize, len(entries))]
	for _, entry := range entries {
		entry.deriveState()
	}
	return libraryPage{Entries: entries, Page: page, PageCount: pageCount}
}

// appendWithdrawnEntries adds an entry without files for each listed one of paths that no pack has.
func appendWithdrawnEntries(entries []*libraryEntry, files []inventory.FileProgress, paths []string, isListed func(path string) bool) []*libraryEntry {
	isUsed := map[string]bool{}
	for _, file := range files {
		isUsed[file.Path] = true
	}
	for _, entry := range entries {
		isUsed[entry.Path] = true
	}
	for _, path := range paths {
		if !isUsed[path] && isListed(path) {
			entries, isUsed[path] = append(entries, newLibraryEntry(path, false)), true
		}
	}
	return entries
}

func (q libraryQuery) newFilter() (isListed func(path string) bool) {
	words := strings.Fields(page.FoldText(q.Search))
	if len(words) == 0 && !q.IsChangesOnly {
		return func(path string) bool { return path[:max(strings.LastIndex(path, "/"), 0)] == q.Directory }
	}
	return func(path string) bool {
		folded := page.FoldText(path)
		return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(folded, word) })
	}
}

// sortEntries puts directories first, and sorts numbers in paths by their value.
func sortEntries(entries []*libraryEntry) {
	for _, entry := range entries {
		padded := page.BuildSortKey(entry.Path)
		entry.sortKey = "1" + padded
		if entry.IsDirectory {
			entry.sortKey = "0" + padded
		}
	}
	slices.SortStableFunc(entries, func(a, b *libraryEntry) int { return strings.Compare(a.sortKey, b.sortKey) })
}

// collectEntries returns the listed directories, and then the listed files.
func collectEntries(files []inventory.FileProgress, isListed func(path string) bool) []*libraryEntry {
	entries := []*libraryEntry{}
	directories := map[string]*libraryEntry{} // nil for one that is not listed
	isReady := findReadyOriginals(files)
	for _, file := range files {
		for index, character := range file.Path {
			if character != '/' {
				continue
			}
			path := file.Path[:index]
			entry, isKnown := directories[path]
			if !isKnown && isListed(path) {
				entry = newLibraryEntry(path, true)
				entries = append(entries, entry)
			}
			directories[path] = entry
			if entry != nil {
				entry.addFile(file, isReady[file.Original])
			}
		}
	}
	for _, file := range files {
		if isListed(file.Path) {
			entry := newLibraryEntry(file.Path, false)
			entry.addFile(file, isReady[file.Original])
			if entry.Change = string(file.Change); isViewable(file) {
				entry.Actions = []action{actionOpen}
			}
			entries = append(entries, entry)
		}
	}
	return entries
}

// findReadyOriginals has each path that a file of an edition stands for, and whether that is ready.
func findReadyOriginals(files []inventory.FileProgress) map[string]bool {
	isReady := map[string]bool{}
	for _, file := range files {
		if file.Original != "" {
			isReady[file.Original] = false
		}
	}
	for _, file := range files {
		if _, isOriginal := isReady[file.Path]; isOriginal {
			isReady[file.Path] = file.IsReady
		}
	}
	return isReady
}

func newLibraryEntry(path string, isDirectory bool) *libraryEntry {
	return &libraryEntry{Path: path, IsDirectory: isDirectory, Actions: []action{}, unreadyCounts: map[selection.Preference]int{}}
}

func (e *libraryEntry) addFile(file inventory.FileProgress, hasReadyOriginal bool) {
	e.FileCount++
	e.Size += file.Size
	e.HeldBytes += file.HeldBytes
	if file.Change != "" {
		e.Change = "changed"
	}
	if file.IsReady {
		e.ReadyCount++
	} else if file.IsTakenDown {
		e.takenDownCount++
	} else {
		e.unreadyCounts[file.Preference]++
	}
	if !file.IsReady && hasReadyOriginal && file.Preference.IsSkipped() {
		e.replacedCount++
	}
}

// deriveState sets State and Actions.
func (e *libraryEntry) deriveState() {
	firstCount, removedCount := e.unreadyCounts[selection.PreferFirst], e.unreadyCounts[selection.PreferRemove]
	pendingCount, skippedCount := firstCount+e.unreadyCounts[selection.PreferNormal], removedCount+e.unreadyCounts[selection.PreferSkip]
	switch {
	case e.FileCount == 0:
		e.State = "withdrawn"
	case e.ReadyCount == e.FileCount:
		e.State = "ready"
	case e.takenDownCount == e.FileCount:
		e.State = "taken down"
	case e.replacedCount == e.FileCount:
		e.State = "replaced"
	case removedCount == e.FileCount:
		e.State = "removed"
	case skippedCount == e.FileCount:
		e.State = "skipped"
	case pendingCount == 0:
		e.State = "partial"
	case firstCount == pendingCount:
		e.State = "first"
	default:
		e.State = "unfinished"
	}
	if e.State == "first" {
		e.Actions = append(e.Actions, actionUndoFirst, action(selection.PreferSkip))
	} else if pendingCount > 0 {
		e.Actions = append(e.Actions, action(selection.PreferFirst), action(selection.PreferSkip))
	}
	if skippedCount > 0 {
		e.Actions = append(e.Actions, action(selection.PreferNormal))
	}
	if e.ReadyCount > 0 || pendingCount == 0 && e.HeldBytes > 0 {
		e.Actions = append(e.Actions, action(selection.PreferRemove))
	}
}
