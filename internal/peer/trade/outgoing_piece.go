package trade

import (
	"hash/crc32"
	"slices"

	"pollen/internal/peer/swap"
	"pollen/internal/protocol/wire"
)

// RangeStorage is a Storage that can read part of a piece. A session then keeps no piece in
// memory between two writes, which would take one piece for each partner.
type RangeStorage interface {
	// ReadRange fills data from offset in a piece that ReadPiece has returned. It need not verify it.
	ReadRange(piece wire.PieceID, offset int, data []byte) error
}

// maxRetainedBytes is the piece length up to which the memory is not worth the additional reads.
const maxRetainedBytes = 64 << 10

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	// unloadedData gives a block its length until loadBlocks. Nothing writes to it.
	unloadedData [wire.BlockSize]byte
)

// outgoingPiece is the piece being sent. It has a swarm from the moment it is
// due, and a length once it has been read.
type outgoingPiece struct {
	swarm       *swarmState
	id          wire.PieceID
	length      int
	buffer      *[]byte
	proof, data []byte
	checksums   []uint32 // of the verified blocks, once data has been evicted
	batched     bool     // its last block is in the batch
}

func (p *outgoingPiece) isRead() bool { return p.length > 0 }

func (p *outgoingPiece) needsRead() bool { return p.swarm != nil && !p.isRead() }

func (p *outgoingPiece) readWhole() (err error) {
	p.releaseBuffer()
	p.buffer = p.swarm.getBuffer()
	proof, data, err := p.swarm.ReadPiece(p.id, *p.buffer)
	p.proof, p.data, p.length = slices.Clone(proof), data, len(data)
	return err
}

// describeBlock returns the block at position. It must not be sent before loadBlocks.
func (p *outgoingPiece) describeBlock(position swap.Position) wire.Block {
	length := min(wire.BlockSize, p.length-position.Offset)
	block := wire.Block{Sequence: position.Sequence, Index: position.Offset / wire.BlockSize, Data: unloadedData[:length]}
	if block.Index == 0 {
		block.Proof = p.proof
	}
	return block
}

// evictData replaces data with the checksums of its blocks, if the swarm can read them again.
func (p *outgoingPiece) evictData() {
	if _, ok := p.swarm.Swarm.(RangeStorage); !ok || p.checksums != nil || p.length <= maxRetainedBytes {
		return
	}
	for block := range slices.Chunk(p.data, wire.BlockSize) {
		p.checksums = append(p.checksums, crc32.Checksum(block, castagnoliTable))
	}
	p.releaseBuffer()
}

// loadBlocks sets the Data of consecutive blocks, which is valid until unloadBlocks. If evicted
// bytes have changed or cannot be read, ReadPiece decides whether the piece is damaged.
func (p *outgoingPiece) loadBlocks(blocks []wire.Block) error {
	if len(blocks) > 0 && p.data == nil && !p.readUnchanged(blocks) {
		if err := p.readWhole(); err != nil {
			return err
		}
	}
	for index := range blocks {
		blocks[index].Data = p.getData(blocks[index])
	}
	return nil
}

// readUnchanged reads the part of data that blocks cover, and reports whether it has its checksums.
func (p *outgoingPiece) readUnchanged(blocks []wire.Block) bool {
	p.buffer = p.swarm.getBuffer()
	p.data = (*p.buffer)[:p.length]
	start := blocks[0].Index * wire.BlockSize
	storage, _ := p.swarm.Swarm.(RangeStorage)
	if storage.ReadRange(p.id, start, p.data[start:min(start+len(blocks)*wire.BlockSize, p.length)]) != nil {
		return false
	}
	return !slices.ContainsFunc(blocks, func(block wire.Block) bool {
		return crc32.Checksum(p.getData(block), castagnoliTable) != p.checksums[block.Index]
	})
}

func (p *outgoingPiece) getData(block wire.Block) []byte {
	return p.data[block.Index*wire.BlockSize:][:len(block.Data)]
}

func (p *outgoingPiece) unloadBlocks(blocks []wire.Block) {
	clear(blocks)
	if p.checksums != nil {
		p.releaseBuffer()
	}
}

func (p *outgoingPiece) releaseBuffer() {
	if p.buffer != nil {
		p.swarm.buffers.Put(p.buffer)
	}
	p.buffer, p.data = nil, nil
}
