package peer

import (
	"context"
	"fmt"
	"path/filepath"

	"pollen/internal/peer/discovery"
	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/inventory"
	"pollen/internal/peer/store/space"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/identity"
)

// Verify is inventory.Verify, but also fails for each pack or version that the member has heard of and could not
// store, as on a full disk.
func Verify(ctx context.Context, stateDirectory, outputDirectory string) (inventory.Report, error) {
	report, err := inventory.Verify(ctx, disk.OS{}, stateDirectory, outputDirectory)
	if err != nil {
		return report, err
	}
	versions, err := readPublishedVersions(stateDirectory)
	if err != nil {
		return inventory.Report{}, err
	}
	if report.AddUnstoredPacks(versions); report.Verified && isLocked(stateDirectory, fullLockName) {
		return inventory.Report{}, fmt.Errorf("the stored files are right, but the running member cannot record whether there is a newer version: %w", space.ErrNoSpace)
	}
	return report, nil
}

// readPublishedVersions returns, by pack name, the highest version in the status file and in the saved catalog.
// Either can be outdated or absent on a full disk.
func readPublishedVersions(stateDirectory string) (map[string]uint64, error) {
	versions := map[string]uint64{}
	file, err := readStatusFile(stateDirectory)
	if err := fileio.FilterTransientError(err); err != nil {
		return nil, err
	}
	for _, pack := range file.Packs {
		versions[pack.Name] = pack.Version
	}
	if len(file.Packs) == 0 && file.Version > 0 {
		versions[""] = file.Version
	}
	device, err := identity.Load(disk.OS{}, filepath.Join(stateDirectory, identityFileName))
	if err != nil {
		return versions, fileio.FilterTransientError(err)
	}
	saved, err := discovery.ReadSavedCatalog(disk.OS{}, stateDirectory, device.OperatorKey())
	if saved != nil {
		for _, pack := range saved.ListPacksOf(device.Member()) {
			versions[pack.Name] = max(versions[pack.Name], pack.Manifest.Version)
		}
	}
	return versions, err
}
