package operator_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// testShop is one process of the shop.
type testShop struct {
	*operator.ShopLog
	t   testing.TB
	key *operator.ShopKey
}

func openTestShop(t testing.TB, directory *operator.Directory) testShop {
	t.Helper()
	key, err := operator.LoadShopKey(directory.Path)
	if errors.Is(err, os.ErrNotExist) {
		key, err = directory.IssueShopKey()
	}
	operatortest.RequireNoError(t, err)
	opened, err := operator.OpenForShop(directory.Path)
	operatortest.RequireNoError(t, err)
	return testShop{opened.NewShopLog(), t, key}
}

func newRequestKey(text string) (key state.RequestKey) {
	copy(key[:], text)
	return key
}

// trySale records a request whose key is the start of address.
func (s testShop) trySale(address string) (member identity.MemberID, err error) {
	_, err = s.Update(s.t.Context(), true, func(t *operator.ShopTransaction) {
		if earlier, exists := t.FindRequest(newRequestKey(address)); exists {
			member = earlier.Members[0]
			return
		}
		member, _, _ = t.Invite(address, nil, false)
		t.Key = s.key
		t.AddRequest(state.Request{Key: newRequestKey(address), Members: []identity.MemberID{member}})
	})
	return member, err
}

func (s testShop) sellTicket(address string) identity.MemberID {
	s.t.Helper()
	member, err := s.trySale(address)
	operatortest.RequireNoError(s.t, err)
	return member
}

// describeMembers returns all that the shop can change.
func describeMembers(current *state.State) []any {
	sets := current.Catalog.ListSets()
	published := current.Catalog.Published()
	return []any{
		current.Catalog.ListMemberRanges(), current.Catalog.Revoked, sets, current.Labels, current.Links, maps.Collect(maps.All(current.Exclusions)),
		slices.Collect(current.Requests.ListFrom(0)), published.Signed(), published.Revoked, published.ListSets(),
	}
}

func (s testShop) runRandomRequest(t *operator.ShopTransaction, random *rand.Rand) {
	person := roster.Person{Address: fmt.Sprintf("m%d@example.org", random.IntN(40))}
	if members, err := t.ListMembers(person); err == nil && random.IntN(4) == 0 {
		person = roster.Person{Member: members[random.IntN(len(members))]}
	}
	var members []identity.MemberID
	switch draw := random.IntN(10); {
	case draw < 3 && person.Address != "":
		member, _, _ := t.Invite(person.Address, state.Columns(nil).Set("order", fmt.Sprint(random.Uint32())), true)
		members = append(members, member)
	case draw < 5:
		members, _ = t.Replace(person)
	case draw < 6:
		members, _ = t.AddDevice(person)
	case draw < 7:
		members, _ = t.Revoke(person)
	case draw < 9:
		members, _ = t.ChangeGroups(person, []string{"jury"}, nil)
	default:
		members, _ = t.ChangeGroups(person, nil, []string{"jury"})
	}
	t.Key = s.key
	t.AddRequest(state.Request{Key: newRequestKey(fmt.Sprint(random.Uint64())), Members: members})
}

// countingStorage counts the reads of a storage.
type countingStorage struct {
	changelog.Storage
	readCount *atomic.Int64
}

func (s countingStorage) Read(ctx context.Context, name string, sizeLimit int64) ([]byte, error) {
	s.readCount.Add(1)
	return s.Storage.Read(ctx, name, sizeLimit)
}

