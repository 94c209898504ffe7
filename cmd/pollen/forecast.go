package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/forecast"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/state"
	"pollen/internal/platform/statistics"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
	"pollen/internal/scenario"
)

// forecastOptions holds the flags. A zero value means the operator directory's.
type forecastOptions struct {
	audiencePath string
	packName     string
	packSize     units.Size
	editionSize  units.Size
	memberCount  int
	deadline     units.Duration
	budget       units.Budget
	useJSON      bool
}

func newForecastCommand() *cobra.Command {
	var options forecastOptions
	command := &cobra.Command{
		Use:   "forecast DIR",
		Short: "Estimate who can finish, when, at what cost, and what would help",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := operator.Open(arguments[0])
			if err != nil {
				return err
			}
			return options.printForecasts(command, directory)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.audiencePath, "audience", "", "TOML `file` with the members' links, arrivals and offline hours (default: DIR/"+forecast.AudienceFileName+", or households)")
	flags.StringVar(&options.packName, "pack", "", "`name` of the pack to which --size, --members and --deadline apply")
	flags.Var(&options.packSize, "size", "pack size, instead of the published pack's")
	flags.Var(&options.editionSize, "edition-size", "size of the pack's smaller edition (default: the published one's, or a quarter of the pack)")
	flags.IntVar(&options.memberCount, "members", 0, "member `count`, instead of the number invited")
	flags.Var(&options.deadline, "deadline", "time allowed, instead of what remains of the published deadline")
	flags.Var(&options.budget, "budget", "egress budget, instead of the one in pollen.toml")
	flags.BoolVar(&options.useJSON, "json", false, "print one line of JSON for each pack")
	return command
}

// plannedPack is a pack, which need not be published, and the choices that apply to it.
type plannedPack struct {
	catalog.Pack
	release forecast.Release
}

func (o *forecastOptions) printForecasts(command *cobra.Command, directory *operator.Directory) error {
	var answers []catalogsync.Result
	if directory.Config.ComputeEgressLimit() > 0 || directory.Catalog().TotalPackSize() > 0 { // A deadline is by the servers' clocks.
		replica, err := catchUp(command, directory, 0)
		if err != nil {
			return err
		}
		answers = replica.ListResults()
	}
	packs, err := o.planPacks(directory)
	if err != nil {
		return err
	}
	audience, _, err := forecast.LoadAudience(directory.Path, o.audiencePath, packs[len(packs)-1].release.Deadline)
	if err != nil {
		return err
	}
	deductSpentBytes(command, directory, answers, packs)
	for _, key := range audience.ListEmulationKeys() {
		fmt.Fprintf(command.ErrOrStderr(), "warning: the forecast does not model %s\n", key)
	}
	results, err := o.computeForecasts(directory, packs, func(*plannedPack) statistics.Figure { return 1 })
	for index, result := range results {
		if o.useJSON {
			err = cmp.Or(err, json.NewEncoder(command.OutOrStdout()).Encode(result))
		} else {
			err = cmp.Or(err, result.Print(command.OutOrStdout(), packs[index].release))
		}
	}
	return err
}

// computeForecasts adds each pack to the releases of the later ones. getTarget gives the share below which a pack gets remedies.
func (o *forecastOptions) computeForecasts(directory *operator.Directory, packs []plannedPack, getTarget func(*plannedPack) statistics.Figure) (results []forecast.Forecast, _ error) {
	for index := range packs {
		pack := &packs[index]
		audience, assumptions, err := forecast.LoadAudience(directory.Path, o.audiencePath, pack.release.Deadline)
		if err != nil {
			return nil, err
		}
		result := forecast.ComputeForTarget(pack.release, audience, getTarget(pack))
		result.Pack, result.Assumptions = pack.Name, assumptions
		results = append(results, result)
		pack.Manifest.TotalSize = pack.release.PackSize
		for later := index + 1; later < len(packs); later++ {
			packs[later].release.AddEarlierPack(forecast.DescribeEarlierPack(directory.Catalog(), pack.Pack, packs[later].Pack), &result)
		}
	}
	return results, nil
}

// deductSpentBytes adds what is spent of the total and of the assist limit to each of packs.
func deductSpentBytes(command *cobra.Command, directory *operator.Directory, answers []catalogsync.Result, packs []plannedPack) {
	sentBytes, assistBytes := countSentEgress(command, directory, answers, packs), sumAssistBytes(directory.Catalog().EgressStart, answers)
	for index := range packs {
		packs[index].release.SpentEgress, packs[index].release.SpentAssist = sentBytes, assistBytes
	}
}

