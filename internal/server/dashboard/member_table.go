package dashboard

import (
	"iter"
	"maps"
	"slices"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// blockSize consecutive member numbers are stored, copied and scanned together.
const blockSize = 1024

// blockIndex is a member number divided by blockSize.
type blockIndex uint32

func findBlock(member identity.MemberID) blockIndex { return blockIndex(member / blockSize) }

func (b blockIndex) getFirstMember() identity.MemberID { return identity.MemberID(b) * blockSize }

// memberTable maps members to values, the zero value by default. Its zero value is empty.
// takeSnapshot costs a pointer for each block, because a block is copied only when it next changes.
type memberTable[T any] struct {
	blocks map[blockIndex]*tableBlock[T]
	// epoch counts the snapshots. A block of an earlier epoch may be part of one.
	epoch uint64
}

type tableBlock[T any] struct {
	values [blockSize]T
	epoch  uint64
}

func (t memberTable[T]) getValue(member identity.MemberID) (value T) {
	if block := t.blocks[findBlock(member)]; block != nil {
		value = block.values[member%blockSize]
	}
	return value
}

func (t *memberTable[T]) setValue(member identity.MemberID, value T) {
	block := t.blocks[findBlock(member)]
	if block == nil || block.epoch != t.epoch {
		copied := &tableBlock[T]{epoch: t.epoch}
		if block != nil {
			copied.values = block.values
		} else if t.blocks == nil {
			t.blocks = map[blockIndex]*tableBlock[T]{}
		}
		block, t.blocks[findBlock(member)] = copied, copied
	}
	block.values[member%blockSize] = value
}

// takeSnapshot returns a table that later calls of setValue leave unchanged. It is only for reading.
func (t *memberTable[T]) takeSnapshot() memberTable[T] {
	t.epoch++
	return memberTable[T]{blocks: maps.Clone(t.blocks)}
}

// recordTable has the members that have joined. A record in it is never modified, only replaced.
type recordTable = memberTable[*memberRecord]

// iterateRecords yields the members in ascending order.
func iterateRecords(table recordTable) iter.Seq2[identity.MemberID, *memberRecord] {
	return func(yield func(identity.MemberID, *memberRecord) bool) {
		for _, index := range slices.Sorted(maps.Keys(table.blocks)) {
			for offset, record := range &table.blocks[index].values {
				if record != nil && !yield(index.getFirstMember()+identity.MemberID(offset), record) {
					return
				}
			}
		}
	}
}

// selectBlock returns the part of set that is in the block at index.
func selectBlock(set catalog.MemberSet, index blockIndex) catalog.MemberSet {
	start, _ := slices.BinarySearch(set, index.getFirstMember())
	count, hasLast := slices.BinarySearch(set[start:], index.getFirstMember()+(blockSize-1))
	return set[start : start+count+countIf(hasLast)]
}

// blockFlags is the part of a set that is in one block, for tests without a search.
type blockFlags [blockSize]bool

func convertToFlags(set catalog.MemberSet, index blockIndex) (flags blockFlags) {
	for _, member := range selectBlock(set, index) {
		flags[member%blockSize] = true
	}
	return flags
}

// appendBlocks appends the index of each block that has a member of set.
func appendBlocks(indexes []blockIndex, set catalog.MemberSet) []blockIndex {
	for len(set) > 0 {
		indexes = append(indexes, findBlock(set[0]))
		set = set[max(len(selectBlock(set, findBlock(set[0]))), 1):]
	}
	return indexes
}
