package library

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"sync"
	"time"

	"pollen/internal/peer"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/platform/page"
	"pollen/internal/protocol/films"
)

// Film is one video with its sidecar files. It is immutable.
type Film struct {
	// ID depends only on the path of the video in the full pack.
	ID   string
	Pack string
	Description
	// Version tells apart the videos of one film.
	Version string
	// Problem says why the film's .nfo file is not used.
	Problem string
	Video   *inventory.FileProgress
	// Poster and NFO are nil if the pack has none.
	Poster, NFO *inventory.FileProgress
	Subtitles   []Subtitle
	Extras      []*Film

	// counterpartFiles are those of the edition that does not play.
	counterpartFiles []*inventory.FileProgress
	sortKey          string
	getSearchText    func() string
}

// Subtitle is one subtitle file of a Film.
type Subtitle struct {
	films.Subtitle
	File *inventory.FileProgress
}

// FormatTitle returns the title with any version.
func (f *Film) FormatTitle() string {
	if f.Version == "" {
		return f.Title
	}
	return f.Title + " – " + f.Version
}

// ListFiles returns what a choice of the film applies to. That omits the poster and the .nfo file, which describe a skipped film too.
func (f *Film) ListFiles() []*inventory.FileProgress {
	files := append([]*inventory.FileProgress{f.Video}, f.counterpartFiles...)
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
	listings []peer.PackListing
	expiry   time.Time
	packs    []packSummary
	films    []*Film
	// byID has the films and their extras, and owners the one to which each servable path belongs.
	byID, owners map[string]*Film
	// otherFiles belong to no film.
	otherFiles []*inventory.FileProgress
	// missingBytes is what the member has yet to download of the listed files that it does not skip.
	missingBytes int64
	// isIncomplete means that some .nfo files are held but not yet read.
	isIncomplete bool
}

type packSummary struct {
	Name       string    `json:"name"`
	Deadline   time.Time `json:"deadline"`
	IsUnlisted bool      `json:"unlisted"`

	isQueued, isEditionQueued bool
}

// packLayout caches the result of films.FindFilms.
type packLayout struct {
	paths []string
	films []films.Film
}

// packContents are the files of one pack that are not embargoed, and its films.
type packContents struct {
	peer.PackListing
	files []inventory.FileProgress
	films []*Film
	// isUnlisted means that the file table has yet to arrive.
	isUnlisted bool
}

func (l *Library) buildSnapshotLocked(listings []peer.PackListing) *snapshot {
	start := time.Now()
	next := &snapshot{listings: listings, packs: []packSummary{}, byID: map[string]*Film{}, owners: make(map[string]*Film, len(cmp.Or(l.snapshot.Load(), new(snapshot)).owners))}
	layouts, reader := map[string]packLayout{}, l.newDescriptionReaderLocked()
	var edition packContents
	for _, listing := range listings {
		pack := packContents{PackListing: listing, files: listing.ListFiles()}
		pack.isUnlisted = len(pack.files) == 0 && pack.Manifest.FileCount > 0
		if pack.files = inventory.OmitEmbargoed(pack.files); pack.IsEdition() && !pack.IsPreferredEdition {
			pack.files = omitUnfetchedFiles(pack.files)
		}
		layouts[pack.Name] = l.layouts[pack.Name].update(pack.Name, pack.files)
		for _, found := range layouts[pack.Name].films {
			pack.films = appendFilm(pack.films, pack.Name, pack.files, found)
		}
		if pack.IsEdition() {
			edition = pack
		} else {
			next.addPack(pack, edition, reader)
			edition = packContents{}
		}
	}
	l.layouts, l.descriptions = layouts, reader.next
	lifetime := minSnapshotLifetime
	if next.isIncomplete = reader.isIncomplete; !next.isIncomplete {
		lifetime = max(lifetime, lifetimeFactor*(time.Since(start)-reader.elapsedTime))
	}
	next.expiry = time.Now().Add(lifetime)
	return next
}

// addPack takes the zero value for an edition that the member does not have.
func (s *snapshot) addPack(full, edition packContents, reader *descriptionReader) {
	s.packs = append(s.packs, packSummary{full.Name, full.Manifest.Deadline, full.isUnlisted, full.IsQueued, edition.IsQueued})
	if len(edition.files) > 0 {
		edition.LinkOriginals(edition.files, full.files)
		full.films = mergeEdition(full.Name, full.films, edition.films)
	}
	for _, film := range full.films {
		s.indexFilm(film, reader)
	}
	slices.SortStableFunc(full.films, func(a, b *Film) int { return strings.Compare(a.sortKey, b.sortKey) })
	s.films = append(s.films, full.films...)
	for _, files := range [][]inventory.FileProgress{edition.files, full.files} {
		for index := range files {
			file := &files[index]
			if s.owners[file.Path] == nil && !file.IsTakenDown {
				s.otherFiles = append(s.otherFiles, file)
			}
			if !file.Preference.IsSkipped() {
				s.missingBytes += file.Size - file.HeldBytes
			}
		}
	}
}

// update returns the layout of files, which is l if their paths are unchanged.
func (l packLayout) update(packName string, files []inventory.FileProgress) packLayout {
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
func appendFilm(listed []*Film, packName string, files []inventory.FileProgress, found films.Film) []*Film {
	getFile := func(index int) *inventory.FileProgress {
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
	film.getSearchText = sync.OnceValue(func() string {
		return page.FoldText(strings.Join([]string{film.FormatTitle(), film.Directors, film.Genres, film.Countries, film.Video.Path}, "\n"))
	})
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
