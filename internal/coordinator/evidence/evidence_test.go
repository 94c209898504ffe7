package evidence

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/uneven"
	"pollen/internal/protocol/wire"
)

const pieceCount, pieceSize, claimant, partner = 36_000, 1 << 20, 1, 2

var (
	published = time.Unix(1e9, 0)
	// header needs 1,000 pieces an hour.
	header   = &manifest.Header{PieceSize: pieceSize, TotalSize: pieceCount * pieceSize, Published: published, Deadline: published.Add(36 * time.Hour)}
	interval = uneven.ComputeDeliveryInterval(header)
	maxClaim = wire.UnevenTerms{Shortfall: math.MaxUint32, HourlyCount: math.MaxUint32, Priority: math.MaxUint32}
)

// reportDelivery reports one interval at hourlyRate pieces an hour.
func reportDelivery(table *Table, now time.Time, sender, reporter identity.MemberID, hourlyRate float64) {
	report := []wire.Delivery{{Partner: sender, ByteCount: int64(hourlyRate * interval.Hours() * pieceSize)}}
	for _, delivery := range table.FilterReport(reporter, report) {
		table.AddDelivery(now, delivery)
	}
}

func TestClaimsAreLimitedToWhatTheRateImplies(t *testing.T) {
	for _, test := range []struct{ hourlyRate, shortfall, hourlyCount, ticket float64 }{
		{0, 0, 0, 0},
		{600, 20_700, 600, 7200},
		{950, 19_700, 950, 2160},
		{1500, 19_000, 1500, 0},
		{3500, 0, 0, 0},
		{10_000, 0, 0, 0},
	} {
		table, now := NewTable(header, new(presence.Census)), published
		for now.Sub(published) < 4*time.Hour && test.hourlyRate > 0 {
			now = now.Add(interval)
			reportDelivery(table, now, claimant, partner, test.hourlyRate)
			reportDelivery(table, now, partner, claimant, test.hourlyRate)
		}
		terms, ticket := table.LimitTerms(now, claimant, maxClaim), table.ComputeTicket(now, claimant)
		for _, pair := range [][2]float64{{float64(terms.Shortfall), test.shortfall}, {float64(terms.HourlyCount), test.hourlyCount}, {float64(ticket), test.ticket}} {
			if math.Abs(pair[0]-pair[1]) > pair[1]/50 {
				t.Errorf("actual %+v and a ticket for %d, expected %+v", terms, ticket, test)
			}
		}
	}
}

func TestAdmittedProgressStaysCounted(t *testing.T) {
	table, now := NewTable(header, new(presence.Census)), published
	for range 3 {
		now = now.Add(interval)
		reportDelivery(table, now, claimant, partner, 600)
	}
	for index, progress := range []uint16{0, 990, 0} {
		table.AddOwnReport(now, claimant, &wire.Report{TradesPack: true, Progress: progress})
		if actual := table.LimitTerms(now, claimant, maxClaim); (actual.Shortfall > 0) != (index == 0) {
			t.Errorf("after report %d of progress %d: actual %+v, expected a shortfall only after the first", index, progress, actual)
		}
	}
}

func TestOwnRateCountsUpToTheShareThatCanBeUnreported(t *testing.T) {
	for statedRate, expected := range map[float64]float64{0: 600, 700: 700, 5000: 800} {
		table, now := NewTable(header, new(presence.Census)), published
		for range 3 {
			now = now.Add(interval)
			reportDelivery(table, now, claimant, partner, 600)
		}
		table.AddOwnReport(now, claimant, &wire.Report{TradesPack: true, SwapRate: int64(statedRate * pieceSize / 3600)})
		if actual := table.LimitTerms(now, claimant, maxClaim).HourlyCount; math.Abs(float64(actual)-expected) > 1 {
			t.Errorf("stating %v pieces an hour: actual hourly count %d, expected %v", statedRate, actual, expected)
		}
	}
}

// A swap costs its recipient a piece, so at most two thirds of a pack are extra. A member that uses none of its
// introductions must not get more of them than it uploads pieces either.
func TestIntroductionsOfAWholeReleaseAreBoundedByTheUpload(t *testing.T) {
	for _, hourlyRate := range []float64{100, 600, 950, 1500} {
		table, introductionCount, uploadCount := NewTable(header, new(presence.Census)), 0.0, 0.0
		for now := published; now.Before(header.Deadline); now = now.Add(interval) {
			reportDelivery(table, now, claimant, partner, hourlyRate)
			uploadCount += hourlyRate * interval.Hours()
			introductionCount += float64(table.LimitTerms(now, claimant, maxClaim).HourlyCount) * interval.Hours()
		}
		if isBeyondHelp := hourlyRate < 1000.0/3; introductionCount > min(uploadCount, pieceCount) || (introductionCount == 0) != isBeyondHelp {
			t.Errorf("%v pieces an hour: actual %.0f introductions for %.0f uploaded pieces, expected at most as many, and none only beyond help", hourlyRate, introductionCount, uploadCount)
		}
	}
}

