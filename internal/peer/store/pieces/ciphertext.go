package pieces

import (
	"pollen/internal/peer/store/layout"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/merkle"
)

// DecryptExtent returns what the file stores for data, which is an extent of a piece.
func DecryptExtent(l *layout.Layout, extent manifest.Extent, data []byte) []byte {
	file := l.Table.Files[extent.FileIndex]
	if !file.IsUnlocked() {
		return data
	}
	plaintext := make([]byte, len(data))
	file.XORKeyStream(plaintext, data, extent.FileOffset)
	return plaintext
}

// RestoreCiphertext turns data, as read from a file, into an extent of its piece. Unless
// isDecrypted, the file may have either form.
func RestoreCiphertext(l *layout.Layout, extent manifest.Extent, data []byte, isDecrypted bool) {
	if file := l.Table.Files[extent.FileIndex]; file.IsUnlocked() && (isDecrypted || !IsCiphertext(l, extent, data)) {
		file.XORKeyStream(data, data, extent.FileOffset)
	}
}

// IsCiphertext reports the form of an intact extent of an unlocked file. One that is not a whole
// piece starts or ends the file.
func IsCiphertext(l *layout.Layout, extent manifest.Extent, data []byte) bool {
	file := l.Table.Files[extent.FileIndex]
	if extent.FileOffset == 0 || extent.FileOffset+int64(len(data)) == file.Size {
		return !file.IsPlaintextEdge(data, extent.FileOffset)
	}
	return len(data) == l.Header.PieceSize && merkle.HashPiece(data) == l.Tree.PieceHash(l.FindPiece(extent))
}
