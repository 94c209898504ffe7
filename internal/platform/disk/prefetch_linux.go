package disk

import "golang.org/x/sys/unix"

// SupportsPrefetch reports whether Prefetch has an effect on this system.
const SupportsPrefetch = true

// Prefetch starts reading a range of a file of OS into the page cache. The kernel may read only a part of it.
func Prefetch(file File, offset, length int64) {
	if opened, isReal := file.(osFile); isReal {
		_ = unix.Fadvise(int(opened.Fd()), offset, length, unix.FADV_WILLNEED) // The read that follows reports any error.
	}
}
