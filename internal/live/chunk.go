package live

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/merkle"
	"pollen/internal/protocol/wire"
)

// Chunk holds every data and parity piece under a signed header.
type Chunk struct {
	*Header
	pieces []byte
	tree   *merkle.Tree
}

// CountPieces returns the number of data and parity pieces. That is twice dataPieceCount,
// unless a third as many parity pieces or more let the code stay in GF(2^8). The tables
// of the larger field take about 75 MB.
func CountPieces(dataPieceCount int) int {
	const fieldSize = 256
	if 4*dataPieceCount <= 3*fieldSize {
		return min(2*dataPieceCount, fieldSize)
	}
	return 2 * dataPieceCount
}

// Payload is the content of a chunk. It is empty for padding.
type Payload struct {
	// InitSection is the fMP4 initialization section, which is empty for MPEG-TS.
	InitSection []byte
	Media       []byte
	// Tracks holds the separate audio and subtitles, as package hls encodes them.
	Tracks []byte
}

// Size returns the number of bytes.
func (p Payload) Size() int { return len(p.InitSection) + len(p.Media) + len(p.Tracks) }

// SignChunk codes content and signs it as feed. It fills in the counts, the sizes and the
// root of header. A padding chunk gets the nominal size of header.Duration, if that is set, or
// else of a whole chunk. If header.PieceSize is EntryPieceSize, it gets as many pieces of that size.
func SignChunk(feed *identity.Identity, stream Stream, header Header, content Payload) (*Chunk, error) {
	header.RenditionCount = stream.RenditionCount()
	stream = stream.SelectRendition(header.Rendition())
	payloadSize := cmp.Or(content.Size(), int(float64(stream.Rate)*min(header.Duration, stream.ChunkDuration).Seconds()), stream.NominalChunkSize())
	header.InitSize, header.MediaSize, header.TracksSize = len(content.InitSection), len(content.Media), len(content.Tracks)
	header.DataPieceCount = stream.CountDataPieces(payloadSize)
	if header.PieceSize != EntryPieceSize || content.Size() > 0 {
		header.PieceSize = stream.PieceSize()
	}
	if header.DataPieceCount > MaxDataPieceCount {
		return nil, fmt.Errorf("segment has %d bytes, more than the limit of %d", payloadSize, MaxDataPieceCount*header.PieceSize)
	}
	header.PieceCount = CountPieces(header.DataPieceCount)
	chunk := allocateChunk(&header)
	payload := append(append(append(chunk.pieces[:0], content.InitSection...), content.Media...), content.Tracks...)
	// A viewer could compute pieces of zeros instead of trading for them.
	_, _ = rand.Read(chunk.pieces[len(payload) : header.DataPieceCount*header.PieceSize]) // It never fails.
	if err := chunk.computeParity(); err != nil {
		return nil, err
	}
	header.Root = chunk.tree.Root()
	header.signed = feed.Sign(headerDomain, header.encodePayload())
	return chunk, nil
}

// decodeChunk restores a chunk from the pieces with the given indexes, of which
// there must be at least header.DataPieceCount.
func decodeChunk(header *Header, indexes []int, readPiece func(index int) (*wire.LivePiece, error)) (*Chunk, error) {
	chunk := allocateChunk(header)
	shards := chunk.splitPieces()
	for index := range shards {
		shards[index] = shards[index][:0] // The decoder fills an empty shard in place.
	}
	for _, index := range indexes {
		piece, err := readPiece(index)
		if err != nil {
			return nil, err
		}
		shards[index] = append(shards[index], piece.Data...)
	}
	if err := chunk.applyCode(reedsolomon.Encoder.Reconstruct, shards); err != nil {
		return nil, err
	}
	return chunk, chunk.checkRoot()
}

// CopyPayload returns a copy, which does not keep the pieces in memory.
func (c *Chunk) CopyPayload() Payload {
	data := slices.Clone(c.pieces[:c.InitSize+c.MediaSize+c.TracksSize])
	return Payload{data[:c.InitSize], data[c.InitSize:][:c.MediaSize], data[c.InitSize+c.MediaSize:]}
}

// ReadPiece returns piece index with its proof. The data aliases the chunk.
func (c *Chunk) ReadPiece(index int) (*wire.LivePiece, error) {
	if index >= c.PieceCount {
		return nil, fmt.Errorf("chunk %d has no piece %d: %w", c.Sequence, index, ErrNotHeld)
	}
	data := c.pieces[index*c.PieceSize:][:c.PieceSize]
	proof := make([]byte, 0, 2+len(c.signed)+merkle.ProofSize(c.PieceCount, c.PieceSize))
	proof = append(wire.AppendUvarints(proof, uint64(len(c.signed))), c.signed...)
	proof, err := c.tree.AppendProof(proof, index, data)
	id := EncodePieceID(Piece{Sequence: c.Sequence, Index: index})
	return &wire.LivePiece{Piece: id, Proof: proof, Data: data}, err
}

func allocateChunk(header *Header) *Chunk {
	return &Chunk{Header: header, pieces: make([]byte, header.PieceCount*header.PieceSize)}
}

func (c *Chunk) splitPieces() [][]byte { return slices.Collect(slices.Chunk(c.pieces, c.PieceSize)) }

func (c *Chunk) computeParity() error {
	return c.applyCode(reedsolomon.Encoder.Encode, c.splitPieces())
}

// applyCode completes the pieces with operation, then builds their tree.
func (c *Chunk) applyCode(operation func(reedsolomon.Encoder, [][]byte) error, shards [][]byte) error {
	encoder, err := reedsolomon.New(c.DataPieceCount, c.PieceCount-c.DataPieceCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err == nil {
		err = operation(encoder, shards)
	}
	if err != nil {
		return fmt.Errorf("erasure code of chunk %d: %w", c.Sequence, err)
	}
	hashes := make([]merkle.Hash, 0, c.PieceCount)
	for piece := range slices.Chunk(c.pieces, c.PieceSize) {
		hashes = append(hashes, merkle.HashPiece(piece))
	}
	c.tree = merkle.NewTree(hashes)
	return nil
}

func (c *Chunk) checkRoot() error {
	if c.tree.Root() != c.Root {
		return fmt.Errorf("chunk %d: %w", c.Sequence, merkle.ErrMismatch)
	}
	return nil
}
