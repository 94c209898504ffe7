package hls

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"pollen/internal/platform/disk"
)

// maxRecordingBacklog segments may wait for the disk. Further ones are lost, because the broadcast must not wait.
const maxRecordingBacklog = 32

// recordingReserve bytes stay free, because the encoder, the broadcaster and a server may write to the same disk.
const recordingReserve = 32 << 20

var languagePattern = regexp.MustCompile(`^[A-Za-z0-9-]{1,35}$`)

// Recording writes the highest rendition of a source to files that any player opens: NAME.mp4 or NAME.ts, with
// one more file for each separate track. Each file has consecutive segments of one encoder run, so a
// gap or a restart begins "NAME - part2". It overwrites nothing, and syncs each segment.
type Recording struct {
	fileSystem disk.FS
	// basePath is that of the first part, without an extension.
	basePath string
	logger   *slog.Logger
	queue    chan SourceSegment
	writer   sync.WaitGroup
	// droppedCount belongs to the caller of AddSegment.
	droppedCount int

	// These belong to the writer.
	files      []recordedFile // by track; nil between parts
	paths      []string       // of files
	partNumber int
	// startSeconds is the decode time of fMP4 that becomes zero in the part.
	startSeconds float64
	last         SourceSegment
	failedCount  int
	firstErr     error
}

type recordedFile struct {
	disk.File
	size int64
}

// OpenRecording creates directory, and checks that it can be written. The caller must call Close.
func OpenRecording(fileSystem disk.FS, directory, name string, logger *slog.Logger) (*Recording, error) {
	probePath := filepath.Join(directory, ".pollen-recording")
	err := disk.MakeDirectories(fileSystem, directory, 0o755)
	if err == nil {
		err = disk.ReplaceFile(fileSystem, probePath, nil, 0o644)
	}
	if err == nil {
		err = fileSystem.Remove(probePath)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot record in %s: %w", directory, err)
	}
	r := &Recording{fileSystem: fileSystem, basePath: filepath.Join(directory, name), logger: logger, queue: make(chan SourceSegment, maxRecordingBacklog)}
	r.writer.Go(r.writeSegments)
	return r, nil
}

// AddSegment never blocks. It must not be called concurrently with itself or Close.
func (r *Recording) AddSegment(segment SourceSegment) {
	segment.Renditions = slices.DeleteFunc(slices.Clone(segment.Renditions), func(rendition Segment) bool { return len(rendition.Media) == 0 })
	if len(segment.Renditions) == 0 {
		return
	}
	segment.Renditions = segment.Renditions[len(segment.Renditions)-1:]
	select {
	case r.queue <- segment:
	default:
		r.droppedCount++
		r.logger.Warn("the recording omits a segment, because its disk is too slow", "media_sequence", segment.Sequence)
	}
}

// Close waits for the queued segments. It returns an error if any is missing from the files.
func (r *Recording) Close() error {
	close(r.queue)
	r.writer.Wait()
	if r.droppedCount > 0 {
		r.firstErr = errors.Join(r.firstErr, errors.New("its disk was too slow"))
	}
	if r.firstErr != nil {
		return fmt.Errorf("the recording %s lacks %d segments: %w", r.basePath, r.droppedCount+r.failedCount, r.firstErr)
	}
	return nil
}

func (r *Recording) writeSegments() {
	defer r.closePart()
	for segment := range r.queue {
		if !r.continuesPart(segment) {
			r.closePart()
		}
		if err := r.writeSegment(segment.Renditions[0]); err != nil {
			r.logger.Warn("the recording omits a segment", "media_sequence", segment.Sequence, "error", err)
			if r.failedCount++; r.firstErr == nil {
				r.firstErr = err
			}
			r.closePart()
		}
		r.last = segment
	}
}

// continuesPart lets a lower rendition stand in for a missing one where the container allows that.
func (r *Recording) continuesPart(segment SourceSegment) bool {
	if r.files == nil || segment.Run != r.last.Run || segment.Sequence != r.last.Sequence+1 {
		return false
	}
	previous, next := r.last.Renditions[0], segment.Renditions[0]
	isSameTrack := func(a, b Track) bool { return a.TrackInfo == b.TrackInfo && bytes.Equal(a.InitSection, b.InitSection) }
	return !next.IsDiscontinuity && bytes.Equal(previous.InitSection, next.InitSection) && slices.EqualFunc(previous.Tracks, next.Tracks, isSameTrack)
}

// writeSegment adds segment to all files of the part, or to none.
func (r *Recording) writeSegment(segment Segment) error {
	if freeBytes, err := r.fileSystem.FreeSpace(filepath.Dir(r.basePath)); err == nil && freeBytes < recordingReserve {
		return fmt.Errorf("%d bytes are free, and the recording leaves %d for the broadcast: %w", freeBytes, recordingReserve, disk.ErrFull)
	}
	if r.files == nil {
		if err := r.openPart(segment); err != nil {
			return err
		}
	}
	sizes := make([]int64, len(r.files))
	for track, file := range r.files {
		selected, _ := segment.selectTrack(track)
		data := selected.shiftDecodeTimes(-r.startSeconds)
		if file.size == 0 {
			data = slices.Concat(selected.InitSection, data)
		} else if isWebVTT(data) {
			_, cues, _ := bytes.Cut(bytes.ReplaceAll(data, []byte("\r\n"), []byte("\n")), []byte("\n\n"))
			data = slices.Concat([]byte("\n"), cues)
		}
		if err := disk.WriteAndSync(file, data, file.size); err != nil {
			return err
		}
		sizes[track] = file.size + int64(len(data))
	}
	for track := range r.files {
		r.files[track].size = sizes[track]
	}
	return nil
}

// openPart takes the lowest part number of which no file exists.
func (r *Recording) openPart(segment Segment) (err error) {
	r.partNumber, r.startSeconds = 0, segment.findStartSeconds()
	for err = fs.ErrExist; errors.Is(err, fs.ErrExist); {
		r.closePart()
		r.partNumber++
		err = nil
		for track := 0; track <= len(segment.Tracks) && err == nil; track++ {
			var file disk.File
			path := r.formatPath(segment, track)
			if file, err = r.fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644); err == nil {
				r.files, r.paths = append(r.files, recordedFile{File: file}), append(r.paths, path)
			}
		}
	}
	if err != nil {
		return err
	}
	r.logger.Info("recording", "files", r.paths)
	return r.fileSystem.SyncDirectory(filepath.Dir(r.basePath))
}

// formatPath names a separate track as media libraries expect it, such as "NAME.2.fr.vtt".
func (r *Recording) formatPath(segment Segment, track int) string {
	path := r.basePath
	if r.partNumber > 1 {
		path += fmt.Sprint(" - part", r.partNumber)
	}
	selected, _ := segment.selectTrack(track)
	extension, _ := selected.describeContainer()
	if track == 0 {
		return path + strings.Replace(extension, ".m4s", ".mp4", 1)
	}
	path += fmt.Sprint(".", track)
	if language := segment.Tracks[track-1].Language; languagePattern.MatchString(language) {
		path += "." + language
	}
	return path + strings.Replace(extension, ".m4s", ".m4a", 1)
}

// closePart removes what a failed write has left.
func (r *Recording) closePart() {
	for track, file := range r.files {
		err := errors.Join(file.Truncate(file.size), file.Close())
		if file.size == 0 {
			err = r.fileSystem.Remove(r.paths[track])
		}
		if err != nil {
			r.logger.Warn("could not close a file of the recording", "error", err)
		}
	}
	r.files, r.paths = nil, nil
}
