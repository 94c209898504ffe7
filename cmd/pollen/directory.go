package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/protocol/catalogsync"
	"pollen/internal/protocol/identity"
)

// openForReading is openForSigning for a command that signs nothing.
func openForReading(command *cobra.Command, path string) (*operator.Directory, error) {
	directory, err := operator.Open(path)
	if err != nil {
		return nil, err
	}
	_, err = catchUp(command, directory)
	return directory, err
}

// catchUp adds to directory what the servers know.
func catchUp(command *cobra.Command, directory *operator.Directory) (*catalogsync.Replica, error) {
	replica := &catalogsync.Replica{Catalogs: directory.Catalogs, Logger: newLogger(command)}
	err := replica.CatchUp(command.Context(), directory.ServerKey(), directory.ListStateDirectories())
	directory.FirstOriginAccount, directory.ReportedEgressCounts = replica.FindFirstOriginAccount(), listEgressCounts(replica)
	directory.AreServersSilent = !slices.ContainsFunc(replica.ListResults(), func(result catalogsync.Result) bool { return result.Status != nil })
	for _, result := range replica.ListResults() {
		if result.Status != nil && result.Status.Time != 0 {
			directory.ClockOffsets = append(directory.ClockOffsets, time.Until(time.Unix(result.Status.Time, 0)))
		}
	}
	return replica, err
}

// openForSigning opens the operator directory at path with
// everything that the servers know, so that it refuses to sign if it is outdated.
func openForSigning(command *cobra.Command, path string) (*operator.Directory, error) {
	directory, err := operator.Open(path)
	if err != nil {
		return nil, err
	}
	replica, err := catchUp(command, directory)
	previous := directory.Catalog()
	command.PostRunE = func(*cobra.Command, []string) error { // Every command that signs applies pollen.toml.
		current := directory.Catalog()
		isTotalLower := current.EgressLimit != 0 && (previous.EgressLimit == 0 || current.EgressLimit < previous.EgressLimit ||
			current.EgressStart.ComputeOffset() != previous.EgressStart.ComputeOffset())
		isRateLower := current.Budget < previous.Budget || !slices.Equal(current.Origins, previous.Origins)
		// A server that learns of a version before it has the files stops serving the former one.
		if !isTotalLower && (!isRateLower || current.NewestVersion() != previous.NewestVersion()) {
			return nil
		}
		if err := deliverLowerTotal(command, directory, replica); err != nil {
			return err
		}
		confirmShares(directory, replica)
		return nil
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

// deliverLowerTotal sends the catalog to every server. The first origin cannot, if the total stops it.
func deliverLowerTotal(command *cobra.Command, directory *operator.Directory, replica *catalogsync.Replica) error {
	err := replica.AskServersOnce(command.Context(), directory.ServerKey(), catalogsync.NewDocument(directory.Catalog()))
	const rolesOfServe = 2
	if results := replica.ListResults(); len(results) > rolesOfServe && slices.ContainsFunc(results, func(result catalogsync.Result) bool { return result.Status == nil }) {
		fmt.Fprintln(command.ErrOrStderr(), "Not every server has confirmed the lower total, budget or shares; copy the directory to the others now.")
	}
	return err
}

// openForServing opens the operator directory at path, whose settings must be signed.
func openForServing(path string) (*operator.Directory, error) {
	directory, err := operator.Open(path)
	if err != nil {
		return nil, err
	}
	return directory, directory.CheckApplied()
}
