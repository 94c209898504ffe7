package peer

import (
	"context"
	"slices"
	"time"

	"pollen/internal/peer/download"
	"pollen/internal/peer/store"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/platform/wait"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

// A member that has been registered for minOnlineTime did not get the correction with its registration.
const minOnlineTime = 5 * time.Second

// outagePatchBackoff separates the checks of startOutagePatch.
var outagePatchBackoff = wait.Backoff{Initial: time.Second, Maximum: time.Minute, Jitter: 0.5}

// applyPatch gets the file table of a correction from an origin, if it has a patch. Otherwise
// the table is traded like other pieces. The result is the request for a table that is still missing, or nil.
func (m *memberPack) applyPatch(ctx context.Context, header *manifest.Header, target *store.Store) *wire.PatchRequest {
	base, exists := target.FindPatchBase()
	if !exists && !target.HasUnmappedPieces() {
		return nil
	}
	request, outagePatch := &wire.PatchRequest{Content: wire.ContentID(header.ContentID()), BaseVersion: base.Version}, m.outagePatch
	patch := outagePatch.data
	if m.outagePatch = (fetchedPatch{}); outagePatch.request != *request {
		if !exists { // A whole table is traded while an origin answers.
			return request
		}
		stopPurging := wait.StartTask(ctx, target.PurgeBeforePatch) // The member's turn can be minutes away.
		stopReporting := wait.StartTask(ctx, func(ctx context.Context) { m.reportPatchWait(ctx, header, target) })
		client, registrationTime := m.peer.newPatchClient(), m.peer.discovery.GetRegistrationTime()
		client.IsUrgent = func() bool { return m.isPlayingUnfinishedFile(base) }
		patch = client.FetchPatch(ctx, request, !registrationTime.IsZero() && time.Since(registrationTime) > minOnlineTime)
		stopReporting()
		stopPurging()
	}
	if patch == nil {
		return request
	}
	if err := target.ApplyPatch(patch); err != nil {
		m.peer.config.Logger.Info("fetching the whole file table", "error", err)
	}
	return nil
}

// isPlayingUnfinishedFile reports whether a player has yet to read a piece that the stored version, which is previous, lacks.
func (m *memberPack) isPlayingUnfinishedFile(previous manifest.Header) bool {
	return slices.ContainsFunc(m.peer.config.Playback.ListPositions(previous.ContentID()), func(position download.Position) bool {
		_, state := m.getState()
		stored := m.peer.findStoredFiles(state)
		return stored != nil && stored.Header().Version == previous.Version && stored.Held().CountRange(position.First, position.End) < position.End-position.First
	})
}

// reportPatchWait keeps the status current during a long wait for the patch of header, which leaves the turn to the other packs.
func (m *memberPack) reportPatchWait(ctx context.Context, header *manifest.Header, target *store.Store) {
	p := m.peer
	for wait.Sleep(ctx, minPatchTimeout) {
		files, _ := target.ListFiles() // none after an error
		readyCount := len(slices.DeleteFunc(files, func(file inventory.FileProgress) bool { return !file.IsReady }))
		p.mutex.Lock()
		if m.hasVersion(header) {
			m.openStatus.AwaitsPatch, m.openStatus.FinishedFileCount = true, min(readyCount, header.FileCount)
		}
		p.mutex.Unlock()
		p.notifyProgress()
	}
}

func (p *Peer) newPatchClient() *PatchClient {
	return &PatchClient{
		Member: p.identity.Member(), GetCatalog: p.getCatalog, Host: p.config.Host, Logger: p.config.Logger,
		DialServer: func(ctx context.Context, address string, role identity.Role) (PatchConn, error) {
			return p.endpoint.DialServer(ctx, address, role)
		},
	}
}

// fetchedPatch is a server's answer to request.
type fetchedPatch struct {
	request wire.PatchRequest
	data    []byte
}

// startOutagePatch asks the coordinators for the patch of request, which may be nil, if the member loses every origin while it lacks
// the file table. Without that table it cannot trade. A store takes a patch only when it opens, so reopen is called once one has arrived.
func (m *memberPack) startOutagePatch(ctx context.Context, request *wire.PatchRequest, header *manifest.Header, active *download.Download, reopen func()) (stop func()) {
	lacksTable := func() bool {
		return active.CloneHeld().CountRange(0, header.TablePieceCount()) < header.TablePieceCount()
	}
	return wait.StartTask(ctx, func(ctx context.Context) {
		backoff := outagePatchBackoff
		backoff.Entropy = m.peer.config.Host
		for checkCount := 0; request != nil && wait.Sleep(ctx, backoff.DrawDelay(checkCount)) && lacksTable(); checkCount++ {
			if !active.Status().IsOriginLost {
				continue
			}
			client, patchSize := m.peer.newPatchClient(), header.ComputeTablePatchLimit(m.peer.getCatalog().MemberCount)
			if patch, hasAnswer := client.fetchWithDelay(ctx, *request, patchSize, client.askCoordinators); hasAnswer {
				if patch != nil {
					m.outagePatch = fetchedPatch{*request, patch}
					reopen()
				}
				return
			}
		}
	})
}
