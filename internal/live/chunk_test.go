package live

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/identity/identitytest"
	"pollen/internal/protocol/wire"
)

type testFeed struct {
	testing.TB
	authority *identity.Authority
	signer    *identity.Identity
	verifier  *Verifier
	stream    Stream
}

func newTestStream(rate int64) Stream {
	return Stream{Epoch: 100, NextSequence: 100, NextSegment: 100, Rate: rate, ChunkDuration: 4 * time.Second, Deadline: 12 * time.Second}
}

func newTestFeed(tb testing.TB, rate int64) *testFeed {
	tb.Helper()
	authority := identitytest.NewAuthority(tb)
	signer := identitytest.NewServer(tb, authority, identity.RoleFeed)
	return &testFeed{tb, authority, signer, NewVerifier(authority.PublicKey()), newTestStream(rate)}
}

func (f *testFeed) signChunk(sequence uint64, mediaSize int) *Chunk {
	media := make([]byte, mediaSize)
	_, _ = rand.Read(media)
	chunk, err := SignChunk(f.signer, f.stream, Header{Epoch: 100, Sequence: sequence, Segment: sequence}, Payload{[]byte("init"), media, nil})
	if err != nil {
		f.Fatal(err)
	}
	if payload := chunk.CopyPayload(); string(payload.InitSection) != "init" || !bytes.Equal(payload.Media, media) {
		f.Fatal("the chunk's payload differs from its input")
	}
	return chunk
}

func (f *testFeed) readPiece(chunk *Chunk, index int) *wire.LivePiece {
	piece, err := chunk.ReadPiece(index)
	if err != nil {
		f.Fatal(err)
	}
	return piece
}

func TestAnyHalfOfThePiecesRestoresAChunk(t *testing.T) {
	feed := newTestFeed(t, 375_000)
	// The code changes its field between 192 and 193 data pieces, and has fewer parity pieces from 129.
	for _, size := range []int{1, 1_500_000, 128*MaxPieceSize - 4, 128 * MaxPieceSize, 192*MaxPieceSize - 4, 192 * MaxPieceSize} {
		chunk := feed.signChunk(100, size)
		indexes := mathrand.New(mathrand.NewPCG(1, 2)).Perm(chunk.PieceCount)[:chunk.DataPieceCount]
		decoded, err := decodeChunk(chunk.Header, indexes, chunk.ReadPiece)
		if err != nil || !bytes.Equal(decoded.pieces, chunk.pieces) {
			t.Errorf("size %d: decoding did not restore every piece: %v", size, err)
		}
		if _, err := decodeChunk(chunk.Header, indexes[1:], chunk.ReadPiece); err == nil {
			t.Errorf("size %d: decoded from k-1 pieces", size)
		}
	}
}

func TestVerifierRejectsAnyChangedByte(t *testing.T) {
	feed := newTestFeed(t, 4_000)
	piece := feed.readPiece(feed.signChunk(100, 16_000), 21)
	if _, err := feed.verifier.VerifyPiece(piece); err != nil {
		t.Fatal(err)
	}
	for name, field := range map[string][]byte{"proof": piece.Proof, "data": piece.Data} {
		for index := range field {
			field[index] ^= 1
			if _, err := feed.verifier.VerifyPiece(piece); err == nil {
				t.Errorf("accepted a change in byte %d of the %s", index, name)
			}
			field[index] ^= 1
		}
	}
	for _, id := range []wire.PieceID{piece.Piece + 1, piece.Piece + 512, piece.Piece + MaxPieceCount} {
		if _, _, err := feed.verifier.VerifyProof(id, piece.Proof); err == nil {
			t.Errorf("accepted the proof of piece %d for piece %d", piece.Piece, id)
		}
	}
}

func TestOnlyTheOperatorsFeedSignsChunks(t *testing.T) {
	feed := newTestFeed(t, 4_000)
	for name, signer := range map[string]*identity.Identity{
		"origin":       identitytest.NewServer(t, feed.authority, identity.RoleOrigin),
		"member":       identitytest.NewMember(t, feed.authority, 1),
		"foreign feed": newTestFeed(t, 4_000).signer,
	} {
		feed.signer = signer
		if _, err := feed.verifier.VerifyPiece(feed.readPiece(feed.signChunk(100, 16_000), 0)); err == nil {
			t.Errorf("accepted a chunk signed by the %s", name)
		}
	}
}

