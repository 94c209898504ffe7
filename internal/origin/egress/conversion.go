package egress

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"path/filepath"
	"time"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
)

const conversionFileName = "egress-converted"

// convertState continues a state with legacyID. In format 1 each origin counted its own share of the total, so the
// first origin grants each other's share to its address, until that origin reports its count.
func (a *Account) convertState(current *catalog.Catalog) {
	switch isFormat1 := a.state.StoredAt == 0; {
	case getTotalID(current) != legacyID:
		a.state.ID = drawID()
	case !a.isFirstOrigin():
		if a.state.ID = drawID(); isFormat1 {
			a.state.ConvertedAddress = a.getAddress()
			a.dateFormat1(rand.Text())
		}
	case !isFormat1:
	case a.isConverted() || current.IsRecovered(): // A recovery may have lost that record.
		a.state = newState(errCopied)
	default:
		a.dateFormat1(a.deriveMarkerKey())
		for _, other := range current.Origins[1:] {
			a.setGrantedLocked(other.Address, lease{Ceiling: int64(other.Share * float64(current.EgressLimit))})
		}
	}
}

// dateFormat1 gives the state the marker and the time of the last write that format 1 lacks, so that
// chargeDowntime covers a restored disk image.
func (a *Account) dateFormat1(markerKey string) {
	info, _ := a.config.Host.FS().Lstat(filepath.Join(a.config.StateDirectory, fileName)) // It has just been read.
	a.state.Marker.Key, a.state.StoredAt = markerKey, time.Unix(0, info.Modified).Unix()
}

func (a *Account) getConversionPath() string {
	return filepath.Join(a.config.OperatorDirectory, conversionFileName)
}

// isConverted reports whether the count of format 1 has been continued before.
func (a *Account) isConverted() bool {
	_, err := disk.ReadFile(a.config.Host.FS(), a.getConversionPath(), 0)
	return err == nil || findMarker(a.config.Host, a.deriveMarkerKey()) != marker{}
}

// recordConversion follows the first write of a converted state. Without it, only the marker shows a restore.
func (a *Account) recordConversion() {
	if a.state.ID == legacyID && a.state.Marker.Sequence > 0 {
		_ = disk.ReplaceFile(a.config.Host.FS(), a.getConversionPath(), nil, 0o644)
	}
}

// deriveMarkerKey returns the same key at each conversion in one state directory. A file of format 1
// has no ID, so it cannot show that it has been converted before.
func (a *Account) deriveMarkerKey() string {
	path, _ := filepath.Abs(a.config.StateDirectory) // Without a working directory, the file could not have been read.
	hash := sha256.Sum256(append([]byte(path), a.config.Identity.OperatorKey()...))
	return hex.EncodeToString(hash[:16])
}
