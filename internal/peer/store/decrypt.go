package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/platform/disk"
	"pollen/internal/protocol/manifest"
)

// A whole file is decrypted in place, in batches. A power loss can leave any sector of a batch
// in either form, so the decryption log first records a sample of each sector's ciphertext.
// Applying the log decrypts the sectors that still match, and can therefore be repeated.

const (
	decryptionLogName   = "decryption"
	decryptionLogFormat = 1
	// sectorSize divides that of every drive, so a torn write leaves each with its old or its new contents.
	sectorSize = 64
	// A batch ends at either limit. It costs three syncs.
	decryptionBatchSize      = 32 << 20
	decryptionBatchFileCount = 128
)

type decryptionLog struct {
	Format  int               `cbor:"1,keyasint"`
	Extents []encryptedExtent `cbor:"2,keyasint"`
}

type encryptedExtent struct {
	_          struct{} `cbor:",toarray"`
	FileIndex  uint32
	FileOffset uint64
	Length     uint32
	// Samples has the first manifest.SampleSize bytes in each sector, or all of fewer.
	Samples []byte
}

// splitSectors yields the start and the end of the extent's part of each sector.
func (e encryptedExtent) splitSectors(yield func(start, end int) bool) {
	start, end := 0, sectorSize-int(e.FileOffset%sectorSize)
	for start < int(e.Length) && yield(start, min(end, int(e.Length))) {
		start, end = end, end+sectorSize
	}
}

// mayHaveCiphertext reports whether a file must be decrypted before it is hashed.
func (p *pack) mayHaveCiphertext(fileIndex int) bool {
	file := &p.table.Files[fileIndex]
	return file.IsUnlocked() && !p.files[fileIndex].isFinalized() && p.files[fileIndex].decryptedSize.Load() < file.Size
}

// decryptBatch continues with the whole files of the lowest ranks. It yields to the hashing of
// a decrypted file, so that the first one is finished before the second is begun.
func (p *pack) decryptBatch(ranks []int) error {
	var files []int
	for _, index := range p.encryptedFiles {
		if p.partialBatch.files.Has(index) && p.files[index].decryptedSize.Load() > 0 {
			return nil
		}
		if p.queued.Has(index) && p.mayHaveCiphertext(index) {
			files = append(files, index)
		}
	}
	if len(files) == 0 {
		return nil
	}
	slices.SortStableFunc(files, func(left, right int) int { return cmp.Compare(ranks[left], ranks[right]) })
	log, decryptedSizes, err := p.planDecryption(files[:min(len(files), decryptionBatchFileCount)])
	if err == nil && len(log.Extents) > 0 {
		if err = p.writeDecryptionLog(log); err == nil {
			err = p.applyDecryptionLog(log)
		}
	}
	if err != nil {
		return err
	}
	for index, size := range decryptedSizes {
		p.files[index].decryptedSize.Store(size)
	}
	return nil
}

// planDecryption returns the log of the next batch, and the offset that it reaches in each file.
// It passes over damaged extents, which the hashing then finds.
func (p *pack) planDecryption(files []int) (log decryptionLog, ends map[int]int64, err error) {
	log, ends = decryptionLog{Format: decryptionLogFormat}, map[int]int64{}
	buffer, pieceSize, batchSize := make([]byte, p.header.PieceSize), int64(p.header.PieceSize), 0
	for _, index := range files {
		file, offset := p.table.Files[index], p.files[index].decryptedSize.Load()
		for offset < file.Size && batchSize < decryptionBatchSize {
			data := buffer[:min(file.Size-offset, pieceSize-(file.Offset+offset)%pieceSize)]
			err := p.useFile(index, 0, readInto(data, offset))
			if disk.IsInaccessible(err) {
				p.blockFile(index)
				break
			}
			if err != nil && !isDamage(err) {
				return log, nil, err
			}
			if err == nil && p.isCiphertext(manifest.Extent{FileIndex: index, FileOffset: offset}, data) {
				log.addExtent(index, offset, data)
			}
			offset, batchSize = offset+int64(len(data)), batchSize+len(data)
		}
		ends[index] = offset
	}
	return log, ends, nil
}

func (l *decryptionLog) addExtent(fileIndex int, fileOffset int64, ciphertext []byte) {
	extent := encryptedExtent{FileIndex: uint32(fileIndex), FileOffset: uint64(fileOffset), Length: uint32(len(ciphertext))}
	extent.Samples = make([]byte, 0, (len(ciphertext)/sectorSize+2)*manifest.SampleSize)
	for start, end := range extent.splitSectors {
		extent.Samples = append(extent.Samples, ciphertext[start:min(start+manifest.SampleSize, end)]...)
	}
	l.Extents = append(l.Extents, extent)
}

func (p *pack) writeDecryptionLog(log decryptionLog) error {
	encoded, err := cbor.Marshal(log)
	if err != nil {
		return err
	}
	return disk.ReplaceFile(p, p.getStatePath(decryptionLogName), encoded, 0o600)
}

// recoverDecryption completes the batch that a crash interrupted. With a damaged log, its torn pieces are fetched again.
func (p *pack) recoverDecryption() error {
	if len(p.encryptedFiles) == 0 {
		return nil
	}
	var log decryptionLog
	encoded, err := disk.ReadFile(p, p.getStatePath(decryptionLogName), decryptionBatchSize)
	if err != nil || cbor.Unmarshal(encoded, &log) != nil || log.Format != decryptionLogFormat {
		return ignoreNotExist(err)
	}
	log.Extents = slices.DeleteFunc(log.Extents, func(extent encryptedExtent) bool {
		return extent.FileIndex >= uint32(len(p.files)) || extent.Length > uint32(p.header.PieceSize) || !p.mayHaveCiphertext(int(extent.FileIndex))
	})
	return p.applyDecryptionLog(log)
}

// applyDecryptionLog durably decrypts the extents of log, and removes its file.
func (p *pack) applyDecryptionLog(log decryptionLog) error {
	var files []int
	stored, decrypted := make([]byte, p.header.PieceSize), make([]byte, p.header.PieceSize)
	for _, extent := range log.Extents {
		if err := p.decryptInPlace(extent, stored[:extent.Length], decrypted[:extent.Length]); err == nil {
			files = append(files, int(extent.FileIndex))
		} else if !isDamage(err) {
			return err
		}
	}
	if err := p.syncFiles(sortUnique(files)); err != nil {
		return err
	}
	return p.removeFile(p.getStatePath(decryptionLogName))
}

// decryptInPlace takes two buffers of the extent's length. It locks out piece I/O, which would read both forms.
func (p *pack) decryptInPlace(extent encryptedExtent, stored, decrypted []byte) error {
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	return p.useFile(int(extent.FileIndex), 0, func(file disk.File) error {
		offset, samples := int64(extent.FileOffset), extent.Samples
		if _, err := file.ReadAt(stored, offset); err != nil {
			return err
		}
		p.table.Files[extent.FileIndex].XORKeyStream(decrypted, stored, offset)
		for start, end := range extent.splitSectors {
			length := min(manifest.SampleSize, end-start, len(samples))
			if !bytes.HasPrefix(stored[start:], samples[:length]) {
				copy(decrypted[start:end], stored[start:end])
			}
			samples = samples[length:]
		}
		// The second write is aligned, in case a short one ends at a multiple of its own start.
		headLength := min(int(-offset&(sectorSize-1)), len(decrypted))
		_, headErr := file.WriteAt(decrypted[:headLength], offset)
		_, err := file.WriteAt(decrypted[headLength:], offset+int64(headLength))
		return cmp.Or(headErr, err)
	})
}
