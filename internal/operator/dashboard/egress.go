package dashboard

import "slices"

// otherEgress keeps the counts of the servers in other processes, which are known only while they answer.
type otherEgress struct {
	// Account is the catalog's EgressAccount. A new one starts every count again.
	Account string `cbor:"1,keyasint,omitempty"`
	// ServerBytes has the last count of each listed server, by role and address.
	ServerBytes map[string]int64 `cbor:"2,keyasint,omitempty"`
	// TotalBytes is the highest sum so far, which includes the servers that are no longer listed.
	TotalBytes int64 `cbor:"3,keyasint,omitempty"`
}

// completeJob records the counts in job, and fills in those of the servers that do not answer.
func (e *otherEgress) completeJob(job *Job) {
	if e.Account != job.Catalog.EgressAccount {
		*e = otherEgress{Account: job.Catalog.EgressAccount}
	}
	counts, sum := map[string]int64{}, int64(0)
	job.Servers = slices.Clone(job.Servers)
	for index := 1; index < len(job.Servers); index++ { // The first is this process.
		server := &job.Servers[index]
		key := server.Role + " " + server.Address
		if server.EgressBytes == 0 && (server.State == ServerDown || server.State == ServerUnknown) {
			server.EgressBytes = e.ServerBytes[key]
		}
		counts[key] = server.EgressBytes
		sum += server.EgressBytes
	}
	e.ServerBytes = counts
	if job.Catalog.EgressAccount == "" { // An account has the counts in its leases.
		e.TotalBytes = max(e.TotalBytes, sum)
		job.EgressBytes = max(job.EgressBytes, job.OwnEgressBytes+e.TotalBytes)
	}
}
