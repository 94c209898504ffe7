package operator

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/identity"
)

// maxSealedTargetSize limits the catalog.Takedown.SealedTarget of all takedowns together, in bytes.
const maxSealedTargetSize = 8 << 10

// sealTarget returns nil if the result and those of others would exceed maxSealedTargetSize.
func sealTarget(authority *identity.Authority, target takedownTarget, others []catalog.Takedown) []byte {
	text := fmt.Sprintf("%d\x00%s", target.version, strings.Join(target.paths, "\x00"))
	sealed := embargo.Key(authority.DeriveTakedownKey()).Seal(embargo.PadText(text))
	totalSize := len(sealed)
	for _, other := range others {
		totalSize += len(other.SealedTarget)
	}
	if totalSize > maxSealedTargetSize {
		return nil
	}
	return sealed
}

// openSealedTarget reverses sealTarget.
func (d *Directory) openSealedTarget(sealed []byte) (takedownTarget, error) {
	authority, err := d.LoadAuthority()
	if err != nil {
		return takedownTarget{}, err
	}
	padded, err := embargo.Key(authority.DeriveTakedownKey()).Open(sealed)
	if err != nil {
		return takedownTarget{}, fmt.Errorf("decrypt the paths of a takedown: %w", err)
	}
	fields := strings.Split(embargo.UnpadText(padded), "\x00")
	version, err := strconv.ParseUint(fields[0], 10, 64)
	return takedownTarget{paths: fields[1:], version: version}, err
}

// removeSealedTargets makes room in next, which must be a shallow copy that has yet to be signed.
func removeSealedTargets(next *catalog.Catalog) {
	next.Takedowns = slices.Clone(next.Takedowns)
	for index := range next.Takedowns {
		next.Takedowns[index].SealedTarget = nil
	}
}