// sumAssistBytes returns what counts against the assist limit, by start and by the highest count of each origin in answers.
func sumAssistBytes(start catalog.EgressStart, answers []catalogsync.Result) (byteCount int64) {
	originBytes := map[string]int64{}
	maps.Copy(originBytes, start.ListMinAssistCounts())
	for _, answer := range answers {
		if status := answer.Status; status != nil {
			originBytes[status.OriginName] = max(originBytes[status.OriginName], status.AssistBytes)
			for name, assistBytes := range status.OtherAssistBytes {
				originBytes[name] = max(originBytes[name], assistBytes)
			}
		}
	}
	for name, assistBytes := range originBytes {
		if !strings.HasPrefix(name, catalog.BaselineKeyPrefix) {
			byteCount += assistBytes
		}
	}
	if start.StatementTime == 0 {
		return byteCount
	}
	if baseline, isRecorded := originBytes[start.FormatBaselineKey()]; isRecorded {
		return start.AssistBytes + max(byteCount-baseline, 0)
	}
	return start.AssistBytes // The first origin has not assisted since the statement.
}

// countSentEgress returns what is stated or reported as spent of the total in pollen.toml, less what they have sent of the
// first copies of packs, which their forecasts include. It warns of each server that does not answer.
func countSentEgress(command *cobra.Command, directory *operator.Directory, answers []catalogsync.Result, packs []plannedPack) int64 {
	if directory.Config.ComputeEgressLimit() == 0 {
		return 0
	}
	start := directory.Catalog().EgressStart
	counted := slices.Concat(answers, []catalogsync.Result{{Status: &wire.ServerStatus{OtherSentBytes: start.Counts}}}) // A silent server has sent at least that.
	byteCount := sumSentBytes(counted) + start.ComputeOffset()
	for _, result := range answers {
		if result.Status == nil {
			fmt.Fprintf(command.ErrOrStderr(), "warning: %v does not answer, so the forecast leaves out what it has sent of the total\n", result.Server)
			continue
		}
		for _, pack := range packs { // With --size, one has no piece size and stands for other contents.
			unassigned, isServed := result.Status.UnassignedBytes[wire.ContentID(pack.Manifest.ContentID())]
			if isServed && pack.release.PieceSize != 0 && result.Server.Role == identity.RoleOrigin {
				byteCount -= max(int64(float64(pack.Manifest.TotalSize)*catalog.FindShare(directory.Catalog().Origins, result.Server.Address))-unassigned, 0)
			}
		}
	}
	return max(byteCount, 0)
}

// sumSentBytes includes the removed and silent servers of which one of answers has a count.
func sumSentBytes(answers []catalogsync.Result) int64 {
	var firstOriginCount, byteCount int64
	accountBytes := map[string]int64{} // The origin and the coordinator of a process have one account.
	for _, answer := range answers {
		if status := answer.Status; status != nil {
			firstOriginCount = max(firstOriginCount, status.SentBytes+status.GrantedSentBytes)
			accountBytes[status.Account] = max(accountBytes[status.Account], status.SentBytes)
			for account, sentBytes := range status.OtherSentBytes {
				accountBytes[account] = max(accountBytes[account], sentBytes)
			}
		}
	}
	for _, sentBytes := range accountBytes {
		byteCount += sentBytes
	}
	return max(byteCount, firstOriginCount)
}

// planPacks returns the pack that the flags describe and every other that members are still to fetch,
// earliest deadline first.
func (o *forecastOptions) planPacks(directory *operator.Directory) (packs []plannedPack, _ error) {
	selected, err := publish.SelectPack(directory.Catalog(), publish.PackOptions{Name: o.packName})
	if err != nil {
		return nil, err
	}
	for _, pack := range directory.Catalog().ListFullPacks() {
		if release, err := new(forecastOptions).describeRelease(directory, pack); err == nil && pack.Name != selected.Name {
			packs = append(packs, plannedPack{pack, release})
		}
	}
	release, err := o.describeRelease(directory, selected)
	if err == nil {
		packs = append(packs, plannedPack{selected, release})
	} else if len(packs) == 0 || o.packName != "" || o.packSize != 0 || o.memberCount != 0 || o.deadline != 0 {
		return nil, err
	}
	totalSize := directory.Catalog().TotalPackSize() - selected.Manifest.TotalSize + release.PackSize
	for index := range packs {
		release, budget, assist := &packs[index].release, cmp.Or(o.budget, directory.Config.Budget), directory.Config.AssistLimit
		release.BudgetRate, release.AssistLimit = float64(budget.Rate(totalSize)), int64(assist.Size(totalSize))
		release.BudgetPerPackByte = float64(budget.Rate(totalSize)-budget.Rate(0)) / float64(totalSize)
		release.AssistPerPackByte = float64(assist.Size(totalSize)-assist.Size(0)) / float64(totalSize)
	}
	slices.SortFunc(packs, func(a, b plannedPack) int {
		return cmp.Or(cmp.Compare(a.release.Deadline, b.release.Deadline), cmp.Compare(a.Name, b.Name))
	})
	return packs, nil
}

