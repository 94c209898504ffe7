package misbehave

import (
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// claimFalseLag uploads nothing to anybody, and tells the origin that it is stranded and goes first. It
// stays connected to the origin, where a free rider leaves at the first request for an upload.
func claimFalseLag(conn *transport.Conn, message wire.Message) wire.Message {
	if !isOrigin(conn) {
		return dropBlocksAndLeave(conn, message)
	}
	switch message := message.(type) {
	case *wire.Block:
		return nil
	case *wire.PackDemand:
		return editCopy(message, func(demand *wire.PackDemand) {
			demand.IsStarved, demand.Lag, demand.DeadlineLag = len(demand.Candidates) > 0, demand.MissingCount, 1
		})
	}
	return message
}
