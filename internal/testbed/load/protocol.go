package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"pollen/internal/platform/wait"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/match"
	"pollen/internal/protocol/wire"
)

var errReleased = errors.New("the origin released the member")

// drawUploadRate returns bytes per second between 5 and 200 Mbit/s, skewed towards the low end.
func drawUploadRate() int64 { return int64(min(5+20*rand.ExpFloat64(), 200) * 125_000) }

// sendAndReceive sends messages and returns the first answer of type M.
func sendAndReceive[M wire.Message](m *member, messages ...wire.Message) (answer M, err error) {
	if err = m.conn.SetDeadline(time.Now().Add(answerTimeout)); err == nil {
		err = m.sendMessages(messages...)
	}
	for matches := false; err == nil && !matches; {
		var message wire.Message
		message, err = m.decoder.Decode(m.conn)
		answer, matches = message.(M)
	}
	return answer, err
}

// requestCandidates registers and then times one introduction every RequestInterval.
func (m *member) requestCandidates(ctx context.Context) error {
	content := wire.ContentID(m.config.Catalog.Manifest.ContentID())
	report := wire.Report{Content: content, State: wire.StateDownloading, UploadRate: drawUploadRate(), TradesPack: true}
	registration, err := sendAndReceive[*wire.RegisterResponse](m, &wire.Register{Report: report})
	if err != nil {
		return err
	}
	var update wire.Message = &wire.RouteUpdate{Route: wire.Route{Public: registration.ObservedAddress}}
	for ; ctx.Err() == nil; wait.Sleep(ctx, m.config.RequestInterval) {
		start := time.Now()
		answer, err := sendAndReceive[*wire.Candidates](m, update, &wire.CandidateRequest{Content: content, Count: match.CandidateBatchSize})
		if err != nil {
			return err
		}
		if len(answer.Contacts) > 0 {
			m.recorder.addAnswer(m.id, time.Since(start))
		}
		report.Progress, update = (report.Progress+1)%wire.FullProgress, &report
	}
	return nil
}

// receivePieces times the first piece, and then verifies and confirms the
// member's part of the first copy until the origin releases it.
func (m *member) receivePieces(ctx context.Context) error {
	header := m.config.Catalog.Manifest
	demand := &wire.PackDemand{Content: wire.ContentID(header.ContentID()), UploadRate: drawUploadRate(), MissingCount: header.PieceCount(), IsEmpty: true}
	start := time.Now()
	err := m.sendMessages(demand)
	for err == nil && ctx.Err() == nil {
		var piece int
		if piece, err = m.receivePiece(); err != nil {
			break
		}
		if demand.IsEmpty {
			m.recorder.addAnswer(m.id, time.Since(start))
		}
		demand.IsEmpty = false
		err = m.sendMessages(&wire.PackReceipt{Piece: piece}, demand)
	}
	if errors.Is(err, errReleased) && !demand.IsEmpty {
		return nil
	}
	return err
}

func (m *member) receivePiece() (int, error) {
	header := m.config.Catalog.Manifest
	var piece int
	var proof, data []byte
	for {
		message, err := m.decoder.Decode(m.conn)
		switch message := message.(type) {
		case *wire.PackRelease:
			m.retryAfter, err = message.RetryAfter, errReleased
		case *wire.PackHoldingsRequest:
			err = m.sendMessages(&wire.Holdings{Data: m.encodeHoldings()})
		case *wire.PackGrant:
			piece = message.Piece
		case *wire.Block:
			proof, data = append(proof, message.Proof...), append(data, message.Data...)
			if len(data) >= header.PieceLength(piece) {
				m.heldPieces = append(m.heldPieces, piece)
				return piece, header.VerifyPiece(piece, proof, data)
			}
		}
		if err != nil {
			return 0, err
		}
	}
}

func (m *member) encodeHoldings() []byte {
	held := bitmap.New(m.config.Catalog.Manifest.PieceCount())
	for _, piece := range m.heldPieces {
		held.Set(piece)
	}
	return held.Encode()
}
