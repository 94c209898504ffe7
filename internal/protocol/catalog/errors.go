package catalog

import "errors"

// ErrNoPack reports that nothing has been published.
var ErrNoPack = errors.New(`no pack is published; run "pollen publish" first`)
