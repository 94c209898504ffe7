package main

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"pollen/internal/live/hls"
	"pollen/internal/peer"
	"pollen/internal/peer/ui"
)

func newWatchCommand() *cobra.Command {
	var skipsBrowser bool
	command := &cobra.Command{
		Use:   "watch [DIR]",
		Short: "Play the live stream of a running member",
		Long: `Watch opens the player page of the member whose output or state directory is DIR,
and prints the address of its playlist for VLC, ffplay or Safari. The member trades
the stream only while a player is open.

Without DIR it uses the member that joined through the page of "pollen".`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				directory, err := ui.FindStateDirectory()
				if err != nil {
					return err
				}
				arguments = []string{directory}
			}
			playerURL, err := findPlayer(arguments[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Player page: %s\nPlaylist:    %s\n", playerURL, playerURL+hls.BufferedPlaylistName)
			if !skipsBrowser && browser.OpenURL(ui.RequestLaunchURL(command.Context(), playerURL)) != nil {
				fmt.Fprintln(command.ErrOrStderr(), "No browser could be started; open the player page yourself.")
			}
			return nil
		},
	}
	command.Flags().BoolVar(&skipsBrowser, "no-browser", false, "only print the addresses")
	return command
}

// findPlayer returns the player page of the member that is running in directory.
func findPlayer(directory string) (string, error) {
	status, err := readMemberState(directory, peer.ReadStatus)
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf(`%s is not a member's output or state directory; run "pollen watch DIR" with the directory given to "pollen join"`, directory)
	}
	if err == nil && status.Live.PlayerURL == "" {
		err = fmt.Errorf("the member in %s has no player; it is %s", directory, describeMember(status))
	}
	if status.State == peer.StateStopped {
		err = fmt.Errorf(`the member in %s is not running; start it as before, by its page or with "pollen join"`, directory)
	}
	return status.Live.PlayerURL, err
}
