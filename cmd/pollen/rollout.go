package main

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"pollen/internal/operator/builds"
	"pollen/internal/operator/rollout"
	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/release"
)

func newUpdateCommand() *cobra.Command {
	command := &cobra.Command{Use: "update", Short: "Sign a release of Pollen, and send it to the members"}
	command.AddCommand(newReleaseKeyCommand("create-key", "Write a new release key, and print its public half", builds.CreateKey),
		newReleaseKeyCommand("public-key", "Print the public half of a release key", builds.LoadKey),
		newUpdateSignCommand(), newUpdatePublishCommand(), newUpdateShareCommand(), newUpdateShowCommand())
	return command
}

func newReleaseKeyCommand(name, description string, getKey func(path string) (ed25519.PrivateKey, error)) *cobra.Command {
	return &cobra.Command{
		Use: name + " KEY_FILE", Short: description, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := getKey(arguments[0])
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "%x\n", key.Public())
			}
			return err
		},
	}
}

func newUpdateSignCommand() *cobra.Command {
	var nextKey string
	command := &cobra.Command{
		Use:   "sign KEY_FILE RELEASE_DIR VERSION PLATFORM PROGRAM",
		Short: "Add one executable file to a release",
		Long:  "Sign adds PROGRAM to RELEASE_DIR. VERSION and PLATFORM, such as linux-amd64, must be\nthose that it was built with. packaging/release runs this for each platform.",
		Args:  cobra.ExactArgs(5),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := builds.LoadKey(arguments[0])
			if err != nil {
				return err
			}
			if err := builds.CheckProgram(arguments[4], arguments[3], cmp.Or(strings.TrimSpace(nextKey), fmt.Sprintf("%x", key.Public()))); err != nil {
				return err
			}
			build, err := builds.SignFile(key, buildversion.Version(arguments[2]), arguments[3], arguments[4], arguments[1])
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Signed version %s for %s, %v.\n", build.Version, build.Platform, units.Size(build.Size))
			}
			return err
		},
	}
	command.Flags().StringVar(&nextKey, "next-key", "", "the public key in PROGRAM, if this release replaces the release key")
	return command
}

func newUpdatePublishCommand() *cobra.Command {
	var share, keyText string
	command := &cobra.Command{
		Use:   "publish DIR RELEASE_DIR --share PERCENT",
		Short: "Offer a signed release to a share of the members",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			percent, err := parseShare(share)
			if err != nil {
				return err
			}
			releaseKey, err := selectReleaseKey(keyText)
			if err != nil {
				return err
			}
			directory, err := openForSigning(command, arguments[0])
			if err != nil {
				return err
			}
			former := directory.Catalog().GetRollout()
			if err := rollout.Publish(command.Context(), directory, arguments[1], releaseKey, percent); err != nil {
				return err
			}
			if former != nil && directory.Catalog().GetRollout().Version().IsOlderThan(former.Version()) {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: this precedes version %s, and no member goes back; only those with a still older one get it.\n", former.Version())
			}
			fmt.Fprintf(command.OutOrStdout(), "Copy %s to each origin that runs from another directory.\n", filepath.Join(directory.Path, builds.DirectoryName))
			printRollout(command.OutOrStdout(), directory.Catalog().GetRollout())
			return nil
		},
	}
	command.Flags().StringVar(&share, "share", "", "the percentage of the members that get it, from 0 to 100")
	command.Flags().StringVar(&keyText, "release-key", "", "the public key in the members' programs (default: the one in this program)")
	_ = command.MarkFlagRequired("share") // The flag exists.
	return command
}

func selectReleaseKey(text string) (ed25519.PublicKey, error) {
	if text != "" {
		return release.ParsePublicKey(strings.TrimSpace(text))
	}
	if key := release.GetRunningProgram(buildversion.Version(version)).Key; key != nil {
		return key, nil
	}
	return nil, errors.New("this program was built without a release key; state that of the members' programs with --release-key")
}

func newUpdateShareCommand() *cobra.Command {
	var ignoredCount uint32
	command := &cobra.Command{
		Use:   "share DIR PERCENT",
		Short: "Change the share of the members that get the release; 0 stops it",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			percent, err := parseShare(arguments[1])
			if err != nil {
				return err
			}
			directory, err := openForSigning(command, arguments[0])
			if err != nil {
				return err
			}
			err = rollout.Edit(directory, func(next *release.Rollout) error {
				if next.Percent = percent; command.Flags().Changed("ignore-failures") {
					next.IgnoredFailureCount = ignoredCount
				}
				return nil
			})
			if err != nil {
				return err
			}
			printRollout(command.OutOrStdout(), directory.Catalog().GetRollout())
			return nil
		},
	}
	command.Flags().Uint32Var(&ignoredCount, "ignore-failures", 0, "how many failed first starts of each platform do not halt the rollout")
	return command
}

func newUpdateShowCommand() *cobra.Command {
	return &cobra.Command{
		Use: "show DIR", Short: "Print the published release and its share", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := openForReading(command, arguments[0])
			if err == nil {
				printRollout(command.OutOrStdout(), directory.Catalog().GetRollout())
			}
			return err
		},
	}
}

func parseShare(text string) (uint8, error) {
	percent, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimSpace(text), "%"), 10, 8)
	if err != nil || percent > 100 {
		return 0, fmt.Errorf("the share is %.20q, expected a whole percentage from 0 to 100", text)
	}
	return uint8(percent), nil
}

func printRollout(output io.Writer, current *release.Rollout) {
	if current == nil {
		fmt.Fprintln(output, "No release is published.")
		return
	}
	fmt.Fprintf(output, "Version %s is offered to %d%% of the members.\n", current.Version(), current.Percent)
	for _, offer := range current.Offers {
		fmt.Fprintf(output, "  %s, %v compressed\n", offer.Build.Platform, units.Size(offer.Manifest.TotalSize))
	}
	if current.IgnoredFailureCount > 0 {
		fmt.Fprintf(output, "Failed first starts that are ignored for each platform: %d\n", current.IgnoredFailureCount)
	}
}
