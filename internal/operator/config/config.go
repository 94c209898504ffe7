// Package config parses and validates pollen.toml, and applies its settings to a catalog.
package config

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"pollen/internal/platform/buildversion"
	"pollen/internal/platform/textfile"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// Limits of pollen.toml.
const (
	MaxServerCount = 64  // origins, and coordinators
	MaxNameSize    = 200 // bytes

	maxCurrencySize = 16 // bytes

	// A server's name may be any address, because it defaults to one.
	maxServerNameSize    = 261
	serverNameCharacters = "abcdefghijklmnopqrstuvwxyz0123456789.-_:[]"

	minEgressLimit units.Size = 1e6
)

// Config is the content of pollen.toml.
type Config struct {
	// Name is the title that members and the dashboard show.
	Name string `toml:"name"`
	// Budget caps the egress of all origins together.
	Budget units.Budget `toml:"budget"`
	// AssistLimit caps the total that deadline assist spends; zero disables it.
	AssistLimit units.Volume `toml:"assist_limit"`
	// MatchedRescuePercent caps matched rescue, in percent of the budget and of the total; zero disables it.
	MatchedRescuePercent int `toml:"matched_rescue_percent"`
	// UnevenSwapsPercent caps a donor's extra upload, in percent of the pack; zero disables uneven swaps.
	UnevenSwapsPercent int `toml:"uneven_swaps_percent"`
	// EgressLimit caps what all servers together ever send, and CostLimit its price at
	// CostPerGB. Nil is no limit.
	EgressLimit *units.Size `toml:"egress_limit"`
	CostLimit   *float64    `toml:"cost_limit"`
	// CostPerGB is the price of 10^9 bytes of origin egress, in any currency.
	CostPerGB float64 `toml:"cost_per_gb"`
	// Currency follows each cost that is shown.
	Currency string `toml:"currency"`
	// SourceDirectory replaces the published path on an origin that has the
	// files elsewhere. It may be relative to pollen.toml.
	SourceDirectory string `toml:"source_directory"`
	// Order lists patterns of the files and directories that members fetch first.
	Order []string `toml:"order"`
	// Exclude lists patterns of the files and directories that publishing leaves out.
	Exclude []string `toml:"exclude"`
	// These make up the catalog.Notice.
	Message           string  `toml:"message"`
	Support           string  `toml:"support"`
	MinClientVersion  string  `toml:"min_client_version"`
	ClientDownloadURL string  `toml:"client_download_url"`
	ReleaseEnd        Instant `toml:"release_end"`
	CeremonyTitle     string  `toml:"ceremony_title"`
	CeremonyStart     Instant `toml:"ceremony_start"`
	InvitationPage    string  `toml:"invitation_page"`

	Coordinators []Coordinator `toml:"coordinators"`
	Origins      []Origin      `toml:"origins"`
	// Packs has the settings of named packs.
	Packs map[string]Pack `toml:"packs"`
}

// Pack has the settings that each pack has for itself.
type Pack struct {
	SourceDirectory string   `toml:"source_directory"`
	Order           []string `toml:"order"`
}

// FindPack returns the settings of the pack called name, which is empty for the default pack.
func (c Config) FindPack(name string) Pack {
	if name == "" {
		return Pack{c.SourceDirectory, c.Order}
	}
	for other, pack := range c.Packs {
		if manifest.IsSameName(name, other) {
			return pack
		}
	}
	return Pack{}
}

// Origin is one origin server and its fraction of the budget.
type Origin struct {
	// Name identifies the server, and defaults to Address.
	Name    string  `toml:"name"`
	Address Address `toml:"address"`
	Share   float64 `toml:"share"`
}

// Coordinator is written as "HOST:PORT" or "NAME=HOST:PORT".
type Coordinator struct {
	Name    string
	Address Address
}

// UnmarshalTOML parses a raw TOML value.
func (c *Coordinator) UnmarshalTOML(raw []byte) error {
	return units.SetFromTOML(func(text string) error {
		if name, address, hasName := strings.Cut(text, "="); hasName {
			c.Name, text = strings.TrimSpace(name), address
		}
		return c.Address.set(text)
	}, raw)
}

// BuildServerNames returns catalog.Catalog.ServerNames, which is nil if no server has a name.
func (c Config) BuildServerNames() map[string]string {
	names := map[string]string{}
	for _, coordinator := range c.Coordinators {
		names[string(coordinator.Address)] = coordinator.Name
	}
	for _, origin := range c.Origins {
		names[string(origin.Address)] = origin.Name
	}
	if maps.DeleteFunc(names, func(address, name string) bool { return name == "" || name == address }); len(names) == 0 {
		return nil
	}
	return names
}

