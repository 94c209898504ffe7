package origin

import (
	"testing"
	"time"

	"pollen/internal/operator/publish"
	"pollen/internal/peer/originclient"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

const paddedFileSize, paddedPieceSize = 100_000, 64 << 10

// newPaddedFixture has four files of paddedFileSize, each of which starts a piece.
func newPaddedFixture(t *testing.T) *fixture {
	f := newFixture(t, 4*paddedFileSize, "100MB/s", 1)
	options := manifest.BuildOptions{Published: time.Now().Add(-2 * time.Hour), Deadline: time.Now().Add(time.Hour), Layout: manifest.Isolated, PieceSize: paddedPieceSize}
	var err error
	f.source, err = publish.DefaultPack(f.Context(), f.directory, f.sourcePath, options)
	f.checkError(err)
	return f
}

func TestOriginSendsNoPaddingBetweenFiles(t *testing.T) {
	f := newPaddedFixture(t)
	server, _ := f.startOrigin(Config{})
	f.waitUntil("the member is complete", f.startMember(1, nil, originclient.Demand{}).isComplete)
	expected := float64(f.source.Header().DataOffset()+4*paddedFileSize) / float64(f.source.Header().TotalSize)
	f.checkCopies(expected, min(expected, 0.9), server)
}

func TestMemberOfAnEarlierReleaseGetsWholePieces(t *testing.T) {
	f := newPaddedFixture(t)
	f.startOrigin(Config{})
	conn, err := f.openEndpoint(1).Dial(f.Context(), f.directory.Catalog().Origins[0].Address)
	f.checkError(err)
	defer conn.Close()
	f.checkError(conn.Send(f.newDemand()))
	for receivedBytes := int64(0); receivedBytes < f.source.Header().TotalSize; {
		message, err := conn.Receive()
		f.checkError(err)
		switch message := message.(type) {
		case *wire.Block:
			receivedBytes += int64(len(message.Data))
		case *wire.PackGrant:
			if f.checkError(conn.Send(&wire.PackReceipt{Piece: message.Piece})); message.OmittedSize != 0 {
				t.Fatalf("the grant of piece %d omits %d bytes, expected 0", message.Piece, message.OmittedSize)
			}
		}
	}
}
