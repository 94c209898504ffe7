package main

import (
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
			filePath := path.Clean("/" + strings.ReplaceAll(arguments[1], `\`, "/"))[1:]
			for lastText := ""; ; {
				fileURL, readiness, err := ui.RequestReadiness(command.Context(), playerURL, filePath, shouldWait)
				if err != nil {
					return err
				}
				if readiness.Text != lastText {
					lastText = readiness.Text
					fmt.Fprintln(command.ErrOrStderr(), lastText)
				}
				if !shouldWait || readiness.State == playback.StateReady || readiness.State == playback.StateComplete {
					_, err = fmt.Fprintln(command.OutOrStdout(), fileURL)
					return err
				}
				if !wait.Sleep(command.Context(), time.Second) {
					return command.Context().Err()
				}
			}
		},
	}
	command.Flags().BoolVar(&shouldWait, "wait", false, "fetch the file first, and print the address once it will play without interruption")
	return command
}
