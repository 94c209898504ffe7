package operator

import (
	"pollen/internal/operator/builds"
	"pollen/internal/protocol/manifest"
)

// OpenBuild returns the reader of a build that the rollout offers.
func (d *Directory) OpenBuild(header manifest.Header) (*manifest.Source, error) {
	return builds.OpenSource(d.Path, header)
}
