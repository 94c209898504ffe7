package films

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

func describeFilm(paths []string, film Film) string {
	text := fmt.Sprintf("%s|%d|%s", film.Title, film.Year, film.Version)
	for _, index := range []int{film.Poster, film.NFO} {
		if index != NoFile {
			text += " " + paths[index]
		}
	}
	for _, subtitle := range film.Subtitles {
		text += fmt.Sprintf(" [%s%s]", subtitle.Language, subtitle.Label)
	}
	for _, extra := range film.Extras {
		text += " +" + extra.Title
	}
	return text
}

func TestFindFilms(t *testing.T) {
	for _, test := range []struct{ name, paths, expected string }{
		{"no video", "notes.pdf;poster.jpg", ""},
		{"own directory", "Low Tide (2024)/LT_v3.mkv;Low Tide (2024)/Poster.JPG;Low Tide (2024)/movie.nfo;Low Tide (2024)/LT_v3.eng.srt",
			"Low Tide|2024| Low Tide (2024)/Poster.JPG Low Tide (2024)/movie.nfo [en]"},
		{"shared directory", "a-poster.png;a.b.fr.srt;a.b.mp4;a.de.srt;a.mp4;a.nfo;poster.jpg;other.srt", "a.b|0| [fr];a|0| a-poster.png a.nfo [de]"},
		{"directory of a programme", "Shorts/Low_Tide.mp4", "Low Tide|0|"},
		{"generic names", "Low Tide/film.mp4;Low Tide/en.srt;Low Tide/Subs/French.srt", "Low Tide|0| [en] [fr]"},
		{"only film of the root", "Low Tide.mp4;poster.jpg;Shorts/a.mp4;Shorts/b.mp4", "Low Tide|0| poster.jpg;a|0|;b|0|"},
		{"versions", "A (2001)/A (2001) - [4K].mp4;A (2001)/A (2001) - Cut.mp4;A (2001)/folder.jpg", "A|2001|4K A (2001)/folder.jpg;A|2001|Cut A (2001)/folder.jpg"},
		{"parts", "A (2001)/A-cd1.avi;A (2001)/A-cd2.avi", "A|2001|cd1;A|2001|cd2"},
		{"sequel", "A/A.mp4;A/A Returns.mp4", "A|0|;A Returns|0|"},
		{"extras", "A/A.mp4;A/trailer.mp4;A/Interviews/Director.mp4;B-trailer.mp4;B.mp4;C-short.mp4", "B|0| +B-trailer;C-short|0|;A|0| +trailer +Director"},
		{"provider", "1917 (2019) [imdbid-tt1].mp4;(2020).mp4", "1917|2019|;(2020)|2020|"},
		{"Unicode forms", "E\u0301te\u0301.mp4;Été.nfo;Été.fr.srt;B.mp4", "Été|0| Été.nfo [fr];B|0|"},
		{"two containers", "A.mkv;A.mp4;A.en.srt", "A|0| [en];A|0| [en]"},
		{"tracks of versions", "A/A - HD.mp4;A/A - SD.mp4;A/A.en.srt;A/A - SD.de.srt;A/Subs/French.srt", "A|0|HD [en] [fr];A|0|SD [de] [en] [fr]"},
		{"title like an extra", "The Trailer (2020)/The Trailer.mp4;The Trailer (2020)/poster.jpg", "The Trailer|2020| The Trailer (2020)/poster.jpg"},
		{"title like an extra beside a film", "Jury (2027)/Salt.mp4;Jury (2027)/The Last Sample.mp4", "Salt|0|;The Last Sample|0|"},
		{"extra after a space", "A/A.mp4;A/Official Trailer.mp4;B sample.mp4;B.mp4", "B|0| +B sample;A|0| +Official Trailer"},
		{"resource fork", "._A.mp4;A.MP4", "A|0|"},
	} {
		paths := strings.Split(test.paths, ";")
		var actual []string
		for _, film := range FindFilms(paths) {
			actual = append(actual, describeFilm(paths, film))
		}
		if difference := cmp.Diff(test.expected, strings.Join(actual, ";")); difference != "" {
			t.Errorf("%s (-expected +actual):\n%s", test.name, difference)
		}
	}
}

func TestSubtitleNames(t *testing.T) {
	for stem, expected := range map[string]Subtitle{
		"A":                   {},
		"a.PT-br.forced":      {Language: "pt-BR", IsForced: true},
		"A.ger.default":       {Language: "de", IsDefault: true},
		"A.hi":                {Language: "hi"},
		"A.en.hi":             {Language: "en", IsHearingImpaired: true},
		"A.Commentary.en.sdh": {Language: "en", Label: "Commentary", IsHearingImpaired: true},
		"A.web":               {Label: "web"},
	} {
		if actual := newSubtitle(0, stem, "A"); actual != expected {
			t.Errorf("%q: actual %+v, expected %+v", stem, actual, expected)
		}
	}
}

func TestEveryVideoIsListedOnce(t *testing.T) {
	directories := rapid.SliceOfN(rapid.SampledFrom([]string{"A/", "A (2001)/", "extras/", "Subs/", "İ/", "!/"}), 0, 3)
	names := rapid.SampledFrom([]string{"A.mp4", "A - B.mkv", "A-trailer.mp4", "trailer.mp4", "film.mp4", "İ.mp4", "poster.jpg", "A.en.srt", "movie.nfo"})
	newPath := rapid.Custom(func(t *rapid.T) string {
		return strings.Join(directories.Draw(t, "directories"), "") + names.Draw(t, "name")
	})
	rapid.Check(t, func(t *rapid.T) {
		paths, counts := rapid.SliceOfDistinct(newPath, rapid.ID).Draw(t, "paths"), map[int]int{}
		for _, film := range FindFilms(paths) {
			for _, video := range append(film.Extras, film) {
				counts[video.Video]++
			}
		}
		for index, filePath := range paths {
			if isVideo := GetVideoType(filePath) != ""; isVideo != (counts[index] == 1) {
				t.Fatalf("%q is listed %d times", filePath, counts[index])
			}
		}
	})
}
