package lab

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"pollen/internal/live/broadcast"
	"pollen/internal/live/hls"
	"pollen/internal/peer/ui"
	"pollen/internal/platform/wait"
	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/report"
)

const (
	// A machine plays the stream of one viewer per core, up to maxPlayerCount.
	maxPlayerCount   = 16
	playlistInterval = 250 * time.Millisecond
	// connectionAllowance is the time that a viewer may take to connect, and the feed to start.
	connectionAllowance = 10 * time.Second
)

var segmentURIPattern = regexp.MustCompile(`(?m)^segments/(\d+)\.ts$`)

// observePlayers plays the stream of a sample of the viewers. The loopback address
// of one behind a router is in another namespace, so it is never sampled.
func (m *machine) observePlayers(ctx context.Context) error {
	viewers := slices.DeleteFunc(m.listHonestMembers(), func(n *node) bool { return !n.member.Viewer || n.member.Router != 0 })
	client := &http.Client{Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	var players sync.WaitGroup
	playerCount := min(len(viewers), runtime.NumCPU(), maxPlayerCount)
	for index := range playerCount {
		m.requireEvidence(audit.FetchedSegments)
		p := &player{viewer: viewers[index*len(viewers)/playerCount], client: client, isFetched: map[uint64]bool{}}
		players.Go(func() {
			for wait.Sleep(ctx, playlistInterval) {
				_ = p.pollPlaylist(ctx) // It fails whenever the viewer is down.
			}
		})
	}
	players.Wait()
	return nil
}

// player is an HLS client that records the time and contents of each response.
type player struct {
	viewer    *node
	client    *http.Client
	isFetched map[uint64]bool
}

func (p *player) pollPlaylist(ctx context.Context) error {
	n, checkpoint := p.viewer, p.viewer.machine.checkpoint
	baseURL, err := ui.ReadPlayerURL(n.getStateDirectory())
	if err != nil {
		return err
	}
	requestTime := time.Now()
	playlist, err := p.fetchURL(ctx, baseURL.JoinPath(hls.PlaylistName))
	if err != nil {
		return err
	}
	segments := parseSegmentNumbers(playlist)
	if len(segments) == 0 || !slices.IsSorted(segments) {
		checkpoint.updateObservations(func(state *observations) {
			state.Audit.AddViolation(audit.LiveOrder, "member %d listed the segments %v, expected one or more in ascending order", n.member.ID(), segments)
		})
		return nil
	}
	checkpoint.updateNode(n.name, func(observed *nodeObservations) { observed.Player.AddPlaylist(requestTime, slices.Max(segments)) })
	for _, segment := range slices.DeleteFunc(segments, func(segment uint64) bool { return p.isFetched[segment] }) {
		media, err := p.fetchURL(ctx, baseURL.JoinPath(fmt.Sprintf("segments/%d.ts", segment)))
		if err != nil {
			return err
		}
		hash := audit.HashBytes(media)
		checkpoint.updateNode(n.name, func(observed *nodeObservations) { observed.Player.AddSegment(segment, hash) })
		p.isFetched[segment] = true
	}
	return nil
}

func parseSegmentNumbers(playlist []byte) (segments []uint64) {
	for _, match := range segmentURIPattern.FindAllSubmatch(playlist, -1) {
		segment, _ := strconv.ParseUint(string(match[1]), 10, 64) // An overflow gives a segment that does not exist.
		segments = append(segments, segment)
	}
	return segments
}

func (p *player) fetchURL(ctx context.Context, address *url.URL) ([]byte, error) {
	response, err := p.client.Do((&http.Request{URL: address}).WithContext(ctx))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", address, response.Status)
	}
	return io.ReadAll(response.Body)
}

// describeStream generates the segments that the feed was told to broadcast.
func (m *machine) describeStream() audit.Stream {
	live := m.Plan.Scenario.Live
	pattern := broadcast.TestPattern{SegmentDuration: time.Duration(live.ChunkDuration), Rates: live.ListRates(), SizeSpread: live.SizeSpread}
	stream := audit.Stream{OutcomeTimeout: time.Duration(live.ChunkDuration+live.ChunkDeadline) + connectionAllowance}
	for index, publication := range report.ListPublications(live) {
		var hashes []string
		for _, segment := range pattern.BuildSegment(index) {
			hashes = append(hashes, audit.HashBytes(segment.Media))
		}
		stream.SegmentHashes = append(stream.SegmentHashes, strings.Join(hashes, " "))
		stream.LastPublication = m.Start.Add(publication)
	}
	return stream
}

// findWatchingStart returns audit.Member.WatchingSince.
func (n *node) findWatchingStart() time.Time {
	if !n.member.Viewer {
		return time.Time{}
	}
	m := n.machine
	start := max(n.arrival, report.ListPublications(m.Plan.Scenario.Live)[0])
	for _, fault := range m.Plan.Faults {
		if fault.Node == n.id || fault.Node.Role != scenario.RoleMember {
			start = max(start, fault.End)
		}
	}
	for _, interruption := range m.checkpoint.state.Interruptions {
		start = max(start, interruption.End)
	}
	return m.Start.Add(min(start, m.Plan.Deadline()))
}
