package library

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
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

var yearPattern = regexp.MustCompile(`\b[12]\d{3}\b`)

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
	Title     nfoText   `xml:"title"`
	SortTitle nfoText   `xml:"sorttitle"`
	Year      nfoText   `xml:"year"`
	Premiered nfoText   `xml:"premiered"`
	Tagline   nfoText   `xml:"tagline"`
	Plot      nfoText   `xml:"plot"`
	Outline   nfoText   `xml:"outline"`
	Directors []nfoText `xml:"director"`
	Genres    []nfoText `xml:"genre"`
	Countries []nfoText `xml:"country"`
	AgeRating nfoText   `xml:"mpaa"`
	Runtime   nfoText   `xml:"runtime"`
}

// nfoText is all the text of an element, including that of the HTML which some programs leave in it.
type nfoText string

// UnmarshalXML implements xml.Unmarshaler.
func (t *nfoText) UnmarshalXML(decoder *xml.Decoder, _ xml.StartElement) error {
	var text strings.Builder
	for depth := 1; depth > 0; {
		token, err := decoder.Token()
		switch token := token.(type) {
		case xml.CharData:
			text.Write(token)
		case xml.StartElement:
			if depth++; slices.Contains([]string{"p", "br", "div", "li"}, strings.ToLower(token.Name.Local)) {
				text.WriteString("\n")
			}
		case xml.EndElement:
			depth--
		}
		if err != nil {
			return err
		}
	}
	*t = nfoText(strings.TrimSpace(text.String()))
	return nil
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
	formatLine := func(values ...nfoText) string {
		var lines []string
		for _, value := range values {
			lines = append(lines, strings.Join(strings.Fields(string(value)), " "))
		}
		return truncateText(strings.Join(lines, ", "), maxLineLength)
	}
	return Description{
		Title: formatLine(document.Title), SortTitle: formatLine(document.SortTitle), Tagline: formatLine(document.Tagline),
		Year:      parseLeadingNumber(yearPattern.FindString(string(document.Premiered+" "+document.Year)), " "),
		Synopsis:  truncateText(string(cmp.Or(document.Plot, document.Outline)), maxSynopsisLength),
		Directors: formatLine(document.Directors...), Genres: formatLine(document.Genres...), Countries: formatLine(document.Countries...),
		AgeRating: formatLine(document.AgeRating), RuntimeMinutes: parseLeadingNumber(string(document.Runtime), " min"),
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
