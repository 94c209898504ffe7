package egress

import (
	"crypto/sha256"
	"encoding/hex"
	"path/filepath"

	"pollen/internal/protocol/catalog"
)

// convertState continues a state with legacyID. In format 1 each origin counted its own share of the total, so the
// first origin grants each other's share to its address, until that origin reports its count.
func (a *Account) convertState(current *catalog.Catalog) {
	switch isFormat1 := a.state.StoredAt == 0; {
	case getTotalID(current) != legacyID:
		a.state.ID = drawID()
	case !a.isFirstOrigin():
		if a.state.ID = drawID(); isFormat1 {
			a.state.ConvertedAddress = a.getAddress()
		}
	case !isFormat1:
	case findMarker(a.config.Host, a.deriveMarkerKey()) != marker{}:
		a.state = newState(errCopied)
	default:
		a.state.Marker.Key = a.deriveMarkerKey()
		for _, other := range current.Origins[1:] {
			a.setGrantedLocked(other.Address, lease{Ceiling: int64(other.Share * float64(current.EgressLimit))})
		}
	}
}

// deriveMarkerKey returns the same key at each conversion in one state directory. A file of format 1
// has no ID, so only the marker shows that it has been converted before.
func (a *Account) deriveMarkerKey() string {
	path, _ := filepath.Abs(a.config.StateDirectory) // Without a working directory, the file could not have been read.
	hash := sha256.Sum256(append([]byte(path), a.config.Identity.OperatorKey()...))
	return hex.EncodeToString(hash[:16])
}
