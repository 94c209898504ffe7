package peer

import (
	"context"
	"path/filepath"
	"slices"

	"pollen/internal/peer/download"
	"pollen/internal/peer/originclient"
	"pollen/internal/peer/store"
	"pollen/internal/peer/update"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/release"
	"pollen/internal/protocol/wire"
)

const updateDirectoryName = "update"

func (p *Peer) createUpdater() *update.Updater {
	config, member := p.config, p.identity.Member()
	program := release.GetRunningProgram(config.Version)
	if config.Program.Platform != "" {
		program = config.Program
	}
	return update.New(update.Config{
		Program: program, Installer: config.Installer, OperatorKey: p.identity.OperatorKey(),
		Directory: filepath.Join(config.StateDirectory, updateDirectoryName), Engine: p.engine, Discovery: p.discovery,
		Download: download.Config{
			Member: member, Host: config.Host, Uplink: p.endpoint.Uplink(), Topology: p.discovery, Trace: p.trace, Engine: p.engine, Random: p.random,
		},
		Origins: originclient.Config{
			Endpoint: p.endpoint, Member: member, Host: config.Host, Trace: p.trace, Logger: config.Logger,
			GetRegistrationTime: p.discovery.GetRegistrationTime, AwaitUplink: p.viewer.AdmitPackBlock,
		},
		IsPaused: p.isUpdatePaused, IsSpaceNeeded: p.isBuildSpaceNeeded, AddArchive: p.addBuildArchive, Logger: config.Logger,
		OnChange: func() { p.discovery.NotifyChange(); p.statusChanged.Notify() },
	})
}

// isUpdatePaused keeps a build from taking the partners of a film that is played. Notice.IsOutdated pauses no update.
func (p *Peer) isUpdatePaused() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isPausedByMember.Load() || slices.ContainsFunc(p.packs, (*memberPack).isPlayedLocked)
}

// addBuildArchive implements update.Config.AddArchive.
func (p *Peer) addBuildArchive(header manifest.Header) (removeArchive func(context.Context)) {
	content := wire.ContentID(header.ContentID())
	if open := p.engine.FindOpenSwaps(content); open.Count+len(open.Unanswered) == 0 {
		return nil
	}
	p.engine.AddSwarm(archiveSwarm{header, func(manifest.Header, int, []byte) (_, _ []byte, _ error) { return nil, nil, store.ErrNotHeld }})
	return func(ctx context.Context) { p.engine.RemoveSwarm(ctx, content) }
}

// isBuildSpaceNeeded implements update.Config.IsSpaceNeeded. A build yields only to the packs that fit without it, and
// not if the member can fetch none without the update, so that a disk which is too small anyway postpones no update.
func (p *Peer) isBuildSpaceNeeded(heldBytes, totalBytes int64) bool {
	if p.Notice().IsOutdated || p.discovery.HasOtherWireVersion() {
		return false
	}
	_, packs := p.readProgress((*download.Download).Status)
	for index, pack := range packs {
		if pack.countMissingBytes() == 0 {
			continue
		}
		spareBytes, err := p.measureSpareSpace(packs[:index+1], totalBytes)
		if spareBytes += heldBytes; err == nil && spareBytes >= 0 && spareBytes < totalBytes {
			return true
		}
	}
	return false
}

// HasCoordinator reports whether the member has a session, or a coordinator has answered with another wire version.
func (p *Peer) HasCoordinator() bool {
	return p.discovery.IsRegistered() || p.discovery.HasOtherWireVersion()
}

// RetryRegistration dials the coordinators at once, unless the member has a session. It never blocks.
func (p *Peer) RetryRegistration() { p.discovery.RetryRegistration() }
