package catalog

import "time"

const (
	// attemptBytes is what a server's kernel sends for a connection that the server never answers.
	attemptBytes = 300
	// attemptBudgetShare is what the attempts of all members at one kind of server may take, at one in each spread.
	attemptBudgetShare = 0.1
	maxRetrySpread     = 3 * time.Minute
)

// ComputeRetrySpread returns the least range of a member's random delay after a server has failed to answer.
// With shorter delays, the attempts alone would keep an overloaded budget exhausted (journal/viewer-admission.md). c may be nil.
func (c *Catalog) ComputeRetrySpread() time.Duration { return c.ComputeAudienceSpread(0) }

// ComputeAudienceSpread is ComputeRetrySpread if only audienceSize members make attempts. Zero stands for all members.
func (c *Catalog) ComputeAudienceSpread(audienceSize int) time.Duration {
	if c == nil || c.Budget <= 0 {
		return 0
	}
	if audienceSize <= 0 {
		audienceSize = c.MemberCount
	}
	seconds := float64(min(audienceSize, c.MemberCount)) * attemptBytes / (attemptBudgetShare * float64(c.Budget))
	return time.Duration(min(seconds, maxRetrySpread.Seconds()) * float64(time.Second))
}
