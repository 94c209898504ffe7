package library

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/asticode/go-astisub"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/language"
	"golang.org/x/text/transform"
)

const maxSubtitlesSize = 4 << 20

// decodeText returns data as UTF-8. Without a byte-order mark, other data has the legacy encoding that
// the HTML standard assigns to languageTag, which may be empty.
func decodeText(data []byte, languageTag string) []byte {
	encoding := unicode.UTF8
	if !utf8.Valid(data) {
		encoding, _ = htmlindex.Get(htmlindex.LanguageDefault(language.Make(languageTag))) // It knows its own names.
	}
	text, _, _ := transform.Bytes(unicode.BOMOverride(encoding.NewDecoder()), data) // Decoders replace invalid bytes.
	return text
}

// removeInnerEmptyLines keeps only the empty lines before a cue's times. astisub drops the text after any other.
func removeInnerEmptyLines(text string) string {
	var kept strings.Builder
	followsEmptyLine := false
	for line := range strings.Lines(text) {
		if followsEmptyLine && strings.Contains(line, "-->") {
			kept.WriteString("\n")
		}
		if followsEmptyLine = strings.TrimSpace(line) == ""; !followsEmptyLine {
			kept.WriteString(line)
		}
	}
	return kept.String()
}

// convertSubtitles returns the subtitles of filePath in the format of outputExtension, ".vtt" or ".srt".
func convertSubtitles(filePath string, data []byte, languageTag, outputExtension string) (converted []byte, err error) {
	defer func() { // astisub indexes the fields of some malformed lines without a check.
		if recover() != nil {
			converted, err = nil, errors.New("it has a malformed line")
		}
	}()
	// A file that was converted twice ends its lines with CR CR LF.
	text := strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n").Replace(string(decodeText(data, languageTag)))
	var subtitles *astisub.Subtitles
	switch extension := strings.ToLower(path.Ext(filePath)); extension {
	case ".srt":
		subtitles, err = astisub.ReadFromSRT(strings.NewReader(removeInnerEmptyLines(text)))
	case ".vtt":
		subtitles, err = astisub.ReadFromWebVTT(strings.NewReader(text))
	default:
		subtitles, err = astisub.ReadFromSSAWithOptions(strings.NewReader(text), astisub.SSAOptions{})
	}
	if err != nil {
		return nil, fmt.Errorf("%.200s", strings.TrimPrefix(err.Error(), "astisub: "))
	}
	if len(subtitles.Items) == 0 {
		return nil, errors.New("it has no subtitle with a time")
	}
	for _, item := range subtitles.Items { // An empty line would end the cue.
		item.Lines = slices.DeleteFunc(item.Lines, func(line astisub.Line) bool { return strings.TrimSpace(line.String()) == "" })
	}
	var output bytes.Buffer
	if outputExtension == ".srt" {
		err = subtitles.WriteToSRT(&output)
	} else {
		err = subtitles.WriteToWebVTT(&output)
	}
	return output.Bytes(), err
}
