package playback

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestResponses(t *testing.T) {
	f := startFilmFixture(t)
	replaced, err := f.FindFile(filmPath)
	f.requireSuccess(err)
	contents, oddPath := drawBytes(5, 5000), "a #1 100%.html"
	f.publishFiles(map[string][]byte{filmPath: contents, oddPath: []byte("<script>")})
	f.deliverAll()
	current, _ := f.FindFile(filmPath)
	odd, _ := f.FindFile(oddPath)
	for _, test := range []struct {
		method, path, byteRange, ifRange string
		expectedCode                     int
		expectedBody, expectedType       string
	}{
		{"GET", current.URLPath(), "", "", 200, string(contents), "video/x-matroska"},
		{"GET", current.URLPath(), "bytes=1000-1099", current.Version, 206, string(contents[1000:1100]), "video/x-matroska"},
		{"GET", current.URLPath(), "bytes=-10", "", 206, string(contents[4990:]), "video/x-matroska"},
		{"GET", current.URLPath(), "bytes=1000-", replaced.Version, 200, string(contents), "video/x-matroska"},
		{"GET", odd.URLPath(), "", "", 200, "<script>", "application/octet-stream"},
		{"GET", current.URLPath(), "bytes=5000-", "", 416, "invalid range", "text/plain"},
		{"GET", current.URLPath(), "bytes=9-1", "", 416, "invalid range", "text/plain"},
		{"GET", current.URLPath(), "bytes=0-1,5-6", "", 416, "expected one range", "text/plain"},
		{"GET", replaced.URLPath(), "bytes=1000-", "", 410, "replaced", "text/plain"},
		{"GET", FilesPrefix + "0/absent", "", "", 404, "no pack has", "text/plain"},
		{"GET", FilesPrefix + "/" + filmPath, "", "", 404, "not found", "text/plain"},
		{"PUT", current.URLPath(), "", "", 405, "read-only", "text/plain"},
		{"GET", ReadinessPrefix + filmPath, "", "", 200, `"state":"complete"`, "application/json"},
		{"GET", ReadinessPrefix + filmPath + "?start=NaN", "", "", 400, "expected seconds", "text/plain"},
	} {
		request, response := httptest.NewRequest(test.method, test.path, nil), httptest.NewRecorder()
		request.Header.Set("Range", test.byteRange)
		if test.ifRange != "" {
			request.Header.Set("If-Range", `"`+test.ifRange+`"`)
		}
		f.ServeHTTP(response, request)
		body, contentType := response.Body.String(), response.Header().Get("Content-Type")
		hasExpectedBody := strings.Contains(body, test.expectedBody) && (test.expectedCode != http.StatusPartialContent || body == test.expectedBody)
		if response.Code != test.expectedCode || !hasExpectedBody || !strings.HasPrefix(contentType, test.expectedType) {
			t.Errorf("%s %s, range %q: actual %d %s %.80q, expected %d %s %.80q",
				test.method, test.path, test.byteRange, response.Code, contentType, body, test.expectedCode, test.expectedType, test.expectedBody)
		}
	}
}
