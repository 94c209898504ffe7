package hls

import (
	"bytes"
	"context"
	"embed"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"pollen/internal/platform/page"
)

const (
	// PlaylistName is the playlist's URL, relative to the player page.
	PlaylistName = "live.m3u8"
	// BufferedPlaylistName is the same playlist for players other than the page. It is
	// withheld until it is long enough to start with, and while the next segment is imminent.
	BufferedPlaylistName = "buffered.m3u8"

	// playlistTimeout bounds the wait for a first segment. Most players treat an
	// empty playlist as a fatal error.
	playlistTimeout = 100 * time.Second
)

//go:embed assets
var assets embed.FS

// Viewer is the source of a Player's stream.
type Viewer interface {
	// KeepWatching is called before each answer to a player. It may change the Window.
	KeepWatching()
	// DescribeStatus returns the value that the player page receives as JSON.
	DescribeStatus() any
}

// Player is the http.Handler for a Window's playlists and segments, with the player
// page at its root.
type Player struct {
	window  *Window
	viewer  Viewer
	handler http.Handler
	closed  chan struct{}
}

// NewPlayer returns a Player that reports each request for the stream to viewer.
func NewPlayer(window *Window, viewer Viewer) *Player {
	p := &Player{window: window, viewer: viewer, closed: make(chan struct{})}
	routes := page.NewRoutes(assets, "player.html")
	routes.HandleFunc("GET /status.json", p.serveStatus)
	routes.HandleFunc("GET /"+PlaylistName, p.servePlaylist)
	routes.HandleFunc("GET /"+BufferedPlaylistName, p.servePlaylist)
	routes.HandleFunc("GET /segments/{name}", p.serveSegment)
	routes.HandleFunc("GET /init/{name}", p.serveInitSection)
	p.handler = page.Guard{ContentSources: "media-src 'self' blob:; worker-src blob:"}.Protect(routes)
	return p
}

func (p *Player) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	select {
	case <-p.closed:
		http.Error(response, "the member has stopped", http.StatusServiceUnavailable)
	default:
		p.handler.ServeHTTP(response, request)
	}
}

// Close makes waiting and later requests fail. It may be called once.
func (p *Player) Close() { close(p.closed) }

func (p *Player) recordRequest() {
	p.viewer.KeepWatching()
	p.window.recordRequest()
}

func (p *Player) serveStatus(response http.ResponseWriter, _ *http.Request) {
	p.recordRequest()
	page.WriteJSON(response, p.viewer.DescribeStatus())
}

func (p *Player) servePlaylist(response http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), playlistTimeout)
	defer cancel()
	isBuffered := path.Base(request.URL.Path) == BufferedPlaylistName
	if isBuffered {
		p.window.waitForImminentSegment(ctx)
	}
	for {
		p.recordRequest()
		playlist, changed := p.window.formatPlaylist(isBuffered)
		if playlist != "" {
			serveBytes(response, request, "application/vnd.apple.mpegurl", []byte(playlist))
			return
		}
		select {
		case <-changed:
			continue
		case <-p.closed:
		case <-ctx.Done():
		}
		http.Error(response, "no live segment is available yet", http.StatusServiceUnavailable)
		return
	}
}

func (p *Player) serveSegment(response http.ResponseWriter, request *http.Request) {
	number, err := parseNumber(request)
	p.recordRequest()
	segment, isFound := p.window.takeSegment(number)
	if err != nil || !isFound {
		http.NotFound(response, request)
		return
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
	section, isFound := p.window.findInitSection(number)
	if err != nil || !isFound {
		http.NotFound(response, request)
		return
	}
	serveBytes(response, request, "video/mp4", section)
}

func parseNumber(request *http.Request) (uint64, error) {
	name := request.PathValue("name")
	return strconv.ParseUint(strings.TrimSuffix(name, path.Ext(name)), 10, 64)
}

func serveBytes(response http.ResponseWriter, request *http.Request, mediaType string, data []byte) {
	response.Header().Set("Content-Type", mediaType)
	http.ServeContent(response, request, "", time.Time{}, bytes.NewReader(data))
}
