package operator

import (
	"os"
	"time"
)

// ReadCatalogTime returns when the result of Catalog was written to the directory, or zero if it was not.
func (d *Directory) ReadCatalogTime() time.Time {
	info, err := os.Stat(d.getPath(catalogFileName))
	if stored := d.stored.Load(); err != nil || stored == nil || stored.Sequence != d.Catalog().Sequence {
		return time.Time{}
	}
	return info.ModTime()
}
