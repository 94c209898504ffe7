package publish

import (
	"cmp"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"

	"pollen/internal/operator"
	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog/bucket"
	"pollen/internal/protocol/manifest"
)

// checkNoNestedGroupSource refuses source if it adds or changes a file that lies in the source of
// another group's pack, inside its own. previous is the version of published, or nil.
func checkNoNestedGroupSource(directory *operator.Directory, published catalog.Pack, previous, source *manifest.Source, files location) error {
	root := resolveLocation(files.url, files.servedDirectory)
	for _, pack := range directory.Catalog().Packs {
		if pack.Group == "" || pack.Group == published.Group || pack.Name == published.Name {
			continue
		}
		restricted, err := directory.OpenSource(&pack.Manifest)
		if err != nil {
			continue // A lost record must not block a correction.
		}
		prefix, isNested := strings.CutPrefix(resolveLocation(directory.FindSourceURL(&pack.Manifest), restricted.Directory()), root)
		if !isNested || prefix == "" {
			continue
		}
		for _, file := range source.Table().Files {
			if strings.HasPrefix(file.Path, prefix) && (previous == nil || !hasFile(previous, file)) {
				return fmt.Errorf("%q is in the source of pack %q, which is only for group %q; move that source elsewhere, or add --group %s",
					file.Path, pack.Name, pack.Group, cmp.Or(published.Group, roster.Everybody))
			}
		}
	}
	return nil
}

func hasFile(version *manifest.Source, file manifest.File) bool {
	existing := packhistory.FindFileAt(version.Table(), file.Path)
	return existing.Path != "" && !existing.Differs(file)
}

// resolveLocation returns a comparable form, with a final slash, of bucketURL or, if that is empty, of path.
func resolveLocation(bucketURL, path string) string {
	if bucketURL != "" {
		path, _ = url.PathUnescape(bucket.NormalizeURL(bucketURL)) // It has been parsed.
	} else if absolutePath, err := filepath.Abs(path); err == nil {
		resolvedPath, _ := filepath.EvalSymlinks(absolutePath) // It is empty if the directory is gone.
		path = filepath.ToSlash(cmp.Or(resolvedPath, absolutePath))
	}
	return strings.TrimSuffix(path, "/") + "/"
}
