package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"pollen/internal/peer"
	"pollen/internal/peer/desktop"
	"pollen/internal/peer/install"
	"pollen/internal/peer/ui"
	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/power"
	"pollen/internal/transport/proxy"
)

// launchTimeout is how long a browser or file manager has to report a failure.
const launchTimeout = time.Second

// newStartCommand returns the command that also runs when none is given.
func newStartCommand() *cobra.Command {
	var options ui.Config
	var noBrowser, noPortMapping, noPort443 bool
	command := &cobra.Command{
		Use:   "start",
		Short: "Open the member's page and continue the download (the default command)",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.ProfileDirectory, err = resolveProfileDirectory(options.ProfileDirectory); err != nil {
				return err
			}
			options.Peer.PortMapping, options.Logger = !noPortMapping, newLogger(command)
			options.Peer.Proxy, options.Peer.UsesPort443 = proxy.ReadEnvironment(os.Getenv), !noPort443
			options.Peer.Version = buildversion.Version(version)
			if options.Desktop, err = describeProgram(options, !noBrowser); err != nil {
				return err
			}
			if options.Installer, err = openInstaller(command, &options.Peer, options.ProfileDirectory); err != nil {
				return err
			}
			options.Desktop.IsDistrusted, options.Desktop.IsOnProbation = options.Installer.IsDistrusted, options.Installer.IsOnProbation
			switch start := install.TakeStart(); {
			case start.IsTrial:
				return install.PerformTrial(options.Peer.Version, func() error { return ui.TryStart(command.Context(), options) })
			case start.IsRestart:
				noBrowser, options.ProxySetting, options.InheritedToken = true, "", takeVariable(install.PageTokenVariable)
			default:
				if err := options.Installer.StartUpdatedCopy(command.Context()); err != nil {
					return err
				}
				if err := options.Installer.ResumeProbation(command.Context()); err != nil {
					return err
				}
			}
			updateToken, rollbackTokens := rand.Text(), strings.Fields(rand.Text()+" "+takeVariable(install.RollbackTokenVariable))
			options.OpenDirectory, options.SuccessorTokens = openPath, append([]string{updateToken}, rollbackTokens...)
			options.OnReady = func(url string) { showPage(command, url, !noBrowser) }
			err = ui.Run(command.Context(), options)
			_ = os.Setenv(install.RollbackTokenVariable, strings.Join(rollbackTokens, " ")) // It fails only for an invalid name.
			return restartIfUpdated(command.Context(), options.Installer, err, install.PageTokenVariable+"="+updateToken)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.ProfileDirectory, "profile", "", "`directory` for settings and state (default: in the user's configuration directory)")
	flags.StringVar(&options.Peer.ListenAddress, "listen", "", "`HOST:PORT` for other members (default: a free port)")
	flags.BoolVar(&noPortMapping, "no-port-mapping", false, "do not ask the router to forward the port")
	flags.BoolVar(&options.Peer.NoPortSearch, "no-port-search", false, noPortSearchUsage)
	flags.BoolVar(&options.Peer.DeclinesDonation, "no-donation", false, noDonationUsage)
	flags.BoolVar(&noPort443, "no-port-443", false, noPort443Usage)
	flags.StringVar(&options.ProxySetting, "proxy", "", proxyUsage+"; saved as the page's setting")
	flags.BoolVar(&noBrowser, "no-browser", false, "only print the page's address, and do not register for invitation links")
	addRemoteFlags(command, &options.Remote)
	return command
}

// takeVariable removes an environment variable, and returns its value.
func takeVariable(name string) string {
	defer os.Unsetenv(name)
	return os.Getenv(name)
}

// resolveProfileDirectory returns the value of --profile, or its default.
func resolveProfileDirectory(directory string) (string, error) {
	if directory == "" {
		return ui.FindProfileDirectory()
	}
	return filepath.Abs(directory) // A relative path would stay on the former mount of a drive that is connected again.
}

func showPage(command *cobra.Command, url string, usesBrowser bool) {
	fmt.Fprintf(command.OutOrStdout(), "Pollen is running. Its page is %s\n", url)
	if usesBrowser && launchViewer(browser.OpenURL, ui.RequestLaunchURL(command.Context(), url)) != nil {
		fmt.Fprintln(command.OutOrStdout(), `Open that address in a browser, or see "pollen --help" for the commands.`)
	}
}

// describeProgram leaves the registration for links alone in a start without a browser, such as that of a service.
func describeProgram(options ui.Config, usesBrowser bool) (desktop.Program, error) {
	executable, err := os.Executable()
	var flags []string // It omits the defaults, because Windows limits the length of a command at login.
	if address := options.Peer.ListenAddress; address != "" {
		flags = append(flags, "--listen="+address)
	}
	for _, flag := range []struct {
		name  string
		isSet bool
	}{
		{"--no-port-mapping", !options.Peer.PortMapping}, {"--no-port-search", options.Peer.NoPortSearch},
		{"--no-port-443", !options.Peer.UsesPort443}, {"--no-donation", options.Peer.DeclinesDonation},
	} {
		if flag.isSet {
			flags = append(flags, flag.name)
		}
	}
	if remote := options.Remote; remote.ListenAddress != "" {
		flags = append(flags, "--page-listen="+remote.ListenAddress, "--page-host="+remote.HostName)
	}
	program := desktop.Program{
		ProfileDirectory: options.ProfileDirectory, Version: options.Peer.Version, Executable: executable, Power: power.System{},
		LoginArguments: append([]string{"start", "--no-browser"}, flags...),
	}
	if usesBrowser {
		program.LinkArguments = append([]string{"open"}, flags...)
	}
	return program, err
}

// openPath passes an absolute path as it is, which every system's opener takes. browser.OpenFile
// would make a URL of it without escaping "#" and "%".
func openPath(path string) error { return launchViewer(browser.OpenURL, path) }

// launchViewer calls open without waiting for it to end: xdg-open can run for
// as long as the program that it starts.
func launchViewer(open func(target string) error, target string) error {
	result := make(chan error, 1)
	go peer.RunWithDefaultTimers(func() { result <- open(target) })
	select {
	case err := <-result:
		return err
	case <-time.After(launchTimeout):
		return nil
	}
}
