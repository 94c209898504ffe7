package picker

import "slices"

// PutOrderedFilesFirst moves the files of the operator's order before the random ones between them. It is for
// the members that may miss the deadline; the others still have something to swap with them (journal/ordered-files-at-the-deadline.md).
func (o *FileOrder) PutOrderedFilesFirst() {
	compareRanks := func(a, b fileGroup) int { return a.rank - b.rank }
	if o == nil {
		return
	}
	if o.hasOrderedFilesFirst = true; !slices.IsSortedFunc(o.groups[o.heldGroupCount:], compareRanks) {
		slices.SortStableFunc(o.groups[o.heldGroupCount:], compareRanks)
	}
}

// PutOrderedFilesFirst is FileOrder.PutOrderedFilesFirst, until the next SetOrder.
func (p *Picker) PutOrderedFilesFirst() { p.order.PutOrderedFilesFirst() }
