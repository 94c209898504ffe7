package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/delivery"
)

// slowServerTimeout is the further wait for any server's clock before a correction is dated without one.
const slowServerTimeout = 10 * time.Second

// sessionKey is the key of the *delivery.Session in a command's context.
type sessionKey struct{}

// getSession returns nil unless command has called beginSession.
func getSession(command *cobra.Command) *delivery.Session {
	session, _ := cmp.Or(command.Context(), context.Background()).Value(sessionKey{}).(*delivery.Session)
	return session
}

// beginSession reconciles directory with the servers. executeCommand calls finishSession.
func beginSession(command *cobra.Command, directory *operator.Directory) error {
	directory.Interrupted = command.Context().Done()
	session, err := delivery.Begin(command.Context(), directory, delivery.Config{ShouldWakeServers: command.Name() == "apply", Logger: newLogger(command)})
	command.SetContext(context.WithValue(command.Context(), sessionKey{}, session))
	return err
}

// finishSession delivers what command has signed, even if it has then failed with commandErr or was interrupted,
// and names the servers that have not confirmed the log.
func finishSession(command *cobra.Command, commandErr error) error {
	session := getSession(command)
	if session == nil || commandErr != nil && !session.HasChange() {
		return commandErr
	}
	err := session.Finish(context.WithoutCancel(command.Context()))
	if text := session.DescribeUnconfirmed(); text != "" {
		fmt.Fprintln(command.ErrOrStderr(), text)
	}
	return cmp.Or(commandErr, err)
}

// openForSigning opens the operator directory at path with everything that the servers know, so that it refuses to sign if it is outdated.
func openForSigning(command *cobra.Command, path string) (*operator.Directory, error) {
	directory, err := operator.Open(path)
	if err != nil {
		return nil, err
	}
	return directory, beginSession(command, directory)
}

// openForReading is openForSigning for a command that signs nothing. It too gives the servers what an earlier command has left undelivered.
func openForReading(command *cobra.Command, path string) (*operator.Directory, error) {
	return openForSigning(command, path)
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

// catchUp reconciles directory with the servers, for a command that neither signs nor describes a change. A timeout of zero is the default.
func catchUp(command *cobra.Command, directory *operator.Directory, timeout time.Duration) (*catalogsync.Replica, error) {
	session, err := delivery.Begin(command.Context(), directory, delivery.Config{Timeout: timeout, Logger: newLogger(command)})
	return session.Replica, err
}

// openForPublishing is openForSigning with a longer wait for a server's clock, once a pack can be corrected.
func openForPublishing(command *cobra.Command, path string) (*operator.Directory, error) {
	directory, err := openForSigning(command, path)
	if err == nil && directory.AreServersSilent && directory.Catalog().NewestVersion() > 0 {
		err = getSession(command).Reconcile(command.Context(), slowServerTimeout)
	}
	return directory, err
}

// openForServing opens the operator directory at path, whose settings must be signed.
func openForServing(path string) (*operator.Directory, error) {
	directory, err := operator.OpenWithoutBucket(path)
	if err != nil {
		return nil, err
	}
	return directory, directory.CheckApplied()
}
