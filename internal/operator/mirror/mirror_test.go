package mirror

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/protocol/manifest"
)

func TestDifferingObjectIsFetchedAgainOnlyAfterItsRejectionEnds(t *testing.T) {
	mock := buckettest.StartMock(t, map[string]string{"film": "intact"})
	var damagedCount atomic.Int64
	mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, _ string, serve func(http.ResponseWriter)) {
		if request.Header.Get("If-None-Match") == "" {
			damagedCount.Add(1)
		}
		buckettest.ChangeBody(writer, serve, func(body []byte) []byte { return []byte(strings.ToUpper(string(body))) })
	})
	storage, storageErr := bucket.New(bucket.Config{URL: mock.URL})
	digest, digestErr := manifest.ComputeDigest(strings.NewReader("intact"), 6)
	copied, err := Open(storage, t.TempDir())
	if err := errors.Join(storageErr, digestErr, err); err != nil {
		t.Fatal(err)
	}
	defer copied.Close()
	published := []manifest.File{{Path: "film", Size: 6, Digest: digest}}
	for range 4 {
		err = copied.CopyFiles(t.Context(), published, false)
	}
	if err == nil || damagedCount.Load() != 2 {
		t.Errorf("actual error %v after %d downloads, expected one after 2", err, damagedCount.Load())
	}
	mock.SetInterceptor(nil)
	rejected := copied.index.Rejections["film"]
	rejected.ConfirmedTime = processStartTime.Add(-time.Second).UnixNano()
	copied.index.Rejections["film"] = rejected
	if err := copied.CopyFiles(t.Context(), published, false); err != nil {
		t.Errorf("the rejection of a former process is in force: %v", err)
	}
}
