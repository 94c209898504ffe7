package takedown_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/manifest"
)

func TestPlanOfAFilesGroupEqualsThatOfAllFiles(t *testing.T) {
	t.Parallel()
	planCount := 0
	for seed := range uint64(12) {
		random, directory := rand.New(rand.NewPCG(seed, 0)), operatortest.InitDirectory(t)
		for range 12 {
			packName, step := fmt.Sprint("Day", random.IntN(2)), ""
			for _, name := range random.Perm(7)[:4] {
				step += fmt.Sprintf(" %d=%c", name, 'A'+random.IntN(20))
			}
			operatortest.RunTakedownStep(t, directory, "publish "+packName+step)
			if plan, err := takedown.NewPlan(directory, []string{packName + "/" + step[1:2]}); err == nil { // A copy may spare it.
				operatortest.RequireNoError(t, takedown.Add(directory, plan, []time.Time{{}, time.Now().Add(time.Duration(1+random.IntN(9)) * time.Hour)}[random.IntN(2)]))
			}
			grouped, whole, err := takedown.PlanBothWays(directory)
			operatortest.RequireNoError(t, err)
			for _, plan := range slices.Concat(grouped, whole) {
				slices.SortFunc(plan.Files, func(a, b manifest.File) int {
					return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Digest, b.Digest))
				})
			}
			if planCount += len(whole); !reflect.DeepEqual(grouped, whole) {
				t.Fatalf("seed %d: actual plans %+v, expected %+v", seed, grouped, whole)
			}
		}
	}
	if planCount < 100 {
		t.Errorf("compared %d plans, expected at least 100", planCount)
	}
}

func TestScheduledTakedownsOfOtherFilesAddLittleToACommand(t *testing.T) {
	directory, files := operatortest.InitDirectory(t), operatortest.SourceFiles{}
	for index := range 1000 {
		files[fmt.Sprint(index)] = fmt.Sprint(index)
	}
	operatortest.PublishFiles(t, directory, publish.PackOptions{}, files)
	var allocatedSizes []uint64
	for index := range 20 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		operatortest.TakeDown(t, directory, fmt.Sprint(index), time.Now().Add(time.Hour))
		runtime.ReadMemStats(&after)
		allocatedSizes = append(allocatedSizes, after.TotalAlloc-before.TotalAlloc)
	}
	if first, last := allocatedSizes[0], slices.Min(allocatedSizes[17:]); last > 2*first {
		t.Errorf("the last takedowns allocate %d bytes each, expected at most twice the %d of the first", last, first)
	}
}

func TestSimultaneousTakedownsWithATimeFromNowAddOne(t *testing.T) {
	t.Parallel()
	for _, difference := range []time.Duration{-time.Minute, time.Minute} {
		directory, at := operatortest.InitDirectory(t), time.Now().Add(time.Hour)
		operatortest.RunTakedownStep(t, directory, "publish Day Moth=A Tide=B")
		plan, err := takedown.NewPlanAt(directory, []string{"Day/Moth"}, at)
		operatortest.RequireNoError(t, err)
		plan.IsTimeRelative = true
		operatortest.RequireNoError(t, takedown.Add(directory, plan, at))
		operatortest.AssertErrorContains(t, takedown.Add(directory, plan, at.Add(difference)), "takedown 1 already deletes")
	}
}
