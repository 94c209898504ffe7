package desktop

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"pollen/internal/peer/urlscheme"
)

// registerForLinks makes invitation links open this profile, in the program that would start at login.
func (p Program) registerForLinks(ctx context.Context) error {
	argument, argumentErr := p.formatProfileArgument()
	executable, err := p.installProgram()
	if err := errors.Join(argumentErr, err); err != nil {
		return fmt.Errorf("copy the program for links: %w", err)
	}
	return urlscheme.Register(ctx, slices.Concat([]string{executable}, p.LinkArguments, []string{argument}))
}
