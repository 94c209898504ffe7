package wire

// typeCatalogStatus is the last of the control types.
const typeCatalogStatus = firstOriginType - 1

// MaxProblemLength limits each text of a ServerStatus, in Unicode code points.
const MaxProblemLength = 500

func init() { register[CatalogStatus](1024 + 8*MaxProblemLength) }

// CatalogStatus is a server's statement of the current packs. It ends a catalog
// exchange, and a coordinator sends it to a member whenever Content is new to it.
type CatalogStatus struct {
	// Content is the catalog's CombinedContentID, which is 0 if no pack is published.
	Content ContentID `cbor:"1,keyasint,omitempty"`
	// Server is nil in the answer to a member.
	Server *ServerStatus `cbor:"3,keyasint,omitempty"`
	// IsCutOff means that the coordinator has no answer from the first origin, which may have newer packs.
	IsCutOff bool `cbor:"4,keyasint,omitempty"`
}

// Type implements Message.
func (*CatalogStatus) Type() Type { return typeCatalogStatus }
