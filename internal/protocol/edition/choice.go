package edition

import (
	"fmt"
	"strings"
	"time"

	"pollen/internal/protocol/presence"
	"pollen/internal/protocol/uneven"
)

// Choice is a member's setting for the editions of all packs. The zero value is ChoiceAuto. It is a flag value and JSON text.
type Choice string

// The choices.
const (
	// ChoiceAuto leaves the decision to Prospect.NeedsEdition.
	ChoiceAuto   Choice = ""
	ChoiceAlways Choice = "always"
	ChoiceNever  Choice = "never"
)

// String returns the text that Set parses.
func (c Choice) String() string {
	if c == ChoiceAuto {
		return "auto"
	}
	return string(c)
}

// Set parses text.
func (c *Choice) Set(text string) error {
	for _, choice := range []Choice{ChoiceAuto, ChoiceAlways, ChoiceNever} {
		if strings.EqualFold(strings.TrimSpace(text), choice.String()) {
			*c = choice
			return nil
		}
	}
	return fmt.Errorf("the choice of edition is %.40q, expected auto, always or never", text)
}

// Type names the value in a command's help.
func (Choice) Type() string { return "choice" }

// MarshalText implements encoding.TextMarshaler.
func (c Choice) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Choice) UnmarshalText(text []byte) error { return c.Set(string(text)) }

// journal/smaller-edition.md has the measurements behind these values.
const (
	// minFullChance is the probability of finishing the full pack in time from which a member stays with it.
	minFullChance = 0.4
	// timeMargin is the factor by which the least online time that a member expects must exceed what the edition needs.
	timeMargin = 1.25
)

// Prospect is what a member knows when it decides between a full pack and its edition.
type Prospect struct {
	// Rate is what one-for-one swaps can bring, in bytes per second online. It is zero if unknown.
	Rate float64
	// FullBytes and EditionBytes are missing from the two packs, and EarlierBytes from those that go before either.
	FullBytes, EditionBytes, EarlierBytes int64
	// Outlook is the online time until the deadline. It is zero after that.
	Outlook presence.Outlook
	// HasBegun means that the member has chosen the edition before.
	HasBegun bool
	// HasUnevenSwaps means that donors may add to Rate for the full pack.
	HasUnevenSwaps bool
}

// NeedsEdition reports whether the edition goes before the full pack. A member that may still finish that waits for as long as the edition
// is safe, because it learns its hours meanwhile, and because each whole film makes the edition smaller.
func (p *Prospect) NeedsEdition() bool {
	switch {
	case p.FullBytes <= p.EditionBytes:
		return false
	case p.Rate == 0 || p.Outlook.FindQuantile(1) == 0:
		return p.HasBegun
	}
	fullTime, maxGain := p.computeTime(p.FullBytes), 1
	if p.HasUnevenSwaps {
		maxGain += uneven.ExtraPieceCount
	}
	isHopeless := p.Outlook.ComputeChance(fullTime/time.Duration(maxGain)) == 0
	isDue := float64(p.Outlook.FindQuantile(0)) < timeMargin*float64(p.computeTime(p.EditionBytes))
	return p.Outlook.ComputeChance(fullTime) < minFullChance && (isHopeless || isDue || p.HasBegun)
}

// EstimateMissingBytes returns how much of an edition of editionSize bytes stands for the missingBytes of a full pack of fullSize bytes.
func EstimateMissingBytes(editionSize, missingBytes, fullSize int64) int64 {
	return int64(float64(editionSize) * float64(missingBytes) / float64(fullSize))
}

func (p *Prospect) computeTime(missingBytes int64) time.Duration {
	const maxSeconds = 1e9 // It fits a time.Duration.
	return time.Duration(min(float64(p.EarlierBytes+missingBytes)/p.Rate, maxSeconds) * float64(time.Second))
}
