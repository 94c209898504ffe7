package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/live/broadcast"
	"pollen/internal/live/hls"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/trace"
)

// broadcastCatchUpTimeout is the most that a silent server delays a broadcaster, which may be restarting in mid-stream.
const broadcastCatchUpTimeout = time.Second

type broadcastOptions struct {
	bitrates                  []string
	budget                    units.Budget
	segmentDuration, deadline units.Duration
	patternDuration, preRoll  units.Duration
	sizeSpread                float64
	allowSilent, isStandby    bool
	isRehearsal               bool
	listenAddress             string
	traceDirectory            string
	recordingDirectory        string
}

func newBroadcastCommand() *cobra.Command {
	options := broadcastOptions{
		segmentDuration: units.Duration(4 * time.Second),
		deadline:        units.Duration(12 * time.Second),
		preRoll:         units.Duration(4 * time.Second),
	}
	command := &cobra.Command{
		Use:   "broadcast DIR (PLAYLIST | --test-pattern DURATION)",
		Short: "Stream an encoder's HLS output live to the members",
		Long: `Broadcast signs each new segment of PLAYLIST and delivers it to the running origins.
PLAYLIST is the .m3u8 file that ffmpeg or OBS writes, its directory, or its URL.
Each --bitrate selects the nearest variant of a multivariant playlist, with its audio
and subtitles. A viewer plays the highest of them that its uplink sustains.

Start it some minutes before the programme: until the first segment it sends a
pre-roll, during which viewers connect. The encoder may be restarted at any time.
The stream ends with the playlist (EXT-X-ENDLIST) or on Ctrl-C. SIGTERM leaves it
to a standby or a restart.

With --standby, on a second machine, it takes over if the broadcaster on air fails.`,
		Args: func(command *cobra.Command, arguments []string) error {
			if options.patternDuration > 0 {
				return cobra.ExactArgs(1)(command, arguments)
			}
			return cobra.ExactArgs(2)(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			return runBroadcast(command, arguments, options)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.bitrates, "bitrate", []string{"3Mbit/s"}, "the `RATE` of a variant, video and audio together; repeat it for each variant")
	flags.Var(&options.segmentDuration, "segment-duration", "the encoder's segment duration")
	flags.Var(&options.deadline, "deadline", "time after publication at which a segment counts as missed")
	flags.Var(&options.budget, "budget", "the value of --budget that the origins were started with, if any")
	flags.BoolVar(&options.allowSilent, "allow-silent", false, "accept video that has no audio track")
	flags.BoolVar(&options.isStandby, "standby", false, "broadcast only if the broadcaster on air, its connection or its encoder fails")
	flags.BoolVar(&options.isRehearsal, "rehearsal", false, "keep the viewers' counts apart from those of a real broadcast, even if this one is killed")
	flags.StringVar(&options.recordingDirectory, "record", "", "also save the highest rendition in `DIR`, ready for \"pollen publish\"")
	flags.Var(&options.patternDuration, "test-pattern", "rehearse with a built-in test pattern for this long, without an encoder")
	flags.Var(&options.preRoll, "pre-roll", "time before the first segment of --test-pattern")
	flags.Float64Var(&options.sizeSpread, "size-spread", 0, "vary the segment sizes of --test-pattern by this fraction")
	flags.StringVar(&options.listenAddress, "listen", "", "local `HOST:PORT` from which to connect")
	flags.StringVar(&options.traceDirectory, "trace", "", "record publications in `DIR`, for pollen-lab audit")
	return command
}

func runBroadcast(command *cobra.Command, arguments []string, options broadcastOptions) error {
	// A shutdown of the machine must not end the stream. Every number is durable before it is used, so nothing needs saving.
	signal.Reset(syscall.SIGTERM)
	directory, bucketErr, err := openDespiteBucket(arguments[0])
	if err != nil {
		return err
	}
	if bucketErr != nil {
		newLogger(command).Warn("using the catalog that this directory has saved", "error", bucketErr)
	}
	feed, err := directory.LoadIdentity(identity.RoleFeed)
	if err == nil { // The catalog beside the keys has the budget and the origins of the day on which they were issued.
		replica := &catalogsync.Replica{Catalogs: directory.Catalogs, CatchUpTimeout: broadcastCatchUpTimeout, Logger: newLogger(command)}
		err = replica.CatchUp(command.Context(), feed, nil)
	}
	if err == nil {
		err = directory.CheckKey(feed)
	}
	if err != nil {
		return err
	}
	rates, err := parseBitrates(options.bitrates)
	if err != nil {
		return err
	}
	source, err := openBroadcastSource(command, arguments, options, rates)
	if err != nil {
		return err
	}
	recorder, err := trace.Open(options.traceDirectory)
	if err != nil {
		return err
	}
	current, reloadCatalog := directory.Catalog(), func() *catalog.Catalog { directory.RefreshCatalog(); return directory.Catalog() }
	if directory.HasBucket() { // The stream must not wait for one that is silent.
		go directory.WatchCatalog(command.Context(), newLogger(command))
		reloadCatalog = directory.Catalog
	}
	closeRecording := func() error { return nil }
	if options.recordingDirectory != "" {
		recording, err := hls.OpenRecording(disk.OS{}, options.recordingDirectory, formatRecordingName(current.Notice.CeremonyTitle), newLogger(command))
		if err != nil {
			return errors.Join(err, recorder.Close())
		}
		source, closeRecording = recordedSource{source, recording}, recording.Close
	}
	err = broadcast.Run(command.Context(), broadcast.Config{
		Feed:           feed,
		Catalog:        current,
		ReloadCatalog:  reloadCatalog,
		IsStandby:      options.isStandby,
		IsRehearsal:    options.isRehearsal || options.patternDuration > 0,
		Budget:         computeOriginBudget(current, cmp.Or(int64(options.budget.Rate(current.TotalPackSize())), current.Budget)),
		Rates:          rates,
		ChunkDuration:  time.Duration(options.segmentDuration),
		Deadline:       time.Duration(options.deadline),
		Source:         source,
		StateDirectory: directory.StateDirectory(identity.RoleFeed),
		ListenAddress:  options.listenAddress,
		Trace:          recorder,
		Logger:         newLogger(command),
	})
	return errors.Join(err, recorder.Close(), closeRecording())
}

// recordedSource records what the encoder delivers, also while the broadcaster stands by or reaches no origin.
type recordedSource struct {
	broadcast.Source
	recording *hls.Recording
}

func (s recordedSource) ReadSegment(ctx context.Context) (hls.SourceSegment, bool, error) {
	segment, ok, err := s.Source.ReadSegment(ctx)
	s.recording.AddSegment(segment)
	return segment, ok, err
}

// formatRecordingName returns a short name that a pack may contain.
func formatRecordingName(title string) string {
	words := strings.FieldsFunc(title, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`<>:"/\|?*.`, r) })
	if name := strings.Join(words, " "); manifest.CheckPackName(name) == nil {
		return name
	}
	return "Ceremony"
}

