// Package statistics has the numbers that forecasts and reports print.
package statistics

import (
	"math"
	"slices"
	"strconv"
)

// Figure is a number that can be infinite (a percentile that includes
// unfinished members) or NaN (a share of no members). Both are JSON null.
type Figure float64

// IsFinite reports whether the figure is neither infinite nor NaN.
func (f Figure) IsFinite() bool { return !math.IsInf(float64(f), 0) && !math.IsNaN(float64(f)) }

// MarshalJSON prints seven significant digits, enough to distinguish one
// member in a million.
func (f Figure) MarshalJSON() ([]byte, error) {
	if !f.IsFinite() {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(f), 'g', 7, 64), nil
}

// Percentile sorts values and returns the nearest-rank percentile for a rank
// from 0 to 100. It returns NaN if values is empty.
func Percentile(values []float64, rank int) Figure {
	if len(values) == 0 {
		return Figure(math.NaN())
	}
	slices.Sort(values)
	return Figure(values[max(0, (rank*len(values)+99)/100-1)])
}
