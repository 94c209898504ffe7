package operator_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/recovery"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
)

const (
	joinSeedCount  = 16
	joinStepCount  = 50
	refundWayCount = 3
)

// joinHistory changes the members in three branches, which join each other's earlier and current entries, and compares every result with a rosterModel.
type joinHistory struct {
	t            *testing.T
	random       *rand.Rand
	commandCount int
	chains       []*changelog.Chain
	models       map[changelog.ID]*rosterModel // by the head of a chain
}

func TestThreeBranchesJoinExactlyInEveryOrder(t *testing.T) {
	t.Parallel()
	seedCount, _ := strconv.ParseUint(os.Getenv("POLLEN_OPERATOR_HISTORIES"), 10, 64) // It is optional.
	for seed := range cmp.Or(seedCount, joinSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := &joinHistory{t: t, random: rand.New(rand.NewPCG(seed, 0)), models: map[changelog.ID]*rosterModel{}}
			branches := h.startBranches()
			for range joinStepCount {
				index := h.random.IntN(len(branches))
				if t.Log("branch", index); h.random.IntN(4) > 0 {
					h.runCommand(branches[index], h.random.IntN(12))
				} else {
					h.join(branches[index], h.drawChain(), h.drawChain())
				}
			}
			for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
				t.Log("order", order)
				joined := operatortest.CopyDirectory(t, branches[order[0]])
				h.join(joined, branches[order[1]].Log.Highest())
				h.join(joined, branches[order[2]].Log.Highest())
			}
		})
	}
}

func TestRefundOfARevokedAddressCoversASaleThatIsStillMissing(t *testing.T) {
	for way := range refundWayCount {
		h, original := &joinHistory{t: t}, operatortest.InitWithTwoMembers(t)
		_, err := original.IssueShopKey()
		operatortest.RequireNoError(t, err)
		operatortest.ExpectMembers(t, 1)(roster.Revoke(original, "a@example.org"))
		recovered := operatortest.RecoverCopy(t, original, 0)
		sold, err := operatortest.ReplaceMembers(original, roster.Reference("a@example.org"), true)
		operatortest.RequireNoError(t, err)
		h.refund(recovered, "a@example.org", way)
		if notes := operatortest.RecoverWithLog(t, recovered, original); !recovered.Catalog().IsRevoked(sold[0]) || len(notes) != 1 {
			t.Errorf("way %d: actual revoked members %v and notes %q, expected also %d, and one note", way, recovered.Catalog().Revoked, notes, sold[0])
		}
	}
}

func (h *joinHistory) startBranches() (branches []*operator.Directory) {
	original := operatortest.InitDirectory(h.t)
	_, err := original.IssueShopKey()
	operatortest.RequireNoError(h.t, err)
	model := newRosterModel()
	model.groups[catalog.PrioritySet] = memberSet{}
	h.recordEntry(original, model)
	for _, kind := range []int{0, 0, 1, 1} {
		h.runCommand(original, kind)
	}
	for range 3 {
		branches = append(branches, operatortest.CopyDirectory(h.t, original))
		h.join(branches[len(branches)-1])
	}
	return branches
}

// drawChain prefers a recent one.
func (h *joinHistory) drawChain() *changelog.Chain {
	return h.chains[max(h.random.IntN(len(h.chains)), h.random.IntN(len(h.chains)))]
}

func (h *joinHistory) join(directory *operator.Directory, chains ...*changelog.Chain) {
	for _, chain := range chains {
		directory.Log.Add(chain)
	}
	operatortest.RequireNoError(h.t, directory.ApplyLog())
	heads := directory.Log.ListHeads()
	notes, err := recovery.Run(directory, time.Now().Add(time.Duration(h.random.IntN(1000))*time.Minute))
	operatortest.RequireNoError(h.t, err)
	h.t.Log("join", heads, notes)
	expected := h.models[heads[0].ID]
	for _, head := range heads[1:] {
		winner, lost := expected, h.models[head.ID]
		expected = winner.join(lost)
		h.checkNotes(strings.Join(notes, "\n"), winner, lost, expected)
	}
	h.recordEntry(directory, expected)
}

