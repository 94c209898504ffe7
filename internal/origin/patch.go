package origin

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"pollen/internal/origin/budget"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

const (
	// maxPatchCount is how often one process sends a member a patch for one version.
	maxPatchCount = 3
	// A member whose patch would wait for over maxPatchQueueTime is told when to return, so that it holds no connection meanwhile.
	maxPatchQueueTime = 4 * time.Second
	// That schedule gives each patch its size, patchConnectionBytes for two handshakes, and payloadShare of the rate.
	patchConnectionBytes = 4 << 10
	payloadShare         = 0.9
	// Pieces and live chunks make patches fall behind it. A member that then returns to maxWaitingPatchCount
	// others on their connections gets a later turn, up to maxTurnCount in all.
	maxWaitingPatchCount = 1024
	maxTurnCount         = 3
)

// PatchServer answers members' requests for patches, and holds those to the current version of each pack.
type PatchServer struct {
	Directory PackRecords
	// BuildPatch is Directory.BuildPatch, or Directory.BuildTablePatch on a coordinator.
	BuildPatch func(pack catalog.Pack, baseVersion uint64) ([]byte, error)
	// ComputeRate returns the server's part of a catalog's budget, in bytes per second.
	ComputeRate func(*catalog.Catalog) int64
	Logger      *slog.Logger

	// waitingCount is the number of large patches that are being sent.
	waitingCount atomic.Int64

	mutex    sync.Mutex
	versions map[wire.ContentID]*versionPatches
}

type versionPatches struct {
	byBaseVersion map[uint64]func() []byte
	sentCounts    map[identity.MemberID]int
	turnCounts    map[identity.MemberID]int
	// scheduleEnd is when all scheduled patches will have been sent at scheduleRate, in bytes per second.
	scheduleEnd  time.Time
	scheduleRate float64
}

// ServeRequest sends the answer to request. It is safe for concurrent use.
func (c *PatchServer) ServeRequest(conn *transport.Conn, request *wire.PatchRequest) error {
	current, remote := c.Directory.Catalog(), conn.Remote()
	pack, exists := current.FindContent(uint64(request.Content))
	exists = exists && c.Directory.HasPackRecord(pack.Manifest.Version)
	answer := &wire.Patch{LacksContent: !exists}
	if exists && remote.Role == identity.RoleMember && current.IsInAudience(pack, remote.Member) && request.BaseVersion < pack.Manifest.Version {
		if patches, build := c.findBuilder(pack, remote.Member, request); build != nil {
			answer = c.schedulePatch(patches, remote.Member, request, build(), c.ComputeRate(current))
		}
	}
	if len(answer.Data) >= transport.MinLargeWriteBytes { // A smaller one costs about as much as its handshake, and must not wait for those of all members.
		budget.SetPriority(conn.NetConn(), budget.Patch)
		c.waitingCount.Add(1)
		defer c.waitingCount.Add(-1)
	}
	return conn.Send(answer)
}

// schedulePatch returns the answer with data, or with the time at which to ask again.
func (c *PatchServer) schedulePatch(patches *versionPatches, member identity.MemberID, request *wire.PatchRequest, data []byte, bytesPerSecond int64) *wire.Patch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	turnCount, waitingCount := patches.turnCounts[member], c.waitingCount.Load()
	isBehind := waitingCount >= maxWaitingPatchCount
	if len(data) >= transport.MinLargeWriteBytes && (turnCount == 0 || isBehind && request.AcceptsDelay && turnCount < maxTurnCount) {
		now, rate := time.Now(), payloadShare*float64(max(bytesPerSecond, 1))
		queuedBytes := max(patches.scheduleEnd.Sub(now), 0).Seconds() * patches.scheduleRate
		if isBehind {
			queuedBytes = max(queuedBytes, float64(waitingCount)*float64(len(data)))
		}
		computeDuration := func(byteCount float64) time.Duration { return time.Duration(byteCount / rate * float64(time.Second)) }
		patches.turnCounts[member]++
		patches.scheduleEnd, patches.scheduleRate = now.Add(computeDuration(queuedBytes+float64(len(data)+patchConnectionBytes))), rate
		if delay := computeDuration(queuedBytes); request.AcceptsDelay && delay > maxPatchQueueTime {
			patches.sentCounts[member]--
			return &wire.Patch{RetryAfter: delay}
		}
	}
	return &wire.Patch{Data: data}
}

// findBuilder returns the state of the requested version, and a function that builds the requested patch once. That is nil beyond maxPatchCount.
func (c *PatchServer) findBuilder(pack catalog.Pack, member identity.MemberID, request *wire.PatchRequest) (_ *versionPatches, build func() []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.versions[request.Content] == nil {
		versions := map[wire.ContentID]*versionPatches{request.Content: {
			byBaseVersion: map[uint64]func() []byte{}, sentCounts: map[identity.MemberID]int{}, turnCounts: map[identity.MemberID]int{},
		}}
		for content, patches := range c.versions {
			if _, isCurrent := c.Directory.Catalog().FindContent(uint64(content)); isCurrent {
				versions[content] = patches
			}
		}
		c.versions = versions
	}
	patches := c.versions[request.Content]
	if patches.sentCounts[member]++; patches.sentCounts[member] > maxPatchCount {
		return patches, nil
	}
	if patches.byBaseVersion[request.BaseVersion] == nil {
		patches.byBaseVersion[request.BaseVersion] = sync.OnceValue(func() []byte {
			patch, err := c.BuildPatch(pack, request.BaseVersion)
			c.Logger.Info("patch", "from_version", request.BaseVersion, "to_version", pack.Manifest.Version, "bytes", len(patch), "error", err)
			return patch
		})
	}
	return patches, patches.byBaseVersion[request.BaseVersion]
}
