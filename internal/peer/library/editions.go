package library

import (
	"slices"

	"pollen/internal/peer/store/inventory"
)

// mergeEdition returns fullFilms, of which each that is not ready plays its counterpart in smallFilms. It
// adds those of smallFilms whose original is unknown. inventory.LinkOriginals must have been called.
func mergeEdition(fullName string, fullFilms, smallFilms []*Film) []*Film {
	byPath := map[string]*Film{}
	for _, film := range fullFilms {
		for _, video := range append([]*Film{film}, film.Extras...) {
			byPath[video.Video.Path] = video
		}
	}
	for _, film := range smallFilms {
		if byPath[film.Video.Original] == nil {
			for _, video := range append([]*Film{film}, film.Extras...) {
				video.Pack = fullName
			}
			fullFilms = append(fullFilms, film)
			continue
		}
		for _, video := range append([]*Film{film}, film.Extras...) {
			if full := byPath[video.Video.Original]; full != nil {
				full.addCounterpart(video)
			}
		}
	}
	return fullFilms
}

// addCounterpart keeps the ID, so that a remembered position applies to both editions.
func (f *Film) addCounterpart(small *Film) {
	unusedVideo, unusedSubtitles := small.Video, small.Subtitles
	if !f.Video.IsReady && (small.Video.IsReady || !small.Video.Preference.IsSkipped()) {
		f.Video, unusedVideo = small.Video, f.Video
		if len(small.Subtitles) > 0 {
			f.Subtitles, unusedSubtitles = small.Subtitles, f.Subtitles
		}
	}
	f.counterpartFiles = append(f.counterpartFiles, unusedVideo)
	for _, subtitle := range unusedSubtitles {
		f.counterpartFiles = append(f.counterpartFiles, subtitle.File)
	}
	f.Poster, f.NFO = preferReady(f.Poster, small.Poster), preferReady(f.NFO, small.NFO)
}

func preferReady(full, small *inventory.FileProgress) *inventory.FileProgress {
	if small != nil && (full == nil || !full.IsReady && small.IsReady) {
		return small
	}
	return full
}

// omitUnfetchedFiles leaves the ready files of an edition that the member no longer downloads.
func omitUnfetchedFiles(files []inventory.FileProgress) []inventory.FileProgress {
	return slices.DeleteFunc(files, func(file inventory.FileProgress) bool { return !file.IsReady })
}
