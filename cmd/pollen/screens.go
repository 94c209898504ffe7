package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"pollen/internal/peer"
	"pollen/internal/peer/screens"
	"pollen/internal/peer/ui"
	"pollen/internal/platform/disk"
)

func newScreensCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "screens",
		Short: "Watch a member's films and live stream on other devices in the home",
		Long: `Watch a member's films and live stream on other devices in the home.

DIR is the member's output or state directory. A switch lasts through restarts,
and answers only on the network where it was turned on.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newSwitchCommand("status", "", "Print what is shared, and the address of the library on this computer"),
		newSwitchCommand("on", ui.ActionTurnOn, "Share with browsers on this network, and print the link"),
		newSwitchCommand("off", ui.ActionTurnOff, "Stop sharing with browsers, and revoke the link"),
		newSwitchCommand("revoke", ui.ActionRevoke, "Stop every device that has the link, and print a new one"),
	)
	return command
}

func newSwitchCommand(name, action, summary string) *cobra.Command {
	var usesDLNA, useJSON bool
	command := &cobra.Command{
		Use:   name + " DIR",
		Short: summary,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request := ui.ScreensRequest{Switch: ui.BrowserSwitch, Action: action}
			if usesDLNA {
				request.Switch = ui.TelevisionSwitch
			}
			if isStopped, err := changeIfStopped(arguments[0], request); isStopped {
				if err == nil {
					fmt.Fprintln(command.ErrOrStderr(), "Saved. The member is not running, so nothing is shared now.")
				}
				if err == nil && useJSON {
					err = json.NewEncoder(command.OutOrStdout()).Encode(ui.ScreensStatus{})
				}
				return err
			}
			playerURL, err := findPlayer(arguments[0])
			if err != nil {
				return err
			}
			status, err := readMemberState(arguments[0], func(stateDirectory string) (ui.ScreensStatus, error) {
				return ui.RequestScreens(command.Context(), stateDirectory, playerURL, request)
			})
			if err != nil {
				return err
			}
			if useJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(status)
			}
			return printScreens(command.OutOrStdout(), playerURL, status)
		},
	}
	if action == ui.ActionTurnOn || action == ui.ActionTurnOff {
		command.Flags().BoolVar(&usesDLNA, "dlna", false, "change the media server for televisions instead, which needs no link")
	}
	command.Flags().BoolVar(&useJSON, "json", false, "print one JSON object")
	return command
}

// changeIfStopped keeps a former link from working at the next start of a member that is not running.
func changeIfStopped(directory string, request ui.ScreensRequest) (isStopped bool, err error) {
	if request.Action != ui.ActionTurnOff && request.Action != ui.ActionRevoke {
		return false, nil
	}
	return readMemberState(directory, func(stateDirectory string) (bool, error) {
		status, err := peer.ReadStatus(stateDirectory)
		if err != nil || status.State != peer.StateStopped {
			return false, err
		}
		if err = disk.CheckOwner(stateDirectory); err == nil {
			err = ui.ChangeStoppedScreens(stateDirectory, request)
		}
		if errors.Is(err, disk.ErrLocked) {
			err = errors.New("nothing was changed, because the member is suspended, starting or restarting; resume or end it, and repeat this command")
		}
		return true, err
	})
}

func printScreens(output io.Writer, playerURL string, status ui.ScreensStatus) error {
	describeSwitch := func(state ui.SwitchStatus, location string) string {
		switch {
		case state.IsOn && state.Problem != "":
			return "on, but " + state.Problem
		case state.IsOn:
			return location
		case state.Problem != "":
			return "off; " + state.Problem
		}
		return "off"
	}
	browser, television := status[ui.BrowserSwitch], status[ui.TelevisionSwitch]
	fmt.Fprintf(output, "This computer: %s\nOther devices: %s\nTelevisions:   %s\n", playerURL+ui.LibraryPath,
		describeSwitch(browser, browser.Link), describeSwitch(television, fmt.Sprintf("%q", television.ServerName)))
	if file, isFile := output.(*os.File); browser.Link == "" || !isFile || !term.IsTerminal(int(file.Fd())) {
		return nil
	}
	code, err := screens.NewQRCode(browser.Link)
	if err == nil {
		_, err = io.WriteString(output, code.FormatForTerminal())
	}
	return err
}
