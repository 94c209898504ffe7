package playback

// contentsBuffer holds a file's part of one piece, verified and decrypted. The zero value is empty.
type contentsBuffer struct {
	piece []byte
	// contents aliases piece, and starts at offset in the file.
	contents []byte
	offset   int64
}

// getFrom returns the buffered bytes from offset on, which may be none.
func (b *contentsBuffer) getFrom(offset int64) []byte {
	if offset < b.offset || offset >= b.offset+int64(len(b.contents)) {
		return nil
	}
	return b.contents[offset-b.offset:]
}

// loadPiece fills the buffer with the piece at offset of the file. Its errors are those of store.Store.ReadPiece.
func (b *contentsBuffer) loadPiece(found location, offset int64) error {
	pieceIndex, entry := found.findPiece(offset), found.getEntry()
	b.contents = nil
	_, piece, err := found.pack.Store.ReadPiece(pieceIndex, b.piece)
	if err != nil {
		return err
	}
	pieceOffset := found.pack.Header.PieceOffset(pieceIndex)
	start, end := max(entry.Offset, pieceOffset), min(entry.End(), pieceOffset+int64(len(piece)))
	b.piece, b.contents, b.offset = piece, piece[start-pieceOffset:end-pieceOffset], start-entry.Offset
	if entry.IsUnlocked() {
		entry.XORKeyStream(b.contents, b.contents, b.offset)
	}
	return nil
}
