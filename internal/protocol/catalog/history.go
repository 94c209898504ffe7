package catalog

// History is only in catalogs from before the change log.
type History struct {
	Restrictions []uint64 `cbor:"-"`
}
