package wire

const (
	typePatchRequest = firstOriginType + 16 + iota
	typePatch
)

func init() {
	register[PatchRequest](64)
	register[Patch](96 << 10)
}

// PatchRequest asks an origin for the patch from the member's version of a pack to Content.
type PatchRequest struct {
	Content     ContentID `cbor:"1,keyasint"`
	BaseVersion uint64    `cbor:"2,keyasint"`
}

// Patch answers a PatchRequest, and ends the connection.
type Patch struct {
	// Data is from manifest.Source.BuildPatch, or empty if there is no such patch.
	Data []byte `cbor:"1,keyasint,omitempty"`
	// LacksContent means that the origin's catalog does not name Content.
	LacksContent bool `cbor:"2,keyasint,omitempty"`
}

// Type implements Message.
func (*PatchRequest) Type() Type { return typePatchRequest }

// Type implements Message.
func (*Patch) Type() Type { return typePatch }
