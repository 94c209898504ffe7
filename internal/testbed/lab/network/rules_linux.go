package network

import (
	"bytes"
	_ "embed"
	"fmt"
	"net/netip"
	"os/exec"
	"text/template"

	"pollen/internal/scenario"
)

// A sequential router cycles through [firstSequentialPort, firstSequentialPort+sequentialPortCount).
const (
	firstSequentialPort = 20000
	sequentialPortCount = 2048
)

// firstBlockPort starts the block of a router that has one.
const firstBlockPort = 30720

//go:embed router.nft.tmpl
var routerTemplateText string

var routerTemplate = template.Must(template.New("router").Parse(routerTemplateText))

// routerRules is the input of routerTemplate.
type routerRules struct {
	scenario.RouterClass
	RandomTCPPorts  bool
	Protocols       []mappedProtocol
	SequentialPorts []int
	BlockRange      string
	// BlockedAddresses belong to the routers with which every punch fails.
	BlockedAddresses []netip.Addr
}

// mappedProtocol gives the time after the last outgoing packet for which new flows can use a mapping.
type mappedProtocol struct{ Name, Timeout string }

// loadRules configures the NAT and the firewall of router.
func (router *Router) loadRules(settings scenario.NAT, blockedAddresses []netip.Addr) error {
	rules := routerRules{
		RouterClass: router.class, RandomTCPPorts: settings.RandomTCPPorts || !settings.Punching, BlockedAddresses: blockedAddresses,
		BlockRange: fmt.Sprintf("%d-%d", firstBlockPort, firstBlockPort+router.class.PortBlock-1),
		// The least that RFC 4787 and RFC 5382 allow.
		Protocols: []mappedProtocol{{"udp", "2m"}, {"tcp", "2h4m"}},
	}
	rules.UDPBlocked = rules.UDPBlocked || !settings.Punching
	for index := range sequentialPortCount {
		rules.SequentialPorts = append(rules.SequentialPorts, firstSequentialPort+index)
	}
	var text bytes.Buffer
	if err := routerTemplate.Execute(&text, rules); err != nil {
		return err
	}
	arguments := router.Gateway.WrapCommand("nft", "-f", "-")
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin = &text
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("load the nftables rules of %s: %w: %.2000s", router.Device, err, output)
	}
	return nil
}
