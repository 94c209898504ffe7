package origin

import (
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// Directory is what an origin needs of an operator.Directory, which documents the methods.
type Directory interface {
	PackRecords
	RefreshCatalog()
	CheckCurrent() error
	CheckCaughtUp() error
	OpenSource(header *manifest.Header) (*manifest.Source, error)
	// OpenBuild returns the reader of one of catalog.Catalog.ListBuildPacks.
	OpenBuild(header manifest.Header) (*manifest.Source, error)
	FindSourceURL(header *manifest.Header) string
	BuildPatch(pack catalog.Pack, baseVersion uint64) ([]byte, error)
	LoadIdentity(role identity.Role) (*identity.Identity, error)
	IndexedStateDirectory(role identity.Role, index int) string
}

// PackRecords is the part of Directory that a PatchServer needs.
type PackRecords interface {
	Catalog() *catalog.Catalog
	HasPackRecord(version uint64) bool
}
