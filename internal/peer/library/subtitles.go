package library

import (
	"cmp"
	"errors"
	"fmt"
	"html"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const maxSubtitlesSize = 4 << 20

var (
	timePattern = regexp.MustCompile(`^\s*(-?)(?:(\d{1,4}):)?(\d{1,4}):(\d{1,2})(?:[,.:](-?)(\d+))?`)
	// A line that matches timingPattern begins a cue, even if its times are malformed.
	timingPattern       = regexp.MustCompile(`^\s*-?\d+:\d.*-->`)
	webVTTTimingPattern = regexp.MustCompile(`^(?:\d+:)?[0-5]\d:[0-5]\d\.\d{3}[ \t]+-->[ \t]+(?:\d+:)?[0-5]\d:[0-5]\d\.\d{3}(?:[ \t]|$)`)
	// SubRip has no escapes, so only the names of formatting elements make a tag: "<sighs>" and "<<Bonjour>>" are text.
	subRipTagPattern = regexp.MustCompile(`(?i)<(/?)(i|b|u|s|br|p|em|strong|font|span|div|small|big|sub|sup|ruby|rt|script)(?:\s+[\w-]+\s*=[^<>]*)?\s*/?>|\{\\[^{}]*\}`)
	webVTTTagPattern = regexp.MustCompile(`<(/?)([^\s.<>]+)[^<>]*>`)
	entityPattern    = regexp.MustCompile(`&#?\w+;`)
	textEscaper      = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")
	// A file that was converted twice ends its lines with CR CR LF.
	lineEndReplacer = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n")
)

// cue is one subtitle. Its text is escaped as in WebVTT, and has no tags but <i>, <b> and <u>.
type cue struct {
	start, end time.Duration
	text       string
}

// convertSubtitles returns the subtitles of filePath in the format of outputExtension, ".vtt" or ".srt".
// A cue with malformed times is left out. It is an error only if no other remains.
func convertSubtitles(filePath string, data []byte, languageTag, outputExtension string) ([]byte, error) {
	text := lineEndReplacer.Replace(string(decodeText(data, languageTag)))
	lines, extension := strings.Split(text, "\n"), strings.ToLower(path.Ext(filePath))
	var cues []cue
	var err error
	if extension == ".ass" || extension == ".ssa" {
		cues, err = parseSubStation(lines)
	} else {
		cues, err = parseCueBlocks(lines, extension == ".vtt")
	}
	if len(cues) == 0 {
		return nil, cmp.Or(err, errors.New("it has no subtitle with a time"))
	}
	isIrregular := func(line string) bool { return strings.Contains(line, "-->") && !webVTTTimingPattern.MatchString(line) }
	if extension == ".vtt" && outputExtension == ".vtt" && strings.HasPrefix(text, "WEBVTT") && !slices.ContainsFunc(lines, isIrregular) {
		return []byte(text), nil // It keeps its positions and styles.
	}
	slices.SortStableFunc(cues, func(a, b cue) int { return cmp.Compare(a.start, b.start) })
	return formatCues(cues, outputExtension), nil
}

// parseCueBlocks reads SubRip or WebVTT. The error names the first cue that it has left out.
func parseCueBlocks(lines []string, isWebVTT bool) (cues []cue, firstErr error) {
	for index, line := range lines {
		if !timingPattern.MatchString(line) {
			continue
		}
		startText, endText, _ := strings.Cut(line, "-->")
		parsed, err := parseTimes(startText, endText, index)
		if firstErr = cmp.Or(firstErr, err); err != nil {
			continue
		}
		if text := strings.Join(listTextLines(lines[index+1:], isWebVTT), "\n"); isWebVTT {
			parsed.text = convertMarkup(text, webVTTTagPattern)
		} else {
			parsed.text = convertMarkup(text, subRipTagPattern)
		}
		cues = append(cues, parsed)
	}
	return cues, firstErr
}

// listTextLines returns the first of lines that are one cue's text. In SubRip it can have empty lines, and ends before the next cue's number.
func listTextLines(lines []string, isWebVTT bool) []string {
	end := slices.IndexFunc(lines, func(line string) bool { return timingPattern.MatchString(line) || isWebVTT && line == "" })
	if end < 0 {
		return lines
	}
	if end > 0 && lines[end] != "" && strings.Trim(lines[end-1], "0123456789 \t\ufeff") == "" {
		end--
	}
	return lines[:end]
}

// parseTimes returns a cue without text.
func parseTimes(startText, endText string, lineIndex int) (cue, error) {
	start, isStartValid := parseTime(startText)
	end, isEndValid := parseTime(endText)
	if !isStartValid || !isEndValid {
		return cue{}, fmt.Errorf("line %d has a malformed time", lineIndex+1)
	}
	return cue{start: start, end: end}, nil
}

// parseTime takes a negative time for zero.
func parseTime(text string) (instant time.Duration, isValid bool) {
	match := timePattern.FindStringSubmatch(text)
	if match == nil || match[1] == "-" {
		return 0, match != nil
	}
	milliseconds := match[6]
	if milliseconds != "1000" { // Some programs round up to that without carrying it.
		milliseconds = (milliseconds + "000")[:3]
	}
	units := [...]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond}
	for index, digits := range [...]string{match[2], match[3], match[4], match[5] + milliseconds} {
		count, _ := strconv.Atoi(digits) // The hours may be absent.
		instant += time.Duration(count) * units[index]
	}
	return max(instant, 0), true
}

// convertMarkup returns the text of a cue. tagPattern matches a tag, with its slash and its name as groups.
func convertMarkup(text string, tagPattern *regexp.Regexp) string {
	var converted strings.Builder
	appendText := func(part string) {
		converted.WriteString(textEscaper.Replace(entityPattern.ReplaceAllStringFunc(part, html.UnescapeString)))
	}
	offset := 0
	for _, match := range tagPattern.FindAllStringSubmatchIndex(text, -1) {
		appendText(text[offset:match[0]])
		if offset = match[1]; match[4] < 0 {
			continue
		}
		switch name := strings.ToLower(text[match[4]:match[5]]); name {
		case "i", "b", "u":
			converted.WriteString("<" + text[match[2]:match[3]] + name + ">")
		case "br", "br/", "p", "div":
			converted.WriteString("\n")
		}
	}
	appendText(text[offset:])
	return converted.String()
}

func formatCues(cues []cue, extension string) []byte {
	// Televisions take SubRip without a byte-order mark for a legacy encoding.
	output, timeFormat, separator := []byte("WEBVTT\n\n"), "%02d:%02d:%02d.%03d", ""
	if extension == ".srt" {
		output, timeFormat = []byte("\ufeff"), "%02d:%02d:%02d,%03d"
	}
	formatTime := func(instant time.Duration) string {
		return fmt.Sprintf(timeFormat, instant/time.Hour, instant/time.Minute%60, instant/time.Second%60, instant/time.Millisecond%1000)
	}
	for index, entry := range cues {
		output, separator = fmt.Appendf(output, "%s%d\n%s --> %s\n", separator, index+1, formatTime(entry.start), formatTime(entry.end)), "\n"
		for line := range strings.SplitSeq(lineEndReplacer.Replace(entry.text), "\n") {
			if extension == ".srt" {
				line = html.UnescapeString(line)
			}
			if line = strings.TrimSpace(line); line != "" { // An empty line would end the cue.
				output = append(append(output, line...), '\n')
			}
		}
	}
	return output
}
