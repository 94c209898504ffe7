package edition

import (
	"strings"
	"testing"
)

func TestFindOriginal(t *testing.T) {
	t.Parallel()
	paths := []string{"Low Tide.mkv", "Low Tide.srt", "Shorts/Moth.MOV", "Twin.mkv", "Twin.mp4", "Poster.tif", "Score.flac", "Only.srt", "README"}
	originals := NewOriginals(paths)
	for editionPath, expected := range map[string]string{
		"Low Tide.mkv": "Low Tide.mkv", "low tide.MP4": "Low Tide.mkv", "Low Tide.srt": "Low Tide.srt", "Shorts/Moth.webm": "Shorts/Moth.MOV",
		"Twin.mkv.mp4": "Twin.mkv", "Twin.mp4.mp4": "Twin.mp4", "Poster.tif.jpg": "Poster.tif", "Score.opus": "Score.flac", "README": "README",
	} {
		if index, err := originals.FindOriginal(editionPath); err != nil || paths[index] != expected {
			t.Errorf("original of %q: actual %q and error %v, expected %q", editionPath, paths[index], err, expected)
		}
	}
	for editionPath, expected := range map[string]string{
		"Twin.mp4": `name it "Twin.mkv.mp4" or "Twin.mp4.mp4"`, "Moth.mp4": "stands for no file", "Only.mp4": "stands for no file",
		"Score.mp4": "stands for no file", "Low Tide 720p.mp4": "stands for no file", "Poster.jpg": "stands for no file",
	} {
		if _, err := originals.FindOriginal(editionPath); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q: actual %v, expected %q", editionPath, err, expected)
		}
	}
}