func TestClaimAwaitsTwoIntervalsOfEachMeasurement(t *testing.T) {
	table, now := NewTable(header, new(presence.Census)), published
	for range 2 {
		for index, expected := range []bool{false, false, true} {
			now = now.Add(interval)
			reportDelivery(table, now, claimant, partner, 600)
			if actual := table.LimitTerms(now, claimant, maxClaim); (actual.Shortfall > 0) != expected {
				t.Errorf("report %d: actual terms %+v, expected a shortfall: %t", index, actual, expected)
			}
		}
		table.ResetRate(claimant)
	}
}

func TestTicketAllowsForSilentPartners(t *testing.T) {
	const silent, expected = 3, 2160
	table, now := NewTable(header, new(presence.Census)), published
	for now.Sub(published) < 4*time.Hour {
		now = now.Add(interval)
		for member, other := range map[identity.MemberID]identity.MemberID{claimant: partner, partner: claimant} {
			reportDelivery(table, now, other, member, 0.9*950)
			reportDelivery(table, now, silent, member, 0.1*950)
		}
	}
	if actual := table.ComputeTicket(now, claimant); math.Abs(float64(actual-expected)) > expected/20 {
		t.Errorf("actual ticket for %d pieces, expected about %d as without a silent partner", actual, expected)
	}
}

func TestSmallerClaimsAndOffersAreUnchanged(t *testing.T) {
	table := NewTable(header, new(presence.Census))
	for index := range 3 {
		table.AddDelivery(published.Add(time.Duration(index)*interval), wire.Delivery{Partner: claimant, ByteCount: 100 * pieceSize})
	}
	for _, expected := range []wire.UnevenTerms{{Content: 7, HourlyCount: 5000}, {Content: 7, Shortfall: 5, HourlyCount: 9}} {
		if actual := table.LimitTerms(published.Add(2*interval), claimant, expected); actual != expected {
			t.Errorf("actual %+v, expected %+v", actual, expected)
		}
	}
}

// runLiar returns the result of a member that uploads getHourlyRate pieces an hour and gets every introduction
// that its limited terms allow. Its deliveries are reported half an interval late.
func runLiar(getHourlyRate func(elapsed time.Duration) float64) (elapsed time.Duration, extraCount int) {
	table, round := NewTable(header, new(presence.Census)), interval/2
	var unreported []wire.Delivery
	for heldCount := 0.0; heldCount < pieceCount; elapsed += round {
		now, uploadCount := published.Add(elapsed), getHourlyRate(elapsed)*round.Hours()
		swapCount := int(min(float64(table.LimitTerms(now, claimant, maxClaim).HourlyCount)*round.Hours(), uploadCount))
		for _, delivery := range unreported {
			table.AddDelivery(now, delivery)
		}
		unreported = []wire.Delivery{{Partner: claimant, ByteCount: int64((uploadCount - float64(swapCount)) * pieceSize)}}
		for range swapCount {
			unreported = append(unreported, wire.Delivery{Partner: claimant, ByteCount: pieceSize, IsUneven: true})
		}
		if uploadCount == 0 {
			unreported = nil
		}
		heldCount, extraCount = heldCount+uploadCount+float64(uneven.ExtraPieceCount*swapCount), extraCount+uneven.ExtraPieceCount*swapCount
	}
	return elapsed, extraCount
}

func TestNoThrottlingLetsAFastLiarFinishSooner(t *testing.T) {
	if _, extraCount := runLiar(func(time.Duration) float64 { return 1200 }); extraCount < pieceCount/4 {
		t.Fatalf("a slow member got %d extra pieces, expected at least %d", extraCount, pieceCount/4)
	}
	rapid.Check(t, func(t *rapid.T) {
		linkRate := rapid.Float64Range(4000, 20_000).Draw(t, "linkRate")
		if _, extraCount := runLiar(func(time.Duration) float64 { return linkRate }); extraCount > 0 {
			t.Fatalf("%d extra pieces at the full rate, expected none", extraCount)
		}
		phase := time.Duration(rapid.IntRange(4, 120).Draw(t, "phaseMinutes")) * time.Minute
		shares := rapid.SliceOfN(rapid.SampledFrom([]float64{0, 0.05, 0.1, 0.2, 0.4, 1}), 0, 12).Draw(t, "shares")
		shares = append(shares, 1)
		elapsed, _ := runLiar(func(elapsed time.Duration) float64 { return linkRate * shares[int(elapsed/phase)%len(shares)] })
		if honestHours := pieceCount / linkRate; elapsed.Hours() < 0.99*honestHours {
			t.Fatalf("the liar took %v, expected at least 99%% of %.2f hours", elapsed, honestHours)
		}
	})
}

func TestReporterIsBelievedForOnePackAndADonation(t *testing.T) {
	const reporter = 2
	table, total := NewTable(header, new(presence.Census)), int64(0)
	for range 100 {
		report := []wire.Delivery{
			{Partner: reporter, ByteCount: 1},
			{Partner: claimant, ByteCount: -1},
			{Partner: claimant, ByteCount: math.MaxInt64, IsUneven: true},
			{Partner: claimant, ByteCount: header.TotalSize / 10},
		}
		for _, delivery := range table.FilterReport(reporter, report) {
			total += delivery.ByteCount
		}
	}
	if expected := header.TotalSize * 3 / 2; total != expected {
		t.Errorf("actual %d bytes, expected %d", total, expected)
	}
}
