package transport

import (
	"context"
	"crypto/tls"
	"fmt"

	"pollen/internal/protocol/wire"
)

type updateProtocolKey struct{}

// WithUpdateProtocol returns a context with which DialServer offers only wire.UpdateProtocol, and so reaches a server of any wire version.
func WithUpdateProtocol(ctx context.Context) context.Context {
	return context.WithValue(ctx, updateProtocolKey{}, true)
}

func usesUpdateProtocol(ctx context.Context) bool { return ctx.Value(updateProtocolKey{}) != nil }

// selectProtocols returns config with the ALPN names for the dial of ctx.
func selectProtocols(ctx context.Context, config *tls.Config) *tls.Config {
	if usesUpdateProtocol(ctx) {
		config = config.Clone()
		config.NextProtos = []string{wire.UpdateProtocol}
	}
	return config
}

// IsUpdateOnly reports whether the connection has wire.UpdateProtocol. A server must then refuse every session that this protocol lacks.
func (c *Conn) IsUpdateOnly() bool { return c.isUpdateOnly }

// listProtocols returns the ALPN names of the endpoint, the first of which is that of its wire version.
func (e *Endpoint) listProtocols() []string {
	protocols := []string{fmt.Sprintf("pollen/%d", e.config.WireVersion), versionProtocol, firstProtocol}
	if !e.isMember() {
		protocols = append(protocols, wire.UpdateProtocol)
	}
	return protocols
}
