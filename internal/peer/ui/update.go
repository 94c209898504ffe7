package ui

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"pollen/internal/peer"
	"pollen/internal/peer/install"
	"pollen/internal/platform/page"
)

const tokenProofPath = "/token-proof"

// successor lets an open page continue after an update or a rollback. The page sends Token only to a server that
// shows Proof at tokenProofPath, so a program that takes the port during the restart does not get it.
type successor struct {
	Token string `json:"token"`
	Proof string `json:"proof"`
}

func computeTokenProof(token string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(token))) }

func serveTokenProof(token string) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		page.WriteJSON(response, computeTokenProof(token))
	}
}

// getInstaller defaults to one that never updates.
func (c Config) getInstaller() *install.Installer { return cmp.Or(c.Installer, new(install.Installer)) }

// TryStart is peer.TryStart for the member of a profile. It also builds the routes and the status of the page.
func TryStart(ctx context.Context, config Config) error {
	member, err := newSupervisor(config)
	if err != nil {
		return err
	}
	return peer.TryStart(ctx, member.buildPeerConfig(member.settings, nil), func(running *peer.Peer) error {
		member.setPeer(running, nil)
		newScreenService(running)
		a := &api{config: config, member: member}
		newHandler(a, "")
		status, err := a.getStatus(ctx, struct{}{})
		return cmp.Or(err, json.NewEncoder(io.Discard).Encode(status))
	})
}
