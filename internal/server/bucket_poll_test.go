package server

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/protocol/manifest"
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

func TestOriginKeepsTheFilesOfAVersionThatOnlyTheBucketHasYet(t *testing.T) {
	f, mock := &fixture{T: t}, buckettest.StartMock(t, map[string]string{"films/Moth": "first"})
	addresses, err := freeport.FindLoopbackAddresses(2)
	f.checkError(err)
	f.directory, err = operator.Init(t.TempDir(), operator.InitOptions{Budget: "20MB/s", Coordinators: addresses[:1], Origins: addresses[1:]})
	f.checkError(err)
	f.checkError(f.directory.MoveLogToBucket(t.Context(), bucket.Config{URL: mock.URL + "/log"}))
	publishFiles := func() *manifest.Source {
		directory, err := operator.Open(f.directory.Path)
		f.checkError(err)
		source, err := publish.DefaultPack(t.Context(), directory, mock.URL+"/films", manifest.BuildOptions{})
		f.checkError(err)
		return source
	}
	publishFiles()
	served, err := operator.OpenWithoutBucket(f.directory.Path)
	f.checkError(err)
	process, err := Open(t.Context(), Config{Directory: served, Origin: &OriginConfig{}, Logger: slog.New(slog.DiscardHandler)})
	f.checkError(err)
	f.runProcess(process)
	waittest.Until(t, "the origin is ready", func() bool { return process.Status().Origin.Rate > 0 && process.CheckReady() == nil })
	former := served.Catalog()
	mock.PutObject("films/Tide", "added")
	path := filepath.Join(publishFiles().Directory(), "Tide")
	f.checkError(process.copySources(t.Context(), former, false))
	waittest.Until(t, "the copy has the added file", func() bool { _, err := os.Stat(path); return err == nil })
	if downloads := slices.DeleteFunc(mock.TakeReadKeys(), func(key string) bool { return key != "films/Tide" }); len(downloads) != 1 {
		t.Errorf("the added file was downloaded %d times, expected only by the command", len(downloads))
	}
}
