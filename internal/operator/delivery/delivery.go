// Package delivery connects one command on an operator directory with the servers.
//
// Every contact reconciles both copies of the change log, so any command delivers what an earlier one has left.
// A change is in force only on a server that has confirmed it, and Session.DescribeUnconfirmed names all others.
// A Session is not safe for concurrent use.
package delivery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/transport"
)

// minAskInterval keeps a short command from waiting twice for servers of which none answers.
const minAskInterval = 5 * time.Second

// Config configures a Session.
type Config struct {
	// ShouldWakeServers makes Finish send the catalog to the servers that have stopped sending, even if nothing has changed.
	ShouldWakeServers bool
	// Timeout is that of the first Reconcile.
	Timeout time.Duration
	Host    host.Host
	Logger  *slog.Logger
}

// Session is the contact of one command with the servers.
type Session struct {
	// Replica has the last answer of each server.
	Replica *catalogsync.Replica

	config    Config
	directory *operator.Directory
	// initialCatalog is the catalog before the command's changes.
	initialCatalog *catalog.Catalog
	// initialResults has the answers of its servers.
	initialResults []catalogsync.Result
	// offeredChain is the highest branch at the last exchange, which ended at askTime.
	offeredChain *changelog.Chain
	askTime      time.Time
}

// Begin calls Reconcile. The caller runs its command, and then calls Finish, whether or not that has failed.
func Begin(ctx context.Context, directory *operator.Directory, config Config) (*Session, error) {
	s := &Session{Replica: &catalogsync.Replica{Catalogs: directory.Catalogs, Host: config.Host, Logger: config.Logger}, config: config, directory: directory}
	if directory.SelectClientKey().Role() != identity.RoleFeed { // No server copies the log with a feed.
		s.Replica.Log, s.Replica.ApplyLog = directory.Log, directory.ApplyLog
	}
	isCopy, err := directory.IsCopy()
	s.Replica.HasReadStorage = err == nil && !isCopy && directory.Log.Highest() != nil
	return s, s.Reconcile(ctx, config.Timeout)
}

// Reconcile adds to the directory what the servers know, and gives them the entries that they lack. It must precede the
// command's changes. timeout limits the wait for a silent server, and zero selects the default.
func (s *Session) Reconcile(ctx context.Context, timeout time.Duration) (err error) {
	directory, replica := s.directory, s.Replica
	replica.CatchUpTimeout = timeout
	for isRepeated := true; isRepeated; { // A server that refuses the key sends the catalog that revokes it.
		key := directory.SelectClientKey()
		err = replica.Reconcile(ctx, key, directory.ListStateDirectories())
		s.initialResults = replica.ListResults()
		isRepeated = err == nil && directory.SelectClientKey().DeviceKey() != key.DeviceKey()
	}
	s.initialCatalog, s.offeredChain, s.askTime = directory.Catalog(), directory.Log.Highest(), time.Now()
	directory.FirstOriginAccount, directory.ReportedEgressCounts = replica.FindFirstOriginAccount(), listEgressCounts(replica)
	directory.UncopiedHeads, directory.AreServersSilent, directory.ClockOffsets, directory.FormerServers = replica.ListUncopiedHeads(), true, nil, nil
	s.recordStartedCoordinators()
	for _, result := range replica.ListResults() {
		directory.AreServersSilent = directory.AreServersSilent && result.Status == nil
		if result.Status != nil && result.Status.Time != 0 {
			directory.ClockOffsets = append(directory.ClockOffsets, time.Until(time.Unix(result.Status.Time, 0)))
		}
		if mismatch, isMismatch := errors.AsType[*transport.VersionError](result.Err); isMismatch && mismatch.Version < wire.Version {
			directory.FormerServers = append(directory.FormerServers, result.Server.String())
		}
	}
	return err
}

// listEgressCounts returns the highest count that the servers have reported for each account.
func listEgressCounts(replica *catalogsync.Replica) map[string]int64 {
	counts := map[string]int64{}
	for _, result := range replica.ListResults() {
		if status := result.Status; status != nil {
			counts[status.Account] = max(counts[status.Account], status.SentBytes)
			for account, sentBytes := range status.OtherSentBytes {
				counts[account] = max(counts[account], sentBytes)
			}
		}
	}
	return counts
}

// HasChange reports whether the directory has an entry that it lacked at the last exchange.
func (s *Session) HasChange() bool { return s.directory.Log.Highest() != s.offeredChain }

// Deliver gives every server the log, and then offer. One that does not answer takes both from another.
func (s *Session) Deliver(ctx context.Context, offer *wire.Document) error {
	err := s.Replica.AskServersOnce(ctx, s.directory.SelectClientKey(), offer)
	s.offeredChain, s.askTime = s.directory.Log.Highest(), time.Now()
	s.recordStartedCoordinators()
	return err
}

