package operator

import (
	"fmt"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// BuildPatch returns manifest.Source.BuildPatch from baseVersion to the current version of pack.
func (d *Directory) BuildPatch(pack catalog.Pack, baseVersion uint64) ([]byte, error) {
	record, err := d.readBaseRecord(pack, baseVersion)
	if err != nil {
		return nil, err
	}
	base, err := manifest.DecodeTable(record.Header, record.Table, d.LoadEmbargoKeys().Keys()...)
	if err != nil {
		return nil, err
	}
	source, err := d.OpenSource(&pack.Manifest)
	if err != nil {
		return nil, err
	}
	return source.BuildPatch(base), nil
}

// BuildTablePatch is BuildPatch for a server without the files: the patch has only the file table, and may be larger.
// A baseVersion of 0 stands for an empty table.
func (d *Directory) BuildTablePatch(pack catalog.Pack, baseVersion uint64) (_ []byte, err error) {
	var base PackRecord
	if baseVersion != 0 {
		if base, err = d.readBaseRecord(pack, baseVersion); err != nil {
			return nil, err
		}
	}
	next, err := d.ReadPackRecord(pack.Manifest.Version)
	if err != nil {
		return nil, err
	}
	return manifest.BuildTablePatch(base.Table, next.Table, pack.Manifest.ComputeTablePatchLimit(d.Catalog().MemberCount)), nil
}

func (d *Directory) readBaseRecord(pack catalog.Pack, baseVersion uint64) (PackRecord, error) {
	record, err := d.ReadPackRecord(baseVersion)
	if err == nil && record.PackName != pack.Name {
		err = fmt.Errorf("version %d belongs to another pack than %q", baseVersion, pack.Name)
	}
	return record, err
}
