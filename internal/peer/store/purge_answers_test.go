package store

import (
	"testing"
	"testing/synctest"
	"time"

	"pollen/internal/peer/store/purge"
	"pollen/internal/platform/disk/disktest"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/manifest"
)

func TestPurgeWaitsForTheAnswerToARequest(t *testing.T) {
	const namedPiece = 7
	original := publishDefaultPack(t)
	correction := original.publishChange(t, "zz", []byte("added"))
	for _, isOpen := range []bool{true, false} {
		for _, isAnswered := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				m, isUnanswered, start := newMember(t, disktest.New(), original), true, time.Now()
				m.settings.HasUnansweredRequest = func(header manifest.Header) bool { return isUnanswered && header.Root == original.header.Root }
				m.settings.FindOwedPieces = func(header manifest.Header) (*bitmap.Bitmap, bool) {
					owed := bitmap.New(header.PieceCount())
					if !isUnanswered && header.Root == original.header.Root {
						owed.Set(namedPiece)
					}
					return owed, true
				}
				m.completeVersion(original)
				m.switchVersion(correction) // It lacks the file table.
				m.takeDown(original.getDigest(filmPath))
				planned, expected := m.Flush, error(nil)
				if !isOpen {
					m.closeStore()
					expected = map[bool]error{true: purge.ErrKeepsOwedPiece}[isAnswered]
					findOwed := purge.LimitAnswerWait(m.settings.FindOwedPieces, m.settings.HasUnansweredRequest, start)
					planned = func() error { return purge.ApplyToPack(m.settings.FS(), m.settings.StateDirectory, "", findOwed, nil) }
				}
				if _ = planned(); m.isConfirmed() {
					t.Error("the takedown is confirmed before the answer")
				}
				if isUnanswered = !isAnswered; isUnanswered {
					time.Sleep(purge.AnswerTimeout)
				}
				expectError(t, planned(), expected)
				if _, err := m.readOutput(filmPath); err == nil {
					t.Error("the film is still there, expected it deleted")
				}
				m.reopenStore()
				if err := m.checkSupersededPieces(original, []int{namedPiece}); (err == nil) != isAnswered {
					t.Errorf("open %v, answered %v: reading piece %d returned %v", isOpen, isAnswered, namedPiece, err)
				}
			})
		}
	}
}