// computeOriginBudget returns the part of budget that the origins' shares add up to.
func computeOriginBudget(current *catalog.Catalog, budget int64) int64 {
	totalShare := 0.0
	for _, origin := range current.Origins {
		totalShare += origin.Share
	}
	return int64(math.Round(totalShare * float64(budget)))
}

// parseBitrates returns bytes per second, in ascending order.
func parseBitrates(texts []string) (rates []int64, err error) {
	for _, text := range texts {
		var rate units.Rate
		if err := rate.Set(text); err != nil {
			return nil, fmt.Errorf("--bitrate: %w", err)
		}
		rates = append(rates, int64(rate))
	}
	slices.Sort(rates)
	return rates, nil
}

func openBroadcastSource(command *cobra.Command, arguments []string, options broadcastOptions, rates []int64) (broadcast.Source, error) {
	if options.patternDuration <= 0 {
		return hls.OpenIngest(command.Context(), hls.IngestConfig{
			Source:          arguments[1],
			Rates:           rates,
			SegmentDuration: time.Duration(options.segmentDuration),
			AllowSilent:     options.allowSilent,
			Logger:          newLogger(command),
		})
	}
	if isValid := options.sizeSpread >= 0 && options.sizeSpread < 1; !isValid {
		return nil, fmt.Errorf("--size-spread is %v, expected a fraction from 0 to below 1", options.sizeSpread)
	}
	return &broadcast.TestPattern{
		Start:           time.Now().Add(time.Duration(options.preRoll)),
		SegmentCount:    max(1, int(options.patternDuration/max(1, options.segmentDuration))),
		SegmentDuration: time.Duration(options.segmentDuration),
		Rates:           rates,
		SizeSpread:      options.sizeSpread,
	}, nil
}
