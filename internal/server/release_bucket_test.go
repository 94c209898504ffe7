package server

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/platform/host"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/testbed/freeport"
)

func TestServerThatCannotReadItsBucketWaitsForAHold(t *testing.T) {
	f, mock, clock, record := &fixture{T: t}, buckettest.StartMock(t, map[string]string{}), &steppedClock{}, &lastRecord{}
	addresses, err := freeport.FindLoopbackAddresses(2)
	f.checkError(err)
	f.directory, err = operator.Init(t.TempDir(), operator.InitOptions{Budget: "20MB/s", Coordinators: addresses[:1], Origins: addresses[1:]})
	f.checkError(err)
	operatortest.PublishFiles(t, f.directory, publish.PackOptions{Embargoes: []string{"film"}, ReleaseTime: operatortest.DistantTime}, operatortest.SourceFiles{"film": "A"})
	f.checkError(f.directory.MoveLogToBucket(t.Context(), bucket.Config{URL: mock.URL}))
	served, err := operator.OpenWithoutBucket(f.directory.Path)
	f.checkError(err)
	process, err := Open(t.Context(), Config{
		Directory: served, Origin: &OriginConfig{}, Coordinator: &CoordinatorConfig{}, Host: host.Host{Clock: clock}, Logger: slog.New(slog.NewTextHandler(record, nil)),
	})
	f.checkError(err)
	writer, err := operator.Open(f.directory.Path)
	f.checkError(err)
	f.checkError(keyrelease.ScheduleRelease(writer, 1, time.Time{}))
	mock.SetInterceptor(func(writer http.ResponseWriter, _ *http.Request, _ string, _ func(http.ResponseWriter)) {
		writer.WriteHeader(http.StatusForbidden)
	})
	clock.offset.Store(int64(time.Until(operatortest.DistantTime) - 2*time.Second))
	f.runProcess(process)
	waittest.Until(t, "the server withholds or releases the key", func() bool {
		text, _ := record.text.Load().(string)
		return strings.Contains(text, "a bucket that does not answer") || served.Catalogs.ReleasedKeys().Len() > 0
	})
	mock.SetInterceptor(nil)
	waittest.Until(t, "the server has the hold", func() bool { return served.Catalog().Embargoes[0].Time == 0 })
	if served.Catalogs.ReleasedKeys().Len() > 0 {
		t.Error("the server has released the key")
	}
}
