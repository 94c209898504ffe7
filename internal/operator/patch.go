package operator

import (
	"fmt"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// BuildPatch returns manifest.Source.BuildPatch from baseVersion to the current version of pack.
func (d *Directory) BuildPatch(pack catalog.Pack, baseVersion uint64) ([]byte, error) {
	record, err := d.readPackRecord(baseVersion)
	if err != nil {
		return nil, err
	}
	if record.PackName != pack.Name {
		return nil, fmt.Errorf("version %d belongs to another pack than %q", baseVersion, pack.Name)
	}
	base, err := manifest.DecodeTable(record.Header, record.Table, d.loadEmbargoKeys().Keys()...)
	if err != nil {
		return nil, err
	}
	source, err := d.OpenSource(&pack.Manifest)
	if err != nil {
		return nil, err
	}
	return source.BuildPatch(base), nil
}
