package demo

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
)

// WriteSample fills directory with about totalSize random bytes, laid out like
// a festival's pack: a few large films, each with small subtitles and stills.
func WriteSample(directory string, totalSize int) error {
	for index, title := range []string{"Low Tide", "La Dernière Traversée", "港の灯", "Night Ferry"} {
		filmSize := totalSize * (index + 1) / 10
		sizes := map[string]int{"film.mp4": filmSize * 9 / 10, "en.srt": filmSize / 900, "fr.srt": filmSize / 800}
		for still := 1; still <= 12; still++ {
			sizes[fmt.Sprintf("stills/%02d.jpg", still)] = filmSize * still / 800
		}
		for name, size := range sizes {
			if err := writeRandomFile(filepath.Join(directory, title, name), size); err != nil {
				return fmt.Errorf("write sample file: %w", err)
			}
		}
	}
	return nil
}

func writeRandomFile(path string, size int) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	data := make([]byte, size)
	rand.Read(data)
	return os.WriteFile(path, data, 0o644)
}
