package library

import (
	"fmt"

	"pollen/internal/peer/store/inventory"
)

// otherFilesID is the ID of the Choice for all files that belong to no film.
const otherFilesID = "other"

// Choice is a part of the download that a member with a small disk can decline.
type Choice struct {
	ID    string `json:"id"`
	Title string `json:"title"`
	// MissingBytes is the disk space that it still needs if it is chosen.
	MissingBytes int64 `json:"missing_bytes"`
	IsSkipped    bool  `json:"skipped"`
}

// ListChoices returns a Choice for each unfinished film and one for the other files, and the
// space that the posters and .nfo files need whatever is chosen.
func (l *Library) ListChoices() (choices []Choice, artworkBytes int64) {
	l.Refresh()
	current := l.getSnapshot()
	artworkBytes = current.missingBytes
	addChoice := func(id, title string, files []*inventory.FileProgress) {
		missing, selected := sumMissingBytes(files)
		if artworkBytes -= selected; missing > 0 {
			choices = append(choices, Choice{id, title, missing, selected == 0})
		}
	}
	for _, film := range current.films {
		addChoice(film.ID, film.FormatTitle(), film.listDeclinableFiles())
	}
	addChoice(otherFilesID, "All other files", current.otherFiles)
	return choices, artworkBytes
}

// listDeclinableFiles is ListFiles without the subtitles of a finished small film, which stays when its original is skipped.
func (f *Film) listDeclinableFiles() []*inventory.FileProgress {
	declined := *f
	if f.Video.IsEdition && f.Video.IsReady {
		declined.Subtitles = nil
	}
	return declined.ListFiles()
}

// ListPaths returns the unfinished files of the films or choices with ids. includesArtwork adds a film's poster and .nfo file.
func (l *Library) ListPaths(ids []string, includesArtwork bool) (paths []string, err error) {
	current := l.getSnapshot()
	for _, id := range ids {
		files := current.otherFiles
		if film := current.byID[id]; film != nil {
			if files = film.listDeclinableFiles(); includesArtwork {
				files = append(film.ListFiles(), film.Poster, film.NFO)
			}
		} else if id != otherFilesID {
			return nil, fmt.Errorf("film %.40q: %w", id, errNotListed)
		}
		for _, file := range files {
			if file != nil && !file.IsReady {
				paths = append(paths, file.Path)
			}
		}
	}
	return paths, nil
}

// sumMissingBytes returns the sum for all of files, and that for the ones that are not skipped.
func sumMissingBytes(files []*inventory.FileProgress) (all, selected int64) {
	for _, file := range files {
		if all += file.Size - file.HeldBytes; !file.Preference.IsSkipped() {
			selected += file.Size - file.HeldBytes
		}
	}
	return all, selected
}