func TestAssemblyServesEachPieceOnceItHasArrived(t *testing.T) {
	feed := newTestFeed(t, 4_000)
	chunk := feed.signChunk(100, 16_000)
	assembly := NewAssembly(chunk.Header)
	for index := 1; index <= chunk.DataPieceCount; index++ {
		if _, err := assembly.ReadPiece(0); !errors.Is(err, ErrNotHeld) {
			t.Fatalf("before piece %d: error %v, expected %v", index, err, ErrNotHeld)
		}
		for _, isFirstCopy := range []bool{true, false} {
			if isCompleted, err := assembly.AddPiece(feed.readPiece(chunk, index)); err != nil || isCompleted != (isFirstCopy && index == chunk.DataPieceCount) {
				t.Fatalf("piece %d of %d: completed %v with error %v", index, chunk.DataPieceCount, isCompleted, err)
			}
		}
		if _, err := assembly.ReadPiece(index); err != nil {
			t.Fatal(err)
		}
	}
	if actual, err := assembly.ReadPiece(0); err != nil || !bytes.Equal(actual.Data, feed.readPiece(chunk, 0).Data) {
		t.Errorf("piece 0 was not restored: %v", err)
	}
}

func TestStoredHeadersWithFewerFieldsAreRead(t *testing.T) {
	expected := *newTestFeed(t, 4_000).signChunk(100, 16_000).Header
	payload := expected.encodePayload()
	expected.RenditionCount = 0
	for _, omittedCount := range []int{12, 13} {
		if header, err := decodeHeader(payload[:len(payload)-omittedCount]); err != nil || !bytes.Equal(header.encodePayload(), expected.encodePayload()) || header.Rendition() != 0 {
			t.Errorf("without %d bytes: decoded %+v with error %v, expected %+v", omittedCount, header, err, expected)
		}
	}
}

func FuzzVerifyProof(f *testing.F) {
	feed := newTestFeed(f, 4_000)
	piece := feed.readPiece(feed.signChunk(100, 16_000), 3)
	f.Add(uint64(piece.Piece), piece.Proof)
	f.Fuzz(func(t *testing.T, id uint64, proof []byte) {
		_, err := feed.verifier.VerifyPiece(&wire.LivePiece{Piece: wire.PieceID(id), Proof: proof, Data: piece.Data})
		if isOriginal := id == uint64(piece.Piece) && slices.Equal(proof, piece.Proof); isOriginal != (err == nil) {
			t.Errorf("original proof: %v, error: %v", isOriginal, err)
		}
	})
}

func FuzzDecodeHeader(f *testing.F) {
	f.Add(newTestFeed(f, 4_000).signChunk(100, 16_000).encodePayload())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if header, err := decodeHeader(payload); err == nil {
			if again, err := decodeHeader(header.encodePayload()); err != nil || !bytes.Equal(again.encodePayload(), header.encodePayload()) {
				t.Errorf("header %+v did not survive encoding: %v", header, err)
			}
		}
	})
}

func FuzzDecodeStream(f *testing.F) {
	f.Add(newTestStream(375_000).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if stream, err := DecodeStream(data); err == nil {
			if again, err := DecodeStream(stream.Encode()); err != nil || again != stream {
				t.Errorf("stream %+v decoded as %+v, %v", stream, again, err)
			}
		}
	})
}

func BenchmarkDecodeChunk(b *testing.B) {
	for _, size := range []int{1_500_000, 3_000_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			chunk := newTestFeed(b, 375_000).signChunk(100, size)
			indexes := mathrand.Perm(chunk.PieceCount)[:chunk.DataPieceCount]
			b.SetBytes(int64(size))
			for b.Loop() {
				if _, err := decodeChunk(chunk.Header, indexes, chunk.ReadPiece); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
