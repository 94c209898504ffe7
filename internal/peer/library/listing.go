package library

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/peer/store/selection"
	"pollen/internal/platform/page"
)

const (
	// pageSize fills rows of 2, 3, 4 and 6 posters.
	pageSize        = 24
	maxSearchLength = 800
)

// The values of filmSummary.State.
const (
	stateReady       = "ready"
	stateSkipped     = "skipped"
	stateQueued      = "queued"
	stateFirst       = "first"
	stateDownloading = "downloading"
)

type listing struct {
	Films     []filmSummary `json:"films"`
	Page      int           `json:"page"` // from 0
	PageCount int           `json:"pages"`
	// FilmCount ignores the search.
	FilmCount int           `json:"film_count"`
	Packs     []packSummary `json:"packs"`
	// MissingBytes is what the member has yet to download of the listed files.
	MissingBytes int64 `json:"missing_bytes"`
	// IsIncomplete means that a repeated request will have more titles.
	IsIncomplete bool `json:"incomplete"`
}

// filmSummary is one poster of the page. Its URLs are relative to the library's root.
type filmSummary struct {
	ID             string  `json:"id"`
	Pack           string  `json:"pack"`
	Title          string  `json:"title"`
	Year           int     `json:"year,omitempty"`
	RuntimeMinutes int     `json:"runtime_minutes,omitempty"`
	PosterURL      string  `json:"poster_url,omitempty"`
	State          string  `json:"state"`
	Size           int64   `json:"bytes"`
	IsSmallEdition bool    `json:"small_edition,omitempty"`
	HeldShare      float64 `json:"held_share"`
	// IsRemoved refines stateSkipped.
	IsRemoved bool `json:"removed,omitempty"`
	// VideoVersion is the playback.File.Version of the video, which outlasts a rename, or empty while that is unknown.
	VideoVersion string `json:"video_version,omitempty"`
}

type filmDetails struct {
	filmSummary
	Description Description `json:"description"`
	Problem     string      `json:"problem,omitempty"`
	Path        string      `json:"path"`
	Links
	Extras []filmSummary `json:"extras"`
}

func (h *handler) serveListing(response http.ResponseWriter, request *http.Request) {
	search := request.FormValue("search")
	if len(search) > maxSearchLength {
		http.Error(response, "search is longer than the limit of "+strconv.Itoa(maxSearchLength)+" bytes", http.StatusBadRequest)
		return
	}
	h.member.RequestFileTables()
	current, words := h.getSnapshot(), strings.Fields(page.FoldText(search))
	matches := slices.DeleteFunc(slices.Clone(current.films), func(film *Film) bool {
		return slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(film.getSearchText(), word) })
	})
	result := listing{
		Films: []filmSummary{}, Packs: current.packs, PageCount: (len(matches) + pageSize - 1) / pageSize,
		FilmCount: len(current.films), MissingBytes: current.missingBytes, IsIncomplete: current.isIncomplete,
	}
	requestedPage, _ := strconv.Atoi(request.FormValue("page")) // The default is the first.
	result.Page = max(min(requestedPage, result.PageCount-1), 0)
	for _, film := range matches[result.Page*pageSize : min((result.Page+1)*pageSize, len(matches))] {
		result.Films = append(result.Films, h.summarizeFilm(current, film))
	}
	page.WriteJSON(response, result)
}

func (h *handler) serveDetails(response http.ResponseWriter, request *http.Request) {
	current := h.getSnapshot()
	film := current.byID[request.PathValue("id")]
	if film == nil {
		http.Error(response, errNotListed.Error(), http.StatusNotFound)
		return
	}
	details := filmDetails{h.summarizeFilm(current, film), film.Description, film.Problem, film.Video.Path, h.BuildLinks(film, ".vtt"), []filmSummary{}}
	for _, extra := range film.Extras {
		details.Extras = append(details.Extras, h.summarizeFilm(current, extra))
	}
	page.WriteJSON(response, details)
}

func (l *Library) summarizeFilm(current *snapshot, film *Film) filmSummary {
	video := film.Video
	summary := filmSummary{
		ID: film.ID, Pack: film.Pack, Title: film.FormatTitle(), Year: film.Year, RuntimeMinutes: film.RuntimeMinutes,
		PosterURL: l.buildPosterURL(film), State: stateDownloading, IsSmallEdition: video.IsEdition,
		Size: video.Size, HeldShare: float64(video.HeldBytes) / float64(max(video.Size, 1)),
	}
	if file, err := l.member.Playback().FindFile(video.Path); err == nil {
		summary.VideoVersion = file.Version
	}
	pack := current.packs[slices.IndexFunc(current.packs, func(pack packSummary) bool { return pack.Name == film.Pack })]
	switch {
	case video.IsReady:
		summary.State = stateReady
	case video.Preference.IsSkipped():
		summary.State, summary.IsRemoved = stateSkipped, video.Preference == selection.PreferRemove
	case video.IsEdition && pack.isEditionQueued, !video.IsEdition && pack.isQueued:
		summary.State = stateQueued
	case video.Preference == selection.PreferFirst:
		summary.State = stateFirst
	}
	return summary
}
