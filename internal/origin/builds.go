package origin

import (
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
)

func (o *Origin) openSource(pack catalog.Pack) (*manifest.Source, error) {
	if pack.IsBuild {
		return o.config.Directory.OpenBuild(pack.Manifest)
	}
	return o.config.Directory.OpenSource(&pack.Manifest)
}

// isUpdateSession reports whether wire.UpdateProtocol has the session that first opens.
func (o *Origin) isUpdateSession(first wire.Message) bool {
	var content wire.ContentID
	switch first := first.(type) {
	case *wire.Rendezvous:
		return true
	case *wire.PackDemand:
		content = first.Content
	case *wire.PackUpload:
		content = first.Content
	}
	return slices.ContainsFunc(o.config.Directory.Catalog().ListBuildPacks(), func(pack catalog.Pack) bool { return pack.Manifest.ContentID() == uint64(content) })
}
