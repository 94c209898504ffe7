package hls

import (
	"encoding/binary"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/disk/disktest"
)

func openTestRecording(t *testing.T, fileSystem disk.FS, directory string) *Recording {
	t.Helper()
	recording, err := OpenRecording(fileSystem, directory, "Gala", slog.New(slog.NewTextHandler(t.Output(), nil)))
	if err != nil {
		t.Fatal(err)
	}
	return recording
}

func newSourceSegment(run int, sequence uint64, renditions ...string) SourceSegment {
	segment := SourceSegment{Run: run, Sequence: sequence}
	for _, media := range renditions {
		segment.Renditions = append(segment.Renditions, Segment{Media: []byte(media)})
	}
	return segment
}

func checkRecordedFiles(t *testing.T, fileSystem disk.FS, expected map[string]string) {
	t.Helper()
	names, err := fileSystem.ListDirectory("/recording")
	actual := map[string]string{}
	for _, name := range names {
		data, _ := disk.ReadFile(fileSystem, filepath.Join("/recording", name), 1<<20)
		actual[name] = string(data)
	}
	if err != nil || !maps.Equal(actual, expected) {
		t.Errorf("the files are %q with error %v, expected %q", actual, err, expected)
	}
}

func TestRecordingBeginsAPartAtEachGapAndOverwritesNothing(t *testing.T) {
	fileSystem := disktest.New()
	for _, segments := range [][]SourceSegment{
		{newSourceSegment(0, 4), newSourceSegment(0, 5, "a", "A"), newSourceSegment(0, 6, "b", ""), newSourceSegment(0, 8, "d", "D"), newSourceSegment(1, 9, "e", "E")},
		{newSourceSegment(0, 10, "f", "F")},
	} {
		recording := openTestRecording(t, fileSystem, "/recording")
		for _, segment := range segments {
			recording.AddSegment(segment)
		}
		if err := recording.Close(); err != nil {
			t.Error(err)
		}
		fileSystem.LosePower(nil)
	}
	checkRecordedFiles(t, fileSystem, map[string]string{"Gala.ts": "Ab", "Gala - part2.ts": "D", "Gala - part3.ts": "E", "Gala - part4.ts": "F"})
}

func TestRecordingContinuesAfterAFullDiskAndReportsTheLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := disktest.New()
		recording := openTestRecording(t, fileSystem, "/recording")
		for index, media := range []string{"a", "b", "c", "d"} {
			fileSystem.SetFull(index == 1 || index == 2)
			recording.AddSegment(newSourceSegment(0, uint64(index), media))
			synctest.Wait()
		}
		if err := recording.Close(); !disk.IsFull(err) || !strings.Contains(err.Error(), "lacks 2 segments") {
			t.Errorf("the error is %v, expected one for 2 segments and a full disk", err)
		}
		checkRecordedFiles(t, fileSystem, map[string]string{"Gala.ts": "a", "Gala - part2.ts": "d"})
	})
}

func TestRecordingKeepsSeparateTracksInTheirOwnFiles(t *testing.T) {
	fileSystem := disktest.New()
	recording := openTestRecording(t, fileSystem, "/recording")
	for index, text := range []string{"1", "2"} {
		recording.AddSegment(SourceSegment{Sequence: uint64(index), Renditions: []Segment{{InitSection: []byte("V"), Media: []byte(text), Tracks: []Track{
			{TrackInfo: TrackInfo{Language: "../x"}, InitSection: []byte("A"), Media: []byte(text)},
			{TrackInfo: TrackInfo{Language: "fr", IsSubtitles: true}, Media: []byte("WEBVTT\r\n\r\ncue " + text + "\r\n")},
		}}}})
	}
	if err := recording.Close(); err != nil {
		t.Error(err)
	}
	checkRecordedFiles(t, fileSystem, map[string]string{"Gala.mp4": "V12", "Gala.1.m4a": "A12", "Gala.2.fr.vtt": "WEBVTT\r\n\r\ncue 1\r\n\ncue 2\n"})
}

func TestFFmpegDecodesEveryFrameOfARecording(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	segments, recording := encodeRendition(t, "-s 64x48"), openTestRecording(t, disk.OS{}, directory)
	var expected []string
	for index, segment := range segments {
		recording.AddSegment(SourceSegment{Sequence: uint64(index), Renditions: []Segment{segment}})
		expected = append(expected, hashFrames(t, "v", slices.Concat(segment.InitSection, segment.Media))...)
	}
	if err := recording.Close(); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(filepath.Join(directory, "Gala.mp4"))
	if actual := hashFrames(t, "v", data); err != nil || len(actual) != 30 || !slices.Equal(actual, expected) {
		t.Errorf("%d frames with error %v, expected the segments' %d", len(actual), err, len(expected))
	}
}

type nearlyFullDisk struct{ disk.FS }

func (nearlyFullDisk) FreeSpace(string) (int64, error) { return recordingReserve - 1, nil }

func TestRecordingLeavesSpaceForTheBroadcast(t *testing.T) {
	fileSystem := disktest.New()
	recording := openTestRecording(t, nearlyFullDisk{fileSystem}, "/recording")
	recording.AddSegment(newSourceSegment(0, 0, "a"))
	if err := recording.Close(); !disk.IsFull(err) {
		t.Errorf("the error is %v, expected one for a full disk", err)
	}
	checkRecordedFiles(t, fileSystem, map[string]string{})
}

func TestPartOfAnFMP4RecordingStartsAtTimeZero(t *testing.T) {
	encodeBox := func(boxType string, parts ...[]byte) []byte {
		contents := slices.Concat(parts...)
		return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(boxHeaderSize+len(contents))), []byte(boxType), contents)
	}
	encodeField := func(offset int, value uint32) []byte {
		return slices.Concat(make([]byte, offset), binary.BigEndian.AppendUint32(nil, value), make([]byte, 8))
	}
	initSection := encodeBox("moov", encodeBox("trak", encodeBox("tkhd", encodeField(12, 1)), encodeBox("mdia", encodeBox("mdhd", encodeField(12, 1000)))))
	encodeMedia := func(milliseconds uint32) []byte {
		return encodeBox("moof", encodeBox("traf", encodeBox("tfhd", encodeField(4, 1)), encodeBox("tfdt", encodeField(4, milliseconds)[:8])))
	}
	fileSystem := disktest.New()
	recording := openTestRecording(t, fileSystem, "/recording")
	for _, sequence := range []uint32{0, 900, 901} {
		recording.AddSegment(SourceSegment{Sequence: uint64(sequence), Renditions: []Segment{{InitSection: initSection, Media: encodeMedia(4000 * sequence)}}})
	}
	if err := recording.Close(); err != nil {
		t.Error(err)
	}
	first := string(initSection) + string(encodeMedia(0))
	checkRecordedFiles(t, fileSystem, map[string]string{"Gala.mp4": first, "Gala - part2.mp4": first + string(encodeMedia(4000))})
}
