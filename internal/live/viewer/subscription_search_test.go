package viewer

import (
	"errors"
	"testing"
	"time"

	"pollen/internal/live"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
)

func TestViewerTriesEachOtherOriginBeforeItAcceptsALostFeed(t *testing.T) {
	v, search := newTestViewer(t), &originSearch{}
	v.KeepWatching()
	v.config.Catalog = func() *catalog.Catalog { return &catalog.Catalog{Origins: make([]catalog.Origin, 3)} }
	v.SetAnnouncement(live.Announcement{Stream: v.stream, IssuedAt: v.wallTime}.Encode())
	checkSearch := func(description string, idleTime time.Duration, expectedCount int) {
		t.Helper()
		status, leftCount := &wire.LiveStatus{Stream: v.stream.Encode(), FeedIdleTime: idleTime}, 0
		for leftCount < 10 && errors.Is(v.session.checkOriginFeed(search, status), errOriginBehind) {
			leftCount++
		}
		if leftCount != expectedCount {
			t.Errorf("%s: left %d origins, expected %d", description, leftCount, expectedCount)
		}
	}
	checkSearch("with a feed", 0, 0)
	checkSearch("without a feed", 11*time.Second, 3)
	v.now += searchInterval / 2
	checkSearch("soon after a search", time.Minute, 0)
	v.now += searchInterval
	checkSearch("long after a search", time.Minute, 3)
	checkSearch("lost by the origin", live.FeedTimeout+time.Second, 3)
	v.now += live.AnnouncementLifetime
	checkSearch("no longer announced", time.Hour, 0)
}

func TestCheckpointOfOneOriginDoesNotHideARunningStream(t *testing.T) {
	for age, expected := range map[time.Duration]bool{live.FeedTimeout + time.Second: true, live.AnnouncementLifetime: false} {
		v := newTestViewer(t)
		v.SetAnnouncement(live.Announcement{Stream: v.stream, IssuedAt: v.wallTime.Add(-age), IsCheckpoint: true}.Encode())
		if actual := v.Status().IsOnAir; actual != expected {
			t.Errorf("on air with a checkpoint of age %v: %v, expected %v", age, actual, expected)
		}
	}
}

func TestViewerOfARunningStreamLeavesAnOriginThatHasNoCheckpoint(t *testing.T) {
	v := playFirstSegment(t)
	v.config.Catalog = func() *catalog.Catalog { return &catalog.Catalog{Origins: make([]catalog.Origin, 2)} }
	if err := v.session.checkOriginFeed(&originSearch{}, &wire.LiveStatus{IsReply: true}); !errors.Is(err, errOriginBehind) {
		t.Errorf("error %v, expected %v", err, errOriginBehind)
	}
}
