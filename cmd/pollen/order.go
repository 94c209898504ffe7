package main

import (
	"fmt"
	"io"

	"pollen/internal/operator"
	"pollen/internal/platform/units"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/manifest"
)

// printOrder shows what each pattern of the signed order selects in each published pack.
func printOrder(output io.Writer, directory *operator.Directory) {
	for _, pack := range directory.Catalog().ListPacks() {
		printPackOrder(output, directory, pack)
	}
}

func printPackOrder(output io.Writer, directory *operator.Directory, pack catalog.Pack) {
	order := pack.Order
	if len(order) == 0 {
		return
	}
	source, err := directory.OpenSource(&pack.Manifest)
	if err != nil {
		return
	}
	files := source.Table().Files
	fileCounts, sizes := make([]int, len(order)+1), make([]int64, len(order)+1)
	for index, rank := range manifest.RankFiles(files, order) {
		fileCounts[rank]++
		sizes[rank] += files[index].Size
	}
	if pack.Name == "" {
		fmt.Fprintln(output, "Members get these first:")
	} else {
		fmt.Fprintf(output, "Of pack %q, members get these first:\n", pack.Name)
	}
	for rank, pattern := range order {
		if fileCounts[rank] == 0 {
			fmt.Fprintf(output, "  %d. %q selects no file; check its spelling in pollen.toml\n", rank+1, pattern)
		} else {
			fmt.Fprintf(output, "  %d. %q: %d files, %v\n", rank+1, pattern, fileCounts[rank], units.Size(sizes[rank]))
		}
	}
}
