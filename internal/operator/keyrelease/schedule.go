package keyrelease

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"pollen/internal/operator"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
)

// Delay is how long a server that may have missed a hold listens before it releases a key, so
// that a member or another server can bring the catalog with the hold.
const Delay = time.Minute

// Schedule ends embargoes at their times, for one uninterrupted period in which a server listens.
// It is not safe for concurrent use.
type Schedule struct {
	// Witnesses, unless it is nil, can withhold a key.
	Witnesses *Witnesses

	directory *operator.Directory
	start     time.Time
	// startWallTime is the wallTime of the first call of ReleaseDueKeys.
	startWallTime time.Time
	// awaitedTimes has each release time that was seen before it was due.
	awaitedTimes map[embargo.ID]int64
	// holdWaits has the keys that were due in the last call of ReleaseDueKeys.
	holdWaits map[scheduledKey]holdWait
}

type scheduledKey struct {
	id       embargo.ID
	unixTime int64
}

// NewSchedule returns a Schedule whose period starts now.
func NewSchedule(directory *operator.Directory) *Schedule {
	return &Schedule{directory: directory, start: time.Now(), awaitedTimes: map[embargo.ID]int64{}}
}

// ReleaseDueKeys adds the keys that are due at wallTime to Catalogs.ReleasedKeys. Its error names each that it withholds.
//
// A key that was due at the start of the period waits for Delay. In a restored backup every key does, and one
// that was overdue when it was first seen needs a command. Every key needs the consent of Witnesses.
func (s *Schedule) ReleaseDueKeys(wallTime time.Time) (err error) {
	s.startWallTime = cmp.Or(s.startWallTime, wallTime)
	var due []catalog.Embargo
	current, checkWitnesses := s.directory.Catalog(), s.beginChecks(wallTime)
	for index, entry := range current.Embargoes {
		if !entry.IsDue(wallTime) {
			s.awaitedTimes[entry.ID] = entry.Time
			continue
		}
		if s.directory.Catalogs.ReleasedKeys().Contains(entry.ID) {
			continue
		}
		isCopy, _ := s.directory.IsCopy()             // A server without the operator key has no checkpoint.
		switch witnessErr := checkWitnesses(entry); { // That may bring a hold, so it comes first.
		case s.directory.Catalogs.IsHeld(entry.ID, wallTime):
			err = errors.Join(err, fmt.Errorf(`embargo %d is held or postponed in another branch of the change log; run "pollen recover"`, index+1))
		case isCopy && s.awaitedTimes[entry.ID] != entry.Time:
			err = errors.Join(err, fmt.Errorf(`embargo %d is overdue, but %w, which may lack a hold; "pollen release" ends it`, index+1, operator.ErrCopied))
		case witnessErr != nil:
			err = errors.Join(err, fmt.Errorf("embargo %d %w", index+1, witnessErr))
		case (isCopy || entry.IsDue(s.startWallTime)) && time.Since(s.start) < Delay:
			err = errors.Join(err, fmt.Errorf("embargo %d waits until this server has listened for %v, because it may have missed a hold", index+1, Delay))
		default:
			due = append(due, entry)
		}
	}
	return errors.Join(err, s.directory.ReleaseKeys(current, due...))
}

// beginChecks returns Witnesses.checkRelease for one call of ReleaseDueKeys, which asks the servers and the bucket at most once. It drops the wait of each key that it does not get.
func (s *Schedule) beginChecks(wallTime time.Time) func(catalog.Embargo) error {
	if s.Witnesses == nil {
		return func(catalog.Embargo) error { return nil }
	}
	formerWaits, askServers, readBucket := s.holdWaits, sync.OnceValue(s.Witnesses.AskServers), sync.OnceValue(s.Witnesses.ReadBucket)
	s.holdWaits = map[scheduledKey]holdWait{}
	return func(entry catalog.Embargo) error {
		key := scheduledKey{entry.ID, entry.Time}
		wait := formerWaits[key]
		err := s.Witnesses.checkRelease(time.Unix(entry.Time, 0), wallTime, &wait, askServers, readBucket)
		s.holdWaits[key] = wait
		return err
	}
}
