package manifest

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestBuildNamesAFileThatIsBeingWritten(t *testing.T) {
	for name, write := range map[string]func(path string) error{
		"grows": func(path string) error { return os.WriteFile(path, []byte{1, 0, 0}, 0o644) },
		"preallocated": func(path string) error { // The timestamp must differ at any clock resolution.
			return errors.Join(os.WriteFile(path, []byte{1, 2}, 0o644), os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
		},
		"removed":   os.Remove,
		"next file": func(path string) error { return os.WriteFile(path+".srt", nil, 0o644) },
	} {
		for phase, buildOptions := range map[string]func(write func()) BuildOptions{
			"settling": func(write func()) BuildOptions {
				time.AfterFunc(time.Second, write)
				return BuildOptions{SettleTime: 2 * time.Second}
			},
			"hashing": func(write func()) BuildOptions {
				write = sync.OnceFunc(write)
				return BuildOptions{OnProgress: func(int, int64) { write() }}
			},
			"review": func(write func()) BuildOptions {
				return BuildOptions{Review: func(*Report) error { write(); return nil }}
			},
		} {
			t.Run(name+"/"+phase, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					directory := writeFiles(t, map[string][]byte{"a": {1}, "film": {1, 0}})
					var writeErr error
					_, err := Build(t.Context(), directory, buildOptions(func() { writeErr = write(filepath.Join(directory, "film")) }))
					synctest.Wait()
					requireNoError(t, writeErr)
					assertErrorContains(t, err, `["film`, "changed")
				})
			})
		}
	}
}
