package origin

import (
	"sync"

	"pollen/internal/origin/budget"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// maxPatchCount is how often one process sends a member a patch for one version.
const maxPatchCount = 3

// patchCache holds the patches to the current version of each pack. The zero value is empty.
type patchCache struct {
	mutex    sync.Mutex
	versions map[wire.ContentID]*versionPatches
}

type versionPatches struct {
	byBaseVersion map[uint64]func() []byte
	sentCounts    map[identity.MemberID]int
}

func (c *patchCache) serveRequest(config Config, conn *transport.Conn, request *wire.PatchRequest) error {
	current, remote := config.Directory.Catalog(), conn.Remote()
	pack, exists := current.FindContent(uint64(request.Content))
	answer := &wire.Patch{LacksContent: !exists}
	if exists && remote.Role == identity.RoleMember && current.IsInAudience(pack, remote.Member) && request.BaseVersion < pack.Manifest.Version {
		answer.Data = c.findBuilder(config, pack, remote.Member, request)()
	}
	if len(answer.Data) > 0 {
		budget.SetPriority(conn.NetConn(), budget.Pack)
	}
	return conn.Send(answer)
}

// findBuilder counts the request. Its result builds each patch once, and returns nil beyond maxPatchCount.
func (c *patchCache) findBuilder(config Config, pack catalog.Pack, member identity.MemberID, request *wire.PatchRequest) func() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.versions[request.Content] == nil {
		versions := map[wire.ContentID]*versionPatches{request.Content: {map[uint64]func() []byte{}, map[identity.MemberID]int{}}}
		for content, patches := range c.versions {
			if _, isCurrent := config.Directory.Catalog().FindContent(uint64(content)); isCurrent {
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
			patch, err := config.Directory.BuildPatch(pack, request.BaseVersion)
			config.Logger.Info("patch", "from_version", request.BaseVersion, "to_version", pack.Manifest.Version, "bytes", len(patch), "error", err)
			return patch
		})
	}
	return patches.byBaseVersion[request.BaseVersion]
}
