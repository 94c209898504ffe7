package library

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/peer/playback"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/protocol/films"
)

const maxPosterSize = 20_000_000

var errNotListed = errors.New("the library has no such film; the organizer may have renamed, withdrawn or taken it down")

// Links are the URLs of a film, relative to the library's root. Each names contents, so
// that a player never mixes two versions. One is empty while the file table of a correction arrives.
type Links struct {
	VideoURL     string         `json:"video_url"`
	ReadinessURL string         `json:"readiness_url"`
	PlaylistURL  string         `json:"playlist_url"`
	PosterURL    string         `json:"-"`
	Subtitles    []SubtitleLink `json:"subtitles"`
}

// SubtitleLink is one track.
type SubtitleLink struct {
	URL               string `json:"url"`
	Language          string `json:"language"`
	Label             string `json:"label"`
	IsDefault         bool   `json:"default"`
	IsForced          bool   `json:"forced"`
	IsHearingImpaired bool   `json:"hearing_impaired"`
}

// BuildLinks returns the URLs of film. subtitleExtension is ".vtt" or ".srt".
func (l *Library) BuildLinks(film *Film, subtitleExtension string) Links {
	links := Links{
		VideoURL: l.buildURL("media", film, film.Video, path.Ext(film.Video.Path)), ReadinessURL: l.buildURL("readiness", film, film.Video, ""),
		PlaylistURL: l.buildURL("playlists", film, film.Video, ".m3u8"), PosterURL: l.buildPosterURL(film), Subtitles: []SubtitleLink{},
	}
	for _, subtitle := range film.Subtitles {
		if location := l.buildURL("subtitles", film, subtitle.File, subtitleExtension); location != "" {
			links.Subtitles = append(links.Subtitles, SubtitleLink{location, subtitle.Language, subtitle.Label, subtitle.IsDefault, subtitle.IsForced, subtitle.IsHearingImpaired})
		}
	}
	return links
}

// buildPosterURL returns "" until the poster is held, because a request for it would compete with a playing film.
func (l *Library) buildPosterURL(film *Film) string {
	if film.Poster == nil || !film.Poster.IsReady || film.Poster.Size > maxPosterSize {
		return ""
	}
	return l.buildURL("media", film, film.Poster, path.Ext(film.Poster.Path))
}

// buildURL uses only ASCII letters and digits, since televisions mangle escapes.
func (l *Library) buildURL(route string, film *Film, file *inventory.FileProgress, extension string) string {
	found, err := l.member.Playback().FindFile(file.Path)
	if err != nil {
		return ""
	}
	return route + "/" + film.ID + "/" + found.Version + strings.ToLower(extension)
}

type handler struct {
	*Library
	scope Scope
}

// NewHandler serves the URLs of Links in scope. With AllPacks it also serves the listing, at films, and each film, at films/ID.
// The caller controls access. No request changes anything but the order of the download.
func (l *Library) NewHandler(scope Scope) http.Handler {
	h, routes := &handler{l, scope}, http.NewServeMux()
	routes.Handle("GET /media/{id}/{name}", h.resolveFile(h.serveMedia))
	routes.Handle("GET /subtitles/{id}/{name}", h.resolveFile(h.serveSubtitles))
	if scope == AllPacks {
		routes.HandleFunc("GET /films", h.serveListing)
		routes.HandleFunc("GET /films/{id}", h.serveDetails)
		routes.Handle("GET /playlists/{id}/{name}", h.resolveFile(servePlaylist))
		routes.Handle("GET /readiness/{id}/{name}", h.resolveFile(h.serveReadiness))
		routes.Handle("POST /readiness/{id}/{name}", h.resolveFile(h.serveReadiness))
	}
	return routes
}

type fileHandler func(response http.ResponseWriter, request *http.Request, film *Film, file playback.File)

// resolveFile finds the file that a URL of buildURL names. Package playback checks the scope of the pack from which it reads.
func (h *handler) resolveFile(serve fileHandler) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		version, _, _ := strings.Cut(request.PathValue("name"), ".")
		// A seek must not wait for a new snapshot. findFile checks the scope and the contents anew.
		film, file, err := h.findFile(cmp.Or(h.snapshot.Load(), new(snapshot)), request.PathValue("id"), version)
		if err != nil {
			film, file, err = h.findFile(h.getSnapshot(), request.PathValue("id"), version)
		}
		if err != nil {
			writeError(response, err)
			return
		}
		file.IsPublicOnly = h.scope == PublicPacks
		serve(fileWriter{response, h, films.GetVideoType(request.URL.Path) != ""}, request, film, file)
	}
}

