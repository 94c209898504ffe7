package ui

import (
	"pollen/internal/peer"
	"pollen/internal/protocol/wire"
)

// explainObstacle returns the sentences, each with a leading space, that say why the member cannot trade.
func explainObstacle(status peer.Status) (text string) {
	switch status.Obstacle {
	case wire.ObstacleNoOrigin.String():
		if status.HeldBytes == 0 {
			return " Trading needs a first piece from the organizer's file server, which is not available."
		}
		return " The organizer's file server, which sends what no member can, is not available."
	case wire.ObstacleLostRecords.String():
		return " Some members cannot trade with you, because records of your earlier swaps with them were lost."
	case wire.ObstacleConnectionsFail.String():
		text = " The last connections to other members have all failed."
	case wire.ObstacleNoCandidates.String():
		text = " No member that you could connect to is known."
	default:
		return ""
	}
	switch status.Reachability {
	case wire.Restricted.String(), wire.TCPOnly.String():
		text += " Pollen got no usable answer over UDP on this network, so it reaches only some members. Another network may help."
	case wire.Symmetric.String():
		text += " Your router or provider changes ports, so Pollen reaches only some members. Another network may help."
	}
	return text
}
