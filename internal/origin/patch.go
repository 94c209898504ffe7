package origin

import (
	"log/slog"
	"sync"

	"pollen/internal/origin/budget"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// maxPatchCount is how often one process sends a member a patch for one version.
const maxPatchCount = 3

// PatchServer answers members' requests for patches, and holds those to the current version of each pack.
type PatchServer struct {
	Directory PackRecords
	// BuildPatch is Directory.BuildPatch, or Directory.BuildTablePatch on a coordinator.
	BuildPatch func(pack catalog.Pack, baseVersion uint64) ([]byte, error)
	Logger     *slog.Logger

	mutex    sync.Mutex
	versions map[wire.ContentID]*versionPatches
}

type versionPatches struct {
	byBaseVersion map[uint64]func() []byte
	sentCounts    map[identity.MemberID]int
}

// ServeRequest sends the answer to request. It is safe for concurrent use.
func (c *PatchServer) ServeRequest(conn *transport.Conn, request *wire.PatchRequest) error {
	current, remote := c.Directory.Catalog(), conn.Remote()
	pack, exists := current.FindContent(uint64(request.Content))
	exists = exists && c.Directory.HasPackRecord(pack.Manifest.Version)
	answer := &wire.Patch{LacksContent: !exists}
	if exists && remote.Role == identity.RoleMember && current.IsInAudience(pack, remote.Member) && request.BaseVersion < pack.Manifest.Version {
		answer.Data = c.findBuilder(pack, remote.Member, request)()
	}
	if len(answer.Data) > 0 {
		budget.SetPriority(conn.NetConn(), budget.Pack)
	}
	return conn.Send(answer)
}

// findBuilder counts the request. Its result builds each patch once, and returns nil beyond maxPatchCount.
func (c *PatchServer) findBuilder(pack catalog.Pack, member identity.MemberID, request *wire.PatchRequest) func() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.versions[request.Content] == nil {
		versions := map[wire.ContentID]*versionPatches{request.Content: {map[uint64]func() []byte{}, map[identity.MemberID]int{}}}
		for content, patches := range c.versions {
			if _, isCurrent := c.Directory.Catalog().FindContent(uint64(content)); isCurrent {
				versions[content] = patches
			}
		}
		c.versions = versions
	}
	patches := c.versions[request.Content]
	if patches.sentCounts[member]++; patches.sentCounts[member] > maxPatchCount {
		return func() []byte { return nil }
	}
	if patches.byBaseVersion[request.BaseVersion] == nil {
		patches.byBaseVersion[request.BaseVersion] = sync.OnceValue(func() []byte {
			patch, err := c.BuildPatch(pack, request.BaseVersion)
			c.Logger.Info("patch", "from_version", request.BaseVersion, "to_version", pack.Manifest.Version, "bytes", len(patch), "error", err)
			return patch
		})
	}
	return patches.byBaseVersion[request.BaseVersion]
}
