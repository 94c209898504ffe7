package scenario

import (
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const minimalScenario = `members = 200
deadline = "100s"
regions = 4
[pack]
size = "10MB"
`

func parseScenario(t testing.TB, suffix string, overrides ...string) *Scenario {
	t.Helper()
	s, err := Parse("test.toml", []byte(minimalScenario+suffix), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestShippedScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../scenarios/*.toml")
	if len(paths) == 0 {
		t.Fatalf("found no scenarios: %v", err)
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestOverridesReplaceKeys(t *testing.T) {
	s := parseScenario(t, "[[links]]\nupload = '1MB/s'\nshare = 1\nspread = 0.5\n",
		"members=40", "pack.files = 7", "deadline=2m", "origin.budget=3copies/60s", `links=[{upload="2MB/s", share=1}]`)
	if s.Members != 40 || s.Pack != (Pack{Size: 10e6, Files: 7}) || time.Duration(s.Deadline) != 2*time.Minute || s.BudgetRate() != 5e5 {
		t.Errorf("actual %+v", s)
	}
	if expected := (Link{Name: "16 Mbit/s", Share: 1, Upload: 2e6}); len(s.Links) != 1 || s.Links[0] != expected {
		t.Errorf("actual links %+v, expected only %+v", s.Links, expected)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for _, test := range []struct{ suffix, override, expected string }{
		{suffix: "file = 3", expected: `test.toml:6: unknown key "pack.file"`},
		{override: "members", expected: "has no value"},
		{override: "member=3", expected: `unknown key "member"`},
		{override: "members=0", expected: `override "members=0":1: members is 0`},
		{override: "deadline=-1s", expected: "deadline is -1s"},
		{override: "pack.size=0", expected: "nothing to distribute"},
		{override: "nat.symmetric=nan", expected: "nat.symmetric is NaN"},
		{override: "network.loss=1", expected: "network.loss is 1; it must be from 0 to 0.5"},
		{override: "network.loss_burst=3", expected: "network.loss_burst has no effect"},
		{override: "network.loss=0.1 network.loss_burst=0.5", expected: "network.loss_burst is 0.5"},
		{override: "network.jitter=-1ms", expected: "network.jitter is -1ms"},
		{override: "broadcaster.loss=0.1", expected: "broadcaster has no effect without live.bitrate"},
		{override: "disk.flush_delay=1m", expected: "disk.flush_delay is 1m"},
		{override: "nat.ipv6_share=0.5", expected: "nat.ipv6_share is a share of the routers"},
		{override: "nat.table_size=-1", expected: "nat.table_size is -1"},
		{override: "nat.symmetric=0.5 nat.routers=[{share=0.6}]", expected: "the shares of nat add up to 1.1"},
		{suffix: "[[nat.routers]]\nfiltering = 'cone'", expected: `test.toml:7: nat.routers[0].filtering is "cone"`},
		{suffix: "[[nat.routers]]\nmapping = 'address-dependent'", expected: "needs a port_allocation"},
		{suffix: "[[links]]\nupload = '1MB/s'\nshare = 1\nloss = -0.1", expected: "test.toml:9: links[0].loss is -0.1"},
		{suffix: "[[faults]]\nkind = 'slow-upload'\nduration = '1s'", expected: "needs a factor"},
		{suffix: "[[faults]]\nkind = 'slow-upload'\nduration = '1s'\nfactor = 2", expected: "test.toml:9: faults[0].factor is 2"},
		{suffix: "[[faults]]\nkind = 'slow-upload'\nduration = '1s'\nfactor = 0.5\nrole = 'origin'", expected: "needs a rate limit"},
		{override: "policy.matching=best", expected: `policy.matching is "best"`},
		{override: "crashes.per_member=1e6", expected: "the number of faults"},
		{suffix: "[live]\nbitrate = '3Mbit/s'\nduration = '5m'", expected: "test.toml:2: deadline is 1m40s, but the stream ends at 5m16s"},
		{suffix: "[[links]]\nupload = '5Mbit/s'\nshare = 0.9", expected: "test.toml:6: the shares of links add up to 0.9"},
		{suffix: "[[links]]\nshare = 1", expected: "test.toml:6: links[0].upload is missing"},
		{suffix: "[[misbehavior]]\nkind = 'thief'", expected: `misbehavior[0].kind is "thief"`},
		{suffix: "[[faults]]\nkind = 'rollback'", expected: "needs an age"},
		{suffix: "[[faults]]\nkind = 'crash'\nrepeat = 2", expected: "needs a period"},
		{suffix: "[[faults]]\nkind = 'crash'\nregion = 5", expected: "test.toml:8: faults[0].region is 5"},
		{suffix: "[[faults]]\nkind = 'crash'\n\n[[faults]]\nkind = 'pause'", expected: "test.toml:9: faults[1] needs a duration"},
		{suffix: "[[faults]]\nkind = 'crash'\nrole = 'origin'\nindexes = [1]", expected: "an index of faults[0] is 1"},
	} {
		_, err := Parse("test.toml", []byte(minimalScenario+test.suffix), strings.Fields(test.override)...)
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q %q: actual %v, expected %q", test.suffix, test.override, err, test.expected)
		}
	}
}

func TestErrorInAnInlineTableNamesItsLine(t *testing.T) {
	_, err := Parse("test.toml", []byte("arrivals = [\n{ share = 0.5 }, # early\n{ share = -1 },\n]\n"+minimalScenario))
	if expected := "test.toml:3: arrivals[1].share is -1"; err == nil || !strings.HasPrefix(err.Error(), expected) {
		t.Errorf("actual %v, expected %q", err, expected)
	}
}

func TestDigestDependsOnValuesOnly(t *testing.T) {
	expected := parseScenario(t, "").Digest()
	reformatted, err := Parse("other.toml", []byte(strings.ReplaceAll(minimalScenario, "\n", " # comment\r\n")))
	if err != nil || reformatted.Digest() != expected {
		t.Errorf("name or layout changed the digest: %v", err)
	}
	if parseScenario(t, "", "pack.size=10000001").Digest() == expected {
		t.Error("one more byte of pack did not change the digest")
	}
}

func FuzzParse(f *testing.F) {
	f.Add(minimalScenario + timelineScenario)
	f.Fuzz(func(t *testing.T, text string) {
		s, err := Parse("fuzz.toml", []byte(text))
		if err == nil && s.Members <= 1000 && s.EstimateFaultCount() <= 10_000 {
			checkTimeline(t, s.Expand())
		}
	})
}
