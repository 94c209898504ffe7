package trace

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"testing"
)

const childDirectoryVariable = "POLLEN_TRACE_TEST_DIRECTORY"

// recordEvents records enough events to cross two mapping windows, and returns them.
func recordEvents(recorder *Recorder) []Event {
	events := make([]Event, 2500)
	for index := range events {
		events[index] = Event{Time: 1, Content: 2, Sequence: uint64(index), Piece: 4, OtherPiece: 5, Partner: 6, Offset: 7, Length: 8, Kind: BlockSent}
		recorder.Record(events[index])
	}
	return events
}

func openRecorder(t *testing.T, directory string) *Recorder {
	t.Helper()
	recorder, err := Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	return recorder
}

func TestEventsSurviveKillAndRestart(t *testing.T) {
	if directory := os.Getenv(childDirectoryVariable); directory != "" {
		recordEvents(openRecorder(t, directory))
		self, _ := os.FindProcess(os.Getpid())
		t.Fatal(self.Kill())
	}
	directory := t.TempDir()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childDirectoryVariable+"="+directory)
	if child.Run() == nil {
		t.Fatal("the child process exited normally, expected it to be killed")
	}
	restarted := openRecorder(t, directory)
	expected := slices.Repeat(recordEvents(restarted), 2)
	if err := restarted.Close(); err != nil {
		t.Fatal(err)
	}
	restarted.Record(Event{Kind: Complete})
	var actual []Event
	err := ReadDirectory(directory, func(event Event) { actual = append(actual, event) })
	if err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("read %d events, %v, expected the %d recorded ones", len(actual), err, len(expected))
	}
}

func TestEmptyDirectoryNameDisablesTracing(t *testing.T) {
	recorder := openRecorder(t, "")
	recordEvents(recorder)
	if err := recorder.Close(); recorder != nil || err != nil {
		t.Fatalf("recorder = %v, Close = %v, expected both nil", recorder, err)
	}
}

func FuzzReadEvents(f *testing.F) {
	seed := make([]byte, 2*recordSize)
	copy(seed, fileMagic)
	(&Event{Kind: Complete}).encodeRecord(seed[recordSize:])
	f.Add(seed)
	f.Add(seed[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = readEvents(bytes.NewReader(data), func(event Event) {
			if event.Kind == 0 || event.Kind >= kindLimit || !bytes.HasPrefix(data, []byte(fileMagic)) {
				t.Fatalf("accepted event %+v", event)
			}
		})
	})
}
