package publish

import (
	"slices"

	"pollen/internal/operator"
	"pollen/internal/operator/packhistory"
	"pollen/internal/protocol/embargo"
	"pollen/internal/protocol/manifest"
)

// ListExposedFiles returns, for each unreleased embargo, the sorted output paths of the files that a version without it has published, as
// after a recovery that missed it: readable ones with its contents, and clear ones with its pattern in the current version of its pack.
func ListExposedFiles(directory *operator.Directory) map[embargo.ID][]string {
	current, keys, released := directory.Catalog(), directory.LoadEmbargoKeys(), directory.Catalogs.ReleasedKeys()
	pending, paths := listUnreleasedEmbargoes(directory, keys), map[embargo.ID][]string{}
	if len(pending) == 0 {
		return paths
	}
	versions, _, _ := packhistory.Load(directory, keys, current) // A damaged record must not hide the others.
	isPublished := map[manifest.Digest]bool{}
	for _, version := range versions {
		for _, file := range version.Files {
			isPublished[file.PublicDigest] = true
		}
	}
	for _, planned := range pending {
		for _, version := range versions {
			if slices.ContainsFunc(version.Table.Files, planned.encrypts) { // Its publication has checked the other files.
				continue
			}
			pack, isCurrent := current.FindContent(version.Header.ContentID())
			usesPattern := isCurrent && pack.Name == planned.Pack
			for index, file := range version.Table.Files {
				isReadable := file.Size > 0 && (file.Encryption == nil || released.Contains(file.Encryption.Embargo))
				hasPattern := usesPattern && file.Encryption == nil && planned.matches(file)
				if isReadable && (hasPattern || isPublished[file.Digest.Conceal(planned.key)]) {
					paths[planned.ID] = append(paths[planned.ID], version.Files[index].Path)
				}
			}
		}
	}
	for id := range paths {
		paths[id] = slices.Compact(slices.Sorted(slices.Values(paths[id])))
	}
	return paths
}

// listUnreleasedEmbargoes returns those that keys has. Their patterns are empty without the operator key.
func listUnreleasedEmbargoes(directory *operator.Directory, keys embargo.KeySet) (list embargoList) {
	authority, _ := directory.LoadAuthority()
	for _, entry := range directory.Catalog().Embargoes {
		for _, key := range keys.Select(entry.ID).Keys() {
			if pattern, _ := openPattern(authority, entry, key); !directory.Catalogs.ReleasedKeys().Contains(entry.ID) {
				list = append(list, &plannedEmbargo{Embargo: entry, key: key, pattern: pattern})
			}
		}
	}
	return list
}
