package transport

import (
	"testing"

	"pollen/internal/protocol/wire"
)

func TestMeasuredSizeEqualsEncodedSize(t *testing.T) {
	messages := []wire.Message{
		&wire.Holdings{Data: make([]byte, 7)},
		&wire.Block{Sequence: 1 << 40, Proof: make([]byte, 480), Data: make([]byte, wire.BlockSize)},
		&wire.Block{Sequence: 1, Index: 200, Data: make([]byte, 1)},
		&wire.Close{},
	}
	encoded := make([]byte, feedbackFrameBytes)
	for index, message := range messages {
		var err error
		encoded, err = wire.Append(encoded, message)
		if err != nil {
			t.Fatal(err)
		}
		if actual := measureFrames(messages[:index+1]); actual != len(encoded) {
			t.Errorf("measureFrames of %d messages = %d, expected %d", index+1, actual, len(encoded))
		}
	}
}