// Load reads and validates the pollen.toml at path.
func Load(path string) (Config, error) {
	text, err := textfile.ReadFile(path, textfile.MaxTOMLSize)
	if err != nil {
		return Config{}, err
	}
	return Parse(path, text)
}

// Parse decodes and validates text. path appears in errors.
func Parse(path string, text []byte) (Config, error) {
	config := Config{Budget: units.Budget{CopiesPerSecond: 1.5 / 3600}, AssistLimit: units.Volume{Copies: 1}, MatchedRescuePercent: catalog.DefaultMatchedRescuePercent}
	document, err := textfile.DecodeDocument(path, text, &config)
	if err != nil {
		return Config{}, err
	}
	config.validateSettings(document)
	config.validateServers(document)
	return config, document.Err()
}

// ComputeEgressLimit returns the lower of EgressLimit and CostLimit in bytes, or zero if neither is set.
func (c Config) ComputeEgressLimit() (limit units.Size) {
	if c.CostLimit != nil {
		limit = units.Size(min(c.convertCostLimit(), units.MaxQuantity))
	}
	if c.EgressLimit != nil && (limit == 0 || *c.EgressLimit < limit) {
		limit = *c.EgressLimit
	}
	return limit
}

// FormatCost returns the price of byteCount bytes of egress, with the currency.
func (c Config) FormatCost(byteCount int64) string {
	return strings.TrimSpace(fmt.Sprintf("%.2f %s", float64(byteCount)/1e9*c.CostPerGB, c.Currency))
}

// BuildNotice returns what members are told.
func (c Config) BuildNotice() catalog.Notice {
	return catalog.Notice{
		Message: strings.TrimSpace(strings.ReplaceAll(c.Message, "\r\n", "\n")), Support: strings.TrimSpace(c.Support),
		MinVersion: buildversion.Version(strings.TrimSpace(c.MinClientVersion)), DownloadURL: strings.TrimSpace(c.ClientDownloadURL), End: int64(c.ReleaseEnd),
		CeremonyTitle: strings.TrimSpace(c.CeremonyTitle), CeremonyStart: int64(c.CeremonyStart), InvitationPage: strings.TrimSpace(c.InvitationPage),
	}
}

func (c Config) convertCostLimit() (byteCount float64) { return *c.CostLimit / c.CostPerGB * 1e9 }

func (c Config) validateSettings(document *textfile.Document) {
	document.Require("name", len(c.Name) <= MaxNameSize, "name has %d bytes; shorten it to %d", len(c.Name), MaxNameSize)
	document.Require("currency", len(c.Currency) <= maxCurrencySize, `currency has %d bytes; write a code such as "EUR"`, len(c.Currency))
	document.Require("budget", c.Budget != units.Budget{}, `budget is zero; set it to a rate such as "1.5copies/h"`)
	document.Require("cost_per_gb", c.CostPerGB >= 0 && !math.IsInf(c.CostPerGB, 0),
		"cost_per_gb is %v; set it to a price of 0 or more", c.CostPerGB)
	document.Require("uneven_swaps_percent", c.UnevenSwapsPercent >= 0 && c.UnevenSwapsPercent <= catalog.MaxDonorPercent,
		"uneven_swaps_percent is %d; set it to a whole number from 0 to %d", c.UnevenSwapsPercent, catalog.MaxDonorPercent)
	document.Require("matched_rescue_percent", c.MatchedRescuePercent >= 0 && c.MatchedRescuePercent <= 100,
		"matched_rescue_percent is %d; set it to a whole number from 0 to 100", c.MatchedRescuePercent)
	noticeKey, noticeErr := c.BuildNotice().Validate()
	document.Require(noticeKey, noticeErr == nil, "%v", noticeErr)
	orderErr := cmp.Or(manifest.CheckOrder(c.Order), manifest.CheckAlternatives(c.Order))
	document.Require("order", orderErr == nil, "%v", orderErr)
	document.Require("egress_limit", c.EgressLimit == nil || *c.EgressLimit >= minEgressLimit,
		`egress_limit is below %v; write a size such as "2TB", or remove the key for no limit`, minEgressLimit)
	if c.CostLimit != nil {
		document.Require("cost_limit", c.CostPerGB > 0, "cost_limit needs a cost_per_gb above 0")
		document.Require("cost_limit", c.CostPerGB <= 0 || c.convertCostLimit() >= float64(minEgressLimit),
			"cost_limit is %v, which pays for less than %v; raise it, or remove the key for no limit", *c.CostLimit, minEgressLimit)
	}
	laterNames := make(map[string]string)
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(c.Packs))) {
		order := c.Packs[name].Order
		err := cmp.Or(manifest.CheckPackName(name), manifest.CheckOrder(order), manifest.CheckAlternatives(order))
		document.Require("packs."+name, err == nil, "%v", err)
		other, isRepeated := laterNames[manifest.FoldPath(name)]
		document.Require("packs."+name, !isRepeated, "%q and %q name one pack; merge their sections", name, other)
		laterNames[manifest.FoldPath(name)] = name
	}
	excludeErr := manifest.CheckExclusions(c.Exclude)
	document.Require("exclude", excludeErr == nil, "%v", excludeErr)
}

