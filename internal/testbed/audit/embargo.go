package audit

import (
	"bytes"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/trace"
)

// Embargo is the rule that nothing is readable before its release.
const Embargo Rule = "embargo"

// EmbargoedFiles counts the files on members' disks that were searched before a release.
const EmbargoedFiles Evidence = "files_searched_under_embargo"

// A file's contents are recognized by up to maxSampleCount evenly spaced samples.
const sampleSize, maxSampleCount = 16, 8

// Secrets are byte strings that no member's disk may have, in a path or in a file, before a release.
type Secrets [][]byte

// AddContents adds samples of a file of random bytes.
func (s *Secrets) AddContents(data []byte) {
	for offset := 0; offset+sampleSize <= len(data); offset += max(sampleSize, len(data)/maxSampleCount) {
		*s = append(*s, data[offset:offset+sampleSize])
	}
}

// CheckFile searches one file of a member's disk.
func (s Secrets) CheckFile(member identity.MemberID, path string, data []byte) (result Result) {
	result.CountEvidence(EmbargoedFiles, 1)
	for _, secret := range s {
		if bytes.Contains(data, secret) || bytes.Contains([]byte(path), secret) {
			result.AddViolation(Embargo, "member %d has %q in %q before its release", member, secret, path)
		}
	}
	return result
}

// CheckKeyEvent requires that a member receives no key before the time in releaseTimes, which is by embargo ID.
func (r *Result) CheckKeyEvent(member identity.MemberID, event trace.Event, releaseTimes map[uint64]time.Time) {
	release, isReleased := releaseTimes[event.Content]
	if instant := time.Unix(0, event.Time); event.Kind == trace.KeyReceived && (!isReleased || instant.Before(release)) {
		r.AddViolation(Embargo, "member %d had the key %x at %s, before its release", member, event.Content, formatTime(instant))
	}
}
