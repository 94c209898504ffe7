package operator

import (
	"path"
	"slices"

	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// ListExposedFiles returns, for each unreleased embargo, the sorted output paths of the files that were published outside it, as
// after a recovery that missed it: readable ones with its contents in a stored version, and clear ones with its pattern in the current one.
func (d *Directory) ListExposedFiles() map[embargo.ID][]string {
	current, keys, released := d.Catalog(), d.loadEmbargoKeys(), d.Catalogs.ReleasedKeys()
	pending, paths := d.listUnreleasedEmbargoes(keys), map[embargo.ID][]string{}
	if len(pending) == 0 {
		return paths
	}
	for _, version := range d.listStoredVersions() {
		record, _ := d.readPackRecord(version) // A damaged record must not hide the others.
		source, err := manifest.OpenSource("", record.Header, record.Table, keys.Keys()...)
		if err != nil || version > current.NewestVersion() {
			continue
		}
		_, isCurrent := current.FindContent(record.Header.ContentID())
		for _, planned := range pending {
			for _, file := range planned.selectExposedFiles(source.Table(), released, isCurrent && record.PackName == planned.Pack) {
				paths[planned.ID] = append(paths[planned.ID], path.Join(record.PackName, file.Path))
			}
		}
	}
	for id := range paths {
		paths[id] = slices.Compact(slices.Sorted(slices.Values(paths[id])))
	}
	return paths
}

// listUnreleasedEmbargoes returns those that keys has, each with its pattern.
func (d *Directory) listUnreleasedEmbargoes(keys embargo.KeySet) (list embargoList) {
	for _, entry := range d.Catalog().Embargoes {
		for _, key := range keys.Select(entry.ID).Keys() {
			if padded, err := key.Open(entry.SealedPattern); err == nil && !d.Catalogs.ReleasedKeys().Contains(entry.ID) {
				list = append(list, &plannedEmbargo{Embargo: entry, key: key, pattern: embargo.UnpadText(padded)})
			}
		}
	}
	return list
}

// selectExposedFiles returns nothing for a table that has a file under e, because its publication has checked the others.
func (e *plannedEmbargo) selectExposedFiles(table *manifest.Table, released embargo.KeySet, usesPattern bool) (files []manifest.File) {
	if slices.ContainsFunc(table.Files, e.encrypts) {
		return nil
	}
	for _, file := range table.Files {
		if file.Size == 0 || file.Encryption != nil && !released.Contains(file.Encryption.Embargo) {
			continue
		}
		if slices.Contains(e.Digests, file.Digest.Conceal(e.key)) || usesPattern && file.Encryption == nil && e.matches(file) {
			files = append(files, file)
		}
	}
	return files
}
