package hls

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"
)

// VLC reads only a playlist's first EXT-X-MAP, and drops up to a second at a discontinuity. It
// changes rendition without a gap if each fMP4 segment carries its own H.264 parameter sets
// (journal/live-playlist.md). ffmpeg ignores every moov box but the first, so it needs in-band
// parameter sets after any change of them. The boxes are those of ISO/IEC 14496-12 and 14496-15.

// The sizes of the fields that precede the children of a box.
const (
	sampleDescriptionSize = 8
	visualSampleEntrySize = 78
	audioSampleEntrySize  = 28
)

// The flags of tfhd and trun.
const (
	baseDataOffsetPresent   = 0x1
	defaultBaseIsMoof       = 0x20000
	dataOffsetPresent       = 0x1
	firstSampleFlagsPresent = 0x4
	sampleDurationPresent   = 0x100
	sampleSizePresent       = 0x200
)

func isVLC(request *http.Request) bool { return strings.Contains(request.UserAgent(), "LibVLC/") }

// findBox returns the contents of the first box at path, from offset on, or nil.
func findBox(data []byte, offset int, path ...string) []byte {
	boxes := findBoxes(data, path...)
	if len(boxes) == 0 || len(boxes[0]) < offset {
		return nil
	}
	return boxes[0][offset:]
}

func findSampleEntries(track []byte) []byte {
	return findBox(track, sampleDescriptionSize, "mdia", "minf", "stbl", "stsd")
}

// readParameterSets returns those of an H.264 track in the format of its samples, or nil.
func readParameterSets(track []byte) (units []byte) {
	config := cryptobyte.String(findBox(findBox(findSampleEntries(track), visualSampleEntrySize, "avc1"), 4, "avcC"))
	var lengthSizeMinusOne, count uint8
	if !config.ReadUint8(&lengthSizeMinusOne) || lengthSizeMinusOne&3 != 3 {
		return nil
	}
	for _, countMask := range []uint8{0x1f, 0xff} { // Sequence parameter sets precede picture parameter sets.
		if !config.ReadUint8(&count) || !readUnits(&config, int(count&countMask), &units) {
			return nil
		}
	}
	return units
}

// readHEVCParameterSets is readParameterSets for an H.265 track.
func readHEVCParameterSets(track []byte) (units []byte) {
	const lengthSizeOffset = 21
	entries := findSampleEntries(track)
	entry := slices.Concat(findBox(entries, visualSampleEntrySize, "hvc1"), findBox(entries, visualSampleEntrySize, "hev1"))
	config := cryptobyte.String(findBox(entry, lengthSizeOffset, "hvcC"))
	var lengthSizeMinusOne, arrayCount uint8
	if !config.ReadUint8(&lengthSizeMinusOne) || lengthSizeMinusOne&3 != 3 || !config.ReadUint8(&arrayCount) {
		return nil
	}
	for range arrayCount {
		const unitTypeSize = 1
		var count uint16
		if !config.Skip(unitTypeSize) || !config.ReadUint16(&count) || !readUnits(&config, int(count), &units) {
			return nil
		}
	}
	return units
}

// readUnits appends count NAL units of config to units, each with a length of four bytes.
// It returns false if config is truncated.
func readUnits(config *cryptobyte.String, count int, units *[]byte) bool {
	for range count {
		var unit cryptobyte.String
		if !config.ReadUint16LengthPrefixed(&unit) {
			return false
		}
		*units = append(binary.BigEndian.AppendUint32(*units, uint32(len(unit))), unit...)
	}
	return true
}

// describeDemuxing returns what a player takes from the segment's initialization
// sections, apart from H.264 parameter sets and AAC bitrates.
func (s *Segment) describeDemuxing() []byte {
	var fields [][]byte
	for index := range len(s.Tracks) + 1 {
		selected, _ := s.selectTrack(index)
		fields = append(fields, findBoxes(selected.InitSection, "moov", "mvex", "trex")...)
		for _, track := range findBoxes(selected.InitSection, "moov", "trak") {
			fields = append(fields, findBox(track, 0, "mdia", "mdhd"), findBox(track, 0, "edts"))
			if audio := describeAACFormat(track); audio != nil {
				fields = append(fields, audio)
			} else if readParameterSets(track) == nil {
				fields = append(fields, findSampleEntries(track))
			}
		}
	}
	return slices.Concat(fields...)
}

