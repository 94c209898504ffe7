package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"

	"pollen/internal/protocol/manifest"
)

// fileSizeSigma is the standard deviation of the logarithm of a file's size.
const fileSizeSigma = 2

// filmShare is the share of a pack's bytes that is in its films, if it has any.
const filmShare = 0.95

// DrawFiles returns the pack's files, with offsets from zero. Their sizes are at least one
// byte and add up to Pack.Size.
func (s *Scenario) DrawFiles() []manifest.File {
	random, pack := rand.New(s.NewSource("pack")), s.Pack
	weights, totalWeight := make([]float64, pack.Files), 0.0
	for index := pack.Films; index < pack.Files; index++ {
		weights[index] = math.Exp(fileSizeSigma * random.NormFloat64())
		totalWeight += weights[index]
	}
	filmsWeight := max(1, totalWeight*filmShare/(1-filmShare))
	for index := range pack.Films {
		weights[index] = filmsWeight / float64(pack.Films)
	}
	for index := 1; index < pack.Files; index++ {
		weights[index] += weights[index-1]
	}
	files := make([]manifest.File, pack.Files)
	var offset int64
	for index, cumulativeWeight := range weights {
		end := int64(cumulativeWeight/weights[pack.Files-1]*float64(int64(pack.Size)-int64(pack.Files))) + int64(index+1)
		files[index], offset = manifest.File{Path: formatFileName(index), Size: end - offset, Offset: offset}, end
	}
	return files
}

// DrawEditionFiles returns the files of the smaller edition, of which none is larger than its original.
func (s *Scenario) DrawEditionFiles() []manifest.File {
	files, offset := s.DrawFiles(), int64(0)
	for index, original := range files {
		size := max(int64(float64(original.Size)*float64(s.Pack.EditionSize)/float64(s.Pack.Size)), 1)
		files[index].Size, files[index].Offset, offset = size, offset, offset+size
	}
	return files
}

// ListOrder returns the order that the operator publishes.
func (p Pack) ListOrder() (patterns []string) {
	for index := range p.OrderedFiles {
		patterns = append(patterns, formatFileName(index))
	}
	return patterns
}

func formatFileName(fileIndex int) string { return fmt.Sprintf("%06d.bin", fileIndex) }
