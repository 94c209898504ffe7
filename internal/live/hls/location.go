package hls

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// urlPattern matches a scheme, a query or a password: a source that was meant as a URL.
var urlPattern = regexp.MustCompile(`^\w{2,}:/|\?.*=|^[^/\\]+:[^/\\]*@`)

// location is a file path or an HTTP URL.
type location struct {
	path string
	url  *url.URL // nil for a file
}

func parseLocation(text string) (location, error) {
	if parsed, err := url.Parse(strings.TrimSpace(text)); err == nil && isHTTP(parsed) {
		return location{url: parsed}, nil
	}
	if urlPattern.MatchString(strings.TrimSpace(text)) {
		return location{}, fmt.Errorf("%w: the source is neither a path nor a valid http or https URL", ErrUnsupported)
	}
	path, err := filepath.Abs(text)
	return location{path: path}, err
}

func isHTTP(parsed *url.URL) bool {
	return (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Host != ""
}

// String keeps only the server of a URL, because locations appear in errors and logs, and
// any other part may be a credential.
func (l location) String() string {
	if l.url != nil {
		return l.url.Scheme + "://" + l.url.Host + "/[redacted]"
	}
	return l.path
}

// isSameServer also reports true for two files.
func (l location) isSameServer(other location) bool {
	if l.url == nil || other.url == nil {
		return l.url == other.url
	}
	return l.url.Scheme == other.url.Scheme && strings.EqualFold(l.url.Host, other.url.Host)
}

// resolveReference returns the location of a URI in the playlist at l.
func (l location) resolveReference(uri string) (location, error) {
	parsed, err := url.Parse(uri)
	if err == nil && l.url != nil {
		parsed = l.url.ResolveReference(parsed)
	}
	switch {
	case err == nil && isHTTP(parsed):
		return location{url: parsed}, nil
	case l.url != nil:
		return location{}, errors.New("its URI is not a valid http or https URL")
	}
	// ffmpeg writes a file's name as it is, and not as the URI that RFC 8216 requires.
	directory, name := filepath.Dir(l.path), uri
	if _, statErr := os.Stat(filepath.Join(directory, name)); statErr != nil {
		if err != nil {
			return location{}, errors.New("its URI is invalid and names no file")
		}
		name = parsed.Path
	}
	if relative, err := filepath.Rel(directory, name); err == nil {
		name = relative
	}
	if !filepath.IsLocal(name) || isLinkedOutside(directory, name) { // The file would be sent to every viewer.
		return location{}, fmt.Errorf("%w: it lists a file outside the playlist's directory", ErrUnsupported)
	}
	return location{path: filepath.Join(directory, name)}, nil
}

// isLinkedOutside reports whether symbolic links lead from name to a file outside directory.
func isLinkedOutside(directory, name string) bool {
	root, rootErr := filepath.EvalSymlinks(directory)
	target, targetErr := filepath.EvalSymlinks(filepath.Join(directory, name))
	if rootErr != nil || targetErr != nil {
		return false // Opening the file reports the cause.
	}
	relative, err := filepath.Rel(root, target)
	return err != nil || !filepath.IsLocal(relative)
}

// getKey identifies l. It may hold a credential.
func (l location) getKey() string {
	if l.url != nil {
		return l.url.String()
	}
	return l.path
}