// describeAACFormat returns the mp4a sample entry of track without its bitrates, or nil.
func describeAACFormat(track []byte) []byte {
	const aacStreamType, bitratesSize = "\x40\x15", 11 // ISO/IEC 14496-1, DecoderConfigDescriptor
	audio := findBox(findSampleEntries(track), 0, "mp4a")
	if len(audio) <= audioSampleEntrySize {
		return nil
	}
	before, after, _ := bytes.Cut(findBox(audio[audioSampleEntrySize:], 0, "esds"), []byte(aacStreamType))
	return slices.Concat(audio[:audioSampleEntrySize], before, after[min(bitratesSize, len(after)):])
}

// describeAudioFormats returns the AAC formats in the segment's initialization sections.
func (s *Segment) describeAudioFormats() (formats []byte) {
	for index := range len(s.Tracks) + 1 {
		selected, _ := s.selectTrack(index)
		for _, track := range findBoxes(selected.InitSection, "moov", "trak") {
			formats = append(formats, describeAACFormat(track)...)
		}
	}
	return formats
}

// insertParameterSets returns a copy of s.Media whose first video sample starts with the
// parameter sets of s.InitSection. It returns nil for any other codec or layout.
func (s *Segment) insertParameterSets() []byte {
	for _, track := range findBoxes(s.InitSection, "moov", "trak") {
		trackID := readFieldAfterTimes(findBox(track, 0, "tkhd"))
		if units := slices.Concat(readParameterSets(track), readHEVCParameterSets(track)); len(units) > 0 && trackID != nil {
			return prependToFirstSample(slices.Clone(s.Media), trackID, units)
		}
	}
	return nil
}

// prependToFirstSample modifies media. It returns nil unless the first fragment
// states the size and the relative offset of that track's first sample.
func prependToFirstSample(media, trackID, prefix []byte) []byte {
	getOffset := func(contents []byte) int { return cap(media) - cap(contents) } // Boxes are slices of media.
	var sampleSize []byte
	var dataOffsets [][]byte
	var sampleOffset uint32
	fragment, samples := findBox(media, 0, "moof"), findBox(media, 0, "mdat")
	for _, track := range findBoxes(fragment, "traf") {
		header := findBox(track, 0, "tfhd")
		if len(header) < 8 || binary.BigEndian.Uint32(header)&(baseDataOffsetPresent|defaultBaseIsMoof) != defaultBaseIsMoof {
			return nil
		}
		for index, run := range findBoxes(track, "trun") {
			dataOffset, firstSize := findRunFields(run)
			if dataOffset == nil {
				return nil
			}
			dataOffsets = append(dataOffsets, dataOffset)
			if index == 0 && bytes.Equal(header[4:8], trackID) {
				sampleSize, sampleOffset = firstSize, binary.BigEndian.Uint32(dataOffset)
			}
		}
	}
	position := getOffset(fragment) - boxHeaderSize + int(sampleOffset)
	if sampleSize == nil || position < getOffset(samples) || position >= getOffset(samples)+len(samples) {
		return nil
	}
	laterOffsets := slices.DeleteFunc(dataOffsets, func(field []byte) bool { return binary.BigEndian.Uint32(field) <= sampleOffset })
	for _, field := range append(laterOffsets, sampleSize, media[getOffset(samples)-boxHeaderSize:]) {
		binary.BigEndian.PutUint32(field, binary.BigEndian.Uint32(field)+uint32(len(prefix)))
	}
	removeSegmentIndexes(media)
	return slices.Insert(media, position, prefix...)
}

// removeSegmentIndexes turns each sidx box of modified media into free space. HLS does not use it.
func removeSegmentIndexes(media []byte) {
	for _, index := range findBoxes(media, "sidx") {
		copy(media[cap(media)-cap(index)-len("free"):], "free")
	}
}

// findRunFields returns two fields of a trun box, each of which is nil if absent.
func findRunFields(run []byte) (dataOffset, firstSampleSize []byte) {
	if len(run) < 12 || binary.BigEndian.Uint32(run)&dataOffsetPresent == 0 {
		return nil, nil
	}
	flags := binary.BigEndian.Uint32(run)
	if start := 12 + 4*bits.OnesCount32(flags&(firstSampleFlagsPresent|sampleDurationPresent)); flags&sampleSizePresent != 0 && len(run) >= start+4 {
		firstSampleSize = run[start : start+4]
	}
	return run[8:12], firstSampleSize
}
