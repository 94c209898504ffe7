package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/forecast"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/wire"
	"pollen/internal/testbed/demo"
)

func TestForecastCommand(t *testing.T) {
	t.Parallel()
	directory, source := filepath.Join(t.TempDir(), "operator"), t.TempDir()
	runCommand(t, exitSuccess, "init", directory, "--address", findServerAddresses(t)[0])
	assertContains(t, runCommand(t, exitFailure, "forecast", directory), "--size")
	assertContains(t, runCommand(t, exitFailure, "forecast", directory, "--size", "48GB"), "--members")
	assertContains(t, runCommand(t, exitSuccess, "forecast", directory,
		"--size", "48GB", "--members", "120000", "--audience", "../../scenarios/festival.toml"), "97.0% can finish")
	assertContains(t, runCommand(t, exitSuccess, "forecast", directory,
		"--size", "1GB", "--members", "100", "--audience", "../../scenarios/wan-80.toml"), "does not model network.loss")

	requireNoError(t, demo.WriteSample(source, 1<<20))
	runCommand(t, exitSuccess, "publish", directory, source)
	runCommand(t, exitSuccess, "invite", directory, "--count", "7")
	assertContains(t, runCommand(t, exitSuccess, "forecast", directory), "to 7 members in 36.0 h")
	assertContains(t, runCommand(t, exitSuccess, "forecast", directory), "Assuming a household audience")
	assertContains(t, runCommand(t, exitFailure, "forecast", directory, "--pack", "day 2"), "--size")
	assertContains(t, runCommand(t, exitSuccess, "forecast", directory, "--pack", "day 2", "--size", "1GB", "--deadline", "60h"),
		"After the packs above:\nPack \"day 2\": 1 GB to 7 members")
	audiencePath := filepath.Join(t.TempDir(), "audience.toml")
	requireNoError(t, os.WriteFile(audiencePath, []byte("\r\n"), 0o600))
	assertContains(t, runCommand(t, exitFailure, "forecast", directory, "--audience", audiencePath), "is empty")
	requireNoError(t, os.WriteFile(audiencePath, []byte("# links = []"), 0o600))
	described := runCommand(t, exitSuccess, "forecast", directory, "--audience", audiencePath)
	if assertContains(t, described, "Assuming uplinks of 5 to 200 Mbit/s"); strings.Contains(described, "Describe your own members") {
		t.Errorf("actual %q, expected no advice to write the file that was read", described)
	}
	assertContains(t, runCommand(t, exitSuccess, "forecast", directory, "--deadline", "1m", "--json"), `"completion_seconds_p50":null`)
	assertContains(t, runCommand(t, exitFailure, "forecast", directory, "--deadline", "1001h"), "at most 1000")
}

func TestForecastDeductsWhatTheServersHaveSent(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 4<<20, 1)
	s.applyTotal(8<<20, []string{s.Operator.Catalog().Origins[0].Address}, 1)
	newPack := []string{"forecast", s.Operator.Path, "--json", "--size", "4MiB"}
	assertContains(t, runCommand(t, exitSuccess, newPack...), `"exceeds_total":false`)
	s.completeMembers(s.Members)
	assertContains(t, runCommand(t, exitSuccess, "forecast", s.Operator.Path, "--json"), `"exceeds_total":false`)
	assertContains(t, runCommand(t, exitSuccess, newPack...), `"exceeds_total":true`)
}

func TestForecastDeductsFromATotalThatIsNotYetSigned(t *testing.T) {
	t.Parallel()
	s := startTestSwarm(t, 4<<20, 1)
	s.completeMembers(s.Members)
	text := fmt.Sprintf("budget = '40MB/s'\negress_limit = '8MiB'\ncoordinators = [%q]\n[[origins]]\naddress = %q\nshare = 1\n",
		s.Operator.Catalog().Coordinators[0], s.Operator.Catalog().Origins[0].Address)
	requireNoError(t, os.WriteFile(filepath.Join(s.Operator.Path, operator.ConfigFileName), []byte(text), 0o600))
	assertContains(t, runCommand(t, exitSuccess, "forecast", s.Operator.Path, "--json", "--size", "4MiB"), `"exceeds_total":true`)
}

func TestForecastCountsRemovedServersOnce(t *testing.T) {
	second := &wire.ServerStatus{Account: "B", SentBytes: 10}
	for name, first := range map[string]*wire.ServerStatus{
		"under a total":  {Account: "A", SentBytes: 1, GrantedSentBytes: 110},
		"before a total": {Account: "A", SentBytes: 1, OtherSentBytes: map[string]int64{"B": 9, "removed": 100}},
	} {
		if actual := sumSentBytes([]catalogsync.Result{{Status: first}, {Status: first}, {Status: second}, {}}); actual != 111 {
			t.Errorf("%s: actual %d bytes, expected 111", name, actual)
		}
	}
}

func TestForecastReadsTheDeadlineByTheServersClock(t *testing.T) {
	t.Parallel()
	clock := new(offsetClock)
	clock.offset.Store(int64(12 * time.Hour))
	path := startServerWithClock(t, clock)
	runCommand(t, exitSuccess, "publish", path, writeSource(t, map[string]string{"Moth": "film"}), "--deadline", "4h")
	assertContains(t, runCommand(t, exitSuccess, "forecast", path, "--members", "7"), "in 4.0 h")
}

