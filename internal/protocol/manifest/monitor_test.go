package manifest

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestMonitorNamesAChangedFileUntilItIsRestored(t *testing.T) {
	const filmPieceCount = 82
	files := generateFestivalFiles()
	original := files["d.mp4"]
	edited := slices.Clone(original)
	edited[70*testPieceSize] ^= 1
	for name, content := range map[string][]byte{"longer": slices.Concat(original, []byte{1}), "shorter": original[:9], "edited": edited, "removed": nil} {
		t.Run(name, func(t *testing.T) {
			source := buildSource(t, writeFiles(t, files), nil)
			source.header.Published = time.Now().Add(time.Hour)
			monitor, path := NewMonitor(source), filepath.Join(source.Directory(), "d.mp4")
			scanSlowly := func() (err error) {
				for range filmPieceCount {
					err = monitor.ScanFiles(t.Context(), testPieceSize)
				}
				return err
			}
			writeFilm := func(data []byte, unixSeconds int64) {
				requireNoError(t, errors.Join(os.WriteFile(path, data, 0o644), os.Chtimes(path, time.Time{}, time.Unix(unixSeconds, 0))))
			}
			requireNoError(t, scanSlowly())
			writeFilm(content, 1e9)
			if content == nil {
				requireNoError(t, os.Remove(path))
			}
			assertErrorContains(t, scanSlowly(), `["d.mp4"]`)
			writeFilm(original, 1.1e9)
			assertErrorContains(t, monitor.ScanFiles(t.Context(), testPieceSize), `["d.mp4"]`)
			requireNoError(t, scanSlowly())
		})
	}
}

func TestMonitorFindsAnEditFromBeforeItsStart(t *testing.T) {
	source := buildSource(t, writeFiles(t, map[string][]byte{"film": {1, 0}}), nil)
	source.header.Published = time.Now().Add(-time.Hour)
	requireNoError(t, os.WriteFile(filepath.Join(source.Directory(), "film"), []byte{1, 2}, 0o644))
	assertErrorContains(t, NewMonitor(source).ScanFiles(t.Context(), testPieceSize), `["film"]`)
}
