package trade

import (
	"slices"

	"pollen/internal/peer/swap"
	"pollen/internal/platform/bufferpool"
	"pollen/internal/protocol/delta"
	"pollen/internal/protocol/wire"
)

// RangeStorage is a Storage that can read part of a piece. A session then keeps no piece in
// memory between two writes, which would take one piece for each partner.
type RangeStorage interface {
	// ReadProof is ReadPiece for a caller that needs only the length of the data.
	ReadProof(piece wire.PieceID, buffer []byte) (proof []byte, length int, err error)
	// ReadBlocks fills data with the blocks from blockIndex on, and reports whether it could verify them.
	ReadBlocks(piece wire.PieceID, blockIndex int, data []byte) bool
}

// unloadedData gives a block its length until loadBlocks. Nothing writes to it.
var unloadedData [wire.BlockSize]byte

// outgoingPiece is the piece being sent. It has a swarm from the moment it is
// due, and a length once it has been read.
type outgoingPiece struct {
	swarm   *swarmState
	id      wire.PieceID
	length  int
	proof   []byte
	data    []byte       // the whole piece, or nil
	ranges  RangeStorage // nil if data stays in memory between writes
	buffer  *[]byte      // holds data, or the blocks of one write
	batched bool         // its last block is in the batch

	isDelta      bool
	fingerprints []delta.Fingerprint
	omitted      delta.BlockSet
}

func (p *outgoingPiece) isRead() bool { return p.length > 0 }

func (p *outgoingPiece) needsRead() bool { return p.swarm != nil && !p.isRead() }

// readProof sets proof and length, and data unless the piece can be read in parts.
func (p *outgoingPiece) readProof() (err error) {
	if p.swarm.info.PieceSize > wire.BlockSize {
		p.ranges, _ = p.swarm.Swarm.(RangeStorage)
	}
	defer p.releaseBlocks()
	if p.ranges == nil || p.isDelta {
		if err = p.readWhole(); p.isDelta {
			p.fingerprints = delta.ComputeFingerprints(p.data)
		}
		return err
	}
	p.proof, p.length, err = p.ranges.ReadProof(p.id, p.replaceBuffer(p.swarm.info.PieceSize))
	p.proof = slices.Clone(p.proof)
	return err
}

func (p *outgoingPiece) readWhole() (err error) {
	proof, data, err := p.swarm.ReadPiece(p.id, p.replaceBuffer(p.swarm.info.PieceSize))
	p.proof, p.data, p.length = slices.Clone(proof), data, len(data)
	return err
}

// describeBlock returns the block at position. It must not be sent before loadBlocks.
func (p *outgoingPiece) describeBlock(position swap.Position) wire.Block {
	length := p.getBlockLength(position)
	block := wire.Block{Sequence: position.Sequence, Index: position.Offset / wire.BlockSize, Data: unloadedData[:length]}
	if block.Index == 0 {
		block.Proof = p.proof
	}
	if p.omitted.Has(block.Index) {
		block.Data = nil
	}
	return block
}

// getBlockLength also counts the data of an omitted block.
func (p *outgoingPiece) getBlockLength(position swap.Position) int {
	return min(wire.BlockSize, computeTransferLength(position, p.length)-position.Offset)
}

// loadBlocks sets the Data of consecutive blocks, which is valid until they have been encoded.
// If ReadBlocks cannot verify them, ReadPiece decides whether the piece is damaged.
func (p *outgoingPiece) loadBlocks(blocks []wire.Block) error {
	if !slices.ContainsFunc(blocks, func(block wire.Block) bool { return len(block.Data) > 0 }) {
		return nil
	}
	data, err := p.readBlocks(blocks[0].Index, len(blocks))
	if err != nil {
		p.releaseBlocks()
		return err
	}
	for index := range blocks {
		blocks[index].Data = data[index*wire.BlockSize:][:len(blocks[index].Data)]
	}
	blocks[len(blocks)-1].OnCopied = p.releaseBlocks
	return nil
}

func (p *outgoingPiece) readBlocks(blockIndex, blockCount int) ([]byte, error) {
	offset := blockIndex * wire.BlockSize
	if p.ranges != nil {
		data := p.replaceBuffer(min(blockCount*wire.BlockSize, p.length-offset))
		if p.ranges.ReadBlocks(p.id, blockIndex, data) {
			return data, nil
		}
		if err := p.readWhole(); err != nil {
			return nil, err
		}
	}
	return p.data[offset:], nil
}

func (p *outgoingPiece) unloadBlocks(blocks []wire.Block) {
	clear(blocks)
	p.releaseBlocks()
}

func (p *outgoingPiece) releaseBlocks() {
	if p.ranges != nil {
		p.releaseBuffer()
	}
}

func (p *outgoingPiece) replaceBuffer(length int) []byte {
	p.releaseBuffer()
	p.buffer = bufferpool.Get(length)
	return (*p.buffer)[:length]
}

func (p *outgoingPiece) releaseBuffer() {
	bufferpool.Put(p.buffer)
	p.buffer, p.data = nil, nil
}
