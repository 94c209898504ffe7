package hls

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// startSource serves routes, in which "SERVER" stands for the server's own URL. A value that
// starts with "redirect " or "raw " is a Location or a whole response, and any other is a body.
func startSource(t *testing.T, routes map[string]string) string {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		text, isFound := routes[request.URL.Path]
		text = strings.ReplaceAll(text, "SERVER", "http://"+request.Host)
		switch kind, value, _ := strings.Cut(text, " "); {
		case !isFound:
			response.WriteHeader(http.StatusForbidden)
		case kind == "redirect":
			response.Header().Set("Location", value)
			response.WriteHeader(http.StatusFound)
		case kind == "raw":
			if conn, _, err := http.NewResponseController(response).Hijack(); err == nil {
				_, _ = io.WriteString(conn, value)
				_ = conn.Close()
			}
		default:
			http.ServeContent(response, request, "", time.Time{}, strings.NewReader(text))
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// readSource reads every segment of source, including those that it lists at the start.
func readSource(t *testing.T, source string) (contents, log string, err error) {
	e := &testEncoder{T: t}
	e.ingest, err = OpenIngest(t.Context(), e.newConfig(source))
	if err == nil {
		e.ingest.nextIndex, e.ingest.playlist.isEnded = 0, true
		contents, err = e.readToEnd()
	}
	return contents, e.log.String(), err
}

func TestURIsAreResolvedAsByAnHTTPClient(t *testing.T) {
	clip := readClip(t, "sound.mpegts")
	otherServer := startSource(t, map[string]string{"/clip": clip, "/page": "private", "/live.m3u8": playlistHeader + "#EXTINF:4,\na.ts", "/a.ts": "other"})
	for name, test := range map[string]struct{ playlist, expected string }{
		"redirect":                   {"redirect /moved/live.m3u8", "moved"},
		"redirect to another server": {"redirect " + otherServer + "/live.m3u8", "other"},
		"media on another server":    {playlistHeader + "#EXTINF:4,\n" + otherServer + "/clip", clip},
		"page on another server":     {playlistHeader + "#EXTINF:4,\n" + otherServer + "/page", ""},
		"byte range":                 {playlistHeader + "#EXTINF:4,\n#EXT-X-BYTERANGE:3@1\nmoved/a.ts", "ove"},
		"ignored byte range":         {playlistHeader + "#EXTINF:4,\n#EXT-X-BYTERANGE:3@1\nwhole.ts", "hol"},
	} {
		server := startSource(t, map[string]string{
			"/live.m3u8": test.playlist, "/moved/live.m3u8": playlistHeader + "#EXTINF:4,\na.ts", "/moved/a.ts": "moved", "/whole.ts": "raw HTTP/1.0 200 OK\r\n\r\nwhole",
		})
		if actual, log, err := readSource(t, " "+server+"/live.m3u8\n"); actual != test.expected || err != nil {
			t.Errorf("%s: read %q with error %v, expected %q; log:\n%s", name, actual, err, test.expected, log)
		}
	}
}

func TestSegmentRequestsCarryCredentialsAndAreRetried(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch _, password, _ := request.BasicAuth(); {
		case password != "secret":
			response.WriteHeader(http.StatusUnauthorized)
		case request.URL.Path == "/live.m3u8":
			http.SetCookie(response, &http.Cookie{Name: "session", Value: "1"})
			fmt.Fprintf(response, "%s#EXTINF:4,\nhttp://%s/a.ts\n", playlistHeader, request.Host)
		case len(request.Cookies()) == 0 || requestCount.Add(1) <= 2:
			response.WriteHeader(http.StatusServiceUnavailable)
		default:
			fmt.Fprint(response, "media")
		}
	}))
	defer server.Close()
	e := &testEncoder{T: t}
	e.openIngest(strings.Replace(server.URL, "//", "//encoder:secret@", 1) + "/live.m3u8")
	e.ingest.nextIndex, e.ingest.config.SegmentDuration = 0, time.Minute
	e.checkSegment("media", false)
}

func TestCredentialsReachNoLogAndNoError(t *testing.T) {
	closed := httptest.NewServer(nil)
	closed.Close()
	const suffix = "/secret/secret.m3u8?token=secret"
	for name, test := range map[string]struct{ source, response, expected string }{
		"refused connection":    {closed.URL, "", "dial tcp"},
		"wrong scheme":          {"https://HOST", "", "HTTPS client"},
		"unknown scheme":        {"rtmp://HOST", "", "http or https URL"},
		"no scheme":             {"HOST", "", "http or https URL"},
		"invalid escape":        {"http://HOST/%secret", "", "http or https URL"},
		"forbidden":             {"http://secret@HOST", "redirect /secret", "403"},
		"redirect loop":         {"http://HOST", "redirect " + suffix, "redirects"},
		"invalid redirect":      {"http://HOST", "redirect /%secret", "invalid response"},
		"redirect to a failure": {"http://HOST", "redirect " + closed.URL + suffix, "dial tcp"},
		"echoed request":        {"http://HOST", "raw " + suffix + "\r\n\r\n", "invalid response"},
		"error page":            {"http://secret:secret@HOST", "secret is wrong", "#EXTM3U"},
		"missing segment":       {"http://HOST", playlistHeader + "#EXTINF:4,\nsecret.ts?token=secret", "403"},
		"invalid segment URI":   {"http://HOST", playlistHeader + "#EXTINF:4,\n%secret", "URI"},
		"gap":                   {"http://HOST", playlistHeader + "#EXT-X-GAP\n#EXTINF:4,\nsecret.ts", "gap"},
		"missing variant":       {"http://HOST", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nSERVER/secret", "403"},
		"key":                   {"http://HOST", playlistHeader + "#EXT-X-KEY:METHOD=AES-128,URI=\"secret\"\n#EXTINF:4,\nsecret.ts", "encrypted"},
	} {
		t.Run(name, func(t *testing.T) {
			host := strings.TrimPrefix(startSource(t, map[string]string{"/secret/secret.m3u8": test.response}), "http://")
			_, log, err := readSource(t, strings.Replace(test.source, "HOST", host, 1)+suffix)
			if output := fmt.Sprint(log, err); strings.Contains(output, "secret") || !strings.Contains(output, test.expected) {
				t.Errorf("expected %q and no credential in:\n%s", test.expected, output)
			}
		})
	}
}
