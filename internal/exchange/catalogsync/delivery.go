package catalogsync

import (
	"context"
	"errors"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// Values of Result.Err for a server that has answered.
var (
	errUnsaved     = errors.New("it cannot save the change log, and forgets the change if it restarts")
	errKeyRefused  = errors.New("it refuses this machine's key, which the operator has revoked")
	errNotCopied   = errors.New("it has entries that could not be copied")
	errOtherBranch = errors.New(`the change log has forked, which "pollen recover" resolves`)
)

// Reconcile is CatchUp for a command. It then gives each server that has answered the entries that continue its copy.
// It gives none while Log has a fork or lacks a known catalog, so it never makes a server follow another branch.
// Afterwards Result.Err is nil exactly for the servers that have saved Log.
func (r *Replica) Reconcile(ctx context.Context, self *identity.Identity, stateDirectories []string) error {
	r.expireResults()
	if err := r.CatchUp(ctx, self, stateDirectories); err != nil || r.Log == nil || r.Log.Highest() == nil {
		return err
	}
	head, isUnforked := r.Log.Highest().Head().Stamp(), r.isUnforked()
	var lagging []Server
	for _, result := range r.ListResults() {
		switch {
		case result.Status == nil:
		case r.lacksBranch(result):
			r.recordFailure(result.Server, errNotCopied)
		case slices.Contains(decodeStamps(result.Status.LogHeads), head):
			if result.Status.IsCatalogUnsaved {
				r.recordFailure(result.Server, errUnsaved)
			}
		case isUnforked:
			lagging = append(lagging, result.Server)
		default:
			r.recordFailure(result.Server, errOtherBranch)
		}
	}
	return r.PushLog(ctx, self, lagging)
}

// PushLog gives each branch of Log to servers, which must have answered an exchange. It records each failure in Result.Err.
func (r *Replica) PushLog(ctx context.Context, self *identity.Identity, servers []Server) error {
	if len(servers) == 0 {
		return nil
	}
	return r.runWithEndpoint(ctx, self, func(endpoint *transport.Endpoint) {
		runInParallel(servers, func(server Server) {
			if err := r.pushLog(ctx, endpoint, server, catchUpTimeout); err != nil {
				r.recordFailure(server, err)
			}
		})
	})
}

// isUnforked reports whether Log has one branch, which covers every catalog of Catalogs.
func (r *Replica) isUnforked() bool {
	branches := r.Log.ListBranches()
	return len(branches) == 1 && !slices.ContainsFunc(r.Catalogs.List(), func(held *catalog.Catalog) bool {
		return held.Entry != changelog.Stamp{} && !branches[0].CoversDocument(held.Entry)
	})
}

// AskServersOnce gives every server each branch of Log and then offer, from an endpoint of its own, and takes the branches
// that Log lacks. Afterwards Result.Err is nil exactly for the servers that have saved Log and an offered catalog.
func (r *Replica) AskServersOnce(ctx context.Context, self *identity.Identity, offer *wire.Document) error {
	return r.runWithEndpoint(ctx, self, func(endpoint *transport.Endpoint) {
		runInParallel(r.listRemoteServers(), func(server Server) {
			err := r.pushLog(ctx, endpoint, server, catchUpTimeout)
			if err != nil && !errors.Is(err, errUnsaved) {
				r.Logger.Debug("no transfer of the change log", "error", err)
				r.recordResult(server, nil, 0, err)
				return
			}
			status := r.askServer(ctx, endpoint, server, offer, catchUpTimeout)
			if offer.Kind == wire.CatalogDocument && len(offer.Data) > 0 && status != nil && (err != nil || status.IsCatalogUnsaved) {
				r.Logger.Warn("a server cannot save the catalog, and forgets it if it restarts", "server", server.String())
				r.recordResult(server, nil, 0, errUnsaved)
			}
		})
		r.pullNewBranches(ctx, endpoint)
	})
}

// recordFailure sets Result.Err of server, and keeps its answer.
func (r *Replica) recordFailure(server Server, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := r.results[server]
	result.Err = err
	r.results[server] = result
}

// ListUncopiedHeads returns the entries that servers have stated in their last answers, and that Log lacks.
func (r *Replica) ListUncopiedHeads() (heads []changelog.Stamp) {
	for _, result := range r.ListResults() {
		if r.lacksBranch(result) {
			heads = append(heads, slices.DeleteFunc(decodeStamps(result.Status.LogHeads), r.Log.IncludesEntry)...)
		}
	}
	return heads
}

// HasIncompleteAnswer reports whether the server may have entries that the Replica lacks.
func (r Result) HasIncompleteAnswer() bool { return r.Status == nil || errors.Is(r.Err, errNotCopied) }

// DescribeErr returns a short text for Err, which must not be nil.
func (r Result) DescribeErr() string {
	if mismatch, isMismatch := errors.AsType[*transport.VersionError](r.Err); isMismatch {
		return mismatch.Error()
	}
	for _, cause := range []error{errUnsaved, errKeyRefused, errNotCopied, errOtherBranch} {
		if errors.Is(r.Err, cause) {
			return cause.Error()
		}
	}
	if errors.Is(r.Err, transport.ErrRevokedKey) {
		return "its key is revoked"
	}
	return "no answer"
}