// Every reader must derive the state of one that has seen each change and no summary.
func TestSummariesChangeNoReadersState(t *testing.T) {
	t.Parallel()
	const entryCount = 500
	directory, random := operatortest.InitDirectory(t), rand.New(rand.NewPCG(1, 0))
	for _, address := range []string{"m0@example.org", "m1@example.org"} {
		_, err := operatortest.RegisterLabels(directory, []string{address})
		_, groupErr := roster.SetGroup(directory, "jury", roster.Reference(address), true)
		_, priorityErr := roster.SetPriority(directory, roster.Reference(address), true)
		operatortest.RequireNoError(t, errors.Join(err, groupErr, priorityErr))
	}
	shops, operatorKey, savePath := []testShop{openTestShop(t, directory), openTestShop(t, directory)}, directory.Catalogs.OperatorKey(), t.TempDir()
	expected, lagging, server := directory.State(), &state.View{}, changelog.NewCopy(operatorKey)
	for index := range entryCount {
		shop := shops[index/150%2]
		var edited *catalog.Catalog
		view, err := shop.Update(t.Context(), true, func(transaction *operator.ShopTransaction) {
			for range 1 + random.IntN(3) {
				shop.runRandomRequest(transaction, random)
			}
			edited = transaction.Catalog
		})
		operatortest.RequireNoError(t, err)
		records, err := view.Chain.ReadRecords(directory.LogKeys(), nil)
		operatortest.RequireNoError(t, err)
		expected, err = expected.ApplyRecords(operatorKey, records[len(records)-1:])
		operatortest.RequireNoError(t, errors.Join(err, shop.AppendSummary(t.Context(), shop.key)))
		if published := expected.Catalog.Published(); !catalog.DiffMembership(expected.Catalog, edited).IsEmpty() || !reflect.DeepEqual(published.ListSets(), edited.ListSets()) {
			t.Fatalf("entry %d gives %+v and %+v for members, expected %+v", index, expected.Catalog, published, edited)
		}
		if random.IntN(30) > 0 && index < entryCount-1 {
			continue
		}
		delta, err := shop.Directory().Log.Highest().EncodeDelta(server.ListHeads())
		saved, restarted := server.ListBranches(), changelog.NewCopy(operatorKey)
		operatortest.RequireNoError(t, errors.Join(err, server.AcceptDelta(delta), changelog.SaveBranches(disk.OS{}, savePath, server.ListBranches(), saved), restarted.LoadBranches(disk.OS{}, savePath)))
		lagging, err = lagging.Advance(operatorKey, directory.LogKeys(), server.Highest())
		operatortest.RequireNoError(t, err)
		fresh, err := new(state.View).Advance(operatorKey, directory.LogKeys(), restarted.Highest())
		operatortest.RequireNoError(t, err)
		for name, actual := range map[string]*state.State{"writer": shop.Directory().State(), "lagging reader": &lagging.State, "restarted server": &fresh.State} {
			if len(server.ListBranches()) != 1 || !reflect.DeepEqual(describeMembers(actual), describeMembers(expected)) {
				t.Fatalf("after entry %d, the %s has %v, expected %v", index, name, describeMembers(actual), describeMembers(expected))
			}
		}
	}
	moved := countingStorage{changelog.Directory{FS: disk.OS{}, Path: t.TempDir()}, new(atomic.Int64)}
	operatortest.RequireNoError(t, changelog.Transfer(t.Context(), directory.Storage(), moved, operatorKey))
	for _, storage := range []countingStorage{moved, {directory.Storage(), new(atomic.Int64)}} {
		opened, err := operator.OpenWithStorage(directory.Path, storage)
		operatortest.RequireNoError(t, err)
		if !reflect.DeepEqual(describeMembers(opened.State()), describeMembers(expected)) || storage.readCount.Load() > entryCount/4 {
			t.Errorf("a command has %v after %d reads, expected %v after few", describeMembers(opened.State()), storage.readCount.Load(), describeMembers(expected))
		}
	}
}

func TestRecoveryKeepsTheSalesAndRequestsOfBothBranches(t *testing.T) {
	original := operatortest.InitDirectory(t)
	shop := openTestShop(t, original)
	shared := shop.sellTicket("a@example.org")
	backup := operatortest.CopyDirectory(t, original)
	lost := shop.sellTicket("b@example.org")
	restored := openTestShop(t, backup)
	if _, err := restored.trySale("c@example.org"); !errors.Is(err, operator.ErrCopied) {
		t.Errorf("actual error %v in a restored backup, expected %v", err, operator.ErrCopied)
	}
	operatortest.RequireNoError(t, operatortest.RecoverAt(backup, time.Now()))
	later := restored.sellTicket("c@example.org")
	original.RefreshCatalog()
	operatortest.RecoverWithLog(t, backup, original)
	for address, expected := range map[string]identity.MemberID{"a@example.org": shared, "b@example.org": lost, "c@example.org": later} {
		operatortest.ExpectMembers(t, expected)(roster.Revoke(backup, address))
		if actual := restored.sellTicket(address); actual != expected {
			t.Errorf("the repeated sale to %s gives member %d, expected %d", address, actual, expected)
		}
	}
	if backup.Catalog().MemberCount != 3 {
		t.Errorf("actual %s, expected 3 members", backup.Catalog().Describe())
	}
}

func TestRecoveryKeepsAShopKeyRevoked(t *testing.T) {
	original := operatortest.InitDirectory(t)
	first := openTestShop(t, original).key
	openTestShop(t, original).sellTicket("b@example.org") // The next sale needs no amendment, so only the log checks its key.
	backup := operatortest.CopyDirectory(t, original)
	operatortest.RequireNoError(t, original.RevokeShopKey(false))
	second, err := original.IssueShopKey()
	operatortest.RequireNoError(t, errors.Join(err, operatortest.RecoverAt(backup, time.Now().Add(time.Hour))))
	if operatortest.RecoverWithLog(t, backup, original); first.IsActive(backup.Catalog()) || !second.IsActive(backup.Catalog()) {
		t.Errorf("actual shop key %v, expected the second", backup.Catalog().ShopKey)
	}
	if _, err := openTestShop(t, backup).trySale("a@example.org"); !errors.Is(err, changelog.ErrInvalid) {
		t.Errorf("actual error %v of an entry of the first key, expected %v", err, changelog.ErrInvalid)
	}
}

