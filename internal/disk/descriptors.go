package disk

const (
	// reservedDescriptorCount covers the standard streams, the runtime, locks,
	// listeners and state files.
	reservedDescriptorCount = 32
	// descriptorShareDivisor leaves most other descriptors to sockets.
	descriptorShareDivisor = 4
)

// LimitOpenFiles lowers count, the number of files that one task would keep open, to
// its share of the process's descriptor limit. That share is at least 1.
func LimitOpenFiles(count int) int {
	return min(count, max(1, (getDescriptorLimit()-reservedDescriptorCount)/descriptorShareDivisor))
}