// checkNotes requires a note for each addition of lost that joined lacks, and for an invitation that only the join has revoked.
func (h *joinHistory) checkNotes(notes string, winner, lost, joined *rosterModel) {
	for member := range joined.members {
		isValidIn := func(branch *rosterModel) bool {
			_, exists := branch.members[member]
			return !exists || branch.isValid(member)
		}
		if !joined.isValid(member) && isValidIn(winner) && isValidIn(lost) && !strings.Contains(notes, "are revoked") {
			h.t.Fatalf("no note mentions the revocation of member %d", member)
		}
		_, isShared := winner.members[member]
		for name := range lost.groups {
			isNoted := strings.Contains(notes, strconv.Quote(name)) || name == catalog.PrioritySet && strings.Contains(notes, "had priority")
			if !isShared && joined.isValid(member) && lost.groups[name][member] && !joined.groups[name][member] && !isNoted {
				h.t.Fatalf("no note mentions that group %q lacks member %d", name, member)
			}
		}
	}
}

// recordEntry compares directory, as a new process reads it, with expected.
func (h *joinHistory) recordEntry(directory *operator.Directory, expected *rosterModel) {
	reopened, err := operator.Open(directory.Path)
	operatortest.RequireNoError(h.t, err)
	chain, actual := reopened.Log.Highest(), reopened.State()
	epochMarker, rangeMarker := reopened.GetEpochMarker(chain), reopened.GetRangeMarker(actual)
	h.t.Cleanup(func() { epochMarker.Claim(); rangeMarker.Claim() })
	if _, isRecorded := h.models[chain.Head().ID]; !isRecorded { // A command without an effect has no entry.
		h.chains, h.models[chain.Head().ID] = append(h.chains, chain), expected
	}
	h.t.Log("head", chain.Head().Stamp())
	requireMembers := func(description string, actualMembers, expectedMembers []identity.MemberID) {
		if valid := slices.DeleteFunc(slices.Sorted(slices.Values(actualMembers)), actual.Catalog.IsRevoked); !slices.Equal(valid, expectedMembers) {
			h.t.Fatalf("%s: actual %v, expected %v", description, valid, expectedMembers)
		}
	}
	requireMembers("valid members", slices.Collect(actual.Catalog.Members()), expected.listValid(func(identity.MemberID) bool { return true }))
	for name := range expected.groups {
		requireMembers(name, actual.Catalog.ListSets()[name], expected.listGroup(name))
	}
	for member, issued := range expected.members {
		if label, _ := actual.FindLabel(member); roster.NormalizeAddress(label.Text) != expected.addresses[issued.person].text {
			h.t.Fatalf("member %d: actual label %q, expected the address %q", member, label.Text, expected.addresses[issued.person].text)
		}
	}
}

// runCommand runs one of 12 kinds of command, for a random person. It does nothing if that would be refused.
func (h *joinHistory) runCommand(directory *operator.Directory, kind int) {
	model := h.models[directory.Log.Highest().Head().ID].clone()
	h.commandCount++
	command := addressCommand{index: h.commandCount, person: h.commandCount}
	if kind > 0 {
		persons := slices.Sorted(maps.Keys(model.addresses))
		command.person = persons[min(h.random.IntN(len(persons)), h.random.IntN(len(persons)))]
	}
	model.known[command.index] = true
	address, valid := model.addresses[command.person].text, model.listValidOfPerson(command.person)
	group, newAddress := []string{"jury", "jury", "press", catalog.PrioritySet}[h.random.IntN(4)], fmt.Sprintf("a%d@example.org", command.index)
	h.t.Logf("command %d of kind %d for %q, members %v, group %s", command.index, kind, address, valid, group)
	var added []identity.MemberID
	var err error
	switch {
	case kind == 0:
		added, err = operatortest.RegisterLabels(directory, []string{newAddress})
		model.addresses[command.person] = modelAddress{newAddress, command.index}
	case kind == 1 || kind == 2 || kind == 3 && model.groups[group] != nil:
		command.group = group
		err = h.setGroup(directory, group, address, kind != 3, len(valid) > 0 && model.groups[group] != nil && h.random.IntN(2) == 0)
		model.setGroup(command, kind != 3)
	case kind == 4:
		h.refund(directory, address, h.random.IntN(refundWayCount))
		model.revocations[command] = true
	case kind == 5:
		_, err = operatortest.ChangeAddress(directory, roster.Reference(address), newAddress)
		model.addresses[command.person] = modelAddress{newAddress, command.index}
	case len(valid) == 0 && h.random.IntN(2) == 0:
		err = h.runShopRequest(directory, func(t *operator.ShopTransaction) error {
			member, _, err := t.Invite(address, nil, true)
			added = []identity.MemberID{member}
			return err
		})
		model.replacements[command] = true
	case kind == 6 || len(valid) == 0:
		added, err = operatortest.ReplaceMembers(directory, roster.Reference(address), true)
		model.replacements[command] = true
	case kind == 7:
		_, err = roster.Revoke(directory, fmt.Sprint("#", valid[0]))
		model.revoked[valid[0]] = true
	case kind <= 9:
		added, err = operatortest.ReplaceMembers(directory, roster.Reference(fmt.Sprint("#", valid[0])), false)
	default:
		added, err = operatortest.AddDevices(directory, roster.Reference(fmt.Sprint("#", valid[0])))
	}
	operatortest.RequireNoError(h.t, err)
	for _, member := range added {
		link, _ := directory.State().FindLink(member)
		h.t.Log("issued", link)
		model.addMember(member, modelMember{person: command.person, predecessor: link.Predecessor, isReplacement: link.IsReplacement, isReadmission: kind > 0 && len(valid) == 0})
	}
	h.recordEntry(directory, model)
}

