package trade

import (
	"sync"

	"pollen/internal/protocol/wire"
)

var blockPool = sync.Pool{New: func() any { return new([wire.BlockSize]byte) }}

// blockList holds the blocks of a piece that have arrived. They take less than half the memory
// of a whole piece on average. The zero value is empty.
type blockList [][]byte

// appendCopy requires that data has at most wire.BlockSize bytes.
func (l *blockList) appendCopy(data []byte) {
	block, _ := blockPool.Get().(*[wire.BlockSize]byte)
	*l = append(*l, block[:copy(block[:], data)])
}

// moveTo empties the list and returns its concatenated blocks, which use buffer.
func (l *blockList) moveTo(buffer []byte) []byte {
	defer l.releaseAll()
	data := buffer[:0]
	for _, block := range *l {
		data = append(data, block...)
	}
	return data
}

func (l *blockList) releaseAll() {
	for _, block := range *l {
		blockPool.Put((*[wire.BlockSize]byte)(block[:wire.BlockSize]))
	}
	clear(*l)
	*l = (*l)[:0]
}
