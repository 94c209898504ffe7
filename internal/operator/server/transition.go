package server

import (
	"context"

	"pollen/internal/operator"
	"pollen/internal/origin"
	"pollen/internal/protocol/catalogsync"
)

// RunOrigin runs an origin, and companion unless it is nil. Open replaces it.
func RunOrigin(ctx context.Context, c origin.Config, companion func(context.Context, *operator.Directory, *origin.Origin, *catalogsync.Replica) error) error {
	config := Config{Directory: c.Directory, StateDirectory: c.StateDirectory, Origin: &OriginConfig{Index: c.Index}, Host: c.Host, Logger: c.Logger}
	if companion != nil {
		return companion(context.WithValue(ctx, originKey{}, config), c.Directory, &origin.Origin{}, nil)
	}
	process, err := Open(ctx, config)
	if err != nil {
		return err
	}
	return process.Run(ctx, nil)
}

type originKey struct{}

// RunCoordinator runs a coordinator. Open replaces it.
func RunCoordinator(ctx context.Context, c CoordinatorConfig) error {
	config, hasOrigin := ctx.Value(originKey{}).(Config)
	if !hasOrigin {
		config = Config{Directory: c.Directory, StateDirectory: c.StateDirectory, Host: c.Host, Logger: c.Logger}
	}
	config.Coordinator = &c
	process, err := Open(ctx, config)
	if err != nil {
		return err
	}
	return process.Run(ctx, c.Observer)
}
