package origin

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

// The delivery log is a header and then records, each a key and a value of 64
// bits, little-endian. A key that is a piece's index has its hash prefix as the
// value. Unknown keys are skipped.
const (
	deliveryMagic      = "pollen deliveries 1\n"
	deliveryHeaderSize = len(deliveryMagic) + 8 // the magic and the content ID
	deliveryRecordSize = 16

	assistKey         uint64 = math.MaxUint64     // the value is bytes that deadline assist spent on unrecorded members
	earlierPieceKey   uint64 = math.MaxUint64 - 1 // the value is the hash prefix of a piece of an earlier version
	ownPieceKey       uint64 = math.MaxUint64 - 2 // the value is the hash prefix of a piece whose first copy is this origin's
	otherPieceKey     uint64 = math.MaxUint64 - 3 // the same for another origin's
	originCountKey    uint64 = math.MaxUint64 - 4 // the value is the number of origins among which those were divided
	firstInheritedKey uint64 = 1 << 60            // plus a member; the value is bytes of assist that another origin gave it
	firstUnmatchedKey uint64 = 1 << 61            // plus a member; the value is bytes that it got without an upload
	firstAssistKey    uint64 = 1 << 62            // plus a member; the value is bytes that deadline assist gave it
	firstAbsenceKey   uint64 = 1 << 63            // plus a member; the value is an expiry in Unix seconds, or 0 after its return

	maxEarlierHashes = manifest.MaxPieceCount
)

// deliveries is what an origin knows about the swarm beyond its open sessions.
type deliveries struct {
	pieces *bitmap.Bitmap
	// earlierHashes are the delivered pieces that only earlier versions have, oldest
	// first. Members retain them, so a version that restores them needs no first copy.
	earlierHashes []uint64
	// isOwnByHash has the pieces of the last version that originCount origins have divided. It is empty for a single origin.
	isOwnByHash map[uint64]bool
	originCount int
	// assistedBytes has what each member got from deadline assist in any version, and under 0 what assistKey counts.
	assistedBytes map[identity.MemberID]int64
	// inheritedBytes has what each member got from other origins, beyond assistedBytes.
	inheritedBytes map[identity.MemberID]int64
	// unmatchedBytes is superseed.Config.UnmatchedBytes, for all versions.
	unmatchedBytes map[identity.MemberID]int64
	// absenceExpiries says until when each released member counts as active. Such a
	// member does not reconnect after a restart of the origin.
	absenceExpiries map[identity.MemberID]time.Time
}

// decodeDeliveries skips whatever is damaged. From the log of another version it
// keeps the pieces whose bytes are unchanged, so a correction is seeded at about
// the size of the change, and drops the absences, since every member reconnects.
func decodeDeliveries(encoded []byte, source *manifest.Source) deliveries {
	header := source.Header()
	past := deliveries{
		pieces: bitmap.New(header.PieceCount()), assistedBytes: map[identity.MemberID]int64{}, inheritedBytes: map[identity.MemberID]int64{},
		unmatchedBytes: map[identity.MemberID]int64{}, absenceExpiries: map[identity.MemberID]time.Time{}, isOwnByHash: map[uint64]bool{},
	}
	if len(encoded) < deliveryHeaderSize || !bytes.HasPrefix(encoded, []byte(deliveryMagic)) {
		return past
	}
	isSameVersion := binary.LittleEndian.Uint64(encoded[len(deliveryMagic):]) == header.ContentID()
	records := encoded[deliveryHeaderSize:]
	for record := range slices.Chunk(records[:len(records)-len(records)%deliveryRecordSize], deliveryRecordSize) {
		switch key, value := binary.LittleEndian.Uint64(record), binary.LittleEndian.Uint64(record[8:]); {
		case key == earlierPieceKey, !isSameVersion && key < manifest.MaxPieceCount:
			past.earlierHashes = append(past.earlierHashes, value)
		case key == ownPieceKey, key == otherPieceKey:
			past.isOwnByHash[value] = key == ownPieceKey
		case key == originCountKey:
			past.originCount = int(min(value, math.MaxInt32))
		case key == assistKey, isMemberKey(key, firstAssistKey), isMemberKey(key, firstInheritedKey), isMemberKey(key, firstUnmatchedKey), isSameVersion:
			past.applyRecord(key, value, source)
		}
	}
	past.restoreEarlierPieces(source)
	return past
}

func isMemberKey(key, firstKey uint64) bool { return key == firstKey+uint64(identity.MemberID(key)) }

func (d *deliveries) sumAssistedBytes() (byteCount int64) {
	for _, memberBytes := range d.assistedBytes {
		byteCount = max(byteCount, byteCount+memberBytes)
	}
	return byteCount
}

// listMemberAssist returns superseed.Config.AssistedBytes.
func (d *deliveries) listMemberAssist() map[identity.MemberID]int64 {
	byteCounts := maps.Clone(d.assistedBytes)
	for member, byteCount := range d.inheritedBytes {
		byteCounts[member] = max(byteCounts[member], byteCounts[member]+byteCount)
	}
	return byteCounts
}

