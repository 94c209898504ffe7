package viewer

import (
	"testing"
	"time"

	"pollen/internal/live/hls"
)

func TestTimelineContinuesAcrossARestart(t *testing.T) {
	// Each segment has the decode time zero, as after a restart of the encoder.
	segment := hls.Segment{InitSection: []byte("init"), Duration: 4 * time.Second, IsDiscontinuity: true}
	v := newTestViewer(t)
	v.window.Add(100, segment, time.Hour)
	v.window.Add(101, segment, time.Hour)
	v.saveFinalCounts()
	for earlierCount, expected := range map[int]hls.Timeline{2: {OffsetSeconds: 8, EndSeconds: 12}, 0: {EndSeconds: 4}} {
		v.openViewer(v.config)
		v.window.SetEarlierSegmentCount(earlierCount)
		v.window.Add(102, segment, time.Hour)
		if actual := v.window.GetTimeline(); actual != expected {
			t.Errorf("after %d earlier segments: timeline %+v, expected %+v", earlierCount, actual, expected)
		}
	}
}
