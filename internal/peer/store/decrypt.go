package store

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"pollen/internal/peer/store/fileio"
	"pollen/internal/peer/store/layout"
	"pollen/internal/peer/store/pieces"
	"pollen/internal/platform/bufferpool"
	"pollen/internal/platform/disk"
	"pollen/internal/platform/parallel"
	"pollen/internal/platform/sorted"
	"pollen/internal/protocol/manifest"
)

// A whole file is decrypted in place, in batches. A power loss can leave any sector of a batch
// in either form, so the decryption log first records a sample of each sector's ciphertext.
// Applying the log decrypts the sectors that still match, and can therefore be repeated.

const (
	decryptionLogFormat = 1
	// sectorSize divides that of every drive, so a torn write leaves each with its old or its new contents.
	sectorSize = 64
	// A batch ends at either limit. It costs three syncs.
	decryptionBatchSize      = 32 << 20
	decryptionBatchFileCount = 128
	// decryptionRunSize is the part of a batch for which piece I/O waits at once. The disk writes it during the next.
	decryptionRunSize = 8 << 20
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
	file := &p.Table.Files[fileIndex]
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
		p.nextDecryption = nil
		return nil
	}
	slices.SortStableFunc(files, func(left, right int) int { return cmp.Compare(ranks[left], ranks[right]) })
	files = files[:min(len(files), decryptionBatchFileCount)]
	batch := p.nextDecryption
	if batch == nil || batch.err != nil || !slices.Equal(batch.files, files) {
		batch = p.planDecryption(files, nil)
	}
	p.nextDecryption = nil
	defer bufferpool.Put(batch.samples)
	defer bufferpool.Put(batch.encoded)
	for _, index := range batch.lockedFiles {
		p.blockFile(index)
	}
	if batch.err != nil || len(batch.lockedFiles) > 0 {
		return batch.err
	}
	var planner sync.WaitGroup
	defer planner.Wait()
	if first := files[0]; batch.ends[first] < p.Table.Files[first].Size {
		planner.Go(func() { p.nextDecryption = p.planDecryption(files, batch.ends) })
	}
	if len(batch.Extents) > 0 {
		if err := disk.ReplaceFile(p, p.GetStatePath(layout.DecryptionLogName), *batch.encoded, 0o600); err != nil {
			return err
		}
		if err := p.applyDecryptionLog(batch.decryptionLog); err != nil {
			return err
		}
	}
	for index, size := range batch.ends {
		p.files[index].decryptedSize.Store(size)
	}
	return nil
}

// decryptionBatch is read while the previous one is written. That cannot outdate its log, which
// changes no sector that has since been written as plaintext.
type decryptionBatch struct {
	decryptionLog
	files            []int
	ends             map[int]int64 // the offset that it reaches in each of files
	samples, encoded *[]byte       // of bufferpool; they hold the Samples of all extents, and the log
	lockedFiles      []int
	err              error
}

// planDecryption returns the batch that starts in each of files at starts, or else where it is decrypted.
// It passes over damaged extents, which the hashing then finds.
func (p *pack) planDecryption(files []int, starts map[int]int64) *decryptionBatch {
	batch := &decryptionBatch{decryptionLog: decryptionLog{Format: decryptionLogFormat}, files: files, ends: map[int]int64{}}
	pieceSize, batchSize := int64(p.Header.PieceSize), int64(0)
	for _, index := range files {
		file, offset := p.Table.Files[index], max(starts[index], p.files[index].decryptedSize.Load())
		for offset < file.Size && batchSize < decryptionBatchSize {
			length := min(file.Size-offset, pieceSize-(file.Offset+offset)%pieceSize)
			batch.Extents = append(batch.Extents, encryptedExtent{FileIndex: uint32(index), FileOffset: uint64(offset), Length: uint32(length)})
			offset, batchSize = offset+length, batchSize+length
		}
		batch.ends[index] = offset
	}
	batch.samples = bufferpool.Get((int(batchSize)/sectorSize + 2*len(batch.Extents)) * manifest.SampleSize)
	free := *batch.samples
	for position, extent := range batch.Extents {
		capacity := (int(extent.Length)/sectorSize + 2) * manifest.SampleSize
		batch.Extents[position].Samples, free = free[:0:capacity], free[capacity:capacity]
	}
	readErrors := make([]error, len(batch.Extents))
	_ = p.runExtentTasks(batch.Extents, func(position int, data []byte) error {
		readErrors[position] = p.sampleExtent(&batch.Extents[position], data)
		return nil
	})
	for position, err := range readErrors {
		if disk.IsInaccessible(err) {
			batch.lockedFiles = append(batch.lockedFiles, int(batch.Extents[position].FileIndex))
		} else if !fileio.IsDamage(err) {
			batch.err = cmp.Or(batch.err, err)
		}
	}
	batch.Extents = slices.DeleteFunc(batch.Extents, func(extent encryptedExtent) bool { return len(extent.Samples) == 0 })
	batch.encoded = bufferpool.Get(cap(*batch.samples))
	encoded := bytes.NewBuffer(*batch.encoded)
	batch.err = cmp.Or(batch.err, p.FindOutput(), cbor.MarshalToBuffer(batch.decryptionLog, encoded))
	*batch.encoded = encoded.Bytes()
	return batch
}

