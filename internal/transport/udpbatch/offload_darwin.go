package udpbatch

// macOS has no UDP segmentation offload.

func supportsOffload(uintptr) bool { return false }

func encodeSegmentSize(int) []byte { return nil }
