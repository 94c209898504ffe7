package viewer

import (
	"fmt"

	"pollen/internal/live"
	"pollen/internal/live/policy"
	"pollen/internal/protocol/bitmap"
	"pollen/internal/protocol/wire"
)

// maxAnnouncedChunkCount exceeds the number of chunks that can be unexpired at once.
const maxAnnouncedChunkCount = 64

func encodeHoldings(announcement *policy.Announcement) []byte {
	data := wire.AppendUvarints(nil, announcement.FirstSequence, uint64(announcement.Rendition), announcement.RenditionStart, uint64(len(announcement.Holdings)))
	for _, holding := range announcement.Holdings {
		pieces := holding.Pieces.Encode()
		data = wire.AppendUvarints(data, holding.Sequence, uint64(holding.Pieces.Len()), uint64(len(pieces)))
		data = append(data, pieces...)
	}
	return data
}

func decodeHoldings(data []byte) (*policy.Announcement, error) {
	cursor := wire.NewCursor(data)
	announcement := &policy.Announcement{
		Subscription: policy.Subscription{
			FirstSequence:  cursor.ReadUvarint(live.MaxSequence),
			Rendition:      int(cursor.ReadUvarint(live.MaxRenditionCount - 1)),
			RenditionStart: cursor.ReadUvarint(live.MaxSequence),
		},
		Holdings: make([]policy.Holding, cursor.ReadUvarint(maxAnnouncedChunkCount)),
	}
	for index := range announcement.Holdings {
		sequence := cursor.ReadUvarint(live.MaxSequence)
		pieceCount := int(cursor.ReadUvarint(live.MaxPieceCount))
		encoded := cursor.ReadBytes(int(cursor.ReadUvarint(uint64(bitmap.MaxEncodedSize(pieceCount)))))
		pieces, err := bitmap.Decode(encoded, pieceCount)
		if err != nil {
			return nil, fmt.Errorf("live holdings: %w", err)
		}
		announcement.Holdings[index] = policy.Holding{Sequence: sequence, Pieces: pieces}
	}
	if err := cursor.Finish(); err != nil {
		return nil, fmt.Errorf("live holdings: %w", err)
	}
	return announcement, nil
}
