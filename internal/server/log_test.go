package server

import (
	"fmt"
	"testing"

	"pollen/internal/operator/roster"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/identity"
)

func TestTransferOfTheLogIsChargedToTheBudget(t *testing.T) {
	const labelCount, minLabelSize = 20_000, 10
	f := newFixture(t, 0.5, 0.5)
	outdatedPath := f.copyDirectory()
	var labels []string
	for index := range labelCount {
		labels = append(labels, fmt.Sprintf("%d@example.org", index))
	}
	_, err := roster.Edit(f.directory, func(editor *roster.Editor) ([]identity.MemberID, error) { return editor.RegisterLabels(labels) })
	f.checkError(err)
	first, _ := f.startOrigin(f.directory.Path, OriginConfig{})
	f.waitForRate(first, testBudget/2)
	second, _ := f.startOrigin(outdatedPath, OriginConfig{Index: 1})
	if !second.config.Directory.Log.Highest().Includes(f.directory.Log.Highest()) {
		t.Error("the second origin has started before it had caught up")
	}
	waittest.Until(t, "both origins have been charged", func() bool {
		return first.limiter.SpentBytes() > labelCount*minLabelSize && second.limiter.SpentBytes() > labelCount*minLabelSize/acknowledgementDivisor
	})
}
