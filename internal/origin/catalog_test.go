package origin

import (
	"os"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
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

func TestOriginWhoseEntryHasMovedReportsNoZeroBudget(t *testing.T) {
	f := newFixture(t, 1<<20, "20MB/s", 1)
	server, _ := f.startOrigin(Config{Address: "former.test:7400", ListenAddress: "127.0.0.1:0", IsResumed: true, FindUsableShare: func(*catalog.Catalog) float64 { return 0 }})
	if err := server.CheckCatalog(); err != nil {
		t.Errorf("actual error %v, expected none for an origin that its process is about to move", err)
	}
}
