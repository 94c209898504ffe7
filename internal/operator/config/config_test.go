package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"pollen/internal/platform/textfile"
	"pollen/internal/platform/units"

	"golang.org/x/text/encoding/unicode"
)

const validConfig = `name = "Ciné"
budget = "72GB/h"
coordinators = ["Pollen.example.org:7400"]
[[origins]]
address = "[::1]:7401"
share = 1
`

func loadText(t *testing.T, text string) (Config, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "pollen.toml")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestLoadAsEditorsSave(t *testing.T) {
	expected := Config{
		Name: "Ciné", Budget: units.Budget{BytesPerSecond: 20e6}, AssistLimit: units.Volume{Copies: 1}, MatchedRescuePercent: 50,
		Coordinators: []Coordinator{{Address: "pollen.example.org:7400"}}, Origins: []Origin{{Address: "[::1]:7401", Share: 1}},
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(validConfig)
	for _, text := range []string{validConfig, utf16, "\uFEFF" + strings.ReplaceAll(validConfig, "\n", " \r\n\r\n")} {
		if actual, err := loadText(t, text); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q: actual %+v, %v, expected %+v", text, actual, err, expected)
		}
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"budget", "budgit", `pollen.toml:2: unknown key "budgit"`},
		{"share = 1", "share = 1\nbudget = 1", `pollen.toml:7: unknown key "origins.budget"`},
		{`"72GB/h"`, `"72GB"`, `pollen.toml:2: "72GB" is not a budget`},
		{`"72GB/h"`, "72", `pollen.toml:2: "72" is not a budget`},
		{`"72GB/h"`, "72GB/h", "pollen.toml:2: "},
		{`"72GB/h"`, `"0"`, "pollen.toml:2: budget is zero"},
		{`"72GB/h"`, "“72GB/h”", "pollen.toml:2: unexpected character U+201C"},
		{"share = 1", "share =\u00a01", "pollen.toml:6: unexpected character U+00A0"},
		{":7400", "", `pollen.toml:3: "Pollen.example.org" is not an address`},
		{"[::1]", "0.0.0.0", "pollen.toml:5: members cannot dial"},
		{"[::1]:7401", "pollen.example.org:7400", `pollen.toml:5: address "pollen.example.org:7400" is listed twice`},
		{"share = 1", "share = '1'", "pollen.toml:6: expected a number"},
		{`["Pollen.example.org:7400"]`, "'a:1'", "pollen.toml:3: expected a list"},
		{"share = 1", "share = 1\nname = 'Main server'", `pollen.toml:7: name "Main server" is not a server's name`},
		{"share = 1", "share = 0.5\n[[origins]]\nname = '[::1]:7401'\naddress = 'b:1'\nshare = 0.5", `pollen.toml:8: name "[::1]:7401" is used twice`},
		{`"Pollen.example.org:7400"`, `"a=a:1", "a=b:1"`, `pollen.toml:3: name "a" is used twice`},
		{"share = 1", "share = nan", "pollen.toml:6: this [[origins]] section needs a share above 0"},
		{"share = 1", "", "pollen.toml:4: this [[origins]] section needs a share above 0"},
		{"budget", "egress_limit = '0'\nbudget", "pollen.toml:2: egress_limit is below"},
		{"budget", "cost_limit = 200\nbudget", "pollen.toml:2: cost_limit needs a cost_per_gb"},
		{"budget", "cost_limit = nan\ncost_per_gb = 1\nbudget", "pollen.toml:2: cost_limit is NaN"},
		{"budget", "Cost_per_GB = -1\nbudget", "pollen.toml:2: cost_per_gb is -1"},
		{"share = 1", "share = 1\n[[origins]]\naddress = 'b:1'\nshare = 0.5", "pollen.toml:7: the origins' shares add up to 1.5"},
		{"Ciné", strings.Repeat("x", textfile.MaxTOMLSize), "larger than the limit"},
		{`"Ciné"`, strings.Repeat("[", 500_000), "pollen.toml:1: "},
	} {
		_, err := loadText(t, strings.Replace(validConfig, test.original, test.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%.40q: actual %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func TestServersOfBothRolesMayShareAName(t *testing.T) {
	text := strings.Replace(validConfig, `"Pollen.example.org:7400"`, `"a:1", "main = B:1"`, 1) + `name = "main"`
	loaded, err := loadText(t, text)
	if actual, expected := loaded.BuildServerNames(), map[string]string{"b:1": "main", "[::1]:7401": "main"}; !reflect.DeepEqual(actual, expected) || err != nil {
		t.Errorf("actual %v, %v, expected %v", actual, err, expected)
	}
}

func TestTheLowerTotalApplies(t *testing.T) {
	for text, expected := range map[string]units.Size{
		"": 0, "egress_limit = '2TB'": 2e12, "cost_limit = 200": 1.6e12,
		"egress_limit = '2TB'\ncost_limit = 200": 1.6e12, "egress_limit = '1TB'\ncost_limit = 200": 1e12,
	} {
		loaded, err := loadText(t, text+"\ncost_per_gb = 0.125\n"+validConfig)
		if actual := loaded.ComputeEgressLimit(); actual != expected || err != nil {
			t.Errorf("%q: actual %v, %v, expected %v", text, actual, err, expected)
		}
	}
}

func TestNumberWithoutUnitIsRejected(t *testing.T) {
	var target struct {
		Deadline units.Duration
		Upload   units.Rate
		Classes  []struct{ Upload units.Rate }
	}
	for _, line := range []string{"deadline = 36", "upload = 5", "upload = 2.5", "classes = [{upload = 5}]"} {
		if _, err := textfile.DecodeDocument("a.toml", []byte("\n"+line), &target); err == nil || !strings.HasPrefix(err.Error(), "a.toml:2: ") {
			t.Errorf("%q: actual %v, expected an error on line 2", line, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(validConfig))
	f.Fuzz(func(t *testing.T, text []byte) {
		config, err := Parse("pollen.toml", text)
		if isUsable := config.Budget.Rate(1e9) > 0 && config.AssistLimit.Size(1e9) >= 0 && len(config.Origins) > 0; err == nil && !isUsable {
			t.Errorf("accepted %+v", config)
		}
	})
}
