package library

import (
	"cmp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/language"
	"golang.org/x/text/transform"
)

// windowsCodePages has the languages for which the default of the HTML standard is not the code page of Windows.
var windowsCodePages = map[string]string{
	"bs": "windows-1250", "hu": "windows-1250", "pl": "windows-1250", "ro": "windows-1250", "sl": "windows-1250", "sq": "windows-1250", "el": "windows-1253",
}

// decodeText returns data as UTF-8. Without a byte-order mark, data that is not mostly
// UTF-8 has the Windows code page of languageTag, which may be empty.
func decodeText(data []byte, languageTag string) []byte {
	encoding := unicode.UTF8
	if !isMostlyUTF8(data) {
		base, _, _ := language.Make(languageTag).Raw()
		encoding, _ = htmlindex.Get(cmp.Or(windowsCodePages[base.String()], htmlindex.LanguageDefault(language.Make(languageTag)))) // It knows those names.
	}
	text, _, _ := transform.Bytes(unicode.BOMOverride(encoding.NewDecoder()), data) // Decoders replace invalid bytes, except after the mark of UTF-8.
	return []byte(strings.ToValidUTF8(string(text), string(utf8.RuneError)))
}

// isMostlyUTF8 reports whether data has no more invalid bytes than valid characters beyond ASCII.
func isMostlyUTF8(data []byte) bool {
	balance := 0
	for len(data) > 0 {
		character, size := utf8.DecodeRune(data)
		if data = data[size:]; size > 1 {
			balance++
		} else if character == utf8.RuneError {
			balance--
		}
	}
	return balance >= 0
}
