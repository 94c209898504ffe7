package main

import (
	"fmt"
	"io"

	"pollen/internal/operator"
	"pollen/internal/operator/config"
	"pollen/internal/protocol/manifest"
)

// printOrder shows what each pattern of the signed order selects in the published pack, if there is one.
func printOrder(output io.Writer, directory *operator.Directory) {
	order := directory.Catalog().Order
	if len(order) == 0 {
		return
	}
	source, err := directory.OpenSource(directory.Catalog().Manifest)
	if err != nil {
		return
	}
	files := source.Table().Files
	fileCounts, sizes := make([]int, len(order)+1), make([]int64, len(order)+1)
	for index, rank := range manifest.RankFiles(files, order) {
		fileCounts[rank]++
		sizes[rank] += files[index].Size
	}
	fmt.Fprintln(output, "Members get these first:")
	for rank, pattern := range order {
		if fileCounts[rank] == 0 {
			fmt.Fprintf(output, "  %d. %q selects no file; check its spelling in pollen.toml\n", rank+1, pattern)
		} else {
			fmt.Fprintf(output, "  %d. %q: %d files, %v\n", rank+1, pattern, fileCounts[rank], config.Size(sizes[rank]))
		}
	}
}
