package hls

import (
	"bytes"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"pollen/internal/platform/page"
	"pollen/internal/platform/wait"
)

const (
	// PlaylistName is the playlist's URL, relative to the player page.
	PlaylistName = "live.m3u8"
	// BufferedPlaylistName is the same playlist for players other than the page. It is
	// withheld until it is long enough to start with, and while the next segment is imminent.
	BufferedPlaylistName = "buffered.m3u8"

	// ReservationName takes a POST with the form value "reserved", which is "true" or "false".
	ReservationName = "reservation"

	statusName = "status.json"
	// containerParameter names the container with which ffmpeg opened a playlist. It keeps that
	// demuxer, so it would fetch the segments of another container and decode nothing. It also keeps
	// the audio format of its first fMP4 segment, so the name includes a checksum of that.
	containerParameter = "container"

	// playlistTimeout bounds the wait for a first segment. Most players treat an
	// empty playlist as a fatal error.
	playlistTimeout = 100 * time.Second
	// maxPollInterval exceeds the interval at which an open player page asks for the status.
	maxPollInterval = 1500 * time.Millisecond
)

//go:embed assets
var assets embed.FS

// Viewer is the source of a Player's stream.
type Viewer interface {
	// KeepWatching is called before each answer to a player. It may change the Window.
	KeepWatching()
	// RecountAsMissed is called once for each released segment that the page did not show.
	RecountAsMissed(segment uint64)
	// DescribeStatus returns the value that the player page receives as JSON.
	DescribeStatus() any
	// TestUplink measures the upload speed, and returns the result or the failure as sentences.
	TestUplink(ctx context.Context) string
	// SetReservation stores whether to connect ahead of the announced ceremony, even without a player.
	SetReservation(isReserved bool) error
}

// Player is the http.Handler for a Window's playlists and segments, with the player
// page at its root.
type Player struct {
	window  *Window
	viewer  Viewer
	handler http.Handler
	// closed is cancelled by Close, with its cause.
	closed     context.Context
	markClosed context.CancelCauseFunc
	// pageRequestTime is the time of the last request for the status, or nil.
	pageRequestTime atomic.Pointer[time.Time]
	causeServed     wait.Signal
}

// NewPlayer returns a Player that reports each request for the stream to viewer.
func NewPlayer(window *Window, viewer Viewer) *Player {
	p := &Player{window: window, viewer: viewer, causeServed: wait.NewSignal()}
	p.closed, p.markClosed = context.WithCancelCause(context.Background())
	routes := page.NewRoutes(assets, "player.html")
	routes.HandleFunc("GET /"+statusName, p.serveStatus)
	routes.HandleFunc("POST /skipped", p.serveSkipReport)
	routes.HandleFunc("POST /uplink-test", p.serveUplinkTest)
	routes.HandleFunc("POST /"+ReservationName, p.serveReservation)
	for _, prefix := range []string{"GET /", "GET /tracks/{track}/"} {
		routes.HandleFunc(prefix+PlaylistName, p.servePlaylist)
		routes.HandleFunc(prefix+BufferedPlaylistName, p.servePlaylist)
		routes.HandleFunc(prefix+"segments/{name}", p.serveSegment)
		routes.HandleFunc(prefix+"init/{name}", p.serveInitSection)
	}
	p.handler = page.Guard{ContentSources: "media-src 'self' blob:; worker-src blob:"}.Protect(http.NewCrossOriginProtection().Handler(routes))
	return p
}

func (p *Player) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if p.closed.Err() == nil {
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		defer context.AfterFunc(p.closed, cancel)()
		p.handler.ServeHTTP(response, request.WithContext(ctx))
		return
	}
	status := map[string]string{"state": "stopped"}
	if cause := context.Cause(p.closed); !errors.Is(cause, context.Canceled) && page.IsLoopback(request.Host) {
		status["message"] = cause.Error()
	}
	body, _ := json.Marshal(status) // It accepts every map of strings.
	response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	response.WriteHeader(http.StatusServiceUnavailable)
	_, _ = response.Write(body)
	if path.Base(request.URL.Path) == statusName && http.NewResponseController(response).Flush() == nil {
		p.causeServed.Notify()
	}
}

// Close makes waiting and later requests fail. Unless cause is context.Canceled, it waits
// until an open player page has fetched cause, because the process may exit next.
func (p *Player) Close(cause error) {
	p.markClosed(cause)
	if requestTime := p.pageRequestTime.Load(); requestTime != nil && !errors.Is(cause, context.Canceled) {
		waitForChange(context.Background(), p.causeServed, maxPollInterval-time.Since(*requestTime))
	}
}

func (p *Player) serveStatus(response http.ResponseWriter, request *http.Request) {
	p.viewer.KeepWatching()
	if number, err := strconv.ParseUint(request.FormValue("shown"), 10, 64); err == nil {
		p.window.recordShown(number)
	}
	p.pageRequestTime.Store(new(time.Now()))
	page.WriteJSON(response, p.viewer.DescribeStatus())
}

func (p *Player) serveReservation(response http.ResponseWriter, request *http.Request) {
	isReserved, err := strconv.ParseBool(request.FormValue("reserved"))
	if err != nil {
		http.Error(response, "reserved must be true or false", http.StatusBadRequest)
	} else if err := p.viewer.SetReservation(isReserved); err != nil {
		http.Error(response, err.Error(), http.StatusConflict)
	}
}

