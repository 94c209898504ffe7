package library

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/charset"
)

const (
	maxNFOSize = 1 << 20
	// The page and televisions get at most these numbers of characters.
	maxLineLength, maxSynopsisLength = 200, 4000
)

// Description is what an .nfo file says about a film. Every field may be empty.
type Description struct {
	Title          string `json:"title"`
	SortTitle      string `json:"-"`
	Year           int    `json:"year,omitempty"`
	Tagline        string `json:"tagline,omitempty"`
	Synopsis       string `json:"synopsis,omitempty"`
	Directors      string `json:"directors,omitempty"`
	Genres         string `json:"genres,omitempty"`
	Countries      string `json:"countries,omitempty"`
	AgeRating      string `json:"age_rating,omitempty"`
	RuntimeMinutes int    `json:"runtime_minutes,omitempty"`
}

// nfoDocument has the elements that Kodi documents for a film, an episode and a music video.
type nfoDocument struct {
	Title     string   `xml:"title"`
	SortTitle string   `xml:"sorttitle"`
	Year      string   `xml:"year"`
	Premiered string   `xml:"premiered"`
	Tagline   string   `xml:"tagline"`
	Plot      string   `xml:"plot"`
	Outline   string   `xml:"outline"`
	Directors []string `xml:"director"`
	Genres    []string `xml:"genre"`
	Countries []string `xml:"country"`
	AgeRating string   `xml:"mpaa"`
	Runtime   string   `xml:"runtime"`
}

// parseNFO reads the first XML element of data. Kodi allows a URL after it. A bare "&" and HTML's entities are accepted.
func parseNFO(data []byte) (Description, error) {
	decoder := xml.NewDecoder(bytes.NewReader(data))
	decoder.CharsetReader = charset.NewReaderLabel
	if !declaresEncoding(data) {
		decoder = xml.NewDecoder(bytes.NewReader(decodeText(data, "")))
		decoder.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil }
	}
	decoder.Strict, decoder.Entity = false, xml.HTMLEntity
	var document nfoDocument
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return Description{}, errors.New("it has no XML element such as <movie>")
	} else if err != nil {
		return Description{}, fmt.Errorf("it is not valid XML: %.200s", err.Error())
	}
	formatLine := func(values ...string) string {
		return truncateText(strings.Join(strings.Fields(strings.Join(values, ", ")), " "), maxLineLength)
	}
	return Description{
		Title: formatLine(document.Title), SortTitle: formatLine(document.SortTitle), Tagline: formatLine(document.Tagline),
		Year:      cmp.Or(parseLeadingNumber(document.Premiered, "-"), parseLeadingNumber(document.Year, "-")),
		Synopsis:  truncateText(cmp.Or(strings.TrimSpace(document.Plot), strings.TrimSpace(document.Outline)), maxSynopsisLength),
		Directors: formatLine(document.Directors...), Genres: formatLine(document.Genres...), Countries: formatLine(document.Countries...),
		AgeRating: formatLine(document.AgeRating), RuntimeMinutes: parseLeadingNumber(document.Runtime, " min"),
	}, nil
}

// declaresEncoding reports whether data is in a legacy encoding that its XML declaration names.
func declaresEncoding(data []byte) bool {
	declaration, _, _ := bytes.Cut(bytes.ToLower(data[:min(len(data), 100)]), []byte("?>"))
	isLegacy := bytes.Contains(declaration, []byte("encoding")) && !bytes.Contains(declaration, []byte("utf-"))
	return isLegacy && bytes.HasPrefix(declaration, []byte("<?xml")) && !utf8.Valid(data)
}

// parseLeadingNumber returns the number before separator, or zero.
func parseLeadingNumber(text, separator string) int {
	digits, _, _ := strings.Cut(strings.TrimSpace(text), separator)
	number, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return 0
	}
	return int(number)
}

func truncateText(text string, maxLength int) string {
	if utf8.RuneCountInString(text) <= maxLength {
		return text
	}
	return string([]rune(text)[:maxLength-1]) + "…"
}
