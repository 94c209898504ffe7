package picker

import (
	"os"
	"strconv"
)

var farAheadRatio, _ = strconv.ParseFloat(os.Getenv("K"), 64)
