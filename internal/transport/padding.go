package transport

import (
	"context"
	"crypto/tls"
	"slices"
	"strings"

	"pollen/internal/platform/host"
)

// A handshake fills a full-size segment in each direction. A path that drops those then stalls
// the handshake, and not the first swap, after which the pair would refuse each other for minutes.

const (
	// A ClientHello gets paddingNameCount ALPN names of paddingNameBytes.
	paddingNameCount, paddingNameBytes = 5, 255
	// paddingStapleBytes follow a certificate, in the place of an OCSP response. Nothing reads them.
	paddingStapleBytes = 900
)

// padClientHello returns config itself if the dial of ctx has small segments.
func padClientHello(ctx context.Context, config *tls.Config) *tls.Config {
	if host.HasSmallSegments(ctx) {
		return config
	}
	padded := config.Clone()
	padded.NextProtos = slices.Concat(config.NextProtos, slices.Repeat([]string{strings.Repeat("-", paddingNameBytes)}, paddingNameCount))
	return padded
}

// padServerFlight returns the configuration that answers hello. Only a member pads, because a server pays for its output.
func (e *Endpoint) padServerFlight(hello *tls.ClientHelloInfo) *tls.Config {
	if !e.isMember() || !slices.ContainsFunc(hello.SupportedProtos, func(name string) bool { return len(name) == paddingNameBytes }) {
		return e.tlsConfig
	}
	padded := e.tlsConfig.Clone()
	padded.Certificates = slices.Clone(padded.Certificates)
	padded.Certificates[0].OCSPStaple = make([]byte, paddingStapleBytes)
	return padded
}
