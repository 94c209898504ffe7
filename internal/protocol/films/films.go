// Package films finds the films of a pack, and the files that belong to each, by the names
// that Kodi and Jellyfin document. It reads no file. Names match in any letter case and Unicode form.
package films

import (
	"path"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// NoFile is the index of a file that the pack lacks.
const NoFile = -1

// maxVersionCount keeps the number of tracks linear in that of the files.
const maxVersionCount = 16

// Film is one video and its sidecar files. Each index refers to the paths given to FindFilms.
type Film struct {
	Video int
	// Title and Year come from the names. Year is zero if they have none.
	Title string
	Year  int
	// Version tells apart the videos of one film's directory, such as "Director's Cut".
	Version     string
	Poster, NFO int
	Subtitles   []Subtitle
	// Extras are trailers, interviews and the like. They have no extras of their own.
	Extras []Film
}

// directory indexes the files directly in one directory by their lower-case names.
type directory struct {
	path      string
	files     map[string]int
	videos    []int
	subtitles []int
	films     []Film
	// isFilmDirectory means that the names declare the directory to hold one film, in one or more versions.
	isFilmDirectory bool
}

// FindFilms returns the films among paths, which are relative to the root of one pack. It takes linear time.
func FindFilms(paths []string) (all []Film) {
	paths = slices.Clone(paths)
	for index, filePath := range paths {
		paths[index] = norm.NFC.String(filePath)
	}
	directories, byPath := indexDirectories(paths)
	for _, current := range directories {
		current.findFilms(paths)
	}
	for _, current := range directories {
		parent, name := byPath[path.Dir(current.path)], strings.ToLower(path.Base(current.path))
		switch {
		case parent == nil || !parent.isFilmDirectory:
		case slices.Contains(extrasDirectoryNames, name):
			for _, extra := range current.films {
				extras := append([]Film{extra}, extra.Extras...)
				extras[0].Extras = nil
				parent.films[0].Extras = append(parent.films[0].Extras, extras...)
			}
			current.films, current.isFilmDirectory = nil, false
		case slices.Contains(subtitleDirectoryNames, name) && len(current.films) == 0:
			parent.addSubtitles(paths, current.subtitles)
		}
	}
	for _, current := range directories {
		all = append(all, current.films...)
	}
	return all
}

// indexDirectories returns the directories that have files, each before those below it.
func indexDirectories(paths []string) (directories []*directory, byPath map[string]*directory) {
	byPath = map[string]*directory{}
	for index, filePath := range paths {
		directoryPath, name := path.Dir(filePath), strings.ToLower(path.Base(filePath))
		if strings.HasPrefix(name, ".") { // macOS writes "._NAME" beside each file on some volumes.
			continue
		}
		current := byPath[directoryPath]
		if current == nil {
			current = &directory{path: directoryPath, files: map[string]int{}}
			directories, byPath[directoryPath] = append(directories, current), current
		}
		current.files[name] = index
		if extension := path.Ext(name); videoTypes[extension] != "" {
			current.videos = append(current.videos, index)
		} else if slices.Contains(subtitleExtensions, extension) {
			current.subtitles = append(current.subtitles, index)
		}
	}
	slices.SortFunc(directories, func(a, b *directory) int { return strings.Compare(a.path, b.path) })
	return directories, byPath
}

func (d *directory) findFilms(paths []string) {
	var videos, extras []Film
	for _, index := range d.videos {
		videos = append(videos, d.newFilm(index, getStem(paths[index])))
	}
	byStem := indexByStem(paths, videos)
	unclaimed := claimSubtitles(paths, byStem, d.subtitles)
	isNamedAfterFilm := slices.ContainsFunc(videos, func(video Film) bool {
		stem := getStem(paths[video.Video])
		_, isVersion := cutVersion(stem, path.Base(d.path))
		return isVersion || slices.Contains(genericStems, strings.ToLower(stem))
	})
	for _, video := range videos {
		stem := getStem(paths[video.Video])
		filmStem, hasSuffix := cutExtraSuffix(stem)
		label, isVersion := cutVersion(stem, path.Base(d.path))
		// "The Last Sample" is a title, unless the other names say that it belongs to a film.
		isDeclared := hasSuffix && (filmStem == "" || strings.ToLower(stem)[len(filmStem)] == '-' || byStem[filmStem] != nil || isNamedAfterFilm)
		if isDeclared && (!isVersion || label != "") {
			extras = append(extras, video)
		} else {
			d.films = append(d.films, video)
		}
	}
	if d.applyDirectoryNames(paths); len(d.films) == 1 || d.isFilmDirectory {
		d.addSubtitles(paths, unclaimed)
	}
	d.addExtras(paths, extras)
}

// indexByStem returns the videos by the lower-case stems of their names. One film can be in several containers.
func indexByStem(paths []string, videos []Film) map[string][]*Film {
	byStem := map[string][]*Film{}
	for position := range videos {
		stem := strings.ToLower(getStem(paths[videos[position].Video]))
		byStem[stem] = append(byStem[stem], &videos[position])
	}
	return byStem
}

// claimSubtitles gives each of subtitles to the videos that it is named after, and returns the others.
func claimSubtitles(paths []string, byStem map[string][]*Film, subtitles []int) (unclaimed []int) {
	return slices.DeleteFunc(slices.Clone(subtitles), func(index int) bool {
		stem := getStem(paths[index])
		named := findByPrefix(byStem, strings.ToLower(stem))
		for _, film := range named {
			film.Subtitles = append(film.Subtitles, newSubtitle(index, stem, getStem(paths[film.Video])))
		}
		return named != nil
	})
}

// addSubtitles gives subtitles to the directory's film. One that is named after no version belongs to the first maxVersionCount.
func (d *directory) addSubtitles(paths []string, subtitles []int) {
	for _, index := range claimSubtitles(paths, indexByStem(paths, d.films), subtitles) {
		for position := range min(len(d.films), maxVersionCount) {
			film := &d.films[position]
			film.Subtitles = append(film.Subtitles, newSubtitle(index, getStem(paths[index]), path.Base(d.path)+"."))
		}
	}
}

func (d *directory) newFilm(index int, stem string) Film {
	name := strings.ToLower(stem)
	film := Film{Video: index, Poster: d.findImage(name+"-poster", name, name+"-cover", name+"-thumb"), NFO: d.findFile(name + ".nfo")}
	film.Title, film.Year = parseTitle(stem)
	return film
}

// applyDirectoryNames gives the directory's title, poster and movie.nfo to its only film, or to the versions of it.
func (d *directory) applyDirectoryNames(paths []string) {
	name := path.Base(d.path)
	isOtherFilm := func(film Film) bool {
		_, isVersion := cutVersion(getStem(paths[film.Video]), name)
		return !isVersion
	}
	hasOnlyVersions := !slices.ContainsFunc(d.films, isOtherFilm)
	if len(d.films) == 0 || len(d.films) > 1 && !hasOnlyVersions {
		return
	}
	poster, nfo := d.findImage(posterNames...), d.findFile("movie.nfo")
	title, year := parseTitle(name)
	hasGenericName := slices.Contains(genericStems, strings.ToLower(getStem(paths[d.films[0].Video])))
	// "Shorts/Low Tide.mp4" declares nothing, so its title is not "Shorts".
	d.isFilmDirectory = d.path != "." && slices.Contains([]bool{hasOnlyVersions, hasGenericName, year != 0, poster != NoFile, nfo != NoFile}, true)
	for index := range d.films {
		film := &d.films[index]
		if d.isFilmDirectory {
			film.Title, film.Year = title, max(year, film.Year)
			film.Version, _ = cutVersion(getStem(paths[film.Video]), name)
		}
		if film.Poster == NoFile {
			film.Poster = poster
		}
		if film.NFO == NoFile {
			film.NFO = nfo
		}
	}
}

// addExtras gives each of extras to the film that it is named after, or to that of the directory. Any other is a film itself.
func (d *directory) addExtras(paths []string, extras []Film) {
	positions := map[string]int{}
	for position, film := range d.films {
		positions[strings.ToLower(getStem(paths[film.Video]))] = position
	}
	for _, extra := range extras {
		filmStem, _ := cutExtraSuffix(getStem(paths[extra.Video]))
		if position, isNamed := positions[filmStem]; isNamed || d.isFilmDirectory {
			d.films[position].Extras = append(d.films[position].Extras, extra)
		} else {
			d.films = append(d.films, extra)
		}
	}
}

func (d *directory) findFile(name string) int {
	if index, exists := d.files[name]; exists {
		return index
	}
	return NoFile
}

func (d *directory) findImage(stems ...string) int {
	for _, stem := range stems {
		for _, extension := range imageExtensions {
			if index := d.findFile(stem + extension); index != NoFile {
				return index
			}
		}
	}
	return NoFile
}

// findByPrefix returns the videos whose stem is the longest prefix of stem that ends at a full stop, or nil.
func findByPrefix(byStem map[string][]*Film, stem string) []*Film {
	for end := len(stem); end > 0; end = strings.LastIndex(stem[:end], ".") {
		if named := byStem[stem[:end]]; named != nil {
			return named
		}
	}
	return nil
}
