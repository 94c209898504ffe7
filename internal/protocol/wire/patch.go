package wire

import "time"

const (
	typePatchRequest = firstOriginType + 16 + iota
	typePatch
)

func init() {
	register[PatchRequest](64)
	register[Patch](4<<20 + 64)
}

// PatchRequest asks an origin, or without one a coordinator, for the patch from the member's version of a pack to Content.
type PatchRequest struct {
	Content     ContentID `cbor:"1,keyasint"`
	BaseVersion uint64    `cbor:"2,keyasint"`
	// AcceptsDelay allows Patch.RetryAfter.
	AcceptsDelay bool `cbor:"3,keyasint,omitempty"`
}

// Patch answers a PatchRequest, and ends the connection.
type Patch struct {
	// Data is from manifest.Source.BuildPatch, or empty if there is no such patch.
	Data []byte `cbor:"1,keyasint,omitempty"`
	// LacksContent means that the server's catalog or change log does not have Content.
	LacksContent bool `cbor:"2,keyasint,omitempty"`
	// RetryAfter, if positive, is how long the patches of earlier requests take at the catalog's budget. The member then asks again.
	RetryAfter time.Duration `cbor:"3,keyasint,omitempty"`
}

// Type implements Message.
func (*PatchRequest) Type() Type { return typePatchRequest }

// Type implements Message.
func (*Patch) Type() Type { return typePatch }
