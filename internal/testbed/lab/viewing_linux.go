package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/abema/go-mp4"

	"pollen/internal/peer/playback"
	"pollen/internal/peer/ui"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/manifest"
	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/filmplayer"
	"pollen/internal/testbed/report"
)

const (
	// filmBytes counts the bytes that players compared with the source.
	filmBytes         audit.Evidence = "film_bytes"
	readinessInterval                = 500 * time.Millisecond
)

// writeFilmIndex makes the film of s.Viewing, if any, an MP4 file whose index is last and states only its duration.
func writeFilmIndex(directory string, s *scenario.Scenario) error {
	const timescale = 1000
	if s.Viewing.Bitrate == 0 || s.Viewing.File >= s.Pack.Films {
		return nil
	}
	film := s.DrawFiles()[s.Viewing.File]
	duration := uint32(timescale * float64(film.Size) / float64(s.Viewing.Bitrate))
	var header, handler bytes.Buffer
	_, headerErr := mp4.Marshal(&header, &mp4.Mdhd{Timescale: timescale, DurationV0: duration}, mp4.Context{})
	_, handlerErr := mp4.Marshal(&handler, &mp4.Hdlr{HandlerType: [4]byte([]byte("vide"))}, mp4.Context{})
	track := encodeBox("trak", encodeBox("mdia", encodeBox("mdhd", header.Bytes()), encodeBox("hdlr", handler.Bytes())))
	index := encodeBox("moov", track, encodeBox("free", make([]byte, s.Viewing.IndexSize)))
	mediaSize := film.Size - int64(len(index))
	file, err := os.OpenFile(filepath.Join(directory, film.Path), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, mediaErr := file.Write(mp4.EncodeBoxInfo(&mp4.BoxInfo{Type: mp4.BoxTypeMdat(), Size: uint64(mediaSize)}))
	_, indexErr := file.WriteAt(index, mediaSize)
	return errors.Join(headerErr, handlerErr, mediaErr, indexErr, file.Close())
}

func encodeBox(boxType string, parts ...[]byte) []byte {
	payload := slices.Concat(parts...)
	return append(mp4.EncodeBoxInfo(&mp4.BoxInfo{Type: mp4.StrToBoxType(boxType), Size: uint64(mp4.SmallHeaderSize + len(payload))}), payload...)
}

// observeViewers plays the film on the members of Scenario.Viewing. The loopback address of one behind a router is out of reach.
func (m *machine) observeViewers(ctx context.Context) error {
	starts := m.Plan.ListViewingStarts()
	if len(starts) == 0 {
		return nil
	}
	film := m.Plan.Scenario.DrawFiles()[m.Plan.Scenario.Viewing.File]
	source, err := os.Open(filepath.Join(m.getSourceDirectory(), film.Path))
	if err != nil {
		return err
	}
	defer source.Close()
	var viewers sync.WaitGroup
	for _, n := range m.listHonestMembers() {
		if start, isViewer := starts[n.member.Index]; isViewer && n.member.Router == 0 {
			viewers.Go(func() {
				if wait.Sleep(ctx, time.Until(m.Start.Add(start))) {
					(&filmViewer{n, film, source}).viewFilm(ctx)
				}
			})
		}
	}
	viewers.Wait()
	return nil
}

type filmViewer struct {
	*node
	film   manifest.File
	source io.ReaderAt
}

// viewFilm does nothing on a member that holds half of the film, whose waits would flatter the result.
func (v *filmViewer) viewFilm(ctx context.Context) {
	settings := v.machine.Plan.Scenario.Viewing
	if v.awaitReadiness(ctx, false, func(playback.Readiness) bool { return true }).MissingBytes < v.film.Size/2 {
		return
	}
	var viewing report.Viewing
	if settings.Wait {
		isReady := func(readiness playback.Readiness) bool { return readiness.State.IsPlayable() }
		first := v.awaitReadiness(ctx, true, func(readiness playback.Readiness) bool { return isReady(readiness) || readiness.WaitSeconds > 0 })
		told := time.Now()
		v.awaitReadiness(ctx, true, isReady)
		viewing.Estimate, viewing.ReadyAfter = time.Duration(first.WaitSeconds*float64(time.Second)), time.Since(told)
	}
	viewing.Result = filmplayer.Play(ctx, filmplayer.Config{
		Size: v.film.Size, Bitrate: float64(settings.Bitrate), IndexSize: int64(settings.IndexSize), SeekCount: settings.Seeks, SegmentTime: time.Duration(settings.Segment),
		Random: rand.New(v.machine.Plan.Scenario.NewSource("seeks of " + v.name)), Open: v.openFilm, Check: v.checkBytes,
	})
	v.machine.checkpoint.updateNode(v.name, func(observed *nodeObservations) { observed.Viewing = viewing })
}

// hasLeft reports that the member has exited with the whole pack, from which its player would go on.
func (v *filmViewer) hasLeft() bool { return v.machine.checkpoint.getNode(v.name).HasLeft }

// awaitReadiness returns the first answer that satisfies condition, or the zero value once ctx is done or the member has left.
func (v *filmViewer) awaitReadiness(ctx context.Context, shouldPrepare bool, condition func(playback.Readiness) bool) playback.Readiness {
	for ; ctx.Err() == nil && !v.hasLeft(); wait.Sleep(ctx, readinessInterval) {
		if _, readiness, err := v.requestReadiness(ctx, shouldPrepare); err == nil && condition(readiness) {
			return readiness
		}
	}
	return playback.Readiness{}
}

func (v *filmViewer) requestReadiness(ctx context.Context, shouldPrepare bool) (fileURL string, readiness playback.Readiness, err error) {
	playerURL, err := ui.ReadPlayerURL(v.getStateDirectory())
	if err != nil {
		return "", readiness, err
	}
	return ui.RequestReadiness(ctx, playerURL.String(), v.film.Path, shouldPrepare)
}

func (v *filmViewer) openFilm(ctx context.Context, offset int64) (io.ReadCloser, error) {
	if v.hasLeft() {
		return io.NopCloser(io.NewSectionReader(v.source, offset, v.film.Size-offset)), nil
	}
	fileURL, _, err := v.requestReadiness(ctx, false)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fileURL, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusPartialContent {
		return nil, errors.Join(fmt.Errorf("GET %s: %s", fileURL, response.Status), response.Body.Close())
	}
	return response.Body, nil
}

func (v *filmViewer) checkBytes(offset int64, actual []byte) {
	expected := make([]byte, len(actual))
	_, err := v.source.ReadAt(expected, offset)
	v.machine.checkpoint.updateObservations(func(state *observations) {
		if state.Audit.CountEvidence(filmBytes, len(actual)); err != nil || !bytes.Equal(actual, expected) {
			state.Audit.AddViolation(audit.Integrity, "member %d served other bytes than the source's at offset %d of %q", v.member.ID(), offset, v.film.Path)
		}
	})
}
