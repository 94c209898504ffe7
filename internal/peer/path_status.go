package peer

import (
	"math"

	"pollen/internal/peer/download"
	"pollen/internal/protocol/wire"
)

// describePaths adds what the member's own network does to the download.
func (p *Peer) describePaths(status *Status, progress download.Status) {
	if err := p.endpoint.ProxyFailure(); err != nil && !status.IsRegistered {
		status.ProxyError = err.Error()
		isCutOff := progress.HeldBytes == 0 || (progress.Stall == wire.StallNoPartners && !status.IsReceiving)
		if progress.StorageError == nil && isCutOff {
			status.Cause = "no server answers: " + status.ProxyError
		}
	}
	status.SharesUplink = progress.State == wire.StateDownloading && status.IsReceiving && p.endpoint.Uplink().IsContended()
	if status.SharesUplink && status.Cause == "" {
		status.Cause = "the uplink is congested, probably by another upload in the household"
	}
}

// computeUrgentRate is Status.RequiredRate, but infinite for a download that has missed its deadline.
func computeUrgentRate(status Status) float64 {
	if status.countDueBytes() > 0 && !status.Deadline.After(status.Time) {
		return math.Inf(1)
	}
	return status.RequiredRate()
}
