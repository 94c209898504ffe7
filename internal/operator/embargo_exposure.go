package operator

import (
	"slices"

	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// ListExposedFiles returns, for each unreleased embargo, the sorted output paths of the files that a version without it has published, as
// after a recovery that missed it: readable ones with its contents, and clear ones with its pattern in the current version of its pack.
func (d *Directory) ListExposedFiles() map[embargo.ID][]string {
	current, keys, released := d.Catalog(), d.loadEmbargoKeys(), d.Catalogs.ReleasedKeys()
	pending, paths := d.listUnreleasedEmbargoes(keys), map[embargo.ID][]string{}
	if len(pending) == 0 {
		return paths
	}
	versions, _, _ := d.loadPackVersions(keys, current) // A damaged record must not hide the others.
	isPublished := map[manifest.Digest]bool{}
	for _, version := range versions {
		for _, file := range version.files {
			isPublished[file.publicDigest] = true
		}
	}
	for _, planned := range pending {
		for _, version := range versions {
			if slices.ContainsFunc(version.table.Files, planned.encrypts) { // Its publication has checked the other files.
				continue
			}
			pack, isCurrent := current.FindContent(version.header.ContentID())
			usesPattern := isCurrent && pack.Name == planned.Pack
			for index, file := range version.table.Files {
				isReadable := file.Size > 0 && (file.Encryption == nil || released.Contains(file.Encryption.Embargo))
				hasPattern := usesPattern && file.Encryption == nil && planned.matches(file)
				if isReadable && (hasPattern || isPublished[file.Digest.Conceal(planned.key)]) {
					paths[planned.ID] = append(paths[planned.ID], version.files[index].Path)
				}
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
