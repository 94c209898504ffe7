package pieces

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"pollen/internal/protocol/bitmap"
)

func TestRecordUpdateCoversEveryChangeAndFewPages(t *testing.T) {
	stored, random := Record{Held: bitmap.New(1_900_000), Owned: bitmap.New(6000), checksumSeed: 5}, rand.New(rand.NewPCG(1, 2))
	encoded := stored.AppendEncoding(nil)
	file := slices.Clone(encoded)
	for changeCount := range 40 {
		for range changeCount {
			bits := []*bitmap.Bitmap{stored.Held, stored.Owned}[random.IntN(2)]
			if index := random.IntN(bits.Len()); !bits.Set(index) {
				bits.Clear(index)
			}
		}
		byteCount := 0
		for _, changed := range stored.UpdateEncoding(encoded) {
			byteCount += copy(file[changed[0]:], encoded[changed[0]:changed[1]])
		}
		if !bytes.Equal(file, stored.AppendEncoding(nil)) || byteCount > 2*pageSize*changeCount {
			t.Fatalf("%d changes: wrote %d bytes, expected an exact record from at most two pages for each", changeCount, byteCount)
		}
	}
}
