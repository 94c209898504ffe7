package catalog

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"pollen/internal/protocol/identity"
)

// blockLength consecutive member numbers are encoded together, in whole bytes. A change of one member
// therefore changes at most about blockLength bits, which keeps the delta between two catalogs small.
const blockLength = 1024

// computeRiceWidth returns the number of low bits that a gap has in a block of memberCount members.
// A dense block has none, which makes it a bitmap.
func computeRiceWidth(memberCount int) int {
	meanGap := (blockLength - memberCount) / (memberCount + 1)
	return max(bits.Len(uint(meanGap))-1, 0)
}

// appendBlocks appends each block that has any of members, which is strictly ascending. A block is the number of empty
// ones before it and its member count minus 1, as varints, and then the Rice code of the gap before each member:
// its high part as that many zeros and a one, and its low bits. Each byte is filled from its lowest bit.
func appendBlocks(encoded []byte, members MemberSet) []byte {
	for nextBlock := uint64(0); len(members) > 0; {
		block, count := uint64(members[0]/blockLength), 1
		for count < len(members) && uint64(members[count]/blockLength) == block {
			count++
		}
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, block-nextBlock), uint64(count-1))
		width, nextOffset, bitIndex := computeRiceWidth(count), 0, 8*len(encoded)
		for _, member := range members[:count] {
			gap := int(member%blockLength) - nextOffset
			nextOffset, bitIndex = nextOffset+gap+1, bitIndex+gap>>width
			code, end := (gap&(1<<width-1)<<1|1)<<(bitIndex%8), bitIndex+1+width
			encoded = append(encoded, make([]byte, (end+7)/8-len(encoded))...)
			for index := bitIndex / 8; code != 0; index, code = index+1, code>>8 {
				encoded[index] |= byte(code)
			}
			bitIndex = end
		}
		nextBlock, members = block+1, members[count:]
	}
	return encoded
}

// decodeBlocks reverses appendBlocks.
func decodeBlocks(encoded []byte) (members MemberSet, err error) {
	const maxBlock = math.MaxUint32 / blockLength
	for block := uint64(0); len(encoded) > 0; block++ {
		skippedCount, skipSize := binary.Uvarint(encoded)
		lastIndex, countSize := binary.Uvarint(encoded[max(skipSize, 0):])
		if block += min(skippedCount, maxBlock+1); min(skipSize, countSize) <= 0 || block > maxBlock || lastIndex >= blockLength {
			return nil, errDamagedSet
		}
		reader := bitReader{data: encoded[skipSize+countSize:]}
		if members = reader.appendMembers(members, identity.MemberID(block*blockLength), int(lastIndex)+1); members == nil || len(members) > maxSetLength {
			return nil, errDamagedSet
		}
		encoded = reader.data[(reader.bitIndex+7)/8:]
	}
	return members, nil
}

// bitReader reads zeros beyond the end of data.
type bitReader struct {
	data     []byte
	bitIndex int
}

func (r *bitReader) readBit() (bit int) {
	if r.bitIndex/8 < len(r.data) {
		bit = int(r.data[r.bitIndex/8] >> (r.bitIndex % 8) & 1)
	}
	r.bitIndex++
	return bit
}

// appendMembers appends the count members of the block that starts at first. It returns nil for an invalid code.
func (r *bitReader) appendMembers(members MemberSet, first identity.MemberID, count int) MemberSet {
	members = slices.Grow(members, count)
	for width, offset := computeRiceWidth(count), 0; count > 0; count, offset = count-1, offset+1 {
		for offset < blockLength && r.readBit() == 0 {
			offset += 1 << width
		}
		for shift := range width {
			offset += r.readBit() << shift
		}
		if offset >= blockLength || r.bitIndex > 8*len(r.data) {
			return nil
		}
		members = append(members, first+identity.MemberID(offset))
	}
	return members
}