func (c Config) validateServers(document *textfile.Document) {
	const roundingTolerance = 1e-9
	document.Require("coordinators", len(c.Coordinators) >= 1 && len(c.Coordinators) <= MaxServerCount,
		"coordinators has %d addresses; list 1 to %d", len(c.Coordinators), MaxServerCount)
	document.Require("origins", len(c.Origins) >= 1 && len(c.Origins) <= MaxServerCount,
		"there are %d [[origins]] sections; write 1 to %d", len(c.Origins), MaxServerCount)
	isListed := make(map[Address]bool)
	requireUnique := func(key string, address Address) {
		document.Require(key, !isListed[address], "address %q is listed twice; give each coordinator and origin its own port", address)
		isListed[address] = address != ""
	}
	isNamed := make(map[string]bool)
	requireName := func(key, name string, address Address) {
		document.Require(key, len(name) <= maxServerNameSize && strings.Trim(name, serverNameCharacters) == "",
			"name %.80q is not a server's name; write up to %d lower-case letters, digits and characters of %q", name, maxServerNameSize, ".-_:[]")
		name = cmp.Or(name, string(address))
		document.Require(key, !isNamed[name] || isListed[address], "name %q is used twice; give each origin, and each coordinator, its own", name)
		isNamed[name] = name != ""
	}
	for _, coordinator := range c.Coordinators {
		requireName("coordinators", coordinator.Name, coordinator.Address)
		requireUnique("coordinators", coordinator.Address)
	}
	clear(isNamed)
	totalShare := 0.0
	for index, origin := range c.Origins {
		key := fmt.Sprintf("origins[%d]", index)
		document.Require(key, origin.Address != "", "this [[origins]] section needs an address")
		document.Require(key+".share", origin.Share > 0, "this [[origins]] section needs a share above 0")
		requireName(key+".name", origin.Name, origin.Address)
		requireUnique(key+".address", origin.Address)
		totalShare += origin.Share
	}
	exceedsBudget := totalShare > 1+roundingTolerance
	document.Require("origins", !exceedsBudget,
		"the origins' shares add up to %.6g, which would exceed the budget; make them add up to 1", totalShare)
}

// Address is the HOST:PORT at which members reach a server.
type Address string

// UnmarshalTOML parses a raw TOML value.
func (a *Address) UnmarshalTOML(raw []byte) error { return units.SetFromTOML(a.set, raw) }

func (a *Address) set(text string) error {
	host, port, err := SplitAddress(text)
	*a = Address(net.JoinHostPort(host, strconv.Itoa(port)))
	return err
}

// SplitAddress validates an address that members can dial and returns its parts.
func SplitAddress(address string) (host string, port int, err error) {
	const maxHostSize, hostCharacters = 253, "abcdefghijklmnopqrstuvwxyz0123456789.-_:"
	host, portText, splitErr := net.SplitHostPort(strings.ToLower(strings.TrimSpace(address)))
	port, portErr := strconv.Atoi(portText)
	if splitErr != nil || portErr != nil || port < 1 || port > math.MaxUint16 || len(host) > maxHostSize || strings.Trim(host, hostCharacters) != "" {
		return "", 0, fmt.Errorf(`%q is not an address; write HOST:PORT, like "pollen.example.org:7400"`, address)
	}
	if ip, _ := netip.ParseAddr(host); host == "" || ip.IsUnspecified() {
		return "", 0, fmt.Errorf("members cannot dial %q; write the server's public name or IP address before the port", address)
	}
	return host, port, nil
}
