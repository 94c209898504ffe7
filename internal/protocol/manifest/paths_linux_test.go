package manifest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCorrectionKeepsALongPathThatIsPublished(t *testing.T) {
	directory := t.TempDir()
	parent := filepath.Join(directory, strings.Repeat(strings.Repeat("d", 222)+"/", 4))
	requireNoError(t, os.MkdirAll(parent, 0o755))
	requireNoError(t, os.WriteFile(filepath.Join(parent, "film"), []byte("film"), 0o644))
	previous, err := Build(t.Context(), directory, BuildOptions{})
	requireNoError(t, err)
	for _, options := range []BuildOptions{{Previous: previous}, {PreviousHeader: new(previous.Header())}} {
		options.PackName = "over the limit"
		_, err = Build(t.Context(), directory, options)
		requireNoError(t, err)
	}
}