// fileWriter records the time of each write of a video.
type fileWriter struct {
	http.ResponseWriter
	handler *handler
	isVideo bool
}

func (w fileWriter) Write(data []byte) (int, error) {
	if w.isVideo {
		w.handler.member.Playback().RecordPlayback()
	}
	return w.ResponseWriter.Write(data)
}

// Unwrap is for http.ResponseController.
func (w fileWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// findFile returns the contents with version, and a listed film that has them. That is the one with id, unless a correction has renamed it.
func (h *handler) findFile(current *snapshot, id, version string) (*Film, playback.File, error) {
	requested, isVisible := playback.File{Version: version}, h.listVisiblePacks(h.scope)
	if film := current.byID[id]; film != nil && isVisible[film.Pack] {
		requested.Path = film.Video.Path
		for _, file := range append(film.ListFiles(), film.Poster) {
			if file == nil {
				continue
			}
			if found, err := h.member.Playback().FindFile(file.Path); err == nil && found.Version == version {
				return film, found, nil
			}
		}
	}
	readiness, err := h.member.Playback().GetReadiness(requested, 0)
	if film := current.owners[readiness.File.Path]; err == nil && film != nil && isVisible[film.Pack] {
		return film, readiness.File, nil
	}
	if err == nil && slices.ContainsFunc(current.packs, func(pack packSummary) bool { return pack.IsUnlisted && isVisible[pack.Name] }) {
		err = playback.ErrUnavailable // A store that has just opened can read before it can list. A page would stop the film at errNotListed.
	}
	for _, cause := range []error{playback.ErrTakenDown, playback.ErrReplaced, playback.ErrUnavailable} {
		if errors.Is(err, cause) {
			return nil, requested, cause
		}
	}
	return nil, requested, errNotListed
}

func writeError(response http.ResponseWriter, err error) {
	statusCode := playback.GetStatusCode(err)
	if errors.Is(err, errNotListed) {
		statusCode = http.StatusNotFound
	}
	http.Error(response, err.Error(), statusCode)
}

func (h *handler) serveMedia(response http.ResponseWriter, request *http.Request, _ *Film, file playback.File) {
	if videoType := films.GetVideoType(file.Path); videoType != "" {
		response.Header().Set("Content-Type", videoType)
	}
	h.member.Playback().ServeFile(response, request, file)
}

func (h *handler) serveSubtitles(response http.ResponseWriter, request *http.Request, film *Film, file playback.File) {
	extension := path.Ext(request.PathValue("name"))
	for _, subtitle := range film.Subtitles {
		if subtitle.File.Path != file.Path {
			continue
		}
		data, err := h.readSidecar(request.Context(), file, maxSubtitlesSize)
		if err == nil {
			data, err = convertSubtitles(file.Path, data, subtitle.Language, extension)
		} else if !errors.Is(err, errTooLarge) {
			writeError(response, err)
			return
		}
		if err != nil {
			http.Error(response, fmt.Sprintf("the subtitles in %s cannot be shown, because %v", path.Base(file.Path), err), http.StatusUnprocessableEntity)
			return
		}
		response.Header().Set("Content-Type", playback.GetContentType(extension)+"; charset=utf-8")
		response.Header().Set("Content-Length", strconv.Itoa(len(data)))
		_, _ = response.Write(data) // It fails only if the client has gone.
		return
	}
	http.NotFound(response, request)
}

// servePlaylist lets a browser hand the film to the member's own player.
func servePlaylist(response http.ResponseWriter, request *http.Request, film *Film, file playback.File) {
	requested, _ := url.ParseRequestURI(request.RequestURI) // The server has parsed it, and it still has any prefix.
	video := url.URL{Scheme: "http", Host: request.Host, Path: path.Join(requested.Path, "../../../media", film.ID, file.Version+path.Ext(file.Path))}
	response.Header().Set("Content-Type", "audio/x-mpegurl; charset=utf-8")
	response.Header().Set("Content-Disposition", `attachment; filename="film.m3u8"`)
	fmt.Fprintf(response, "#EXTM3U\n#EXTINF:-1,%s\n%s\n", strings.Join(strings.Fields(film.FormatTitle()), " "), video.String())
}

// serveReadiness also fetches the film from the parameter start, in seconds, if the method is POST.
func (h *handler) serveReadiness(response http.ResponseWriter, request *http.Request, _ *Film, file playback.File) {
	forwarded := request.Clone(request.Context())
	forwarded.URL.Path = playback.ReadinessPrefix + file.Path
	h.member.Playback().ServeHTTP(response, forwarded)
}
