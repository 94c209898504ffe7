package ui

import (
	"context"
	"errors"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"pollen/internal/peer/store"
)

// libraryPageSize is the most entries in one response.
const libraryPageSize = 100

var errNotRunning = errors.New("the download is not running; try again in a moment")

type libraryQuery struct {
	// Directory is a path of the pack, or empty for its root. A Search, which lists every entry
	// whose path has all of its words, ignores it.
	Directory string `json:"directory"`
	Search    string `json:"search"`
	Page      int    `json:"page"` // from 0
}

type libraryPage struct {
	Entries   []*libraryEntry `json:"entries"`
	Page      int             `json:"page"`
	PageCount int             `json:"pages"`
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
	// Actions are the preferences that the page offers.
	Actions []store.Preference `json:"actions"`

	// unreadyCounts counts the files that are not ready.
	unreadyCounts map[store.Preference]int
}

func (a *api) listLibrary(_ context.Context, query libraryQuery) (any, error) {
	_, member, _ := a.member.getState()
	if member == nil {
		return buildLibraryPage(nil, query), nil
	}
	files, err := member.ListFiles()
	return buildLibraryPage(files, query), err
}

type preferenceRequest struct {
	Path       string           `json:"path"`
	Preference store.Preference `json:"preference"`
}

func (a *api) setFilePreference(_ context.Context, request preferenceRequest) (any, error) {
	_, member, _ := a.member.getState()
	if member == nil {
		return nil, errNotRunning
	}
	return nil, member.SetPreference(request.Preference, request.Path)
}

func buildLibraryPage(files []store.FileProgress, query libraryQuery) libraryPage {
	entries := collectEntries(files, query.newFilter())
	pageCount := (len(entries) + libraryPageSize - 1) / libraryPageSize
	page := max(min(query.Page, pageCount-1), 0)
	entries = entries[page*libraryPageSize : min((page+1)*libraryPageSize, len(entries))]
	for _, entry := range entries {
		entry.deriveState()
	}
	return libraryPage{entries, page, pageCount}
}

func (q libraryQuery) newFilter() (isListed func(path string) bool) {
	words := strings.Fields(foldText(q.Search))
	if len(words) == 0 {
		return func(path string) bool { return path[:max(strings.LastIndex(path, "/"), 0)] == q.Directory }
	}
	return func(path string) bool {
		folded := foldText(path)
		return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(folded, word) })
	}
}

// foldText removes the differences of letter case and accents.
func foldText(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFD.String(text))
}

// collectEntries returns the listed directories, and then the listed files.
func collectEntries(files []store.FileProgress, isListed func(path string) bool) []*libraryEntry {
	entries := []*libraryEntry{}
	directories := map[string]*libraryEntry{} // nil for one that is not listed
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
				entry.addFile(file)
			}
		}
	}
	for _, file := range files {
		if isListed(file.Path) {
			entry := newLibraryEntry(file.Path, false)
			entry.addFile(file)
			entries = append(entries, entry)
		}
	}
	return entries
}

func newLibraryEntry(path string, isDirectory bool) *libraryEntry {
	return &libraryEntry{Path: path, IsDirectory: isDirectory, unreadyCounts: map[store.Preference]int{}}
}

func (e *libraryEntry) addFile(file store.FileProgress) {
	e.FileCount++
	e.Size += file.Size
	e.HeldBytes += file.HeldBytes
	if file.IsReady {
		e.ReadyCount++
	} else {
		e.unreadyCounts[file.Preference]++
	}
}

// deriveState sets State and Actions.
func (e *libraryEntry) deriveState() {
	firstCount, removedCount := e.unreadyCounts[store.PreferFirst], e.unreadyCounts[store.PreferRemove]
	pendingCount, skippedCount := firstCount+e.unreadyCounts[store.PreferNormal], removedCount+e.unreadyCounts[store.PreferSkip]
	switch {
	case e.ReadyCount == e.FileCount:
		e.State = "ready"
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
	if pendingCount > 0 {
		e.Actions = append(e.Actions, store.PreferFirst, store.PreferSkip)
	}
	if skippedCount > 0 {
		e.Actions = append(e.Actions, store.PreferNormal)
	}
	if e.ReadyCount > 0 || pendingCount == 0 && e.HeldBytes > 0 {
		e.Actions = append(e.Actions, store.PreferRemove)
	}
}