func (s *Session) recordStartedCoordinators() {
	for _, result := range s.Replica.ListResults() {
		if result.Server.Role == identity.RoleCoordinator && result.Status != nil {
			s.directory.RecordStartedCoordinator(result.Server.Address)
		}
	}
}

// Finish delivers what the command has signed. Every command that signs applies pollen.toml, so any may have changed the limits.
func (s *Session) Finish(ctx context.Context) error {
	previous, current := s.initialCatalog, s.directory.Catalog()
	if previous == nil {
		return nil
	}
	isTotalLower := current.EgressLimit != 0 && (previous.EgressLimit == 0 || current.EgressLimit < previous.EgressLimit ||
		current.EgressStart.ComputeOffset() != previous.EgressStart.ComputeOffset())
	isLimitLower := isTotalLower || current.Budget < previous.Budget || !slices.Equal(current.Origins, previous.Origins)
	mayResume := s.config.ShouldWakeServers || previous.EgressLimit != 0 && current.EgressLimit != previous.EgressLimit
	if err := s.Replica.PushLog(ctx, s.directory.SelectClientKey(), s.listDelistedServers()); err != nil {
		return err
	}
	if mayResume { // A server that has stopped sending accepts no connection.
		catalogsync.SendFragments(ctx, current, s.ListSilentServers())
	} else if !isLimitLower && (s.wereAllJustSilent() || !s.HasChange()) {
		return nil
	}
	if err := s.Deliver(ctx, catalogsync.NewDocument(current)); err != nil || !isLimitLower {
		return err
	}
	if s.confirmShares(); !s.HasChange() {
		return nil
	}
	return s.Deliver(ctx, catalogsync.NewDocument(s.directory.Catalog()))
}

// listDelistedServers returns the servers that have answered at an address which the command has removed. No later command
// dials that address, and a server that is to move listens at its new one only once it has the change.
func (s *Session) listDelistedServers() (servers []catalogsync.Server) {
	for _, result := range s.initialResults {
		if result.Status != nil && !slices.Contains(catalogsync.ListServers(s.directory.Catalog(), result.Server.Role), result.Server) {
			servers = append(servers, result.Server)
		}
	}
	return servers
}

func (s *Session) wereAllJustSilent() bool {
	mayAnswer := func(result catalogsync.Result) bool { return !result.IsAsked || result.Status != nil }
	return time.Since(s.askTime) < minAskInterval && !slices.ContainsFunc(s.Replica.ListResults(), mayAnswer)
}

// confirmShares signs which origins have confirmed the last delivery.
func (s *Session) confirmShares() {
	var addresses []string
	for _, result := range s.Replica.ListResults() {
		if result.Server.Role == identity.RoleOrigin && result.Status != nil {
			addresses = append(addresses, result.Server.Address)
		}
	}
	if len(addresses) == 0 || len(s.directory.Catalog().ShareChanges) == 0 {
		return
	}
	if err := s.directory.ConfirmShares(addresses); err != nil {
		s.config.Logger.Warn("an origin with a raised share must itself ask the others for their confirmation", "error", err)
	}
}

// ListSilentServers returns the servers that may have something that the last exchange has not brought.
func (s *Session) ListSilentServers() (servers []catalogsync.Server) {
	for _, result := range s.Replica.ListResults() {
		if result.HasIncompleteAnswer() {
			servers = append(servers, result.Server)
		}
	}
	return servers
}

// DescribeUnconfirmed returns "" if every server has confirmed the directory's log, and otherwise a line for the operator. It follows Finish.
func (s *Session) DescribeUnconfirmed() string {
	results := s.Replica.ListResults()
	var unconfirmed []string
	for _, result := range results {
		if result.Err != nil {
			unconfirmed = append(unconfirmed, fmt.Sprintf("%v (%s)", result.Server, result.DescribeErr()))
		} else if !result.IsAsked || s.HasChange() {
			unconfirmed = append(unconfirmed, fmt.Sprintf("%v (not asked)", result.Server))
		}
	}
	switch list := strings.Join(unconfirmed, ", "); {
	case len(s.directory.Log.ListBranches()) > 1:
		return strings.TrimSuffix(`The change log has forked, so the newest change may not be in force until you run "pollen recover"; not confirmed: `+list, "; not confirmed: ") + "."
	case len(unconfirmed) == 0:
		return ""
	case len(unconfirmed) == len(results):
		return "No server has confirmed the newest change, so it may not be in force: " + list +
			`. A server that runs from this directory, or reads its bucket, takes it by itself; for any other, run "pollen apply" once one answers.`
	default:
		return "Not every server has confirmed the newest change: " + list + ". Those keep the former state until they reach one that has."
	}
}
