package page

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// letterReplacer covers the characters that have no Unicode decomposition.
var letterReplacer = strings.NewReplacer(
	"ł", "l", "ø", "o", "đ", "d", "ð", "d", "ħ", "h", "ı", "i", "ß", "ss", "æ", "ae", "œ", "oe", "þ", "th", "ς", "σ",
	"‘", "'", "’", "'", "ʼ", "'", "“", `"`, "”", `"`, "„", `"`, "‐", "-", "–", "-", "—", "-")

// FoldText removes the differences of letter case, accents and typographic punctuation, for a search.
func FoldText(text string) string {
	return letterReplacer.Replace(strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(text)))
}

var numberPattern = regexp.MustCompile(`\d+`)

// BuildSortKey returns a key that sorts as FoldText does, and numbers by their value.
func BuildSortKey(text string) string {
	return numberPattern.ReplaceAllStringFunc(FoldText(text), func(number string) string { return fmt.Sprintf("%020s", number) })
}
