package server

import (
	"fmt"
	"log/slog"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/testbed/freeport"
	"pollen/internal/testbed/longtest"
)

func TestPollingServerFollowsABucketThatWasRewritten(t *testing.T) {
	longtest.Require(t)
	f, mock := &fixture{T: t}, buckettest.StartMock(t, map[string]string{})
	addresses, err := freeport.FindLoopbackAddresses(2)
	f.checkError(err)
	f.directory, err = operator.Init(t.TempDir(), operator.InitOptions{Budget: "20MB/s", Coordinators: addresses[:1], Origins: addresses[1:]})
	f.checkError(err)
	f.checkError(f.directory.MoveLogToBucket(t.Context(), bucket.Config{URL: mock.URL}))
	openWriter := func() *operator.Directory {
		directory, err := operator.Open(f.directory.Path)
		f.checkError(err)
		return directory
	}
	const lostCount = 4
	for range lostCount {
		_, err := roster.AddMembers(openWriter(), 1)
		f.checkError(err)
	}
	served, err := operator.OpenWithoutBucket(f.directory.Path)
	f.checkError(err)
	process, err := Open(t.Context(), Config{Directory: served, StateDirectory: t.TempDir(), Coordinator: &CoordinatorConfig{}, Logger: slog.New(slog.DiscardHandler)})
	f.checkError(err)
	for index := range lostCount {
		mock.PutObject(fmt.Sprintf("entries/000000/%04d", index+1), "")
	}
	writer := openWriter()
	operatortest.RecoverWithLog(t, writer, writer)
	f.runProcess(process)
	waittest.Until(t, "the server has the recovery", func() bool { return served.Log.Highest().Includes(writer.Log.Highest()) })
}
