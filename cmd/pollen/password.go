package main

import (
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"pollen/internal/peer/remote"
	"pollen/internal/peer/ui"
	"pollen/internal/platform/textfile"
)

// maxPasswordInputSize leaves room for spaces, and for UTF-16.
const maxPasswordInputSize = 16 * remote.MaxPasswordSize

func newPasswordCommand() *cobra.Command {
	var profileDirectory string
	command := &cobra.Command{
		Use:   "password",
		Short: "Set the password with which other computers open the member's page",
		Long: `Set the password with which other computers open the page of "pollen start --page-listen".

It asks at a terminal, and otherwise reads standard input. Everybody who is logged in is logged out.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := resolveProfileDirectory(profileDirectory)
			if err != nil {
				return err
			}
			password, err := readNewPassword(command)
			if err == nil {
				err = remote.SetPassword(directory, password)
			}
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Set the password of the profile %s\n", directory)
			}
			return err
		},
	}
	command.Flags().StringVar(&profileDirectory, "profile", "", "the member's profile `directory` (default: in the user's configuration directory)")
	return command
}

func readNewPassword(command *cobra.Command) (string, error) {
	input, isFile := command.InOrStdin().(*os.File)
	if !isFile || !term.IsTerminal(int(input.Fd())) {
		text, err := textfile.Read(command.InOrStdin(), maxPasswordInputSize)
		return string(text), err
	}
	var answers []string
	for _, prompt := range []string{"New password: ", "Again: "} {
		fmt.Fprint(command.ErrOrStderr(), prompt)
		answer, err := term.ReadPassword(int(input.Fd()))
		if fmt.Fprintln(command.ErrOrStderr()); err != nil {
			return "", fmt.Errorf("read the password: %w", err)
		}
		answers = append(answers, string(answer))
	}
	if answers[0] != answers[1] {
		return "", errors.New("the two passwords differ; nothing was changed")
	}
	return answers[0], nil
}

// addRemoteFlags lets command open the member's page to other computers.
func addRemoteFlags(command *cobra.Command, config *ui.RemoteConfig) {
	flags := command.Flags()
	flags.StringVar(&config.ListenAddress, "page-listen", "", "also serve the page to other computers in the home at `HOST:PORT`, such as 0.0.0.0:7450, behind a password")
	flags.StringVar(&config.HostName, "page-host", "", "a `NAME` under which that page answers, beside IP addresses and local names")
	config.OnReady = func(address net.Addr, generatedPassword string) {
		output := command.OutOrStdout()
		fmt.Fprintf(output, "Other computers in the home can open the page at port %d of this one (it listens on %v). It is not encrypted.\n", address.(*net.TCPAddr).Port, address)
		if generatedPassword != "" {
			fmt.Fprintf(output, "Its password is %s. It is shown only now; \"pollen password\" sets another.\n", generatedPassword)
		}
	}
}
