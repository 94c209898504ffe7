// Package urlscheme registers a command for the current user's "pollen:" links.
// It uses the desktop's own mechanism and needs no privileges.
//
// Any web page can open such a link, so the command must treat it as untrusted.
package urlscheme

import (
	"context"
	"fmt"
	"slices"
)

const scheme = "pollen"

// Register makes the system run command, an absolute path followed by its arguments, with
// "--" and the link appended. It replaces any earlier registration.
func Register(ctx context.Context, command []string) error {
	// A link can close its quotation marks on Windows. After "--" the rest is still no flag.
	if err := writeHandler(ctx, slices.Concat(command, []string{"--"})); err != nil {
		return fmt.Errorf("register for %s: links: %w", scheme, err)
	}
	return nil
}
