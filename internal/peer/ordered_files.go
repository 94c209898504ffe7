package peer

import (
	"time"

	"pollen/internal/peer/demand"
)

// hurryOrderedFiles makes the current pack fetch the files of the operator's order without others between them, if the member may miss its deadline.
func (p *Peer) hurryOrderedFiles() {
	_, states := p.getPackStates()
	for _, state := range states {
		if state.download == nil || !state.isCurrent || len(state.published.Order) == 0 {
			continue
		}
		pack := packProgress{Pack: state.published, Status: state.download.Status()}
		isPending := pack.Trading && !pack.HasOrderedFiles
		if isPending && demand.MayMissDeadline(time.Now(), pack.Manifest.Deadline, new(p.describeHours()), pack.countMissingBytes(), p.endpoint.Uplink().Rate()) {
			state.download.PutOrderedFilesFirst()
		}
	}
}
