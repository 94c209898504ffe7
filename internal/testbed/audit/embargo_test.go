package audit

import (
	"testing"
	"time"

	"pollen/internal/protocol/trace"
)

func TestEmbargoChecksFindNamesContentsAndEarlyKeys(t *testing.T) {
	const film = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
	secrets := Secrets{[]byte("Moth")}
	secrets.AddContents([]byte(film))
	for stored, expected := range map[[2]string]int{{"a", "ciphertext"}: 0, {"Moth.mkv", ""}: 1, {"status", "Moth"}: 1, {"a", film[10:40]}: 1} {
		if actual := secrets.CheckFile(1, stored[0], []byte(stored[1])); actual.ViolationCount() != expected {
			t.Errorf("file %q: actual %v, expected %d violations", stored, actual.Violations, expected)
		}
	}
	for event, expected := range map[trace.Event]int{{Content: 1, Time: 5}: 0, {Content: 1, Time: 4}: 1, {Content: 2, Time: 9}: 1} {
		var actual Result
		event.Kind = trace.KeyReceived
		if actual.CheckKeyEvent(1, event, map[uint64]time.Time{1: time.Unix(0, 5)}); actual.ViolationCount() != expected {
			t.Errorf("event %+v: actual %v, expected %d violations", event, actual.Violations, expected)
		}
	}
}
