// Package films finds the films of a pack, and the files that belong to each, by the names
// that Kodi and Jellyfin document. It reads no file. Names match in any letter case.
package films

import (
	"path"
	"slices"
	"strings"
)

// NoFile is the index of a file that the pack lacks.
const NoFile = -1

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
			for _, index := range current.subtitles {
				parent.films[0].Subtitles = append(parent.films[0].Subtitles, newSubtitle(index, getStem(paths[index]), getStem(paths[parent.films[0].Video])))
			}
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
	videos, byStem := make([]Film, len(d.videos)), map[string]*Film{}
	for position, index := range d.videos {
		stem := getStem(paths[index])
		videos[position] = d.newFilm(index, stem)
		byStem[strings.ToLower(stem)] = &videos[position]
	}
	unclaimed := slices.DeleteFunc(slices.Clone(d.subtitles), func(index int) bool {
		stem := getStem(paths[index])
		film := findByPrefix(byStem, strings.ToLower(stem))
		if film != nil {
			film.Subtitles = append(film.Subtitles, newSubtitle(index, stem, getStem(paths[film.Video])))
		}
		return film != nil
	})
	var extras []Film
	for _, video := range videos {
		if _, isExtra := cutExtraSuffix(getStem(paths[video.Video])); isExtra {
			extras = append(extras, video)
		} else {
			d.films = append(d.films, video)
		}
	}
	d.applyDirectoryNames(paths)
	if len(d.films) == 1 {
		for _, index := range unclaimed {
			d.films[0].Subtitles = append(d.films[0].Subtitles, newSubtitle(index, getStem(paths[index]), ""))
		}
	}
	d.addExtras(paths, extras)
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

// findByPrefix returns the film whose stem is the longest prefix of stem that ends at a full stop, or nil.
func findByPrefix(byStem map[string]*Film, stem string) *Film {
	for end := len(stem); end > 0; end = strings.LastIndex(stem[:end], ".") {
		if film := byStem[stem[:end]]; film != nil {
			return film
		}
	}
	return nil
}
