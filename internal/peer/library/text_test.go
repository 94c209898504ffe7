package library

import (
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

func encodeText(t *testing.T, target encoding.Encoding, text string) string {
	t.Helper()
	encoded, err := target.NewEncoder().String(text)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestSubtitlesAsPeopleSaveThem(t *testing.T) {
	const clean = "1\n00:00:01,000 --> 00:00:02,500\n<i>Žena</i> & muž\nx < y\n\n2\n00:00:03,000 --> 00:00:04,000\n42\n"
	const expected = "WEBVTT\n\n1\n00:00:01.000 --> 00:00:02.500\n<i>Žena</i> &amp; muž\nx &lt; y\n\n2\n00:00:03.000 --> 00:00:04.000\n42\n"
	replace := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(clean) }
	for name, text := range map[string]string{
		"clean":           clean,
		"BOM and CRLF":    "\ufeff" + replace("\n", "\r\n"),
		"CR":              replace("\n", "\r"),
		"CR CR LF":        replace("\n", "\r\r\n"),
		"UTF-16":          encodeText(t, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), clean),
		"Windows-1250":    encodeText(t, charmap.Windows1250, clean),
		"full stops":      replace(",", "."),
		"no numbers":      replace("1\n0", "0", "2\n0", "0"),
		"empty lines":     "\n\n" + replace("\n\n", "\n \n\n\n", "muž\n", "muž\n\n") + "\n\n\n",
		"no final LF":     strings.TrimSpace(clean),
		"coordinates":     replace("02,500", "02,500  X1:10 X2:20 Y1:30 Y2:40"),
		"short times":     replace("00:00:", "0:00:", " --> ", "-->"),
		"title":           "Low Tide\n\n" + clean,
		"upper-case tags": replace("<i>", "<I>", "</i>", "</I>"),
		"script":          replace("42", "<script>42</script>"),
	} {
		if actual, err := convertSubtitles("a.SRT", []byte(text), "cs", ".vtt"); err != nil || string(actual) != expected {
			t.Errorf("%s: actual %q, %v, expected %q", name, actual, err, expected)
		}
	}
}

func TestOtherSubtitleFormats(t *testing.T) {
	for path, text := range map[string]string{
		"a.vtt": "WEBVTT\n\n00:01.000 --> 00:02.000\nHello\n",
		"a.ass": "[Script Info]\nScriptType: v4.00+\n\n[Events]\nFormat: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n" +
			"Dialogue: 0,0:00:01.00,0:00:02.00,Default,,0,0,0,,{\\i1}Hello\n",
	} {
		if actual, err := convertSubtitles(path, []byte(text), "", ".srt"); err != nil || !strings.Contains(string(actual), "00:00:01,000 --> 00:00:02,000\n") {
			t.Errorf("%s: actual %q, %v", path, actual, err)
		}
	}
}

func TestMalformedSubtitlesNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{"": "no subtitle", "just text": "no subtitle", "1\n00:00:01,000 --> soon\nHello": "line 2"} {
		if _, err := convertSubtitles("a.srt", []byte(text), "", ".vtt"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: actual %v, expected %q", text, err, expected)
		}
	}
}

func TestNFOAsPeopleSaveIt(t *testing.T) {
	const body = "<movie>\n<title> Café &amp; &lt;b&gt; </title><premiered>2024-05-01</premiered><runtime>95</runtime>" +
		"<director>A</director><director>B</director><actor><title>Other</title></actor><plot>One.\nTwo.</plot></movie>"
	expected := Description{Title: "Café & <b>", Year: 2024, RuntimeMinutes: 95, Directors: "A, B", Synopsis: "One.\nTwo."}
	declare := func(name string) string {
		return `<?xml version="1.0" encoding="` + name + `" standalone="yes" ?>` + body
	}
	for name, text := range map[string]string{
		"clean":             body,
		"BOM and CRLF":      "\ufeff" + strings.ReplaceAll(declare("UTF-8"), "\n", "\r\n"),
		"UTF-16":            encodeText(t, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), declare("UTF-16")),
		"declared encoding": encodeText(t, charmap.Macintosh, declare("macintosh")),
		"saved as ANSI":     encodeText(t, charmap.Windows1252, declare("UTF-8")),
		"saved as UTF-8":    declare("ISO-8859-1"),
		"URL after it":      body + "\nhttps://example.org/movie/1?a&b",
		"HTML's text":       strings.NewReplacer("&amp;", "&", "é", "&eacute;", ">95<", ">95 min<").Replace(body),
		"year":              strings.NewReplacer("premiered", "year", "-05-01", "", "plot", "outline").Replace(body),
	} {
		if actual, err := parseNFO([]byte(text)); err != nil || actual != expected {
			t.Errorf("%s: actual %+v, %v, expected %+v", name, actual, err, expected)
		}
	}
}

func TestMalformedNFONamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"https://example.org/movie/1": "no XML element", "<movie>\n<title>A": "line 2", "<movie><title>\x01</title></movie>": "illegal character",
		"<movie>" + strings.Repeat("<a>", maxNFOSize/3): "not valid XML",
	} {
		if _, err := parseNFO([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40q: actual %v, expected %q", text, err, expected)
		}
	}
}

func FuzzSidecarFiles(f *testing.F) {
	f.Add("1\n00:00:01,000 --> 00:00:02,000\n{\\an8}<b>a</b>\n")
	f.Add("WEBVTT\n\n00:01.000 --> 00:02.000 line:0\n<v A>a\n")
	f.Add("[Events]\nFormat: Start, End, Text\nDialogue: 0:00:01.00,0:00:02.00,a\n")
	f.Add("<movie><title>a</title></movie>")
	f.Fuzz(func(t *testing.T, text string) {
		for _, path := range []string{"a.srt", "a.vtt", "a.ass"} {
			if converted, err := convertSubtitles(path, []byte(text), "", ".vtt"); err == nil && !strings.HasPrefix(string(converted), "WEBVTT") {
				t.Errorf("%s: actual %q, expected WebVTT", path, converted)
			}
		}
		if description, _ := parseNFO([]byte(text)); utf8.RuneCountInString(description.Title) > maxLineLength || strings.Contains(description.Title, "\n") {
			t.Errorf("the title is %q", description.Title)
		}
	})
}
