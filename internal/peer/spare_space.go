package peer

import (
	"errors"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/reclaim"
	"pollen/internal/peer/store/space"
)

// measureSpareSpace returns the bytes of the output directory's volume that optional data, such as an edition or a
// build, may still take: what is free or reclaimable, minus what all of packs lack. packs is the result of
// readProgress. The result is negative if those do not fit. Above sufficientBytes it may omit the reclaimable files.
func (p *Peer) measureSpareSpace(packs []packProgress, sufficientBytes int64) (int64, error) {
	location, err := layout.NewLocation(p.config.Host.FS(), p.config.StateDirectory, p.config.OutputDirectory)
	if err != nil {
		return 0, err
	}
	if err := location.FindOutput(); err != nil { // An empty mount point has the free space of another volume.
		return 0, err
	}
	spareBytes, err := location.FreeSpace(location.OutputDirectory)
	if err != nil {
		return 0, err
	}
	clusterSize, shortageBytes := location.AllocationUnit(location.GetReservedPath(layout.MarkerFileName)), int64(0)
	for _, pack := range packs {
		unfinishedCount := max(pack.Manifest.FileCount-pack.FinishedFileCount-pack.SkippedFileCount, 0)
		if missingBytes := pack.countMissingBytes(); missingBytes > 0 {
			spareBytes -= missingBytes + int64(unfinishedCount)*(clusterSize-1)
		}
		if shortage, isShort := errors.AsType[*space.ShortageError](pack.StorageError); isShort {
			shortageBytes = max(shortageBytes, shortage.RequiredBytes-shortage.AvailableBytes)
		}
	}
	if spareBytes < sufficientBytes {
		spareBytes += fileio.MeasureFiles(location.FS, reclaim.ListFiles(location))
	}
	if shortageBytes > 0 { // A store's own measure is exact.
		spareBytes = min(spareBytes, -shortageBytes)
	}
	return spareBytes, nil
}
