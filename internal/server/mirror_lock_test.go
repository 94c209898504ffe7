package server

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/publish"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/changelog/bucket/buckettest"
	"pollen/internal/protocol/manifest"
	"pollen/internal/testbed/freeport"
)

func TestOriginThatStartsDuringAPublicationIsReadyOnlyWithAWholeCopy(t *testing.T) {
	for _, isWhole := range []bool{true, false} {
		f, mock := &fixture{T: t}, buckettest.StartMock(t, map[string]string{"Moth": "first", "Tide": "second"})
		addresses, err := freeport.FindLoopbackAddresses(2)
		f.checkError(err)
		f.directory, err = operator.Init(t.TempDir(), operator.InitOptions{Budget: "20MB/s", Coordinators: addresses[:1], Origins: addresses[1:]})
		f.checkError(err)
		source, err := publish.DefaultPack(t.Context(), f.directory, mock.URL, manifest.BuildOptions{})
		f.checkError(err)
		if !isWhole {
			f.checkError(os.Remove(filepath.Join(source.Directory(), "Tide")))
		}
		storage, err := f.directory.OpenSourceBucket(mock.URL)
		f.checkError(err)
		locked, err := f.directory.OpenMirror(t.Context(), storage) // as a publication holds it
		f.checkError(err)
		process, stop := f.startOrigin(f.directory.Path, OriginConfig{})
		waittest.Until(t, "the readiness follows the copy", func() bool {
			return process.Status().Origin.Rate > 0 && (process.CheckReady() == nil) == isWhole && (process.getMirrorError() == nil) == isWhole
		})
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		if err := process.copySources(canceled, f.directory.Catalog(), false); err == nil || (process.CheckReady() == nil) != isWhole {
			t.Errorf("isWhole %t: actual error %v and readiness %v, expected a wait for the lock", isWhole, err, process.CheckReady())
		}
		f.checkError(locked.Close())
		waittest.Until(t, "the origin is ready", func() bool { return process.CheckReady() == nil })
		stop()
	}
}
