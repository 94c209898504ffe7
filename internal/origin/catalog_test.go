package origin

import (
	"os"
	"testing"
	"time"

	"pollen/internal/protocol/wire"
)

func TestOriginTellsMembersThatItsSourceIsDamaged(t *testing.T) {
	f := newFixture(t, 1<<20, "20MB/s", 1)
	server, _ := f.startOrigin(Config{})
	f.checkError(os.RemoveAll(f.sourcePath))
	conn, err := f.openEndpoint(1).Dial(t.Context(), server.Endpoint().Address().String())
	f.checkError(err)
	header := f.source.Header()
	f.checkError(conn.Send(&wire.PackDemand{Content: wire.ContentID(header.ContentID()), MissingCount: 1, IsStarved: true, Candidates: []int{header.PieceCount() - 1}}))
	f.checkError(conn.SetReadDeadline(time.Now().Add(time.Minute)))
	for {
		message, err := conn.Receive()
		f.checkError(err)
		switch message := message.(type) {
		case *wire.PackGrant: // The file table is not read from the source.
			f.checkError(conn.Send(&wire.PackReceipt{Piece: message.Piece}))
		case *wire.PackStatus:
			if message.IsDamaged {
				return
			}
		}
	}
}