func TestPublishShowsTheForecastOfANewRelease(t *testing.T) {
	t.Parallel()
	directory, source := filepath.Join(t.TempDir(), "operator"), t.TempDir()
	runCommand(t, exitSuccess, "init", directory, "--address", findServerAddresses(t)[0])
	runCommand(t, exitSuccess, "invite", directory, "--count", "50")
	requireNoError(t, demo.WriteSample(source, 1<<20))
	output := runCommand(t, exitSuccess, "publish", directory, source)
	assertContains(t, output, "Forecast: 100.0% of 50 members can finish.\nThat assumes a household audience")
	if output += runCommand(t, exitSuccess, "publish", directory, source); strings.Count(output, "Forecast") != 1 || strings.Contains(output, "change\t") {
		t.Errorf("actual %q, expected one forecast without remedies", output)
	}
	audiencePath := filepath.Join(directory, forecast.AudienceFileName)
	requireNoError(t, os.WriteFile(audiencePath, []byte(`arrivals = [{ share = 0.2, start = "65m" }]`), 0o600))
	output = runCommand(t, exitSuccess, "publish", directory, source, "--pack", "short", "--deadline", "1h")
	assertContains(t, output, "80.0% of 50 members can finish, which misses the target of 90%")
	assertContains(t, output, "extend the deadline to")
	requireNoError(t, os.WriteFile(audiencePath, []byte("arivals = 1"), 0o600))
	assertContains(t, runCommand(t, exitSuccess, "publish", directory, source, "--pack", "third"), "there is no forecast")
}

func TestForecastDeductsWhatIsStatedAsSpent(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "operator")
	runCommand(t, exitSuccess, "init", path, "--address", findServerAddresses(t)[0], "--budget", "72GB/h")
	configPath := filepath.Join(path, operator.ConfigFileName)
	text, err := os.ReadFile(configPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(configPath, append([]byte("egress_limit = '5TB'\nassist_limit = '1TB'\n"), regexp.MustCompile(`(?m)^assist_limit.*`).ReplaceAll(text, nil)...), 0o600))
	for _, step := range []struct {
		spent, assistSpent      string
		exceedsTotal, hasAssist bool
	}{{"0B", "0B", false, true}, {"1TB", "1TB", false, false}, {"4.94TB", "0B", true, false}} {
		runCommand(t, exitSuccess, "apply", path, "--spent", step.spent, "--assist-spent", step.assistSpent)
		output := runCommand(t, exitSuccess, "forecast", path, "--json", "--size", "48GB", "--members", "120000")
		if strings.Contains(output, `"exceeds_total":true`) != step.exceedsTotal || strings.Contains(output, `"assist_copies":0,`) == step.hasAssist {
			t.Errorf("step %+v: actual %.600s", step, output)
		}
	}
}

func TestForecastCountsEachOriginsAssistOnce(t *testing.T) {
	first := &wire.ServerStatus{OriginName: "a", AssistBytes: 30, OtherAssistBytes: map[string]int64{"a": 29, "b": 4, "removed": 100}}
	answers := []catalogsync.Result{{Status: first}, {Status: first}, {Status: &wire.ServerStatus{OriginName: "b", AssistBytes: 5}}, {}}
	if actual := sumAssistBytes(catalog.EgressStart{AssistOrigin: "a", AssistBytes: 20}, answers); actual != 135 {
		t.Errorf("actual %d bytes, expected 135", actual)
	}
	stated := catalog.EgressStart{AssistBytes: 7, StatementTime: 1}
	for _, expected := range []int64{7, 12} {
		if actual := sumAssistBytes(stated, answers); actual != expected {
			t.Errorf("after a statement: actual %d bytes, expected %d", actual, expected)
		}
		first.OtherAssistBytes[stated.FormatBaselineKey()] = 130
	}
}

func TestForecastLeavesOutThePaddingThatIsNotSent(t *testing.T) {
	t.Parallel()
	path, files := initUnservedDirectory(t), map[string]string{}
	for index := range 8 {
		files[fmt.Sprint("film", index)] = strings.Repeat(fmt.Sprint(index), 320<<10)
	}
	runCommand(t, exitSuccess, "publish", path, writeSource(t, files), "--piece-size", "256KiB")
	directory, err := operator.Open(path)
	requireNoError(t, err)
	const paddingSize = 7 * 192 << 10
	totalSize := directory.Catalog().Manifest.TotalSize
	readRequiredUpload := func(arguments ...string) (rate float64) {
		var result struct {
			RequiredUpload units.Rate `json:"required_upload"`
		}
		output := runCommand(t, exitSuccess, append([]string{"forecast", path, "--members", "100", "--deadline", "1min", "--json"}, arguments...)...)
		requireNoError(t, json.NewDecoder(strings.NewReader(output)).Decode(&result))
		return float64(result.RequiredUpload)
	}
	sentShare := readRequiredUpload() / readRequiredUpload("--size", fmt.Sprint(totalSize, "B"))
	if omittedShare := (1 - sentShare) * float64(totalSize) / paddingSize; omittedShare < 0.7 || omittedShare > 0.76 {
		t.Errorf("actual omitted share of the padding %.3f, expected the measured 0.7 to 0.76", omittedShare)
	}
}