// applyRecord reports whether a record of the version of source changed d.
func (d *deliveries) applyRecord(key, value uint64, source *manifest.Source) bool {
	switch member := identity.MemberID(key); {
	case key == assistKey:
		return d.applyRecord(firstAssistKey, value, source)
	case isMemberKey(key, firstAssistKey):
		d.assistedBytes[member] = max(d.assistedBytes[member], d.assistedBytes[member]+int64(value))
	case isMemberKey(key, firstInheritedKey):
		d.inheritedBytes[member] = max(d.inheritedBytes[member], d.inheritedBytes[member]+int64(value))
	case isMemberKey(key, firstUnmatchedKey):
		d.unmatchedBytes[member] = max(d.unmatchedBytes[member], d.unmatchedBytes[member]+int64(value))
	case !isMemberKey(key, firstAbsenceKey):
		return key < uint64(d.pieces.Len()) && value == getHashPrefix(source, int(key)) && d.pieces.Set(int(key))
	case value == 0:
		_, wasAbsent := d.absenceExpiries[member]
		delete(d.absenceExpiries, member)
		return wasAbsent
	default:
		d.absenceExpiries[member] = time.Unix(int64(value), 0)
	}
	return true
}

// restoreEarlierPieces moves the pieces that source has from earlierHashes to pieces.
func (d *deliveries) restoreEarlierPieces(source *manifest.Source) {
	isRestored := make(map[uint64]bool, len(d.earlierHashes))
	for _, hash := range d.earlierHashes {
		isRestored[hash] = false
	}
	for piece := range d.pieces.Len() {
		hash := getHashPrefix(source, piece)
		if _, isDelivered := isRestored[hash]; isDelivered {
			d.pieces.Set(piece)
			isRestored[hash] = true
		}
	}
	d.earlierHashes = slices.DeleteFunc(d.earlierHashes, func(hash uint64) bool { return isRestored[hash] })
	d.earlierHashes = d.earlierHashes[max(len(d.earlierHashes)-maxEarlierHashes, 0):]
}

// keepOwners takes the pieces of source that the shares of originCount origins give this one. A piece keeps its former origin, which alone
// knows whether it was delivered, unless no first copy has begun, or an origin has been removed before this one's part had ended.
func (d *deliveries) keepOwners(source *manifest.Source, own *bitmap.Bitmap, originCount int) {
	former, isUnfinished := d.isOwnByHash, false
	for piece := range own.Len() {
		isUnfinished = isUnfinished || former[getHashPrefix(source, piece)] && !d.pieces.Has(piece)
	}
	if d.pieces.Count() == 0 || isUnfinished && originCount < d.originCount {
		former = nil
	}
	d.isOwnByHash, d.originCount = map[uint64]bool{}, originCount
	for piece := range own.Len() {
		hash := getHashPrefix(source, piece)
		if isOwn, isKnown := former[hash]; isOwn {
			own.Set(piece)
		} else if isKnown {
			own.Clear(piece)
		}
		d.isOwnByHash[hash] = d.isOwnByHash[hash] || own.Has(piece)
	}
}

func encodeDeliveries(past deliveries, source *manifest.Source) []byte {
	encoded := binary.LittleEndian.AppendUint64([]byte(deliveryMagic), source.Header().ContentID())
	for firstKey, byteCounts := range map[uint64]map[identity.MemberID]int64{firstAssistKey: past.assistedBytes, firstInheritedKey: past.inheritedBytes, firstUnmatchedKey: past.unmatchedBytes} {
		for member, byteCount := range byteCounts {
			encoded = appendDeliveryRecord(encoded, firstKey+uint64(member), uint64(byteCount))
		}
	}
	for _, hash := range past.earlierHashes {
		encoded = appendDeliveryRecord(encoded, earlierPieceKey, hash)
	}
	for hash, isOwn := range past.isOwnByHash {
		key := otherPieceKey
		if isOwn {
			key = ownPieceKey
		}
		encoded = appendDeliveryRecord(encoded, key, hash)
	}
	if past.originCount > 0 {
		encoded = appendDeliveryRecord(encoded, originCountKey, uint64(past.originCount))
	}
	for member, expiry := range past.absenceExpiries {
		encoded = appendDeliveryRecord(encoded, firstAbsenceKey+uint64(member), uint64(expiry.Unix()))
	}
	for piece := range past.pieces.All() {
		encoded = appendDeliveryRecord(encoded, uint64(piece), getHashPrefix(source, piece))
	}
	return encoded
}

func appendDeliveryRecord(buffer []byte, key, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, key), value)
}

func getHashPrefix(source *manifest.Source, piece int) uint64 {
	hash := source.PieceHash(piece)
	return binary.LittleEndian.Uint64(hash[:])
}
