package ui

import (
	"fmt"
	"slices"
	"testing"

	"pollen/internal/peer/store"
)

func TestLibraryEntriesHaveTheStateAndActionsOfTheirFiles(t *testing.T) {
	files := []store.FileProgress{
		{Path: "Amélie/film.mp4", Size: 100, Preference: store.PreferRemove},
		{Path: "Amélie/stills/1.jpg", Size: 10, HeldBytes: 10, IsReady: true, Preference: store.PreferFirst},
		{Path: "Tide/film.mp4", Size: 100, HeldBytes: 50, Preference: store.PreferFirst},
		{Path: "Tide/fr.srt", Size: 10, HeldBytes: 5, Preference: store.PreferSkip},
		{Path: "notes", Size: 1, HeldBytes: 1, Preference: store.PreferNormal},
	}
	for query, expected := range map[libraryQuery][]string{
		{}:                                   {"Amélie 10/110 partial [normal remove]", "Tide 55/110 first [first skip normal]", "notes 1/1 unfinished [first skip]"},
		{Directory: "Amélie", Page: 7}:       {"Amélie/stills 10/10 ready [remove]", "Amélie/film.mp4 0/100 removed [normal]"},
		{Search: " FILM  amelie", Page: -1}:  {"Amélie/film.mp4 0/100 removed [normal]"},
		{Directory: "Amélie", Search: "srt"}: {"Tide/fr.srt 5/10 skipped [normal remove]"},
		{Directory: "Am"}:                    nil,
	} {
		var actual []string
		for _, entry := range buildLibraryPage(files, query).Entries {
			actual = append(actual, fmt.Sprintf("%s %d/%d %s %v", entry.Path, entry.HeldBytes, entry.Size, entry.State, entry.Actions))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%+v: actual %q, expected %q", query, actual, expected)
		}
	}
}
