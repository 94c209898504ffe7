package bucket_test

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/changelog/bucket"
)

func newStorage(t testing.TB, config bucket.Config) *bucket.Storage {
	t.Helper()
	storage, err := bucket.New(config)
	if err != nil {
		t.Fatal(err)
	}
	return storage
}

func startMock(t *testing.T, handler http.HandlerFunc) bucket.Config {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return bucket.Config{URL: server.URL + "/pollen", AccessKeyID: "id", SecretAccessKey: "secret"}
}

func TestBucketWithoutConditionalWritesIsRefused(t *testing.T) {
	for _, code := range []int{http.StatusOK, http.StatusNotImplemented} {
		config := startMock(t, func(writer http.ResponseWriter, request *http.Request) {
			if !strings.HasPrefix(request.URL.Path, "/pollen/probes/") {
				t.Errorf("request for %s, expected only the probe", request.URL.Path)
			}
			writer.WriteHeader(code)
		})
		if err := newStorage(t, config).Create(t.Context(), "entries/0", []byte("a")); !errors.Is(err, bucket.ErrUnconditional) {
			t.Errorf("status %d: error is %v, expected ErrUnconditional", code, err)
		}
	}
}

func TestCreateClassifiesFailures(t *testing.T) {
	const closedConnection = 0
	for code, isUnknown := range map[int]bool{closedConnection: true, 408: true, 409: true, 429: true, 500: true, 503: true, 307: false, 403: false, 404: false} {
		config := startMock(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case strings.HasPrefix(request.URL.Path, "/pollen/probes/"):
				writer.WriteHeader(http.StatusPreconditionFailed)
			case code == closedConnection:
				panic(http.ErrAbortHandler)
			default:
				writer.WriteHeader(code)
			}
		})
		err := newStorage(t, config).Create(t.Context(), "entries/0", []byte("a"))
		if err == nil || errors.Is(err, fs.ErrExist) || errors.Is(err, changelog.ErrUnknownOutcome) != isUnknown {
			t.Errorf("status %d: error is %v, expected an unknown outcome: %v", code, err, isUnknown)
		}
	}
}

func TestRequestsGoOnlyToTheStatedEndpoint(t *testing.T) {
	var otherCount, statedCount atomic.Int64
	other := startMock(t, func(http.ResponseWriter, *http.Request) { otherCount.Add(1) })
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_EC2_METADATA_SERVICE_ENDPOINT", "AWS_CONTAINER_CREDENTIALS_FULL_URI"} {
		t.Setenv(name, other.URL)
	}
	config := startMock(t, func(writer http.ResponseWriter, request *http.Request) {
		statedCount.Add(1)
		if authorization := request.Header.Get("Authorization"); !strings.Contains(authorization, "Credential=from-environment/") {
			t.Errorf("Authorization is %q, expected the environment's key", authorization)
		}
		http.Redirect(writer, request, other.URL, http.StatusTemporaryRedirect)
	})
	config.AccessKeyID, config.SecretAccessKey = "", ""
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	if _, err := bucket.New(config); err == nil || !strings.Contains(err.Error(), "AWS_ACCESS_KEY_ID") {
		t.Errorf("without credentials the error is %v, expected one that names AWS_ACCESS_KEY_ID", err)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", " from-environment\r\n")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	if _, err := newStorage(t, config).Read(t.Context(), "a", 1); err == nil || statedCount.Load() != 1 || otherCount.Load() != 0 {
		t.Errorf("error %v after %d requests to the endpoint and %d to the other server, expected an error, 1 and 0", err, statedCount.Load(), otherCount.Load())
	}
}

func TestInvalidURLIsRefused(t *testing.T) {
	for _, text := range []string{"", "pollen", "s3://pollen/log", "https://127.0.0.1", "https:///pollen", "https://id:hidden@127.0.0.1/pollen", "https://127.0.0.1/pollen?key=hidden",
		"https://127.0.0.1/pollen/#1 hidden", "https://127.0.0.1/pollen/films#", "https://127.0.0.1/pollen/Why?"} {
		_, err := bucket.New(bucket.Config{URL: text, AccessKeyID: "id", SecretAccessKey: "secret"})
		if err == nil || !strings.Contains(err.Error(), "https://HOST/BUCKET") || strings.Contains(err.Error(), "hidden") {
			t.Errorf("URL %q: error is %v, expected the form of a URL and no secret", text, err)
		}
	}
}
