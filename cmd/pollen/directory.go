package main

import (
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/protocol/catalogsync"
)

// openForSigning opens the operator directory at path with everything that the
// servers know, so that it refuses to sign if it is outdated.
func openForSigning(command *cobra.Command, path string) (*operator.Directory, error) {
	directory, err := operator.Open(path)
	if err != nil {
		return nil, err
	}
	directory.MinSequence = uint64(time.Now().UnixMilli())
	replica := &catalogsync.Replica{Catalogs: directory.Catalogs, Logger: newLogger(command)}
	err = replica.CatchUp(command.Context(), directory.ServerKey(), directory.ListStateDirectories())
	directory.FirstOriginAccount = replica.FindFirstOriginAccount()
	return directory, err
}

// openForServing opens the operator directory at path, whose settings must be signed.
func openForServing(path string) (*operator.Directory, error) {
	directory, err := operator.Open(path)
	if err != nil {
		return nil, err
	}
	return directory, directory.CheckApplied()
}
