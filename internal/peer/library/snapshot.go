package library

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/store"
	"pollen/internal/platform/page"
	"pollen/internal/protocol/films"
)

// Film is one video with its sidecar files. It is immutable.
type Film struct {
	// ID depends only on the video's path.
	ID   string
	Pack string
	Description
	// Version tells apart the videos of one film.
	Version string
	// Problem says why the film's .nfo file is not used.
	Problem string
	Video   *store.FileProgress
	// Poster and NFO are nil if the pack has none.
	Poster, NFO *store.FileProgress
	Subtitles   []Subtitle
	Extras      []*Film

	sortKey, searchText string
}

// Subtitle is one subtitle file of a Film.
type Subtitle struct {
	films.Subtitle
	File *store.FileProgress
}

// FormatTitle returns the title with any version.
func (f *Film) FormatTitle() string {
	if f.Version == "" {
		return f.Title
	}
	return f.Title + " – " + f.Version
}

// ListFiles returns what a choice of the film applies to. That omits the poster and the .nfo file, which describe a skipped film too.
func (f *Film) ListFiles() []*store.FileProgress {
	files := []*store.FileProgress{f.Video}
	for _, subtitle := range f.Subtitles {
		files = append(files, subtitle.File)
	}
	for _, extra := range f.Extras {
		files = append(files, extra.ListFiles()...)
	}
	return files
}

// snapshot is immutable.
type snapshot struct {
	time  time.Time
	packs []packSummary
	films []*Film
	// byID has the films and their extras, and owners the one to which each servable path belongs.
	byID, owners map[string]*Film
	// otherFiles belong to no film.
	otherFiles []*store.FileProgress
	// missingBytes is what the member has yet to download of the listed files that it does not skip.
	missingBytes int64
	// isIncomplete means that some .nfo files are held but not yet read.
	isIncomplete bool
}

type packSummary struct {
	peer.PackListing
	// isUnlisted means that the file table has yet to arrive.
	isUnlisted bool
}

// packLayout caches the result of films.FindFilms.
type packLayout struct {
	paths []string
	films []films.Film
}

func (l *Library) buildSnapshotLocked() *snapshot {
	next := &snapshot{byID: map[string]*Film{}, owners: map[string]*Film{}}
	layouts, reader := map[string]packLayout{}, l.newDescriptionReaderLocked()
	for _, pack := range l.member.ListPacks() {
		files := pack.ListFiles()
		next.packs = append(next.packs, packSummary{pack, len(files) == 0 && pack.Manifest.FileCount > 0})
		files = slices.DeleteFunc(files, func(file store.FileProgress) bool { return file.IsEmbargoed })
		layouts[pack.Name] = l.layouts[pack.Name].update(pack.Name, files)
		var listed []*Film
		for _, found := range layouts[pack.Name].films {
			listed = appendFilm(listed, pack.Name, files, found)
		}
		for _, film := range listed {
			next.indexFilm(film, reader)
		}
		slices.SortStableFunc(listed, func(a, b *Film) int { return strings.Compare(a.sortKey, b.sortKey) })
		next.films = append(next.films, listed...)
		for index := range files {
			file := &files[index]
			if next.owners[file.Path] == nil && !file.IsTakenDown {
				next.otherFiles = append(next.otherFiles, file)
			}
			if !file.Preference.IsSkipped() {
				next.missingBytes += file.Size - file.HeldBytes
			}
		}
	}
	l.layouts, l.descriptions = layouts, reader.next
	next.time, next.isIncomplete = time.Now(), reader.isIncomplete
	return next
}

// update returns the layout of files, which is l if their paths are unchanged.
func (l packLayout) update(packName string, files []store.FileProgress) packLayout {
	paths := make([]string, len(files))
	for index, file := range files {
		paths[index] = strings.TrimPrefix(file.Path, packName+"/")
	}
	if slices.Equal(paths, l.paths) {
		return l
	}
	return packLayout{paths, films.FindFilms(paths)}
}

// appendFilm omits every file that is taken down. The extras of such a video are listed in its place.
func appendFilm(listed []*Film, packName string, files []store.FileProgress, found films.Film) []*Film {
	getFile := func(index int) *store.FileProgress {
		if index == films.NoFile || files[index].IsTakenDown {
			return nil
		}
		return &files[index]
	}
	film := &Film{
		Pack: packName, Description: Description{Title: found.Title, Year: found.Year}, Version: found.Version,
		Video: getFile(found.Video), Poster: getFile(found.Poster), NFO: getFile(found.NFO),
	}
	for _, extra := range found.Extras {
		film.Extras = appendFilm(film.Extras, packName, files, extra)
	}
	if film.Video == nil {
		return append(listed, film.Extras...)
	}
	for _, subtitle := range found.Subtitles {
		if file := getFile(subtitle.File); file != nil {
			film.Subtitles = append(film.Subtitles, Subtitle{subtitle, file})
		}
	}
	film.ID = computeID(film.Video.Path)
	return append(listed, film)
}

func computeID(path string) string {
	digest := sha256.Sum256([]byte(path))
	return hex.EncodeToString(digest[:8])
}

func (s *snapshot) indexFilm(film *Film, reader *descriptionReader) {
	if film.NFO != nil {
		described := reader.describe(film.NFO)
		described.Title, described.Year = cmp.Or(described.Title, film.Title), cmp.Or(described.Year, film.Year)
		film.Description, film.Problem = described.Description, described.problem
	}
	film.sortKey = page.BuildSortKey(cmp.Or(film.SortTitle, film.Title))
	film.searchText = page.FoldText(strings.Join([]string{film.FormatTitle(), film.Directors, film.Genres, film.Countries, film.Video.Path}, "\n"))
	s.byID[film.ID] = film
	for _, file := range append(film.ListFiles(), film.Poster, film.NFO) {
		if file != nil {
			s.owners[file.Path] = film
		}
	}
	for _, extra := range film.Extras {
		s.indexFilm(extra, reader)
	}
}
