package broadcast

import (
	"errors"
	"slices"

	"pollen/internal/protocol/catalog"
)

// ErrKeyRevoked reports that the operator has revoked Config.Feed.
var ErrKeyRevoked = errors.New(`this broadcaster's key is revoked; start it with a new one from "pollen key"`)

// isKeyRevoked takes the word of the signed catalog or of all origins, so that
// one compromised origin cannot end the broadcast.
func (f *feed) isKeyRevoked(current *catalog.Catalog) bool {
	mayAccept := func(origin catalog.Origin) bool {
		_, hasRefused := f.refusingOrigins.Load(origin.Address)
		return !hasRefused
	}
	return current.IsKeyRevoked(f.config.Feed.DeviceKey()) || !slices.ContainsFunc(current.Origins, mayAccept)
}
