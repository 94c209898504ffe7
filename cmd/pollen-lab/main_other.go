//go:build !linux

package main

import "github.com/spf13/cobra"

func newPlatformCommands() []*cobra.Command { return nil }
