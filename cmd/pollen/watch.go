package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"time"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"pollen/internal/live/hls"
	"pollen/internal/peer"
	"pollen/internal/peer/ui"
)

func newWatchCommand() *cobra.Command {
	var skipsBrowser, isReserved bool
	command := &cobra.Command{
		Use:   "watch [DIR]",
		Short: "Play the live stream of a running member",
		Long: `Watch opens the player page of the member whose output or state directory is DIR,
and prints the address of its playlist for VLC, ffplay or Safari. The member trades
the stream only while a player is open. With --reserve it connects ahead of the announced
ceremony by itself, so a player that you open at the start need not wait in a queue.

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
			if command.Flags().Changed("reserve") {
				return setReservation(command, playerURL, isReserved)
			}
			fmt.Fprintf(command.OutOrStdout(), "Player page: %s\nPlaylist:    %s\n", playerURL, playerURL+hls.BufferedPlaylistName)
			if !skipsBrowser && browser.OpenURL(ui.RequestLaunchURL(command.Context(), playerURL)) != nil {
				fmt.Fprintln(command.ErrOrStderr(), "No browser could be started; open the player page yourself.")
			}
			return nil
		},
	}
	command.Flags().BoolVar(&skipsBrowser, "no-browser", false, "only print the addresses")
	command.Flags().BoolVar(&isReserved, "reserve", false, "connect ahead of the announced ceremony; --reserve=false cancels that")
	return command
}

func setReservation(command *cobra.Command, playerURL string, isReserved bool) error {
	if err := ui.CallPlayer(command.Context(), playerURL, http.MethodPost, fmt.Sprint(hls.ReservationName, "?reserved=", isReserved), nil); err != nil {
		return err
	}
	message := "The reservation is cancelled."
	if isReserved {
		message = "This device will connect ahead of the ceremony. Keep it on, with Pollen running."
	}
	fmt.Fprintln(command.OutOrStdout(), message)
	return nil
}

func describeCeremony(title string, start int64) string {
	return fmt.Sprintf("%q at %s", cmp.Or(title, "Live"), time.Unix(start, 0).Format(deadlineLayout))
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
