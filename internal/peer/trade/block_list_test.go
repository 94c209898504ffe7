package trade

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/protocol/wire"
)

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(data)
	return data
}

func TestBlockListReturnsEachPieceWithoutRetainingItsInput(t *testing.T) {
	var blocks blockList
	for _, length := range []int{3*wire.BlockSize + 1, 1, 2 * wire.BlockSize} {
		for block := range slices.Chunk(generateBytes(length), wire.BlockSize) {
			blocks.appendCopy(block)
			clear(block)
		}
		if actual := blocks.moveTo(nil); !bytes.Equal(actual, generateBytes(length)) {
			t.Errorf("actual %d bytes differ from the %d appended", len(actual), length)
		}
	}
}
