package audit

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
)

const (
	// A free rider's bound is checked while minActiveCount members are incomplete, in a run of minFreeRiderSwarm members.
	// With fewer, its part of the first copy or of the last members' rescue can exceed a fifth.
	minActiveCount, minFreeRiderSwarm = 10, 30
	freeRiderDivisor                  = 5
)

// RescueLimit is the operator's limit of matched rescue.
type RescueLimit struct {
	// BytesPerSecond is the highest part of all origins' budget that was signed for it. No origin ran before Start.
	BytesPerSecond float64   `json:"bytes_per_second"`
	Start          time.Time `json:"start"`
	// FreeRiders upload nothing. The list is empty if an origin has lost its disk, and with it their counts.
	FreeRiders []identity.MemberID `json:"free_riders,omitempty"`
	// PackBytes is the size of the pack that they download.
	PackBytes int64 `json:"pack_bytes,omitempty"`
}

// rescueRecord is what one member's trace says about the origins. Its times are in nanoseconds since the Unix epoch.
type rescueRecord struct {
	member                    identity.MemberID
	startTime, completionTime int64
	grants                    []trace.Event
}

// checkRescue reads the traces of misbehaving members too, because only their messages are rewritten.
func checkRescue(directory string, run *Run) (result Result, err error) {
	var records []rescueRecord
	for _, member := range run.Members {
		record, err := readRescueRecord(MemberDirectory(directory, member.ID), member.ID, slices.Contains(run.Rescue.FreeRiders, member.ID), &result)
		if err != nil {
			return Result{}, err
		}
		records = append(records, record)
	}
	checkRescueLimit(run.Rescue, records, &result)
	for _, record := range records {
		if slices.Contains(run.Rescue.FreeRiders, record.member) && len(records) >= minFreeRiderSwarm {
			checkFreeRider(record, records, run.Rescue.PackBytes, &result)
		}
	}
	return result, nil
}

// readRescueRecord also checks that each piece of matched rescue follows an upload of its size.
func readRescueRecord(directory string, member identity.MemberID, isFreeRider bool, result *Result) (rescueRecord, error) {
	record, balance := rescueRecord{member: member, startTime: math.MaxInt64, completionTime: math.MaxInt64}, int64(0)
	err := trace.ReadDirectory(directory, func(event trace.Event) {
		record.startTime = min(record.startTime, event.Time)
		switch {
		case event.Kind == trace.Complete:
			record.completionTime = min(record.completionTime, event.Time)
		case event.Kind == trace.UploadSent && !isFreeRider:
			balance += int64(event.Length)
		case event.Kind == trace.PieceGranted && event.Offset == trace.MatchedGrant:
			record.grants = append(record.grants, event)
			if balance -= int64(event.Length); balance < 0 {
				result.AddViolation(Rescue, "member %d got piece %d from matched rescue, and has uploaded %d bytes too few", member, event.Piece, -balance)
			}
		case event.Kind == trace.PieceGranted && isFreeRider:
			record.grants = append(record.grants, event)
		}
	})
	if errors.Is(err, fs.ErrNotExist) { // It never arrived.
		err = nil
	}
	return record, err
}

func checkRescueLimit(limit RescueLimit, records []rescueRecord, result *Result) {
	var grants []trace.Event
	for _, record := range records {
		grants = append(grants, record.grants...)
	}
	grants = slices.DeleteFunc(grants, func(event trace.Event) bool { return event.Offset != trace.MatchedGrant })
	slices.SortFunc(grants, func(left, right trace.Event) int { return int(left.Time - right.Time) })
	isExceeded := false
	for _, grant := range grants {
		result.MatchedBytes += int64(grant.Length)
		if elapsed := time.Unix(0, grant.Time).Sub(limit.Start); !isExceeded && float64(result.MatchedBytes) > limit.BytesPerSecond*elapsed.Seconds() {
			result.AddViolation(Rescue, "matched rescue sent %d bytes in %v, over its limit of %.0f bytes per second", result.MatchedBytes, elapsed, limit.BytesPerSecond)
			isExceeded = true
		}
	}
}

func checkFreeRider(freeRider rescueRecord, records []rescueRecord, packBytes int64, result *Result) {
	var grantedBytes int64
	for _, grant := range freeRider.grants {
		activeCount := 0
		for _, record := range records {
			if record.startTime <= grant.Time && grant.Time < record.completionTime {
				activeCount++
			}
		}
		if activeCount < minActiveCount {
			continue
		}
		if grantedBytes += int64(grant.Length); grantedBytes-int64(grant.Length) > packBytes/freeRiderDivisor {
			result.AddViolation(Rescue, "member %d uploads nothing and got %d bytes from the origins, over a fifth of %d", freeRider.member, grantedBytes, packBytes)
			return
		}
	}
}