func (o *forecastOptions) describeRelease(directory *operator.Directory, pack catalog.Pack) (forecast.Release, error) {
	release := forecast.Release{
		PackSize: int64(o.packSize), Deadline: defaultDeadline, CostPerGB: directory.Config.CostPerGB,
		UnevenSwapsPercent: directory.Config.UnevenSwapsPercent, MatchedRescuePercent: directory.Config.MatchedRescuePercent,
		MemberCount: cmp.Or(o.memberCount, directory.Catalog().CountAudience(pack)),
	}
	if header := pack.Manifest; header.Version > 0 {
		release.Deadline = (time.Until(header.Deadline) - directory.ClockOffsets.EstimateOffset()).Round(time.Second)
		if release.PackSize == 0 {
			release.PackSize, release.PieceSize = header.TotalSize, header.PieceSize
			if source, err := directory.OpenSource(&header); err == nil { // Without the file table, all padding counts as sent.
				release.PaddingShare = float64(source.Table().SumPadding(header)) / float64(header.TotalSize)
			}
		}
	}
	if edition, _ := directory.Catalog().FindEdition(pack.Name); edition.Manifest.TotalSize < release.PackSize {
		release.EditionSize = edition.Manifest.TotalSize
	}
	release.EditionSize = cmp.Or(int64(o.editionSize), release.EditionSize)
	release.Deadline = cmp.Or(time.Duration(o.deadline), release.Deadline)
	release.EgressLimit = int64(directory.Config.ComputeEgressLimit())
	switch {
	case release.PackSize <= 0 && directory.Catalog().TotalPackSize() > 0:
		return release, fmt.Errorf("no published pack has the name %q; give another with --pack, or give --size", pack.Name)
	case release.PackSize <= 0:
		return release, fmt.Errorf("%w, or give --size", catalog.ErrNoPack)
	case release.EditionSize >= release.PackSize:
		return release, fmt.Errorf("--edition-size is %v, expected less than the pack's %v", o.editionSize, units.Size(release.PackSize))
	case release.MemberCount <= 0 || release.MemberCount > state.MaxMemberCount:
		return release, fmt.Errorf(`the member count is %d, expected 1 to %d; run "pollen invite" or give --members`,
			release.MemberCount, state.MaxMemberCount)
	case release.Deadline <= 0:
		return release, errors.New("the published deadline has passed; give --deadline")
	case release.Deadline > time.Duration(scenario.MaxDuration):
		return release, fmt.Errorf("the deadline is %.0f hours away, and a forecast covers at most %.0f; give a shorter --deadline",
			release.Deadline.Hours(), time.Duration(scenario.MaxDuration).Hours())
	}
	return release, nil
}

// printPublishedForecast prints the forecast of a pack whose release begins, after the packs that are due earlier.
func printPublishedForecast(command *cobra.Command, directory *operator.Directory, published catalog.Pack) error {
	if directory.Catalog().CountAudience(published) == 0 || time.Until(published.Manifest.Deadline) > time.Duration(scenario.MaxDuration) {
		return nil
	}
	options := forecastOptions{packName: published.Name}
	packs, err := options.planPacks(directory)
	if err != nil {
		return err
	}
	packs = packs[:1+slices.IndexFunc(packs, func(pack plannedPack) bool { return pack.Name == published.Name })]
	var answers []catalogsync.Result
	if !directory.AreServersSilent {
		replica, err := catchUp(command, directory, 0)
		if err != nil {
			return err
		}
		answers = replica.ListResults()
	}
	deductSpentBytes(command, directory, answers, packs)
	results, err := options.computeForecasts(directory, packs, func(pack *plannedPack) statistics.Figure {
		if pack.Name != published.Name {
			return 0
		}
		return forecast.TargetShare
	})
	if err != nil {
		return err
	}
	return results[len(packs)-1].PrintSummary(command.OutOrStdout(), packs[len(packs)-1].release)
}
