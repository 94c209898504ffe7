package discovery

import (
	"crypto/ed25519"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
)

// ReadSavedCatalog returns the catalog with which the next start of stateDirectory begins, or nil if that is
// absent or damaged. It can run beside a peer.
func ReadSavedCatalog(fileSystem disk.FS, stateDirectory string, operatorKey ed25519.PublicKey) (*catalog.Catalog, error) {
	state, err := readState(fileSystem, stateDirectory)
	for _, document := range state.Documents {
		if document.Kind != wire.CatalogDocument {
			continue
		}
		if saved, err := catalog.Decode(operatorKey, document.Data); err == nil {
			return saved, nil
		}
	}
	return nil, fileio.FilterTransientError(err)
}
