package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"time"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"pollen/internal/live/hls"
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
			playerURL, err := findPlayer(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Player page: %s\nPlaylist:    %s\n", playerURL, playerURL.JoinPath(hls.BufferedPlaylistName))
			if !skipsBrowser && browser.OpenURL(playerURL.String()) != nil {
				fmt.Fprintln(command.ErrOrStderr(), "No browser could be started; open the player page yourself.")
			}
			return nil
		},
	}
	command.Flags().BoolVar(&skipsBrowser, "no-browser", false, "only print the addresses")
	return command
}

// findPlayer returns the player page of the member that is running in directory.
func findPlayer(ctx context.Context, directory string) (*url.URL, error) {
	playerURL, err := readMemberState(directory, hls.ReadPlayerURL)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf(`%s is not a member's output or state directory; run "pollen watch DIR" with the directory given to "pollen join"`, directory)
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	response, err := http.DefaultClient.Do((&http.Request{Method: http.MethodHead, URL: playerURL}).WithContext(ctx))
	if err != nil {
		return nil, fmt.Errorf(`the member in %s is not running; start it with "pollen join": %w`, directory, err)
	}
	return playerURL, response.Body.Close()
}
