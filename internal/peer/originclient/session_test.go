package originclient

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/protocol/wire"
)

func TestNeedsGoToTheNextOriginWhileTheFirstIsDamaged(t *testing.T) {
	c := &client{}
	c.links = []*link{{client: c}, {client: c}}
	first := &session{link: c.links[0]}
	for _, isDamaged := range []bool{false, true, false} {
		first.applyStatus(&wire.PackStatus{IsDamaged: isDamaged})
		if actual := c.links[1].isPrimary(); actual != isDamaged {
			t.Errorf("IsDamaged = %t: the second origin is primary = %t", isDamaged, actual)
		}
	}
}

func TestSmallSwarmAsksTheNextOriginWhileTheFirstIsSilent(t *testing.T) {
	for _, isSwarmSmall := range []bool{false, true} {
		c := &client{}
		c.links = []*link{{client: c}, {client: c}}
		first := &session{link: c.links[0], waitingSince: time.Now().Add(-minReplyTimeout / 4)}
		first.applyStatus(&wire.PackStatus{IsSwarmLarge: !isSwarmSmall})
		first.schedule.RecordDemand(first.waitingSince, &wire.PackDemand{MissingCount: 1, IsStarved: true})
		if err := first.checkReplyTimeout(); err != nil || c.links[1].isPrimary() != isSwarmSmall {
			t.Errorf("isSwarmSmall = %t: error %v, and the second origin is primary = %t", isSwarmSmall, err, c.links[1].isPrimary())
		}
		if c.links[0].isLost.Load() {
			t.Errorf("isSwarmSmall = %t: an origin that is slow to grant counts as lost", isSwarmSmall)
		}
		if first.applyStatus(&wire.PackStatus{RepeatDelay: time.Second, IsRepetition: true}); c.links[1].isPrimary() != isSwarmSmall {
			t.Errorf("isSwarmSmall = %t: a repeated status counts as an answer", isSwarmSmall)
		}
		first.applyGrant(&wire.PackGrant{})
		if c.links[1].isPrimary() {
			t.Errorf("isSwarmSmall = %t: the second origin is primary after a grant from the first", isSwarmSmall)
		}
	}
}

func TestOriginThatIsAheadOfAScheduledTakedownCountsAsDamaged(t *testing.T) {
	for offset, expected := range map[time.Duration]bool{-time.Hour: false, time.Second: false, time.Hour: true} {
		c := &client{}
		c.links = []*link{{client: c}, {client: c}}
		(&session{link: c.links[0]}).applyStatus(&wire.PackStatus{TakedownTime: time.Now().Add(offset).Unix()})
		if actual := c.hasSourceFault(sourceDamaged); actual != expected || c.links[1].isPrimary() != expected {
			t.Errorf("takedown in %v: actual fault %t and failover %t, expected %t", offset, actual, c.links[1].isPrimary(), expected)
		}
	}
}

func TestOriginFailsWhileItsStatusIsOverdue(t *testing.T) {
	for repeatDelay, expected := range map[time.Duration]bool{0: false, time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			c := &client{}
			c.links = []*link{{client: c}}
			s := &session{link: c.links[0]}
			s.applyStatus(&wire.PackStatus{RepeatDelay: repeatDelay})
			time.Sleep(2 * minStatusGrace)
			if err := s.checkReplyTimeout(); err != nil || c.hasWorkingOrigin() == expected || c.hasLostEveryOrigin() != expected || s.mayBeHalfOpen() != expected {
				t.Errorf("RepeatDelay %v: error %v and working origin %t, expected a failure and a write: %t", repeatDelay, err, c.hasWorkingOrigin(), expected)
			}
			if s.applyStatus(&wire.PackStatus{RepeatDelay: repeatDelay, IsRepetition: true}); !c.hasWorkingOrigin() || c.hasLostEveryOrigin() {
				t.Errorf("RepeatDelay %v: the origin fails after its next status", repeatDelay)
			}
		})
	}
}
