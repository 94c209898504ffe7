package operator_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/catalog"
)

func TestOverOneWordOfEmbargoesAndTakedowns(t *testing.T) {
	if testing.Short() {
		t.Skip("it has one goroutine, and is slow under the race detector")
	}
	t.Parallel()
	const count = 66
	directory, files := operatortest.InitWithTwoMembers(t), operatortest.SourceFiles{"public": "public"}
	target := publish.PackOptions{ReleaseTime: time.Now().Add(time.Hour)}
	for index := range count {
		name := fmt.Sprint("film", index)
		files[name], target.Embargoes = name, append(target.Embargoes, name)
	}
	operatortest.ExpectEmbargoes(t, directory, target, files, target.Embargoes...)
	schedule := keyrelease.NewSchedule(directory)
	for index, now := range []time.Time{time.Now(), target.ReleaseTime} {
		if operatortest.RequireNoError(t, schedule.ReleaseDueKeys(now)); directory.Catalogs.ReleasedKeys().Len() != index*count {
			t.Errorf("%d keys are released at %v, expected %d", directory.Catalogs.ReleasedKeys().Len(), now, index*count)
		}
	}
	for _, name := range target.Embargoes {
		plan, err := takedown.NewPlan(directory, []string{name})
		operatortest.RequireNoError(t, err)
		operatortest.RequireNoError(t, takedown.Add(directory, plan, time.Time{}))
	}
	if mask, digests := catalog.FindDueTakedowns(directory.Catalog().Takedowns, time.Now()); mask.Len() != count || len(digests) < count {
		t.Errorf("actual mask %v and %d digests, expected %d takedowns", mask, len(digests), count)
	}
}

// The command fails only when it signs, after it has issued and labelled the successor.
func TestReplaceThatExceedsTheCatalogChangesNothing(t *testing.T) {
	t.Parallel()
	directory := operatortest.InitWithTwoMembers(t)
	fill := func(size int) error {
		return directory.UpdateCatalog(func(next *catalog.Catalog) error {
			next.Groups = map[string]catalog.MemberSet{strings.Repeat("g", size): nil}
			return nil
		})
	}
	const firstSize = 1 << 20
	operatortest.RequireNoError(t, fill(firstSize))
	operatortest.RequireNoError(t, fill(firstSize+catalog.MaxSize-len(directory.Catalog().Signed())-4)) // An entry's ID varies in size.
	_, err := operatortest.ReplaceMembers(directory, roster.Reference("a@example.org"), false)
	if !errors.Is(err, catalog.ErrTooLarge) || directory.Catalog().IsRevoked(1) || len(directory.State().Labels) != 2 {
		t.Errorf("actual error %v and %s, expected ErrTooLarge and no change", err, directory.Catalog().Describe())
	}
	operatortest.RequireNoError(t, fill(1))
	operatortest.ExpectMembers(t, 3)(roster.AddMembers(directory, 1))
}
