package buckettest

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"html"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// Mock is a bucket in memory, whose answers a test can change. It is safe for concurrent use.
type Mock struct {
	// URL is that of the bucket.
	URL string

	mutex     sync.Mutex
	objects   map[string]string
	readKeys  []string
	intercept Interceptor
}

// Interceptor answers a request for key, which is empty in a listing. serve writes the regular answer.
type Interceptor func(writer http.ResponseWriter, request *http.Request, key string, serve func(http.ResponseWriter))

// StartMock returns a bucket with objects, and stops it when t ends. It sets the credentials in the environment.
func StartMock(t *testing.T, objects map[string]string) *Mock {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	m := &Mock{objects: maps.Clone(objects)}
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	m.URL = server.URL + "/festival"
	return m
}

// PutObject stores contents under key. It deletes the object if contents is empty.
func (m *Mock) PutObject(key, contents string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.objects[key] = contents; contents == "" {
		delete(m.objects, key)
	}
}

// SetInterceptor makes intercept answer each later request. It may be nil.
func (m *Mock) SetInterceptor(intercept Interceptor) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.intercept = intercept
}

// TakeReadKeys returns the sorted key of each request for an object since the last call.
func (m *Mock) TakeReadKeys() (keys []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	keys, m.readKeys = slices.Sorted(slices.Values(m.readKeys)), nil
	return keys
}

func formatETag(contents string) string { return fmt.Sprintf(`"%x"`, md5.Sum([]byte(contents))) }

// ServeHTTP implements http.Handler.
func (m *Mock) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	key := strings.TrimPrefix(strings.TrimPrefix(request.URL.Path, "/festival"), "/")
	m.mutex.Lock()
	objects, intercept := maps.Clone(m.objects), m.intercept
	if key != "" {
		m.readKeys = append(m.readKeys, key)
	}
	m.mutex.Unlock()
	serve := func(writer http.ResponseWriter) {
		switch contents, exists := objects[key]; {
		case key == "":
			writeListing(writer, objects, request.URL.Query().Get("prefix"))
		case request.Method == http.MethodPut:
			m.createObject(writer, request, key)
		case request.Method == http.MethodDelete:
			m.PutObject(key, "")
		case !exists:
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		default:
			writer.Header().Set("ETag", formatETag(contents))
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader([]byte(contents)))
		}
	}
	if intercept == nil {
		serve(writer)
	} else {
		intercept(writer, request, key, serve)
	}
}

// createObject answers a PUT with If-None-Match.
func (m *Mock) createObject(writer http.ResponseWriter, request *http.Request, key string) {
	contents, err := io.ReadAll(request.Body)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, exists := m.objects[key]; exists || err != nil {
		http.Error(writer, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
		return
	}
	m.objects[key] = string(contents)
}

func writeListing(writer http.ResponseWriter, objects map[string]string, prefix string) {
	fmt.Fprint(writer, "<ListBucketResult>")
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		if strings.HasPrefix(key, prefix) {
			fmt.Fprintf(writer, "<Contents><Key>%s</Key><ETag>%s</ETag><Size>%d</Size></Contents>", html.EscapeString(key), formatETag(objects[key]), len(objects[key]))
		}
	}
	fmt.Fprint(writer, "</ListBucketResult>")
}

// ChangeBody writes the answer of serve with its headers, and with the body that change returns.
func ChangeBody(writer http.ResponseWriter, serve func(http.ResponseWriter), change func(body []byte) []byte) {
	recorder := httptest.NewRecorder()
	serve(recorder)
	maps.Copy(writer.Header(), recorder.Header())
	writer.WriteHeader(recorder.Code)
	_, _ = writer.Write(change(recorder.Body.Bytes())) // The client may have left.
}