// runExtentTasks calls task concurrently for the position of each of extents, with a buffer of its length.
func (p *pack) runExtentTasks(extents []encryptedExtent, task func(position int, buffer []byte) error) error {
	workerCount := p.countWorkersFor(len(extents))
	return parallel.Run(disk.LimitOpenFiles(workerCount), len(extents), func(_, position int) error {
		buffer := bufferpool.Get(p.Header.PieceSize)
		defer bufferpool.Put(buffer)
		return task(position, (*buffer)[:extents[position].Length])
	})
}

// sampleExtent reads an extent into data, and appends to its Samples if that is ciphertext.
func (p *pack) sampleExtent(extent *encryptedExtent, data []byte) error {
	start := manifest.Extent{FileIndex: int(extent.FileIndex), FileOffset: int64(extent.FileOffset)}
	if err := p.readStoredBytes(start.FileIndex, data, start.FileOffset); err != nil || !pieces.IsCiphertext(p.Layout, start, data) {
		return err
	}
	for start, end := range extent.splitSectors {
		extent.Samples = append(extent.Samples, data[start:min(start+manifest.SampleSize, end)]...)
	}
	return nil
}

// recoverDecryption completes the batch that a crash interrupted. With a damaged log, its torn pieces are fetched again.
func (p *pack) recoverDecryption() error {
	if len(p.encryptedFiles) == 0 {
		return nil
	}
	var log decryptionLog
	encoded, err := disk.ReadFile(p, p.GetStatePath(layout.DecryptionLogName), decryptionBatchSize)
	if err != nil || cbor.Unmarshal(encoded, &log) != nil || log.Format != decryptionLogFormat {
		return fileio.IgnoreNotExist(err)
	}
	log.Extents = slices.DeleteFunc(log.Extents, func(extent encryptedExtent) bool {
		return extent.FileIndex >= uint32(len(p.files)) || extent.Length > uint32(p.Header.PieceSize) || !p.mayHaveCiphertext(int(extent.FileIndex))
	})
	return p.applyDecryptionLog(log)
}

// applyDecryptionLog durably decrypts the extents of log, and removes its file.
func (p *pack) applyDecryptionLog(log decryptionLog) error {
	var files []int
	for run := range slices.Chunk(log.Extents, max(1, decryptionRunSize/p.Header.PieceSize)) {
		written, err := p.decryptExtents(run)
		if err == nil && len(run) < len(log.Extents) {
			_, err = p.writeBackFiles(written)
		}
		if err != nil {
			return err
		}
		files = append(files, written...)
	}
	if err := cmp.Or(p.syncFiles(sorted.Unique(files)), p.FindOutput()); err != nil { // The files of an unplugged drive are missing, but not damaged.
		return err
	}
	return fileio.RemoveFile(p.FS, p.GetStatePath(layout.DecryptionLogName))
}

// decryptExtents returns the ascending files that it has written. It locks out piece I/O, which would read both forms.
func (p *pack) decryptExtents(extents []encryptedExtent) (files []int, err error) {
	p.renameLock.Lock()
	defer p.renameLock.Unlock()
	isWritten := make([]bool, len(extents))
	err = p.runExtentTasks(extents, func(position int, stored []byte) error {
		decrypted := bufferpool.Get(p.Header.PieceSize)
		defer bufferpool.Put(decrypted)
		err := p.decryptInPlace(extents[position], stored, (*decrypted)[:len(stored)])
		if isWritten[position] = err == nil; fileio.IsDamage(err) {
			return nil
		}
		return err
	})
	for position, extent := range extents {
		if isWritten[position] {
			files = append(files, int(extent.FileIndex))
		}
	}
	return sorted.Unique(files), err
}

// decryptInPlace takes two buffers of the extent's length.
func (p *pack) decryptInPlace(extent encryptedExtent, stored, decrypted []byte) error {
	offset, samples := int64(extent.FileOffset), extent.Samples
	if err := p.readStoredBytes(int(extent.FileIndex), stored, offset); err != nil {
		return err
	}
	return p.useFile(int(extent.FileIndex), 0, func(file disk.File) error {
		p.Table.Files[extent.FileIndex].XORKeyStream(decrypted, stored, offset)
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
