//go:build unix

package hls

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestSymbolicLinkMustStayInThePlaylistsDirectory(t *testing.T) {
	for _, isInside := range []bool{true, false} {
		runEncoder(t, func(e *testEncoder) {
			target, expected := filepath.Join(e.directory, "notes"), error(nil)
			if !isInside {
				target, expected = filepath.Join(e.TempDir(), "notes"), ErrUnsupported
			}
			if err := errors.Join(os.WriteFile(target, []byte("text"), 0o600), os.Symlink(target, filepath.Join(e.directory, "0.ts"))); err != nil {
				e.Fatal(err)
			}
			e.writeFile("live.m3u8", playlistHeader+"#EXTINF:4,\n0.ts\n")
			if _, _, err := e.readSegment(); !errors.Is(err, expected) {
				e.Errorf("link to %s: error %v, expected %v", target, err, expected)
			}
		})
	}
}
