package hls

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/cookiejar"
	"os"
	"time"

	"pollen/internal/transport/dial"
)

const fetchTimeout = 10 * time.Second

// fetcher reads files and URLs. Like a browser, it follows redirects, keeps cookies and
// sends the source's password to the source's server. Its errors name only a URL's server.
type fetcher struct {
	source    location
	client    *http.Client
	transport http.RoundTripper
}

func newHTTPTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext = dial.Dialer{}.DialContext
	return transport
}

func newFetcher(source location, transport http.RoundTripper) fetcher {
	jar, _ := cookiejar.New(nil) // It never fails.
	f := fetcher{source: source, transport: transport}
	f.client = &http.Client{Jar: jar, Timeout: fetchTimeout, Transport: f}
	return f
}

// RoundTrip implements http.RoundTripper.
func (f fetcher) RoundTrip(request *http.Request) (*http.Response, error) {
	if f.source.isSameServer(location{url: request.URL}) && f.source.url.User != nil && request.URL.User == nil {
		password, _ := f.source.url.User.Password()
		request = request.Clone(request.Context())
		request.SetBasicAuth(f.source.url.User.Username(), password)
	}
	return f.transport.RoundTrip(request)
}

// contents is a file or an HTTP resource, or a part of one.
type contents struct {
	data []byte
	// location differs from the requested one after a redirect.
	location location
	// modifiedAt is zero if unknown, and for a part.
	modifiedAt time.Time
}

// readContents returns a part of target.
func (f fetcher) readContents(ctx context.Context, target location, part byteRange, sizeLimit int64) (_ contents, err error) {
	var reader io.ReadCloser
	var modifiedAt time.Time
	if target.url == nil {
		reader, modifiedAt, err = openFile(target.path, part)
	} else {
		reader, target, modifiedAt, err = f.openURL(ctx, target, part)
	}
	if err != nil {
		return contents{}, err
	}
	defer reader.Close()
	readLimit := sizeLimit + 1
	if part.length > 0 {
		readLimit, modifiedAt = min(readLimit, part.length), time.Time{}
	}
	data, err := io.ReadAll(io.LimitReader(reader, readLimit))
	switch size, minSize := int64(len(data)), max(1, part.length); {
	case err != nil && target.url != nil:
		err = redactError(target, err)
	case err == nil && size > sizeLimit:
		err = fmt.Errorf("%v exceeds the limit of %d bytes", target, sizeLimit)
	case err == nil && size < minSize:
		err = fmt.Errorf("%v gave %d bytes, expected at least %d", target, size, minSize)
	}
	if err != nil {
		return contents{}, err
	}
	return contents{data, target, modifiedAt}, nil
}

// openFile returns a reader at the start of part and the modification time, like openURL.
func openFile(path string, part byteRange) (io.ReadCloser, time.Time, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, time.Time{}, err
	}
	info, err := file.Stat()
	if err == nil && part.length > 0 {
		_, err = file.Seek(part.offset, io.SeekStart)
	}
	if err != nil {
		return nil, time.Time{}, errors.Join(err, file.Close())
	}
	return file, info.ModTime(), nil
}

func (f fetcher) openURL(ctx context.Context, target location, part byteRange) (io.ReadCloser, location, time.Time, error) {
	request := &http.Request{Method: http.MethodGet, URL: target.url, Header: http.Header{}}
	if part.length > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", part.offset, part.offset+part.length-1))
	}
	response, err := f.client.Do(request.WithContext(ctx))
	if err != nil {
		return nil, target, time.Time{}, redactError(target, err)
	}
	target = location{url: response.Request.URL}
	switch status := response.StatusCode; {
	case status == http.StatusNotFound:
		err = fmt.Errorf("GET %v: status %d: %w", target, status, fs.ErrNotExist)
	case status/100 != 2:
		err = fmt.Errorf("GET %v: status %d %s", target, status, http.StatusText(status))
	case status != http.StatusPartialContent && part.length > 0: // The server ignored the range.
		if _, err = io.CopyN(io.Discard, response.Body, part.offset); err != nil {
			err = redactError(target, err)
		}
	}
	if err != nil {
		return nil, target, time.Time{}, errors.Join(err, response.Body.Close())
	}
	modifiedAt, _ := http.ParseTime(response.Header.Get("Last-Modified")) // It is zero without the header.
	return response.Body, target, modifiedAt, nil
}

// redactError keeps only the causes that are known to hold no credential. Errors of
// net/http quote the URL, and can quote a Location header or any other part of a response.
func redactError(target location, err error) error {
	cause := errors.New("the server sent an invalid response or too many redirects")
	if networkErr, ok := errors.AsType[*net.OpError](err); ok {
		cause = networkErr
	} else if certificateErr, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		cause = certificateErr
	}
	for _, known := range []error{context.Canceled, context.DeadlineExceeded, io.EOF, io.ErrUnexpectedEOF, http.ErrSchemeMismatch} {
		if errors.Is(err, known) {
			cause = known
		}
	}
	return fmt.Errorf("GET %v: %w", target, cause)
}