func TestRunningShopRestoresTheEntriesThatItsStorageLoses(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	shop := openTestShop(t, directory)
	first := shop.sellTicket("a@example.org")
	entries, err := filepath.Glob(filepath.Join(directory.Path, operator.LogDirectoryName, "entries", "*", "*"))
	operatortest.RequireNoError(t, errors.Join(err, os.Remove(entries[len(entries)-1])))
	shop.sellTicket("b@example.org")
	reopened, err := operator.Open(directory.Path)
	operatortest.RequireNoError(t, err)
	operatortest.ExpectMembers(t, first)(roster.FindMembers(reopened, roster.Reference("a@example.org")))
}

func TestCommandsAndTheShopShareTheLog(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	shop := openTestShop(t, directory)
	published := directory.Catalog().Published()
	sold := shop.sellTicket("c@example.org")
	if directory.RefreshCatalog(); !directory.Catalog().Published().IsSame(published) || !directory.Catalog().HasMember(sold) || directory.Catalog().Sequence <= published.Sequence {
		t.Errorf("actual %s after a sale, expected member %d and no new catalog for members", directory.Catalog().Describe(), sold)
	}
	operatortest.ExpectMembers(t, 3)(operatortest.RegisterLabels(directory, []string{"d@example.org"}))
	invitations, err := roster.IssueInvitations(directory, []identity.MemberID{sold})
	if operatortest.RequireNoError(t, err); invitations[0] != shop.key.Invite(sold, published.Coordinators).Encode() {
		t.Error("the commands print another invitation than the buyer has")
	}
	_, err = operatortest.ChangeAddress(directory, "c@example.org", "")
	operatortest.RequireNoError(t, err)
	if epoch := directory.Catalog().Entry.Position.Epoch; shop.sellTicket("d@example.org") != 3 || shop.sellTicket("e@example.org") != sold+1 || epoch != 1 {
		t.Errorf("actual labels %v in epoch %d, expected that the shop follows the commands in epoch 1", shop.Directory().State().Labels, epoch)
	}
}

func TestAmendmentOfARevokedKeyRevokesNobody(t *testing.T) {
	directory := operatortest.InitWithTwoMembers(t)
	key := openTestShop(t, directory).key
	former := directory.Catalog()
	operatortest.RequireNoError(t, directory.RevokeShopKey(false))
	stamp := former.Entry
	stamp.Position.Index += 1000
	envelope, err := catalog.SignAmendment(key.PrivateKey(), former, *catalog.Membership{Revoked: catalog.MemberSet{1}}.ApplyTo(former), stamp)
	operatortest.RequireNoError(t, err)
	forged, err := former.Amend(envelope)
	operatortest.RequireNoError(t, err)
	if directory.Catalogs.Add(forged); directory.Catalogs.IsRevoked(1) || directory.CheckCurrent() != nil {
		t.Errorf("actual catalogs %v, expected only the operator's", directory.Catalogs.List())
	}
}

func TestFirstAmendmentAfterACommandReachesMembers(t *testing.T) {
	directory := operatortest.InitDirectory(t)
	members, err := operatortest.RegisterLabels(directory, []string{"a@example.org", "b@example.org", "c@example.org"})
	operatortest.RequireNoError(t, err)
	shop := openTestShop(t, directory)
	for _, step := range []struct {
		juror string
		edit  func(*operator.ShopTransaction) ([]identity.MemberID, error)
	}{
		{"a@example.org", func(t *operator.ShopTransaction) ([]identity.MemberID, error) {
			return t.Revoke(roster.Person{Member: members[1]})
		}},
		{"c@example.org", func(t *operator.ShopTransaction) ([]identity.MemberID, error) {
			return t.ChangeGroups(roster.Person{Member: members[2]}, nil, []string{"jury"})
		}},
	} {
		_, err := roster.SetGroup(directory, "jury", roster.Reference(step.juror), true)
		operatortest.RequireNoError(t, err)
		view, err := shop.Update(t.Context(), true, func(transaction *operator.ShopTransaction) {
			_, err := step.edit(transaction)
			operatortest.RequireNoError(t, err)
			transaction.Key = shop.key
		})
		operatortest.RequireNoError(t, err)
		received, err := catalog.Decode(directory.Catalogs.OperatorKey(), view.Catalog.Signed())
		operatortest.RequireNoError(t, err)
		if !received.IsRevoked(members[1]) || !slices.Equal(received.Groups["jury"], members[:1]) {
			t.Errorf("members get the revocations %v and the jury %v, expected %v and %v", received.Revoked, received.Groups["jury"], members[1:2], members[:1])
		}
	}
}
