package hls

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	attributePattern   = regexp.MustCompile(`([A-Z0-9-]+)=(?:"([^"]*)"|([^,]*))`)
	audioCodecsPattern = regexp.MustCompile(`(?i)^(\s*(mp4a|ac-3|ec-3|ac-4|opus|flac|alac|mp3)[^,]*,?)+$`)
)

// sourcePlaylist is an encoder's media playlist or, if it has variants, its multivariant
// playlist (RFC 8216, section 4).
type sourcePlaylist struct {
	variants []variant
	tracks   []listedTrack

	targetDuration time.Duration
	firstSequence  uint64
	entries        []playlistEntry
	isEnded        bool
}

type variant struct {
	uri string
	// rate is the mean in bytes per second or, if the playlist omits that, the peak.
	rate int64
	// isAudioOnly reports that the playlist lists only audio codecs and no resolution.
	isAudioOnly               bool
	audioGroup, subtitleGroup string
}

type listedTrack struct {
	TrackInfo
	uri, group string
}

type playlistEntry struct {
	// initSection has no URI for MPEG-TS.
	media, initSection reference
	// duration is zero if EXTINF is absent or out of range.
	duration               time.Duration
	isDiscontinuity, isGap bool
}

// reference names a resource or a part of it. Its URI may hold a credential.
type reference struct {
	uri string
	byteRange
}

// byteRange is the whole resource if length is zero.
type byteRange struct{ offset, length int64 }

// playlistParser holds what the tags so far say about the next URI.
type playlistParser struct {
	sourcePlaylist
	nextEntry   playlistEntry
	nextVariant *variant
}

// parsePlaylist ignores every tag that Ingest does not need, so that a fault in one cannot
// stop a broadcast. Its errors quote nothing of text, which may hold credentials.
func parsePlaylist(text []byte) (*sourcePlaylist, error) {
	lines := strings.Split(strings.TrimPrefix(string(text), "\ufeff"), "\n")
	if !strings.HasPrefix(strings.TrimLeft(string(text), "\ufeff \t\r\n"), "#EXTM3U") {
		return nil, errors.New("the playlist does not start with #EXTM3U")
	}
	var parser playlistParser
	for index, line := range lines {
		if err := parser.parseLine(strings.TrimSpace(line)); err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
	}
	return &parser.sourcePlaylist, nil
}

func (p *playlistParser) parseLine(line string) (err error) {
	if line != "" && line[0] != '#' {
		p.addURI(line)
		return nil
	}
	switch tag, value, _ := strings.Cut(line, ":"); tag {
	case "#EXT-X-MEDIA-SEQUENCE":
		if p.firstSequence, err = strconv.ParseUint(strings.TrimSpace(value), 10, 64); err != nil {
			return errors.New("the media sequence is not an integer from 0 to 2^64-1")
		}
	case "#EXT-X-TARGETDURATION":
		p.targetDuration = parseDuration(value).Round(time.Second)
	case "#EXTINF":
		p.nextEntry.duration = parseDuration(value)
	case "#EXT-X-BYTERANGE":
		p.nextEntry.media.byteRange, err = parseByteRange(value, p.nextEntry.media.offset)
	case "#EXT-X-MAP":
		attributes := parseAttributes(value)
		p.nextEntry.initSection.uri = attributes["URI"]
		p.nextEntry.initSection.byteRange, err = parseByteRange(attributes["BYTERANGE"], 0)
	case "#EXT-X-KEY":
		if parseAttributes(value)["METHOD"] != "NONE" {
			return fmt.Errorf("%w: its segments are encrypted; turn off the encoder's HLS encryption", ErrUnsupported)
		}
	case "#EXT-X-DISCONTINUITY":
		p.nextEntry.isDiscontinuity = true
	case "#EXT-X-GAP":
		p.nextEntry.isGap = true
	case "#EXT-X-ENDLIST":
		p.isEnded = true
	case "#EXT-X-MEDIA":
		p.addTrack(parseAttributes(value))
	case "#EXT-X-STREAM-INF":
		p.nextVariant = parseVariant(parseAttributes(value))
	}
	return err
}

func (p *playlistParser) addURI(uri string) {
	if p.nextVariant != nil {
		p.nextVariant.uri = uri
		p.variants, p.nextVariant = append(p.variants, *p.nextVariant), nil
		return
	}
	entry := p.nextEntry
	entry.media.uri = uri
	p.entries = append(p.entries, entry)
	p.nextEntry = playlistEntry{initSection: entry.initSection}
	p.nextEntry.media.offset = entry.media.offset + entry.media.length
}

func parseVariant(attributes map[string]string) *variant {
	// An invalid rate is taken as zero, because it only guides the choice.
	bitsPerSecond, _ := strconv.ParseUint(cmp.Or(attributes["AVERAGE-BANDWIDTH"], attributes["BANDWIDTH"]), 10, 64)
	return &variant{
		rate: int64(bitsPerSecond / 8), isAudioOnly: attributes["RESOLUTION"] == "" && audioCodecsPattern.MatchString(attributes["CODECS"]),
		audioGroup: attributes["AUDIO"], subtitleGroup: attributes["SUBTITLES"],
	}
}

// addTrack ignores a track without a URI, which is part of its variant's segments.
func (p *playlistParser) addTrack(attributes map[string]string) {
	if kind := attributes["TYPE"]; attributes["URI"] != "" && (kind == "AUDIO" || kind == "SUBTITLES") {
		info := TrackInfo{
			IsSubtitles: kind == "SUBTITLES", IsDefault: attributes["DEFAULT"] == "YES",
			Name: strings.ToValidUTF8(attributes["NAME"], "?"), Language: strings.ToValidUTF8(attributes["LANGUAGE"], ""),
		}
		p.tracks = append(p.tracks, listedTrack{info, attributes["URI"], attributes["GROUP-ID"]})
	}
}

func parseDuration(value string) time.Duration {
	number, _, _ := strings.Cut(value, ",")
	if seconds, err := strconv.ParseFloat(strings.TrimSpace(number), 64); err == nil && seconds > 0 && seconds <= time.Hour.Seconds() {
		return time.Duration(seconds * float64(time.Second))
	}
	return 0
}

// parseByteRange parses LENGTH[@OFFSET]. An empty value is the whole resource.
func parseByteRange(value string, defaultOffset int64) (byteRange, error) {
	if value == "" {
		return byteRange{}, nil
	}
	lengthText, offsetText, hasOffset := strings.Cut(value, "@")
	if !hasOffset {
		offsetText = strconv.FormatInt(defaultOffset, 10)
	}
	length, lengthErr := strconv.ParseUint(lengthText, 10, 62)
	offset, offsetErr := strconv.ParseUint(offsetText, 10, 62)
	if lengthErr != nil || offsetErr != nil || length == 0 {
		return byteRange{}, errors.New("the byte range is not a positive LENGTH with an optional @OFFSET")
	}
	return byteRange{int64(offset), int64(length)}, nil
}

func parseAttributes(list string) map[string]string {
	attributes := map[string]string{}
	for _, match := range attributePattern.FindAllStringSubmatch(list, -1) {
		attributes[match[1]] = match[2] + match[3]
	}
	return attributes
}
