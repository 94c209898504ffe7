package operator_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/identity"
)

func TestSaleWithGroupsDoesNotRepeatEarlierSales(t *testing.T) {
	const groupCount, earlierCount, saleCount = 24, 3000, 70
	t.Parallel()
	directory, random := operatortest.InitWithTwoMembers(t), rand.New(rand.NewPCG(1, 0))
	var groups []string
	for index := range groupCount {
		groups = append(groups, fmt.Sprint("group", index))
		_, err := roster.SetGroup(directory, groups[index], roster.Reference("a@example.org"), true)
		operatortest.RequireNoError(t, err)
	}
	shop, soldCount := openTestShop(t, directory), 0
	sellTickets := func(count int, selectGroups func() []string) {
		_, err := shop.Update(t.Context(), true, func(transaction *operator.ShopTransaction) {
			for range count {
				soldCount++
				address := fmt.Sprintf("m%d@example.org", soldCount)
				member, _, _ := transaction.Invite(address, nil, false)
				_, _ = transaction.ChangeGroups(roster.Person{Address: address}, selectGroups(), nil) // The amendment's size shows a failure.
				transaction.AddRequest(state.Request{Key: newRequestKey(address), Members: []identity.MemberID{member}})
			}
			transaction.Key = shop.key
		})
		operatortest.RequireNoError(t, err)
		operatortest.RequireNoError(t, shop.AppendSummary(t.Context(), shop.key))
	}
	measureSize := func() (storedSize int64) {
		paths, err := filepath.Glob(filepath.Join(directory.Path, operator.LogDirectoryName, "entries", "*", "*"))
		operatortest.RequireNoError(t, err)
		for _, path := range paths {
			info, err := os.Stat(path)
			operatortest.RequireNoError(t, err)
			storedSize += info.Size()
		}
		return storedSize
	}
	sellTickets(earlierCount, func() []string {
		return slices.DeleteFunc(slices.Clone(groups), func(string) bool { return random.IntN(2) == 0 })
	})
	var sizeBefore int64
	for range 2 { // The first summary rewrites the large entry.
		sizeBefore = measureSize()
		for range saleCount {
			sellTickets(1, func() []string { return groups[:1] })
		}
	}
	amendmentSize, saleSize := len(shop.Directory().Catalog().GetAmendment()), int(measureSize()-sizeBefore)/saleCount
	t.Logf("amendment: %d bytes; each sale: %d", amendmentSize, saleSize)
	if saleSize > amendmentSize/4 {
		t.Errorf("a sale stores %d bytes, expected far less than the amendment's %d", saleSize, amendmentSize)
	}
	sizeBefore, shop.WritesWholeAmendments = measureSize(), true
	if sellTickets(1, func() []string { return groups[:1] }); int(measureSize()-sizeBefore) < amendmentSize {
		t.Errorf("a sale for a server of 0.5.0 stores %d bytes, expected the whole amendment", measureSize()-sizeBefore)
	}
	shop.WritesWholeAmendments = false
	sellTickets(1, func() []string { return groups[:1] })
	if actual, expected := openDirectory(t, directory.Path).Catalog().Published(), shop.Directory().Catalog(); !reflect.DeepEqual(actual.ListSets(), expected.ListSets()) {
		t.Errorf("members get %s, expected the groups of %s", actual.Describe(), expected.Describe())
	}
}

func TestKnownIssueLostSummaryNeedsARecovery(t *testing.T) {
	t.Parallel()
	directory := operatortest.InitDirectory(t)
	shop := openTestShop(t, directory)
	for index := 0; !shop.Directory().OwnChain().NeedsSummary(); index++ {
		shop.sellTicket(fmt.Sprintf("m%d@example.org", index))
	}
	operatortest.RequireNoError(t, shop.AppendSummary(t.Context(), shop.key))
	paths, err := filepath.Glob(filepath.Join(directory.Path, operator.LogDirectoryName, "entries", "*", "*"))
	operatortest.RequireNoError(t, errors.Join(err, os.Remove(paths[len(paths)-1]), os.Remove(paths[len(paths)-2])))
	if _, err := shop.trySale("a@example.org"); !errors.Is(err, operator.ErrOutdated) {
		t.Errorf("actual error %v, expected %v", err, operator.ErrOutdated)
	}
	expectedCount := shop.Directory().Catalog().MemberCount + 1
	operatortest.RecoverWithLog(t, directory, shop.Directory())
	if shop.sellTicket("a@example.org"); shop.Directory().Catalog().MemberCount != expectedCount {
		t.Errorf("actual %s, expected %d members", shop.Directory().Catalog().Describe(), expectedCount)
	}
}
