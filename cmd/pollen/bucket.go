package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"pollen/internal/operator"
	"pollen/internal/protocol/changelog/bucket"
)

func newBucketCommand() *cobra.Command {
	var location bucket.Config
	var keyPath string
	command := &cobra.Command{
		Use:   "bucket DIR URL",
		Short: "Keep the change log in an S3-compatible bucket",
		Long: `Bucket moves the change log of DIR to URL, which is https://HOST/BUCKET[/PREFIX].
With --key it creates DIR for the log that is already there.
It takes the credentials from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and does not store them.`,
		Example: "  pollen bucket festival https://s3.example.org/porthaven\n  pollen bucket laptop https://s3.example.org/porthaven --key operator.key",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			path, connectBucket := arguments[0], moveLogToBucket
			if location.URL = arguments[1]; command.Flags().Changed("key") {
				connectBucket = func(command *cobra.Command, path string, location bucket.Config) error {
					return operator.JoinBucket(command.Context(), path, keyPath, location)
				}
			}
			if err := connectBucket(command, path, location); err != nil {
				return err
			}
			directory, err := openForSigning(command, path)
			if err == nil {
				err = directory.Apply()
			}
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s keeps its change log in %s. Only %s needs a backup now.\n",
				path, location.URL, filepath.Join(path, operator.PrivateDirectoryName, "operator.key"))
			return err
		},
	}
	command.Flags().StringVar(&location.Region, "region", "", "the bucket's `REGION` (default us-east-1)")
	command.Flags().StringVar(&keyPath, "key", "", "create DIR from the operator key in `FILE`")
	return command
}

func moveLogToBucket(command *cobra.Command, path string, location bucket.Config) error {
	directory, err := openForReading(command, path)
	if err != nil {
		return err
	}
	return directory.MoveLogToBucket(command.Context(), location)
}
