package playback

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"pollen/internal/platform/page"
)

// The roots of the URL paths that a Library serves.
const (
	FilesPrefix     = "/files/"
	ReadinessPrefix = "/readiness/"
)

// maxStart limits the parameter start of a readiness request.
const maxStart = 1000 * time.Hour

// contentTypes has only types that run no script, since a pack's files share their origin with the member's page.
var contentTypes = map[string]string{
	".mp4": "video/mp4", ".m4v": "video/mp4", ".mov": "video/quicktime", ".mkv": "video/x-matroska", ".webm": "video/webm",
	".avi": "video/x-msvideo", ".ts": "video/mp2t", ".m2ts": "video/mp2t", ".mpg": "video/mpeg", ".mpeg": "video/mpeg", ".ogv": "video/ogg",
	".m4a": "audio/mp4", ".mp3": "audio/mpeg", ".flac": "audio/flac", ".ogg": "audio/ogg", ".opus": "audio/ogg", ".wav": "audio/wav",
	".jpg": "image/jpeg", ".jpeg": "image/jpeg", ".png": "image/png", ".webp": "image/webp", ".gif": "image/gif",
	".vtt": "text/vtt", ".srt": "text/plain", ".txt": "text/plain",
}

// GetContentType returns the media type under which filePath is served.
func GetContentType(filePath string) string {
	return cmp.Or(contentTypes[strings.ToLower(path.Ext(filePath))], "application/octet-stream")
}

// URLPath returns the escaped path at which Library.ServeHTTP serves f. It includes the version,
// because ffmpeg and VLC send no If-Range when they seek.
func (f File) URLPath() string {
	return (&url.URL{Path: FilesPrefix + f.Version + "/" + f.Path}).EscapedPath()
}

// GetStatusCode returns the HTTP status for an error of this package.
func GetStatusCode(err error) int {
	switch {
	case errors.Is(err, ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, ErrReplaced), errors.Is(err, ErrTakenDown):
		return http.StatusGone
	case errors.Is(err, ErrSkipped):
		return http.StatusConflict
	}
	return http.StatusServiceUnavailable
}

// ServeHTTP serves GET and HEAD of File.URLPath. For ReadinessPrefix and a file's path, with the optional
// parameter start in seconds, GET is GetReadiness and POST is Prepare. The caller controls access.
func (l *Library) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if name, isFile := strings.CutPrefix(request.URL.Path, FilesPrefix); isFile {
		if version, filePath, _ := strings.Cut(name, "/"); version != "" {
			defer l.RecordPlayback() // Only players get these URLs.
			l.ServeFile(response, request, File{Path: filePath, Version: version})
			return
		}
	}
	if filePath, isReadiness := strings.CutPrefix(request.URL.Path, ReadinessPrefix); isReadiness {
		l.serveReadiness(response, request, File{Path: filePath})
		return
	}
	http.NotFound(response, request)
}

// ServeFile answers a GET or HEAD request for file, with at most one range. It keeps any Content-Type that
// is set. After an error in the body, such as a takedown, the response is short and the server closes the connection.
func (l *Library) ServeFile(response http.ResponseWriter, request *http.Request, file File) {
	header := response.Header()
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		header.Set("Allow", "GET, HEAD")
		http.Error(response, "files are read-only; expected GET or HEAD", http.StatusMethodNotAllowed)
		return
	}
	defer page.KeepConnection(request)()
	l.responseCount.Add(1)
	defer l.responseCount.Add(-1)
	reader, err := l.Open(request.Context(), file)
	if err != nil {
		http.Error(response, err.Error(), GetStatusCode(err))
		return
	}
	defer reader.Close()
	file = reader.File()
	if strings.Contains(request.Header.Get("Range"), ",") { // ServeContent would read on a goroutine that outlives the call.
		header.Set("Content-Range", fmt.Sprintf("bytes */%d", file.Size))
		http.Error(response, "invalid range: expected one range, not several", http.StatusRequestedRangeNotSatisfiable)
		return
	}
	header.Set("Content-Type", cmp.Or(header.Get("Content-Type"), GetContentType(file.Path)))
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store") // A cached copy would outlast a takedown.
	header.Set("ETag", strconv.Quote(file.Version))
	controller := http.NewResponseController(response)
	_ = controller.SetWriteDeadline(time.Time{}) // A paused player reads nothing for hours. It fails only for a response without a socket.
	http.ServeContent(flushingWriter{response, controller}, request, "", time.Time{}, reader)
}

// flushingWriter leaves nothing in the server's buffer while the reader waits.
type flushingWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
}

func (w flushingWriter) WriteHeader(statusCode int) {
	w.ResponseWriter.WriteHeader(statusCode)
	_ = w.controller.Flush() // The next Write reports a broken connection.
}

func (w flushingWriter) Write(data []byte) (int, error) {
	count, err := w.ResponseWriter.Write(data)
	_ = w.controller.Flush() // likewise
	return count, err
}

func (l *Library) serveReadiness(response http.ResponseWriter, request *http.Request, file File) {
	text := cmp.Or(request.URL.Query().Get("start"), "0")
	seconds, err := strconv.ParseFloat(text, 64)
	if isInRange := seconds >= 0 && seconds <= maxStart.Seconds(); err != nil || !isInRange {
		http.Error(response, fmt.Sprintf("start is %.40q, expected seconds from 0 to %.0f", text, maxStart.Seconds()), http.StatusBadRequest)
		return
	}
	query := l.GetReadiness
	if request.Method == http.MethodPost {
		query = l.Prepare
	}
	readiness, err := query(file, time.Duration(seconds*float64(time.Second)))
	if err != nil {
		http.Error(response, err.Error(), GetStatusCode(err))
		return
	}
	page.WriteJSON(response, readiness)
}
