package dashboard

import "slices"

// otherEgress keeps the counts of the servers in other processes, which are known only while they answer.
type otherEgress struct {
	// Account is the catalog's EgressAccount. A new one starts every count again.
	Account string `cbor:"1,keyasint,omitempty"`
	// ServerBytes has the last count of each listed server, by role and address.
	ServerBytes map[string]int64 `cbor:"2,keyasint,omitempty"`
	// AccountBytes has the highest count of each account. A server that loses its count takes a new account.
	AccountBytes map[string]int64 `cbor:"3,keyasint,omitempty"`
	// FirstOriginBytes is the last Job.FirstOriginBytes, and FirstOriginAddress that origin's address.
	FirstOriginBytes   int64  `cbor:"4,keyasint,omitempty"`
	FirstOriginAddress string `cbor:"5,keyasint,omitempty"`
	// FirstOriginOwnBytes is the part of FirstOriginBytes that it has sent itself, under FirstOriginAccount.
	FirstOriginOwnBytes int64  `cbor:"6,keyasint,omitempty"`
	FirstOriginAccount  string `cbor:"7,keyasint,omitempty"`
}

// completeJob records the counts in job, and fills in those of the servers that do not answer.
func (e *otherEgress) completeJob(job *Job) {
	if e.Account != job.Catalog.EgressAccount {
		*e = otherEgress{Account: job.Catalog.EgressAccount}
	}
	counts := map[string]int64{}
	job.Servers = slices.Clone(job.Servers)
	for index := 1; index < len(job.Servers); index++ { // The first is this process.
		server := &job.Servers[index]
		key := server.Role + " " + server.Address
		if server.EgressBytes == 0 && (server.State == ServerDown || server.State == ServerUnknown) {
			server.EgressBytes = e.ServerBytes[key]
		}
		counts[key] = server.EgressBytes
	}
	e.ServerBytes = counts
	if job.Catalog.EgressAccount != "" { // The leases have the counts.
		if origins := job.Catalog.Origins; len(origins) > 0 && (job.FirstOriginBytes > 0 || e.FirstOriginAddress != origins[0].Address) {
			e.FirstOriginBytes, e.FirstOriginAddress = job.FirstOriginBytes, origins[0].Address
			e.FirstOriginOwnBytes, e.FirstOriginAccount = job.OtherAccountBytes[job.FirstOriginAccount], job.FirstOriginAccount
		}
		job.EgressBytes += max(e.FirstOriginOwnBytes-job.OtherAccountBytes[e.FirstOriginAccount], 0) // Its count of the others lags behind theirs.
		job.EgressBytes = max(max(job.EgressBytes, e.FirstOriginBytes)+job.Catalog.EgressStart.ComputeOffset(), 0)
		return
	}
	if e.AccountBytes == nil {
		e.AccountBytes = map[string]int64{}
	}
	for account, byteCount := range job.OtherAccountBytes {
		e.AccountBytes[account] = max(e.AccountBytes[account], byteCount)
	}
	sum := job.OwnEgressBytes
	for _, byteCount := range e.AccountBytes {
		sum += byteCount
	}
	job.EgressBytes = max(job.EgressBytes, sum)
}
