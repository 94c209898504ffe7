package peer

import (
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/protocol/wire"
)

// obstacleLifetime is how long a failed attempt describes the present. It is the longest delay before the next one.
const obstacleLifetime = 8 * time.Minute

// findObstacle returns what keeps a pack with progress from trading. An origin would make up for the others, so its loss comes first.
func (p *Peer) findObstacle(progress download.Status) wire.Obstacle {
	switch {
	case progress.Stall != wire.StallNoPartners && progress.Stall != wire.StallStarved:
		return wire.ObstacleUnknown
	case progress.IsOriginLost:
		return wire.ObstacleNoOrigin
	case progress.PartnerCount > 0:
		return wire.ObstacleUnknown
	case time.Since(p.engine.GetUnusablePairTime()) < obstacleLifetime:
		return wire.ObstacleLostRecords
	}
	return p.discovery.FindObstacle()
}

// describeObstacle adds the obstacle to status, and to its Cause unless that is empty or has a more specific reason.
func (p *Peer) describeObstacle(status *Status, progress download.Status) {
	obstacle := p.findObstacle(progress)
	status.Obstacle = obstacle.String()
	if route := p.endpoint.Route(); route.Public.IsValid() {
		status.Reachability = route.Reachability.String()
	}
	switch {
	case status.Cause != progress.Stall.String() || status.Cause == "":
	case obstacle == wire.ObstacleNoOrigin && progress.PartnerCount == 0 && !status.IsRegistered:
		status.Cause = "no partners, and no server answers"
	case obstacle != wire.ObstacleUnknown:
		status.Cause += ": " + status.Obstacle
	}
}