// refund revokes address by the command, a ticket export or the shop.
func (h *joinHistory) refund(directory *operator.Directory, address string, way int) {
	var err error
	switch way {
	case 0:
		_, err = roster.Revoke(directory, address)
	case 1:
		var list *roster.MemberList
		status := roster.StatusColumn{Title: "Status", Valid: []string{"paid"}, Refunded: []string{"refunded"}, AreRefundsConfirmed: true}
		if list, err = roster.ReadMemberList("export.csv", strings.NewReader("Email,Status\n"+address+",refunded\n"), "", status); err == nil {
			_, _, err = roster.RegisterList(directory, list, false)
		}
	default:
		err = h.runShopRequest(directory, func(t *operator.ShopTransaction) error {
			_, err := t.Revoke(roster.Person{Address: address})
			return err
		})
	}
	operatortest.RequireNoError(h.t, err)
}

func (h *joinHistory) setGroup(directory *operator.Directory, name, address string, isIncluded, usesShop bool) (err error) {
	switch {
	case name == catalog.PrioritySet:
		_, err = roster.SetPriority(directory, roster.Reference(address), isIncluded)
	case usesShop:
		changed := map[bool][]string{isIncluded: {name}}
		err = h.runShopRequest(directory, func(t *operator.ShopTransaction) error {
			_, err := t.ChangeGroups(roster.Person{Address: address}, changed[true], changed[false])
			return err
		})
	default:
		_, err = roster.SetGroup(directory, name, roster.Reference(address), isIncluded)
	}
	return err
}

// runShopRequest appends apply as a new process of the shop.
func (h *joinHistory) runShopRequest(directory *operator.Directory, apply func(*operator.ShopTransaction) error) (refusal error) {
	authority, err := directory.LoadAuthority()
	operatortest.RequireNoError(h.t, err)
	_, err = directory.NewShopLog().Update(h.t.Context(), true, func(t *operator.ShopTransaction) {
		refusal = apply(t)
		t.Key = operator.NewShopKey(authority.NewIssuer(t.Catalog.ShopKey.Nonce), directory.LogKeys().PersonalKey())
		t.AddRequest(state.Request{Key: newRequestKey(fmt.Sprint(h.commandCount))})
	})
	return cmp.Or(err, refusal)
}

func TestKnownIssueExportMissesTheRefundOfASaleThatNoJoinedBranchHas(t *testing.T) {
	original := operatortest.InitWithTwoMembers(t)
	recovered := operatortest.RecoverCopy(t, original, 0)
	sold, err := operatortest.RegisterLabels(original, []string{"c@example.org"})
	operatortest.RequireNoError(t, err)
	const byExport = 1
	(&joinHistory{t: t}).refund(recovered, "c@example.org", byExport)
	if operatortest.RecoverWithLog(t, recovered, original); recovered.Catalog().IsRevoked(sold[0]) {
		t.Error("the join has revoked the refunded member, so the issue is fixed")
	}
}
