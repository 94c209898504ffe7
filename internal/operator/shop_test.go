package operator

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

	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/platform/disk"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

// testShop is one process of the shop.
type testShop struct {
	*ShopLog
	t   testing.TB
	key *ShopKey
}

func openTestShop(t testing.TB, directory *Directory) testShop {
	t.Helper()
	key, err := LoadShopKey(directory.Path)
	if errors.Is(err, os.ErrNotExist) {
		key, err = directory.IssueShopKey()
	}
	requireNoError(t, err)
	opened, err := OpenForShop(directory.Path)
	requireNoError(t, err)
	return testShop{opened.NewShopLog(), t, key}
}

func newRequestKey(text string) (key state.RequestKey) {
	copy(key[:], text)
	return key
}

// trySale records a request whose key is the start of address.
func (s testShop) trySale(address string) (member identity.MemberID, err error) {
	_, err = s.Update(s.t.Context(), true, func(t *ShopTransaction) {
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
	requireNoError(s.t, err)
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

func (s testShop) runRandomRequest(t *ShopTransaction, random *rand.Rand) {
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
	directory, random := initDirectory(t), rand.New(rand.NewPCG(1, 0))
	for _, address := range []string{"m0@example.org", "m1@example.org"} {
		_, err := directory.RegisterLabels([]string{address})
		_, groupErr := directory.SetGroup("jury", Reference(address), true)
		_, priorityErr := directory.SetPriority(Reference(address), true)
		requireNoError(t, errors.Join(err, groupErr, priorityErr))
	}
	shops, operatorKey, savePath := []testShop{openTestShop(t, directory), openTestShop(t, directory)}, directory.Catalogs.OperatorKey(), t.TempDir()
	expected, lagging, server := directory.State(), &state.View{}, changelog.NewCopy(operatorKey)
	for index := range entryCount {
		shop := shops[index/150%2]
		var edited *catalog.Catalog
		view, err := shop.Update(t.Context(), true, func(transaction *ShopTransaction) {
			for range 1 + random.IntN(3) {
				shop.runRandomRequest(transaction, random)
			}
			edited = transaction.Catalog
		})
		requireNoError(t, err)
		records, err := view.Chain.ReadRecords(directory.keys, nil)
		requireNoError(t, err)
		expected, err = expected.ApplyRecords(operatorKey, records[len(records)-1:])
		requireNoError(t, errors.Join(err, shop.AppendSummary(t.Context(), shop.key)))
		if published := expected.Catalog.Published(); !catalog.DiffMembership(expected.Catalog, edited).IsEmpty() || !reflect.DeepEqual(published.ListSets(), edited.ListSets()) {
			t.Fatalf("entry %d gives %+v and %+v for members, expected %+v", index, expected.Catalog, published, edited)
		}
		if random.IntN(30) > 0 && index < entryCount-1 {
			continue
		}
		delta, err := shop.directory.Log.Highest().EncodeDelta(server.ListHeads())
		saved, restarted := server.ListBranches(), changelog.NewCopy(operatorKey)
		requireNoError(t, errors.Join(err, server.AcceptDelta(delta), changelog.SaveBranches(disk.OS{}, savePath, server.ListBranches(), saved), restarted.LoadBranches(disk.OS{}, savePath)))
		lagging, err = lagging.Advance(operatorKey, directory.keys, server.Highest())
		requireNoError(t, err)
		fresh, err := new(state.View).Advance(operatorKey, directory.keys, restarted.Highest())
		requireNoError(t, err)
		for name, actual := range map[string]*state.State{"writer": shop.directory.State(), "lagging reader": &lagging.State, "restarted server": &fresh.State} {
			if len(server.ListBranches()) != 1 || !reflect.DeepEqual(describeMembers(actual), describeMembers(expected)) {
				t.Fatalf("after entry %d, the %s has %v, expected %v", index, name, describeMembers(actual), describeMembers(expected))
			}
		}
	}
	moved := countingStorage{changelog.Directory{FS: disk.OS{}, Path: t.TempDir()}, new(atomic.Int64)}
	requireNoError(t, changelog.Transfer(t.Context(), directory.storage, moved, operatorKey))
	for _, storage := range []countingStorage{moved, {directory.storage, new(atomic.Int64)}} {
		opened, err := openWithStorage(directory.Path, storage)
		requireNoError(t, err)
		if !reflect.DeepEqual(describeMembers(opened.State()), describeMembers(expected)) || storage.readCount.Load() > entryCount/4 {
			t.Errorf("a command has %v after %d reads, expected %v after few", describeMembers(opened.State()), storage.readCount.Load(), describeMembers(expected))
		}
	}
}

func TestRecoveryKeepsTheSalesAndRequestsOfBothBranches(t *testing.T) {
	original := initDirectory(t)
	shop := openTestShop(t, original)
	shared := shop.sellTicket("a@example.org")
	backup := copyDirectory(t, original)
	lost := shop.sellTicket("b@example.org")
	restored := openTestShop(t, backup)
	if _, err := restored.trySale("c@example.org"); !errors.Is(err, ErrCopied) {
		t.Errorf("actual error %v in a restored backup, expected %v", err, ErrCopied)
	}
	requireNoError(t, backup.recoverAt(time.Now()))
	later := restored.sellTicket("c@example.org")
	original.RefreshCatalog()
	recoverWithLog(t, backup, original)
	for address, expected := range map[string]identity.MemberID{"a@example.org": shared, "b@example.org": lost, "c@example.org": later} {
		expectMembers(t, expected)(backup.Revoke(address))
		if actual := restored.sellTicket(address); actual != expected {
			t.Errorf("the repeated sale to %s gives member %d, expected %d", address, actual, expected)
		}
	}
	if backup.Catalog().MemberCount != 3 {
		t.Errorf("actual %s, expected 3 members", backup.Catalog().Describe())
	}
}

func TestRecoveryKeepsAShopKeyRevoked(t *testing.T) {
	original := initDirectory(t)
	first := openTestShop(t, original).key
	openTestShop(t, original).sellTicket("b@example.org") // The next sale needs no amendment, so only the log checks its key.
	backup := copyDirectory(t, original)
	requireNoError(t, original.RevokeShopKey(false))
	second, err := original.IssueShopKey()
	requireNoError(t, errors.Join(err, backup.recoverAt(time.Now().Add(time.Hour))))
	if recoverWithLog(t, backup, original); first.IsActive(backup.Catalog()) || !second.IsActive(backup.Catalog()) {
		t.Errorf("actual shop key %v, expected the second", backup.Catalog().ShopKey)
	}
	if _, err := openTestShop(t, backup).trySale("a@example.org"); !errors.Is(err, changelog.ErrInvalid) {
		t.Errorf("actual error %v of an entry of the first key, expected %v", err, changelog.ErrInvalid)
	}
}

func TestRunningShopRestoresTheEntriesThatItsStorageLoses(t *testing.T) {
	directory := initDirectory(t)
	shop := openTestShop(t, directory)
	first := shop.sellTicket("a@example.org")
	entries, err := filepath.Glob(directory.getPath(logDirectoryName, "entries", "*", "*"))
	requireNoError(t, errors.Join(err, os.Remove(entries[len(entries)-1])))
	shop.sellTicket("b@example.org")
	reopened, err := Open(directory.Path)
	requireNoError(t, err)
	expectMembers(t, first)(reopened.FindMembers(Reference("a@example.org")))
}

func TestCommandsAndTheShopShareTheLog(t *testing.T) {
	directory := initWithTwoMembers(t)
	shop := openTestShop(t, directory)
	published := directory.Catalog().Published()
	sold := shop.sellTicket("c@example.org")
	if directory.RefreshCatalog(); !directory.Catalog().Published().IsSame(published) || !directory.Catalog().HasMember(sold) || directory.Catalog().Sequence <= published.Sequence {
		t.Errorf("actual %s after a sale, expected member %d and no new catalog for members", directory.Catalog().Describe(), sold)
	}
	expectMembers(t, 3)(directory.RegisterLabels([]string{"d@example.org"}))
	invitations, err := directory.IssueInvitations([]identity.MemberID{sold})
	if requireNoError(t, err); invitations[0] != shop.key.Invite(sold, published.Coordinators).Encode() {
		t.Error("the commands print another invitation than the buyer has")
	}
	_, err = directory.ChangeAddress("c@example.org", "")
	requireNoError(t, err)
	if epoch := directory.Catalog().Entry.Position.Epoch; shop.sellTicket("d@example.org") != 3 || shop.sellTicket("e@example.org") != sold+1 || epoch != 1 {
		t.Errorf("actual labels %v in epoch %d, expected that the shop follows the commands in epoch 1", shop.directory.State().Labels, epoch)
	}
}

func TestAmendmentOfARevokedKeyRevokesNobody(t *testing.T) {
	directory := initWithTwoMembers(t)
	key := openTestShop(t, directory).key
	former := directory.Catalog()
	requireNoError(t, directory.RevokeShopKey(false))
	stamp := former.Entry
	stamp.Position.Index += 1000
	envelope, err := catalog.SignAmendment(key.PrivateKey(), former, *catalog.Membership{Revoked: catalog.MemberSet{1}}.ApplyTo(former), stamp)
	requireNoError(t, err)
	forged, err := former.Amend(envelope)
	requireNoError(t, err)
	if directory.Catalogs.Add(forged); directory.Catalogs.IsRevoked(1) || directory.CheckCurrent() != nil {
		t.Errorf("actual catalogs %v, expected only the operator's", directory.Catalogs.List())
	}
}

func TestFirstAmendmentAfterACommandReachesMembers(t *testing.T) {
	directory := initDirectory(t)
	members, err := directory.RegisterLabels([]string{"a@example.org", "b@example.org", "c@example.org"})
	requireNoError(t, err)
	shop := openTestShop(t, directory)
	for _, step := range []struct {
		juror string
		edit  func(*ShopTransaction) ([]identity.MemberID, error)
	}{
		{"a@example.org", func(t *ShopTransaction) ([]identity.MemberID, error) {
			return t.Revoke(roster.Person{Member: members[1]})
		}},
		{"c@example.org", func(t *ShopTransaction) ([]identity.MemberID, error) {
			return t.ChangeGroups(roster.Person{Member: members[2]}, nil, []string{"jury"})
		}},
	} {
		_, err := directory.SetGroup("jury", Reference(step.juror), true)
		requireNoError(t, err)
		view, err := shop.Update(t.Context(), true, func(transaction *ShopTransaction) {
			_, err := step.edit(transaction)
			requireNoError(t, err)
			transaction.Key = shop.key
		})
		requireNoError(t, err)
		received, err := catalog.Decode(directory.Catalogs.OperatorKey(), view.Catalog.Signed())
		requireNoError(t, err)
		if !received.IsRevoked(members[1]) || !slices.Equal(received.Groups["jury"], members[:1]) {
			t.Errorf("members get the revocations %v and the jury %v, expected %v and %v", received.Revoked, received.Groups["jury"], members[1:2], members[:1])
		}
	}
}
