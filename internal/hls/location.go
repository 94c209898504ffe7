package hls

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const fetchTimeout = 5 * time.Second

// location is a file path or an HTTP URL.
type location string

func (l location) parseURL() (*url.URL, bool) {
	parsed, err := url.Parse(string(l))
	return parsed, err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https")
}

// String omits a URL's password, because locations appear in errors and logs.
func (l location) String() string {
	if parsed, isURL := l.parseURL(); isURL {
		return parsed.Redacted()
	}
	return string(l)
}

// resolveReference returns the location of a URI in the playlist at l. Whatever it names is
// sent to every viewer, so it must be on the playlist's server or in its directory.
func (l location) resolveReference(reference string) (location, error) {
	if base, isURL := l.parseURL(); isURL {
		resolved, err := base.Parse(reference)
		if err != nil || resolved.Scheme != base.Scheme || resolved.Host != base.Host {
			return "", fmt.Errorf("%w: %q is not on the playlist's server", ErrUnsupported, reference)
		}
		return location(resolved.String()), nil
	}
	if !filepath.IsLocal(reference) {
		return "", fmt.Errorf("%w: %q is outside the playlist's directory", ErrUnsupported, reference)
	}
	return location(filepath.Join(filepath.Dir(string(l)), reference)), nil
}

// findPlaylist returns the only playlist in l if l is a directory, and otherwise l.
func (l location) findPlaylist() (location, error) {
	entries, err := os.ReadDir(string(l))
	if isDirectory := err == nil; !isDirectory {
		return l, nil
	}
	var names []string
	for _, entry := range entries {
		if strings.EqualFold(filepath.Ext(entry.Name()), ".m3u8") {
			names = append(names, entry.Name())
		}
	}
	switch len(names) {
	case 0:
		return "", fmt.Errorf("%s holds no .m3u8 file yet", l)
	case 1:
		return location(filepath.Join(string(l), names[0])), nil
	default:
		return "", fmt.Errorf("%w: the directory holds the playlists %q; name one of them", ErrUnsupported, names)
	}
}

func (l location) readContents(ctx context.Context, sizeLimit int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	reader, err := l.openReader(ctx)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	data, err := io.ReadAll(io.LimitReader(reader, int64(sizeLimit)+1))
	if err == nil && (len(data) == 0 || len(data) > sizeLimit) {
		err = fmt.Errorf("%q must have between 1 and %d bytes", l, sizeLimit)
	}
	return data, err
}

func (l location) openReader(ctx context.Context) (io.ReadCloser, error) {
	if _, isURL := l.parseURL(); !isURL {
		return os.Open(string(l))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, string(l), nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, fmt.Errorf("GET %q: status %d", l, response.StatusCode)
	}
	return response.Body, nil
}
