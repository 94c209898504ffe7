package origin

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"pollen/internal/origin/superseed"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/films"
	"pollen/internal/protocol/wire"
)

// listDistributions returns one for each pack that is served. The caller must not modify the result.
func (o *Origin) listDistributions() []*distribution {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.distributions
}

func (o *Origin) setDistributions(distributions []*distribution) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.distributions = slices.Clip(distributions)
}

// findDistribution returns nil unless content is served.
func (o *Origin) findDistribution(content wire.ContentID) *distribution {
	for _, d := range o.listDistributions() {
		if d.content == content {
			return d
		}
	}
	return nil
}

// applyPacks stops serving a replaced version even if the current one cannot be opened.
func (o *Origin) applyPacks(current *catalog.Catalog) (err error) {
	packs := append(current.ListPacks(), current.ListBuildPacks()...)
	for _, previous := range o.listDistributions() {
		if !slices.ContainsFunc(packs, func(pack catalog.Pack) bool { return pack.Manifest.ContentID() == uint64(previous.content) }) {
			o.stopDistribution(previous)
		}
	}
	if catalog.FindShare(current.Origins, o.config.Address) == 0 {
		return nil // The caller's checkRate reports it.
	}
	for _, pack := range packs {
		err = errors.Join(err, o.applyPack(current, pack))
	}
	return err
}

func (o *Origin) stopDistribution(running *distribution) {
	o.setDistributions(slices.DeleteFunc(slices.Clone(o.listDistributions()), func(d *distribution) bool { return d == running }))
	running.close()
	o.matchedBalances[running.packName] = running.computeMatchedBalance()
}

// applyPack starts serving pack, or moves a running one whose source is damaged to the directory that is now configured.
func (o *Origin) applyPack(current *catalog.Catalog, pack catalog.Pack) error {
	policy := o.buildSeederConfig(current, pack)
	running := o.findDistribution(wire.ContentID(pack.Manifest.ContentID()))
	if running != nil {
		running.setLimits(policy)
		running.restrictAccess(current, pack)
		if !running.hasSourceError() {
			return nil
		}
	}
	source, err := o.openSource(pack)
	if running != nil {
		if err != nil || source.Directory() == running.source.Directory() {
			return nil // Status reports the source's error.
		}
		o.stopDistribution(running)
	}
	if err != nil {
		return err
	}
	files := source.Table().Files
	policy.PieceRanks = source.Header().RankPieces(files, films.RankFiles(files, pack.Order))
	policy.GetPieceHash = func(piece int) uint64 { return getHashPrefix(source, piece) }
	started := startDistribution(o, current, pack, source, policy)
	o.setDistributions(append(o.listDistributions(), started))
	return nil
}

// getLog returns the log that all versions of pack share.
func (o *Origin) getLog(pack catalog.Pack) *deliveryLog {
	if o.logs[pack.Name] == nil {
		directory := o.config.StateDirectory
		if pack.Name != "" {
			directory = filepath.Join(directory, "packs", fmt.Sprintf("%08x", pack.Key()))
		}
		o.logs[pack.Name] = newDeliveryLog(o.config.Host.FS(), directory, o.config.Logger)
	}
	return o.logs[pack.Name]
}

func (o *Origin) buildSeederConfig(current *catalog.Catalog, pack catalog.Pack) superseed.Config {
	header := &pack.Manifest
	start, end := o.findShare(current)
	assistLimit, otherPackBytes := o.computeAssistLimit(current), int64(0)
	if pack.IsEdition() || pack.IsBuild { // The limit is for members that can still complete.
		assistLimit = 0
	}
	for _, other := range current.ListPacks() {
		if other.Name != pack.Name {
			otherPackBytes += other.Manifest.TotalSize
		}
	}
	return superseed.Config{
		PieceCount: header.PieceCount(), TablePieceCount: header.TablePieceCount(), PieceSize: header.PieceSize,
		Seed: header.ContentID(), ShareStart: start, ShareEnd: end, IsCorrection: header.Version > 1,
		MemberCount: current.CountAudience(pack), Rate: o.computeRate(current), PriorityMembers: current.PriorityMembers,
		Published: header.Published, Deadline: header.Deadline, AssistLimit: assistLimit, UsesEntrySwaps: current.UsesEntrySwaps(pack),
		MatchedShare: float64(current.GetMatchedRescuePercent()) / 100, OtherPackBytes: otherPackBytes, OriginCount: len(current.Origins),
	}
}

// computeAssistLimit returns the value that Status.AssistBytes may reach. It is zero unless this origin is the one that assists.
func (o *Origin) computeAssistLimit(current *catalog.Catalog) int64 {
	limit := current.AssistLimit
	if limit == 0 || current.FindAssistingOrigin() != o.config.Address {
		return 0
	}
	if o.config.ComputeAssistOffset != nil {
		limit = min(limit, math.MaxInt64/2) - o.config.ComputeAssistOffset(current)
	}
	return max(limit, 0)
}

func (o *Origin) closePacks() {
	for _, d := range o.listDistributions() {
		d.close()
	}
	for _, log := range o.logs {
		log.close()
	}
}
