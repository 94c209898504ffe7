package ui

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/lineage"
	"pollen/internal/peer/store/selection"
)

func TestLibraryEntriesHaveTheStateAndActionsOfTheirFiles(t *testing.T) {
	files := []inventory.FileProgress{
		{Path: "Amélie/film.mp4", Size: 100, Preference: selection.PreferRemove},
		{Path: "Amélie/stills/1.jpg", Size: 10, HeldBytes: 10, IsReady: true, Preference: selection.PreferFirst},
		{Path: "Tide/film.mp4", Size: 100, HeldBytes: 50, Preference: selection.PreferFirst},
		{Path: "Tide/fr.srt", Size: 10, HeldBytes: 5, Preference: selection.PreferSkip},
		{Path: "notes", Size: 1, HeldBytes: 1, Preference: selection.PreferNormal},
	}
	for query, expected := range map[libraryQuery][]string{
		{}:                                   {"Amélie 10/110 partial [normal remove]", "Tide 55/110 first [undo-first skip normal]", "notes 1/1 unfinished [first skip]"},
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

func TestLibraryIsSearchedAndSortedAsNamesAreRead(t *testing.T) {
	var files []inventory.FileProgress
	for _, path := range []string{"1.mp4", "10.mp4", "100.sh", "2.mp4", "L’Avventura.mkv", "Łódź.mp4"} {
		files = append(files, inventory.FileProgress{Path: path, IsReady: true})
	}
	files[3].Change = lineage.ChangeReplaced
	for query, expected := range map[libraryQuery]string{
		{Search: "mp4"}:         "1.mp4 [open remove], 2.mp4 [open remove], 10.mp4 [open remove], Łódź.mp4 [open remove]",
		{Search: "lodz"}:        "Łódź.mp4 [open remove]",
		{Search: "l'avventura"}: "L’Avventura.mkv [open remove]",
		{Search: "100"}:         "100.sh [remove]",
		{IsChangesOnly: true}:   "2.mp4 [open remove]",
	} {
		var actual []string
		for _, entry := range buildLibraryPage(files, query).Entries {
			actual = append(actual, fmt.Sprint(entry.Path, " ", entry.Actions))
		}
		if strings.Join(actual, ", ") != expected {
			t.Errorf("%+v: actual %q, expected %s", query, actual, expected)
		}
	}
}
