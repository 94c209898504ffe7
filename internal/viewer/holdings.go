package viewer

import (
	"fmt"

	"pollen/internal/bitmap"
	"pollen/internal/live"
	"pollen/internal/schedule"
	"pollen/internal/wire"
)

// maxAnnouncedChunkCount exceeds the number of chunks that can be unexpired at once.
const maxAnnouncedChunkCount = 64

func encodeHoldings(announcement *schedule.LiveAnnouncement) []byte {
	data := wire.AppendUvarints(nil, announcement.FirstSequence, uint64(len(announcement.Holdings)))
	for _, holding := range announcement.Holdings {
		pieces := holding.Pieces.Encode()
		data = wire.AppendUvarints(data, holding.Sequence, uint64(holding.Pieces.Len()), uint64(len(pieces)))
		data = append(data, pieces...)
	}
	return data
}

func decodeHoldings(data []byte) (*schedule.LiveAnnouncement, error) {
	cursor := wire.NewCursor(data)
	announcement := &schedule.LiveAnnouncement{
		FirstSequence: cursor.ReadUvarint(live.MaxSequence),
		Holdings:      make([]schedule.LiveHolding, cursor.ReadUvarint(maxAnnouncedChunkCount)),
	}
	for index := range announcement.Holdings {
		sequence := cursor.ReadUvarint(live.MaxSequence)
		pieceCount := int(cursor.ReadUvarint(live.MaxPieceCount))
		encoded := cursor.ReadBytes(int(cursor.ReadUvarint(uint64(bitmap.MaxEncodedSize(pieceCount)))))
		pieces, err := bitmap.Decode(encoded, pieceCount)
		if err != nil {
			return nil, fmt.Errorf("live holdings: %w", err)
		}
		announcement.Holdings[index] = schedule.LiveHolding{Sequence: sequence, Pieces: pieces}
	}
	if err := cursor.Finish(); err != nil {
		return nil, fmt.Errorf("live holdings: %w", err)
	}
	return announcement, nil
}
