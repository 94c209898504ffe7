package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/platform/page"
	"pollen/internal/protocol/identity"
)

const (
	// minAskInterval keeps a short command from waiting twice for servers of which none answers.
	minAskInterval = 5 * time.Second
	// slowServerTimeout is the further wait for any server's clock before a correction is dated without one.
	slowServerTimeout = 10 * time.Second
)

// openForReading is openForSigning for a command that signs nothing.
func openForReading(command *cobra.Command, path string) (*operator.Directory, error) {
	directory, err := operator.Open(path)
	if err != nil {
		return nil, err
	}
	_, err = catchUp(command, directory, 0)
	return directory, err
}

// openDespiteBucket is operator.Open for a command that only needs the servers. If it cannot read the log's
// bucket, it returns the directory without the log, and that failure as bucketErr. Such a directory must not sign.
func openDespiteBucket(path string) (directory *operator.Directory, bucketErr, err error) {
	if directory, err = operator.Open(path); err == nil {
		return directory, nil, nil
	}
	if _, absence := os.Stat(filepath.Join(path, operator.BucketFileName)); absence == nil {
		if directory, localErr := operator.OpenWithoutBucket(path); localErr == nil && directory.Catalog() != nil {
			return directory, err, nil
		}
	}
	return nil, nil, err
}

func newReplica(command *cobra.Command, directory *operator.Directory) *catalogsync.Replica {
	replica := &catalogsync.Replica{Catalogs: directory.Catalogs, Logger: newLogger(command)}
	if directory.ServerKey().Role() != identity.RoleFeed { // No server copies the log with a feed.
		replica.Log, replica.ApplyLog = directory.Log, directory.ApplyLog
	}
	return replica
}

// catchUp adds to directory what the servers know. A timeout of zero is the default.
func catchUp(command *cobra.Command, directory *operator.Directory, timeout time.Duration) (*catalogsync.Replica, error) {
	replica := newReplica(command, directory)
	replica.CatchUpTimeout = timeout
	err := replica.CatchUp(command.Context(), directory.ServerKey(), directory.ListStateDirectories())
	directory.FirstOriginAccount, directory.ReportedEgressCounts = replica.FindFirstOriginAccount(), listEgressCounts(replica)
	directory.AreServersSilent = !hasAnswer(replica)
	for _, result := range replica.ListResults() {
		if result.Status != nil && result.Status.Time != 0 {
			directory.ClockOffsets = append(directory.ClockOffsets, time.Until(time.Unix(result.Status.Time, 0)))
		}
	}
	return replica, err
}

// openForSigning opens the operator directory at path with
// everything that the servers know, so that it refuses to sign if it is outdated. The servers get its log when command ends.
func openForSigning(command *cobra.Command, path string) (*operator.Directory, error) {
	directory, err := operator.Open(path)
	if err != nil {
		return nil, err
	}
	replica, err := catchUp(command, directory, 0)
	previous, askTime := directory.Catalog(), time.Now()
	command.PostRunE = func(*cobra.Command, []string) error { // Every command that signs applies pollen.toml.
		current := directory.Catalog()
		isTotalLower := current.EgressLimit != 0 && (previous.EgressLimit == 0 || current.EgressLimit < previous.EgressLimit ||
			current.EgressStart.ComputeOffset() != previous.EgressStart.ComputeOffset())
		isRateLower := current.Budget < previous.Budget || !slices.Equal(current.Origins, previous.Origins)
		mayResume := command.Name() == "apply" || previous.EgressLimit != 0 && current.EgressLimit != previous.EgressLimit
		if mayResume { // A server that has stopped sending accepts no connection.
			catalogsync.SendFragments(command.Context(), current, listSilentServers(replica))
		}
		if !isTotalLower && !isRateLower {
			if !mayResume && directory.AreServersSilent && time.Since(askTime) < minAskInterval {
				warnOfUndeliveredLog(command, directory)
				return nil
			}
			return deliverLog(command, directory, replica)
		}
		if err := deliverLowerTotal(command, directory, replica); err != nil {
			return err
		}
		if confirmShares(directory, replica); directory.Catalog() == current {
			return nil
		}
		return deliverLog(command, directory, replica)
	}
	return directory, err
}

// openForPublishing is openForSigning with a longer wait for a server's clock, once a pack can be corrected.
func openForPublishing(command *cobra.Command, path string) (*operator.Directory, error) {
	directory, err := openForSigning(command, path)
	if err == nil && directory.AreServersSilent && directory.Catalog().NewestVersion() > 0 {
		_, err = catchUp(command, directory, slowServerTimeout)
	}
	return directory, err
}

// confirmShares signs which origins have answered the delivery of replica.
func confirmShares(directory *operator.Directory, replica *catalogsync.Replica) {
	var addresses []string
	for _, result := range replica.ListResults() {
		if result.Server.Role == identity.RoleOrigin && result.Status != nil {
			addresses = append(addresses, result.Server.Address)
		}
	}
	if len(addresses) == 0 || len(directory.Catalog().ShareChanges) == 0 {
		return
	}
	if err := directory.ConfirmShares(addresses); err != nil {
		replica.Logger.Warn("an origin with a raised share must itself ask the others for their confirmation", "error", err)
	}
}

// deliverLog gives every server the log of directory. One that does not answer takes it from another.
func deliverLog(command *cobra.Command, directory *operator.Directory, replica *catalogsync.Replica) error {
	err := replica.AskServersOnce(command.Context(), directory.ServerKey(), catalogsync.NewDocument(directory.Catalog()))
	if !hasAnswer(replica) {
		warnOfUndeliveredLog(command, directory)
	}
	return err
}

func listSilentServers(replica *catalogsync.Replica) (servers []catalogsync.Server) {
	for _, result := range replica.ListResults() {
		if result.Status == nil {
			servers = append(servers, result.Server)
		}
	}
	return servers
}

func hasAnswer(replica *catalogsync.Replica) bool {
	return slices.ContainsFunc(replica.ListResults(), func(result catalogsync.Result) bool { return result.Status != nil })
}

// warnOfUndeliveredLog says nothing if servers can read the storage, or have nothing to serve yet.
func warnOfUndeliveredLog(command *cobra.Command, directory *operator.Directory) {
	current := directory.Catalog()
	isServedHere := len(directory.ListStateDirectories()) > 0 || !slices.ContainsFunc(current.Coordinators, func(address string) bool { return !page.IsLoopback(address) })
	if !directory.HasBucket() && !isServedHere && current.NewestVersion() > 0 && current.MemberCount > 0 {
		fmt.Fprintln(command.ErrOrStderr(), `No server has answered. If they run on other machines, run "pollen apply" once one does.`)
	}
}

// deliverLowerTotal is deliverLog for a change that every server must have at once. The first origin cannot pass it on, if the total stops it.
func deliverLowerTotal(command *cobra.Command, directory *operator.Directory, replica *catalogsync.Replica) error {
	err := deliverLog(command, directory, replica)
	const rolesOfServe = 2
	if results := replica.ListResults(); len(results) > rolesOfServe && slices.ContainsFunc(results, func(result catalogsync.Result) bool { return result.Status == nil }) {
		fmt.Fprintln(command.ErrOrStderr(), "Not every server has confirmed the lower total, budget or shares; the others get it from the next server that they reach.")
	}
	return err
}

// openForServing opens the operator directory at path, whose settings must be signed.
func openForServing(path string) (*operator.Directory, error) {
	directory, err := operator.OpenWithoutBucket(path)
	if err != nil {
		return nil, err
	}
	return directory, directory.CheckApplied()
}
