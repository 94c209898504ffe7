package main

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/peer/playback"
	"pollen/internal/peer/ui"
	"pollen/internal/platform/wait"
)

func newFileURLCommand() *cobra.Command {
	var shouldWait bool
	command := &cobra.Command{
		Use:   "url DIR PATH",
		Short: "Print the address at which a file plays while it downloads",
		Long: `Print the address at which a file plays while it downloads, for VLC, ffplay or a browser.

DIR is the output or state directory of a running member, and PATH is a file as
"pollen files list" shows it. The address lasts until the organizer replaces the
file. Standard error says whether the film will play without interruption.`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			playerURL, err := findPlayer(arguments[0])
			if err != nil {
				return err
			}
			filePath := path.Clean("/" + strings.ReplaceAll(unescapePaths(arguments[1])[0], `\`, "/"))[1:]
			if !shouldWait {
				fileURL, readiness, err := ui.RequestReadiness(command.Context(), playerURL, filePath, false)
				if err == nil {
					fmt.Fprintln(command.ErrOrStderr(), readiness.Text)
					_, err = fmt.Fprintln(command.OutOrStdout(), fileURL)
				}
				return err
			}
			return printURLWhenReady(command, arguments[0], playerURL, filePath)
		},
	}
	command.Flags().BoolVar(&shouldWait, "wait", false, "fetch the file first, and print the address once it will play without interruption")
	return command
}

// printURLWhenReady waits through corrections, moves and restarts of the member.
func printURLWhenReady(command *cobra.Command, directory, playerURL, filePath string) error {
	for lastText := ""; command.Context().Err() == nil; wait.Sleep(command.Context(), time.Second) {
		fileURL, readiness, err := ui.RequestReadiness(command.Context(), playerURL, filePath, true)
		if errors.Is(err, playback.ErrUnavailable) || errors.Is(err, ui.ErrNoAnswer) {
			if currentURL, err := findPlayer(directory); err == nil { // A member whose port was taken has another.
				playerURL = currentURL
			}
			readiness.Text = "Waiting for the member to start, or to open its files"
		} else if err != nil {
			return err
		}
		if readiness.Text != lastText {
			lastText = readiness.Text
			fmt.Fprintln(command.ErrOrStderr(), lastText)
		}
		if readiness.State.IsPlayable() {
			_, err = fmt.Fprintln(command.OutOrStdout(), fileURL)
			return err
		}
	}
	return command.Context().Err()
}