// serveSkipReport accepts the page's statement that it did not show a range of segments.
func (p *Player) serveSkipReport(response http.ResponseWriter, request *http.Request) {
	first, firstErr := strconv.ParseUint(request.FormValue("first"), 10, 64)
	last, lastErr := strconv.ParseUint(request.FormValue("last"), 10, 64)
	if firstErr != nil || lastErr != nil {
		http.Error(response, "first and last must be segment numbers", http.StatusBadRequest)
		return
	}
	p.viewer.KeepWatching()
	for _, number := range p.window.recordSkip(first, last) {
		p.viewer.RecountAsMissed(number)
	}
	response.WriteHeader(http.StatusNoContent)
}

func (p *Player) serveUplinkTest(response http.ResponseWriter, request *http.Request) {
	serveBytes(response, request, "text/plain; charset=utf-8", []byte(p.viewer.TestUplink(request.Context())))
}

func (p *Player) servePlaylist(response http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), playlistTimeout)
	defer cancel()
	p.viewer.KeepWatching()
	name := path.Base(request.URL.Path)
	isBuffered := name == BufferedPlaylistName
	// The page names its first segment, so that it loads none whose playing time has ended.
	firstNumber, _ := strconv.ParseUint(request.FormValue("from"), 10, 64)
	trackQuery := url.Values{}
	if firstNumber != 0 {
		trackQuery.Set("from", strconv.FormatUint(firstNumber, 10))
	}
	if sequence, err := strconv.ParseUint(request.FormValue("_HLS_msn"), 10, 64); err == nil {
		p.window.waitForSequence(ctx, sequence)
	} else if isBuffered {
		p.window.waitForImminentSegment(ctx)
	}
	for {
		p.viewer.KeepWatching()
		firstListed := firstNumber
		if isFFmpeg(request) {
			firstListed = max(firstListed, p.window.findContainerChange())
		}
		playlist, changed := p.window.formatPlaylist(parseTrack(request), firstListed, isBuffered, isVLC(request))
		if firstNumber != 0 && p.window.hasFormatChangedAfter(firstNumber) {
			http.Error(response, "the playlist has started again", http.StatusGone)
			return
		}
		newest := p.window.findNewest()
		container, openedContainer := newest.getContainerName(), request.FormValue(containerParameter)
		if container != "" && openedContainer != "" && container != openedContainer {
			http.Error(response, "the stream has changed its container or audio format; open it again", http.StatusGone)
			return
		}
		if playlist != "" {
			if len(newest.Tracks) > 0 && request.PathValue("track") == "" {
				if isFFmpeg(request) { // It keeps a redirect only for the URL that it opened.
					trackQuery.Set(containerParameter, container)
				}
				playlist = newest.formatMultivariantPlaylist((&url.URL{Path: name, RawQuery: trackQuery.Encode()}).String())
			} else if isFFmpeg(request) && container != "" && openedContainer == "" {
				redirectToContainer(response, request, container)
				return
			}
			serveBytes(response, request, "application/vnd.apple.mpegurl", []byte(playlist))
			return
		}
		select {
		case <-changed:
			continue
		case <-ctx.Done():
		}
		http.Error(response, "no live segment is available yet", http.StatusServiceUnavailable)
		return
	}
}

// getContainerName returns the value for containerParameter, or "" for a segment without media.
func (s *Segment) getContainerName() string {
	if len(s.Media) == 0 {
		return ""
	}
	extension, _ := s.describeContainer()
	name := strings.TrimPrefix(extension, ".")
	if formats := s.describeAudioFormats(); formats != nil {
		return fmt.Sprintf("%s-%08x", name, crc32.ChecksumIEEE(formats))
	}
	return name
}

// redirectToContainer makes ffmpeg reload the playlist with containerParameter. The location
// is relative, because the Player may be mounted below a prefix.
func redirectToContainer(response http.ResponseWriter, request *http.Request, container string) {
	query := request.URL.Query()
	query.Set(containerParameter, container)
	response.Header().Set("Location", path.Base(request.URL.Path)+"?"+query.Encode())
	response.WriteHeader(http.StatusFound)
}

func (p *Player) serveSegment(response http.ResponseWriter, request *http.Request) {
	number, err := parseNumber(request)
	p.viewer.KeepWatching()
	entry, isFound := p.window.takeSegment(number)
	segment, hasTrack := entry.selectTrack(parseTrack(request))
	if err != nil || !isFound || !hasTrack {
		http.NotFound(response, request)
		return
	}
	if isFFmpeg(request) {
		segment.Media = segment.shiftDecodeTimes(entry.timeOffsetSeconds)
	}
	if isVLC(request) || isFFmpeg(request) {
		if media := segment.insertParameterSets(); media != nil {
			segment.Media = media
		}
	}
	if segment.IsDiscontinuity && len(segment.InitSection) > 0 {
		// VLC restarts its demuxer here, does not fetch EXT-X-MAP again, and would exit.
		segment.Media = slices.Concat(segment.InitSection, segment.Media)
	}
	_, mediaType := segment.describeContainer()
	serveBytes(response, request, mediaType, segment.Media)
}

func (p *Player) serveInitSection(response http.ResponseWriter, request *http.Request) {
	number, err := parseNumber(request)
	section, isFound := p.window.findInitSection(parseTrack(request), number)
	if err != nil || !isFound {
		http.NotFound(response, request)
		return
	}
	serveBytes(response, request, "video/mp4", section)
}

// parseTrack returns zero if the path names no valid track.
func parseTrack(request *http.Request) int {
	track, _ := strconv.ParseUint(request.PathValue("track"), 10, 8)
	return int(track)
}

func parseNumber(request *http.Request) (uint64, error) {
	name := request.PathValue("name")
	return strconv.ParseUint(strings.TrimSuffix(name, path.Ext(name)), 10, 64)
}

func serveBytes(response http.ResponseWriter, request *http.Request, mediaType string, data []byte) {
	response.Header().Set("Content-Type", mediaType)
	http.ServeContent(response, request, "", time.Time{}, bytes.NewReader(data))
}
