package disk

// Volume is a File whose Sync makes every file of a volume durable. That cannot be interrupted, and includes other programs' writes.
type Volume interface {
	File
	// MeasureDirtyBytes returns an upper bound on what Sync would have to write now.
	MeasureDirtyBytes() (int64, error)
}
