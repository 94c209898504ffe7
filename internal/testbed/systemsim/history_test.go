package systemsim

import (
	"flag"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"

	"pollen/internal/testbed/longtest"
)

const packSeedCount, shortSeedCount = 96, 8

var (
	selectedSeed     = flag.Uint64("seed", 0, "run only the history of this seed")
	printsLogs       = flag.Bool("logs", false, "print the nodes' logs")
	recordsDirectory = flag.String("records", "", "with -seed, keep the traces in this new `directory`")
)

func TestPackHistories(t *testing.T) {
	runSeeds(t, packSeedCount, shortSeedCount, func(t *testing.T, seed uint64) { checkHistory(t, DrawPackPlan(seed)) })
}

func runsAllSeeds() bool { return longtest.IsEnabled && !testing.Short() }

// runSeeds calls check in a subtest for each seed from 1 to shortCount, or for -seed alone. If runsAllSeeds, it
// continues to seedCount and adds fixedSeeds, each of which has shown a bug.
func runSeeds(t *testing.T, seedCount, shortCount uint64, check func(*testing.T, uint64), fixedSeeds ...uint64) {
	if *selectedSeed != 0 {
		cryptotest.SetGlobalRandom(t, *selectedSeed)
		check(t, *selectedSeed)
		return
	}
	t.Parallel() // Otherwise a test with few seeds would leave the other cores idle.
	if !runsAllSeeds() {
		seedCount, fixedSeeds = shortCount, nil
	}
	var seeds []uint64
	for seed := range seedCount {
		seeds = append(seeds, seed+1)
	}
	// The testing package applies -failfast only before t.Parallel.
	shouldFailFast, hasFailed := flag.Lookup("test.failfast").Value.String() == "true", t.Failed
	for _, seed := range append(seeds, fixedSeeds...) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if shouldFailFast && hasFailed() {
				t.Skip("another seed has failed")
			}
			check(t, seed)
		})
	}
}

// checkHistory runs plan in a bubble and fails t on any violation.
func checkHistory(t *testing.T, plan Plan) Result {
	if *recordsDirectory == "" {
		return checkHistoryIn(t, plan, t.TempDir())
	}
	return checkHistoryIn(t, plan, *recordsDirectory)
}

// newLogger returns the nodes' logger, which prints only with -logs.
func newLogger(t *testing.T) *slog.Logger {
	if *printsLogs {
		return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	return slog.New(slog.DiscardHandler)
}

func checkHistoryIn(t *testing.T, plan Plan, directory string) (result Result) {
	logger := newLogger(t)
	hasReturned := false // It stays false if synctest panics for a leaked goroutine.
	defer func() {
		if t.Failed() || !hasReturned {
			testName, _, _ := strings.Cut(t.Name(), "/")
			command := "go test ./internal/testbed/systemsim -run '^%s$' -seed %d -logs"
			if isRuntimeSeeded {
				command = "scripts/histories.sh %[2]d %[2]d -test.run '^%[1]s$' -logs"
			}
			t.Logf("%v\nreplay: %s", &plan, fmt.Sprintf(command, testName, plan.Seed))
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		var err error
		if result, err = Run(plan, directory, logger); err != nil {
			t.Error(err)
		}
		for rule, violations := range result.Violations {
			t.Errorf("%d violations of %s: %s", violations.Count, rule, strings.Join(violations.Examples, "\n"))
		}
		if result.ResidualExcessCount > 0 && result.HiddenLossCount == 0 {
			t.Errorf("%d residual excesses, expected none in a plan that hides no loss from the coordinators", result.ResidualExcessCount)
		}
		t.Logf("seed=%d members=%d faults=%d events=%d transfers=%d imbalance=%d residual_excesses=%d budget_share=%.3f total_share=%.3f router_entries=%d recipients=%d recovery_seconds=%.0f digest=%s",
			plan.Seed, result.MemberCount, len(plan.Faults), result.EventCount, result.GivenCount, result.MaxPairImbalance,
			result.ResidualExcessCount, result.MaxBudgetShare, result.MaxTotalShare, result.MaxRouterEntryCount, len(result.ExtraPieceCounts),
			result.RecoveryTime.Seconds(), result.TraceDigest)
	})
	hasReturned = true
	return result
}
