package hls

import (
	"bytes"
	"context"
	"crypto/rand"
	"embed"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/page"
)

const (
	// PlaylistName is the playlist's URL, relative to the player page.
	PlaylistName = "live.m3u8"
	// BufferedPlaylistName is the same playlist for players other than the page. It is
	// withheld until it is long enough to start with, and while the next segment is imminent.
	BufferedPlaylistName = "buffered.m3u8"

	urlFileName = "player.url"
	// playlistTimeout bounds the wait for a first segment. Most players treat an
	// empty playlist as a fatal error.
	playlistTimeout = 100 * time.Second

	contentSecurityPolicy = "default-src 'self'; media-src 'self' blob:; worker-src blob:; img-src data:; frame-ancestors 'none'"
)

//go:embed assets
var assets embed.FS

// Viewer is the source of a Server's stream.
type Viewer interface {
	// KeepWatching is called at each request that shows a player to be open.
	KeepWatching()
	// DescribeStatus returns the value that the player page receives as JSON.
	DescribeStatus() any
}

// Server serves a Window and the player page on loopback. Its URL contains a random
// path, so other web pages can neither read the stream nor start the upload.
type Server struct {
	window   *Window
	viewer   Viewer
	listener net.Listener
	url      url.URL
}

// Listen opens the address that stateDirectory records, so that an open player
// survives a restart. If that fails it opens and records a new one.
func Listen(stateDirectory string, window *Window, viewer Viewer) (*Server, error) {
	if saved, err := ReadPlayerURL(stateDirectory); err == nil {
		if listener, err := net.Listen("tcp", saved.Host); err == nil {
			return &Server{window, viewer, listener, *saved}, nil
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, fmt.Errorf("listen for the player: %w", err)
	}
	server := &Server{window, viewer, listener, url.URL{Scheme: "http", Host: listener.Addr().String(), Path: "/" + rand.Text() + "/"}}
	if err := os.WriteFile(filepath.Join(stateDirectory, urlFileName), []byte(server.URL()), 0o600); err != nil {
		_ = listener.Close() // It has accepted nothing.
		return nil, fmt.Errorf("record the player's address: %w", err)
	}
	return server, nil
}

// ReadPlayerURL returns the URL of the last Server that used stateDirectory.
func ReadPlayerURL(stateDirectory string) (*url.URL, error) {
	filePath := filepath.Join(stateDirectory, urlFileName)
	text, err := disk.ReadFile(disk.OS{}, filePath, 256)
	if err != nil {
		return nil, err
	}
	parsed, err := url.Parse(string(text))
	if err != nil || parsed.Scheme != "http" || !page.IsLoopback(parsed.Host) || len(parsed.Path) < 2 || !strings.HasSuffix(parsed.Path, "/") {
		return nil, fmt.Errorf("%s does not hold a loopback URL", filePath)
	}
	return parsed, nil
}

// URL returns the address of the player page.
func (s *Server) URL() string { return s.url.String() }

// Run answers requests until ctx is cancelled.
func (s *Server) Run(ctx context.Context) error {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, assets, "assets/player.html")
	})
	routes.Handle("GET /assets/", http.FileServerFS(assets))
	routes.HandleFunc("GET /pollen.css", page.ServeStylesheet)
	routes.HandleFunc("GET /status.json", s.serveStatus)
	routes.HandleFunc("GET /"+PlaylistName, s.servePlaylist)
	routes.HandleFunc("GET /"+BufferedPlaylistName, s.servePlaylist)
	routes.HandleFunc("GET /segments/{name}", s.serveSegment)
	routes.HandleFunc("GET /init/{name}", s.serveInitSection)
	handler := http.StripPrefix(strings.TrimSuffix(s.url.Path, "/"), routes)
	return page.Serve(ctx, s.listener, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !page.IsLoopback(request.Host) {
			http.Error(response, "the Host header must name a loopback address", http.StatusForbidden)
			return
		}
		response.Header().Set("Cache-Control", "no-store")
		response.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		handler.ServeHTTP(response, request)
	}))
}

func (s *Server) serveStatus(response http.ResponseWriter, _ *http.Request) {
	s.viewer.KeepWatching()
	page.WriteJSON(response, s.viewer.DescribeStatus())
}

func (s *Server) servePlaylist(response http.ResponseWriter, request *http.Request) {
	s.viewer.KeepWatching()
	ctx, cancel := context.WithTimeout(request.Context(), playlistTimeout)
	defer cancel()
	isBuffered := path.Base(request.URL.Path) == BufferedPlaylistName
	if isBuffered {
		s.window.waitForImminentSegment(ctx)
	}
	for {
		playlist, changed := s.window.formatPlaylist(isBuffered)
		if playlist != "" {
			serveBytes(response, request, "application/vnd.apple.mpegurl", []byte(playlist))
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			http.Error(response, "no live segment is available yet", http.StatusServiceUnavailable)
			return
		}
	}
}

func (s *Server) serveSegment(response http.ResponseWriter, request *http.Request) {
	number, err := parseNumber(request)
	segment, isFound := s.window.findSegment(number)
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

func (s *Server) serveInitSection(response http.ResponseWriter, request *http.Request) {
	number, err := parseNumber(request)
	section, isFound := s.window.findInitSection(number)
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
