package films

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/language"
)

var (
	videoTypes = map[string]string{
		".mp4": "video/mp4", ".m4v": "video/mp4", ".mov": "video/quicktime", ".mkv": "video/x-matroska", ".webm": "video/webm",
		".avi": "video/x-msvideo", ".mpg": "video/mpeg", ".mpeg": "video/mpeg", ".ts": "video/mp2t", ".m2ts": "video/mp2t",
		".wmv": "video/x-ms-wmv", ".ogv": "video/ogg", ".mxf": "application/mxf",
	}
	imageExtensions    = []string{".jpg", ".jpeg", ".png", ".webp"}
	subtitleExtensions = []string{".srt", ".vtt", ".ass", ".ssa"}

	posterNames            = []string{"poster", "folder", "cover", "default", "movie"}
	genericStems           = []string{"film", "movie", "video", "feature", "main"}
	subtitleDirectoryNames = []string{"subs", "subtitles"}
	extrasDirectoryNames   = []string{
		"behind the scenes", "deleted scenes", "interviews", "scenes", "samples", "shorts", "featurettes", "clips", "other", "extras", "trailers",
	}

	extraSuffixPattern = regexp.MustCompile(`(?:(?:^|[-._ ])(?:trailer|sample)|-(?:scene|clip|interview|behindthescenes|deleted|deletedscene|featurette|short|other|extra))$`)
	providerIDPattern  = regexp.MustCompile(`(?i) *[\[{](?:imdb|tmdb|tvdb)(?:id)?[-=][^\]}]*[\]}]`)
	yearPattern        = regexp.MustCompile(` *\(((?:18|19|20)\d\d)\)`)
	versionPattern     = regexp.MustCompile(`(?i)^(?: - \[?(.+?)\]?|[-_. ]+((?:cd|dvd|part|pt|disc|disk) ?\d+)| *\(\d{4}\)|)$`)
)

// Subtitle is a subtitle file, as its name describes it.
type Subtitle struct {
	File int
	// Language is a BCP 47 tag, or empty if the name has none. Label is the rest of the name, such as "Commentary".
	Language, Label                        string
	IsDefault, IsForced, IsHearingImpaired bool
}

// GetVideoType returns the media type of a video's path, or "" for any other path.
func GetVideoType(filePath string) string { return videoTypes[strings.ToLower(path.Ext(filePath))] }

func getStem(filePath string) string {
	return strings.TrimSuffix(path.Base(filePath), path.Ext(filePath))
}

// cutPrefixFold is strings.CutPrefix for any letter case.
func cutPrefixFold(text, prefix string) (rest string, isFound bool) {
	if len(text) >= len(prefix) && strings.EqualFold(text[:len(prefix)], prefix) {
		return text[len(prefix):], true
	}
	return text, false
}

// cutExtraSuffix returns stem in lower case, without a suffix such as "-trailer".
func cutExtraSuffix(stem string) (filmStem string, isExtra bool) {
	stem = strings.ToLower(stem)
	filmStem = extraSuffixPattern.ReplaceAllString(stem, "")
	return filmStem, filmStem != stem
}

// cutVersion reports whether stem is directoryName, alone or with a year, " - LABEL" or the number of a part.
func cutVersion(stem, directoryName string) (label string, isVersion bool) {
	rest, isFound := cutPrefixFold(stem, directoryName)
	if !isFound { // The year may be in the directory's name only.
		rest, isFound = cutPrefixFold(stem, yearPattern.ReplaceAllString(directoryName, ""))
	}
	if match := versionPattern.FindStringSubmatch(rest); isFound && match != nil {
		return match[1] + match[2], true
	}
	return "", false
}

// parseTitle reads a name such as "Low_Tide (2024) [imdbid-tt0000000]".
func parseTitle(name string) (title string, year int) {
	title = providerIDPattern.ReplaceAllString(strings.ReplaceAll(name, "_", " "), "")
	if match := yearPattern.FindStringSubmatch(title); match != nil {
		year, _ = strconv.Atoi(match[1]) // It has four digits.
		title = strings.Replace(title, match[0], "", 1)
	}
	return cmp.Or(strings.TrimSpace(title), name), year
}

// newSubtitle reads the fields that follow videoStem in stem. The last language counts, and "hi" is Hindi only without another.
func newSubtitle(index int, stem, videoStem string) Subtitle {
	subtitle := Subtitle{File: index}
	rest, _ := cutPrefixFold(stem, videoStem)
	var labels []string
	hasHindiField := false
	for field := range strings.SplitSeq(rest, ".") {
		switch lower := strings.ToLower(field); {
		case lower == "default":
			subtitle.IsDefault = true
		case lower == "forced" || lower == "foreign":
			subtitle.IsForced = true
		case lower == "sdh" || lower == "cc":
			subtitle.IsHearingImpaired = true
		case lower == "hi":
			hasHindiField = true
		case parseLanguage(lower) != "":
			subtitle.Language = parseLanguage(lower)
		case field != "":
			labels = append(labels, field)
		}
	}
	if hasHindiField {
		subtitle.IsHearingImpaired = subtitle.IsHearingImpaired || subtitle.Language != ""
		subtitle.Language = cmp.Or(subtitle.Language, "hi")
	}
	subtitle.Label = strings.Join(labels, " ")
	return subtitle
}

// englishLanguageNames are those that subtitle files commonly have in place of a code.
var englishLanguageNames = map[string]string{
	"arabic": "ar", "bulgarian": "bg", "chinese": "zh", "croatian": "hr", "czech": "cs", "danish": "da", "dutch": "nl", "english": "en",
	"finnish": "fi", "french": "fr", "german": "de", "greek": "el", "hebrew": "he", "hindi": "hi", "hungarian": "hu", "italian": "it",
	"japanese": "ja", "korean": "ko", "norwegian": "no", "persian": "fa", "polish": "pl", "portuguese": "pt", "romanian": "ro", "russian": "ru",
	"spanish": "es", "swedish": "sv", "thai": "th", "turkish": "tr", "ukrainian": "uk", "vietnamese": "vi",
}

// parseLanguage returns the BCP 47 tag for a lower-case field, or "". Most words of three letters, such as "web", are
// the code of some language, so only those count that also have a code of two letters.
func parseLanguage(field string) string {
	tag, err := language.Parse(cmp.Or(englishLanguageNames[field], field))
	if base, _, _ := tag.Raw(); err != nil || len(base.String()) != 2 && !slices.Contains([]string{"fil", "yue"}, base.String()) {
		return ""
	}
	return tag.String()
}
