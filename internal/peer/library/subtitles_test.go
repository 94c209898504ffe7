package library

import (
	"fmt"
	"html"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
	"pgregory.net/rapid"
)

// listShownWords returns what a player shows of WebVTT or SubRip.
func listShownWords(converted []byte, extension string) (words []string) {
	text := regexp.MustCompile(`(?m)^\x{feff}?(WEBVTT|\d+\n[\d:.,]+ --> .*)$|</?[ibu]>`).ReplaceAllString(string(converted), "")
	if extension == ".vtt" {
		text = html.UnescapeString(text)
	}
	return strings.Fields(text)
}

func TestConversionKeepsEveryWord(t *testing.T) {
	word := rapid.SampledFrom([]string{"tide", "Été", "42", "<<Bonjour>>", "<sighs>", ">>", "-->", "R&D", "x<y", "a,b", "{x", "“да”"})
	decorations := map[string][]string{
		".srt": {"%s ", "<i>%s</i> ", "<B>%s</B>\n", `<font color="#ff0">%s</font> `, "%s<br>", "{\\an8}%s<br />", "%s\n\n"},
		".vtt": {"%s ", "<i>%s</i> ", "<v Anna>%s</v>\n", "<c.yellow>%s</c><00:00:01.500> ", " \n%s "},
		".ass": {"%s ", `{\i1}%s{\i0}\N`, `%s\h`, `{\p1}m 0 0 l 9 9{\p0}%s\n`, `{comment}{\pos(1,2)\blur3}%s `},
	}
	rapid.Check(t, func(t *rapid.T) {
		extension := rapid.SampledFrom([]string{".srt", ".vtt", ".ass"}).Draw(t, "extension")
		text, expected := map[string]string{".vtt": "WEBVTT\n\nNOTE unseen\n\n", ".ass": "[Events]\nFormat: Start, End, Text\n"}[extension], []string(nil)
		for index := range rapid.IntRange(1, 4).Draw(t, "cueCount") {
			var cueText string
			for _, shown := range rapid.SliceOfN(word, 1, 4).Draw(t, "words") {
				if extension == ".ass" {
					shown = strings.TrimPrefix(shown, "{")
				}
				if expected = append(expected, shown); extension == ".vtt" {
					shown = textEscaper.Replace(shown)
				}
				cueText += fmt.Sprintf(rapid.SampledFrom(decorations[extension]).Draw(t, "decoration"), shown)
			}
			format := map[string]string{".srt": "%d\n00:00:0%[1]d,000 --> 00:00:09,000\n%s\n\n", ".vtt": "cue\n00:0%d.000 --> 00:09.000 line:0\n%s\n\n", ".ass": "Dialogue: 0:00:0%d.00,0:00:09.00,%s\n"}
			text += fmt.Sprintf(format[extension], index+1, cueText)
		}
		for _, outputExtension := range []string{".srt", ".vtt"} {
			converted, err := convertSubtitles("a"+extension, []byte(text), "", outputExtension)
			if extension == ".vtt" && outputExtension == ".vtt" {
				if string(converted) != text {
					t.Fatalf("actual %q (error %v), expected the valid WebVTT %q unchanged", converted, err, text)
				}
			} else if actual := listShownWords(converted, outputExtension); err != nil || !slices.Equal(actual, expected) {
				t.Fatalf("%q as %s shows %q (error %v), expected %q", text, outputExtension, actual, err, expected)
			}
		}
	})
}

func TestIrregularLineCostsAtMostItsCue(t *testing.T) {
	const regular = "1\n00:00:05,000 --> 00:00:06,000\nGood\n\n2\n"
	for irregular, expected := range map[string]string{
		"00:00:07,000 --> 00:00:07,1000\nlater": "00:00:07.000 --> 00:00:08.000\nlater\n",
		"00:00:00,-500 --> 00:00:00,9\nearlier": "00:00:00.000 --> 00:00:00.900\nearlier\n",
		"00:00:07,000 --> soon\nlost":           "WEBVTT\n\n1\n00:00:05.000 --> 00:00:06.000\nGood\n",
	} {
		actual, err := convertSubtitles("a.srt", []byte(regular+irregular), "", ".vtt")
		if text := string(actual); err != nil || !strings.Contains(text, expected) || !strings.Contains(text, "Good") || strings.Contains(text, "lost") {
			t.Errorf("%q: actual %q (error %v), expected the regular cue and %q", irregular, actual, err, expected)
		}
	}
}

func TestTextInItsLanguagesEncoding(t *testing.T) {
	for _, test := range []struct{ data, language, expected string }{
		{encodeText(t, charmap.Windows1250, "wziąć śniadanie"), "pl", "wziąć śniadanie"},
		{encodeText(t, charmap.Windows1250, "Bună ţară"), "ro", "Bună ţară"},
		{encodeText(t, charmap.Windows1253, "Άλλο"), "gre", "Άλλο"},
		{"Déjà l’été \xa9", "fr", "Déjà l’été \ufffd"},
		{"\ufeffDéjà \xa9", "fr", "Déjà \ufffd"},
	} {
		if actual := string(decodeText([]byte(test.data), test.language)); actual != test.expected {
			t.Errorf("%q in %s: actual %q, expected %q", test.data, test.language, actual, test.expected)
		}
	}
}

func TestNFOKeepsTheWordsInMarkupAndReadsAnyDate(t *testing.T) {
	actual, err := parseNFO([]byte("<movie><title><b>Low</b> Tide</title><premiered>12-03-2024</premiered><plot><p>After <i>Low Tide</i>.</p><p>Then<br>more.</p></plot></movie>"))
	if expected := (Description{Title: "Low Tide", Year: 2024, Synopsis: "After Low Tide.\nThen\nmore."}); err != nil || actual != expected {
		t.Errorf("actual %+v (error %v), expected %+v", actual, err, expected)
	}
}
