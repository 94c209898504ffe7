package bucket_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/changelog/bucket/buckettest"
)

func TestTransientFailureIsRetried(t *testing.T) {
	mock := buckettest.StartMock(t, map[string]string{"entries/a": "contents"})
	storage := newStorage(t, bucket.Config{URL: mock.URL})
	for _, code := range []int{http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusServiceUnavailable} {
		var requestCount atomic.Int64
		mock.SetInterceptor(func(writer http.ResponseWriter, _ *http.Request, _ string, serve func(http.ResponseWriter)) {
			if requestCount.Add(1)%2 == 1 {
				writer.WriteHeader(code)
			} else {
				serve(writer)
			}
		})
		data, readErr := storage.Read(t.Context(), "entries/a", 100)
		names, listErr := storage.List(t.Context(), "entries")
		if string(data) != "contents" || len(names) != 1 {
			t.Errorf("status %d: actual %q, %v and %q, %v, expected the object and its name", code, data, readErr, names, listErr)
		}
	}
}

func TestInterruptedObjectIsResumedUnlessItHasChanged(t *testing.T) {
	const contents = "0123456789abcdefghijklmnopqrstuv"
	mock := buckettest.StartMock(t, map[string]string{"film": contents})
	storage := newStorage(t, bucket.Config{URL: mock.URL})
	for _, fault := range []string{"none", "changed", "ignores the header Range"} {
		mock.PutObject("film", contents)
		mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, _ string, serve func(http.ResponseWriter)) {
			switch fault {
			case "changed":
				mock.PutObject("film", strings.ToUpper(contents))
			case "ignores the header Range":
				request.Header.Del("Range")
			}
			buckettest.ChangeBody(writer, serve, func(body []byte) []byte { return body[:min(len(body), 5)] })
		})
		data, err := storage.Read(t.Context(), "film", 100)
		if fault == "none" && string(data) != contents || fault != "none" && (err == nil || !strings.Contains(err.Error(), fault)) {
			t.Errorf("fault %q: actual %q, %v", fault, data, err)
		}
	}
}

func TestAcceptEncodingIsNotSigned(t *testing.T) {
	mock := buckettest.StartMock(t, map[string]string{"film": "contents"})
	mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, _ string, serve func(http.ResponseWriter)) {
		if authorization := request.Header.Get("Authorization"); strings.Contains(authorization, "accept-encoding") {
			t.Errorf("%s %s: Authorization is %q, expected it without accept-encoding", request.Method, request.URL, authorization)
		}
		serve(writer)
	})
	storage := newStorage(t, bucket.Config{URL: mock.URL})
	_, _ = storage.List(t.Context(), "entries")
	if _, err := storage.Read(t.Context(), "film", 100); err != nil {
		t.Error(err)
	}
	if err := storage.Delete(t.Context(), "film"); err != nil {
		t.Error(err)
	}
}

func TestNormalizedURLNamesTheSamePrefix(t *testing.T) {
	const root = "https://s3.example.org/festival/"
	for typed, expected := range map[string]string{
		"100%25%20Docs/": "100%25 Docs", "Day%20%232": "Day %232", "Why%3F": "Why%3F", "Day%201%20": "Day 1%20", "a%2541": "a%2541", "%C5%81%C3%B3d%C5%BA+1": "Łódź+1",
	} {
		if actual := bucket.NormalizeURL(root + typed); actual != root+expected || bucket.NormalizeURL(actual) != actual || bucket.EscapeStoredURL(actual) != actual {
			t.Errorf("prefix %q: actual %q, expected %q, and no further change", typed, actual, root+expected)
		}
	}
	if actual, expected := bucket.EscapeStoredURL(root+"100% Docs"), root+"100%25 Docs"; actual != expected {
		t.Errorf("actual URL of a former record %q, expected %q", actual, expected)
	}
}
