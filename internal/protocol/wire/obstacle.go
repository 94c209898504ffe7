package wire

// Obstacle is the recorded fact that keeps a member with StallNoPartners or StallStarved from getting pieces.
type Obstacle uint8

const (
	// ObstacleUnknown means that the member has recorded no such fact.
	ObstacleUnknown Obstacle = iota
	// ObstacleNoOrigin means that every origin is unreachable or lacks the pack.
	ObstacleNoOrigin
	// ObstacleNoCandidates means that the member knows of no member that it could try to connect to.
	ObstacleNoCandidates
	// ObstacleConnectionsFail means that its last attempts to connect to members have all failed.
	ObstacleConnectionsFail
	// ObstacleLostRecords means that a pair of it cannot trade, because of lost ledgers or written-off swaps.
	ObstacleLostRecords
)

// String returns the obstacle as a short lower-case phrase, empty for ObstacleUnknown.
func (o Obstacle) String() string {
	return lookUpName(o, "", "no origin is available", "no member to connect to", "connections to members fail", "swap records were lost")
}
