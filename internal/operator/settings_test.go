package operator

import (
	"reflect"
	"testing"

	"pollen/internal/operator/config"
	"pollen/internal/protocol/catalog"
)

const everySetting = `
name = 'Week "7"'
budget = "3MB/s"
assist_limit = "5GB"
uneven_swaps_percent = 10
egress_limit = "2TB"
cost_limit = 70.0
cost_per_gb = 0.09
currency = "EUR"
source_directory = "pack"
order = ["Opening*", 'Shorts\Łódź']
message = """
Welcome.
Doors open at 19:00."""
support = "help@example.org"
min_client_version = "1.4.0"
client_download_url = "https://example.org/pollen"
release_end = 2030-05-08 23:00:00+02:00
exclude = ["*.psd"]
coordinators = ["a.example.org:7400", "b.example.org:7400"]
origins = [{address = "a.example.org:7401", share = 0.25}, {address = "b.example.org:7401", share = 0.75}]
[packs."day 1"]
order = ["Matinee*"]
`

func TestFormatSettingsRestoresEverySignedSetting(t *testing.T) {
	parseConfig := func(text string) config.Config {
		parsed, err := config.Parse(ConfigFileName, []byte(text))
		requireNoError(t, err)
		return parsed
	}
	for field, value := range reflect.ValueOf(parseConfig(everySetting)).Fields() {
		if value.IsZero() {
			t.Errorf("everySetting lacks %s", field.Name)
		}
	}
	for _, original := range []*Directory{{Config: parseConfig(everySetting)}, initDirectory(t)} {
		expected := original.applyConfig(catalog.Catalog{Packs: []catalog.Pack{{Name: "Day 1"}}})
		restored := Directory{Config: parseConfig(formatSettings(&expected, nil, config.Config{}))}
		if !restored.matchesConfig(&expected) {
			t.Errorf("actual %+v, expected %+v", restored.applyConfig(expected), expected)
		}
	}
}
