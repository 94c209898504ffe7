package operator_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"pollen/internal/operator"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

func TestOperatorHistoriesWithAShopLoseNothing(t *testing.T) { runOperatorHistories(t, false, true) }

// drawShopCommand returns a request to a new process of the shop, or a change of its key.
func (h *operatorHistory) drawShopCommand() historyCommand {
	return func(directory *operator.Directory) (directives []directive, err error) {
		active := directory.State().Catalog.ShopKey
		if active == (catalog.ShopKey{}) {
			_, err = directory.IssueShopKey()
			return nil, err
		}
		if h.random.IntN(20) == 0 {
			return []directive{{description: "revoke the shop key", check: func(current *state.State) bool {
				return current.Catalog.ShopKey != active && slices.Contains(current.Catalog.FormerShopKeys, active.PublicKey)
			}}}, directory.RevokeShopKey(false)
		}
		authority, err := directory.LoadAuthority()
		operatortest.RequireNoError(h.t, err)
		log, key := directory.NewShopLog(), operator.NewShopKey(authority.NewIssuer(active.Nonce), directory.LogKeys().PersonalKey())
		request, refusal := state.Request{Key: newRequestKey(fmt.Sprint(h.random.Uint64()))}, error(nil)
		_, err = log.Update(h.t.Context(), true, func(t *operator.ShopTransaction) {
			if directives, refusal = h.runShopRequest(directory, t); refusal == nil {
				t.Key = key
				t.AddRequest(request)
			}
		})
		if err = cmp.Or(err, refusal); err == nil && h.random.IntN(10) == 0 {
			h.appendSummarizedRequests(log, key)
		}
		return append(directives, directive{description: "record the request", check: func(current *state.State) bool {
			return slices.ContainsFunc(slices.Collect(current.Requests.ListFrom(0)), func(stored state.Request) bool { return stored.Key == request.Key })
		}}), err
	}
}

func (h *operatorHistory) runShopRequest(directory *operator.Directory, t *operator.ShopTransaction) (directives []directive, err error) {
	person, address := h.drawPerson(directory)
	var added []identity.MemberID
	switch named, group := (roster.Person{Address: address}), []string{drawElement(h, "jury", "press")}; h.random.IntN(7) {
	case 0:
		added, err = t.AddDevice(named)
		return h.listSuccessorDirectives(person, added, nil), err
	case 1:
		added, err = t.Replace(named)
		return h.listSuccessorDirectives(person, added, h.listMembers(t.Base, person)), err
	case 2:
		_, err = t.Revoke(named)
		return []directive{{description: "revoke " + address, person: person, revokesPerson: true}}, err
	case 3:
		_, err = t.ChangeGroups(named, group, nil)
		return []directive{h.newGroupDirective(person, group[0], true)}, err
	case 4:
		_, err = t.ChangeGroups(named, nil, group)
		return []directive{h.newGroupDirective(person, group[0], false)}, err
	}
	person = fmt.Sprintf("p%d@example.org", len(h.addresses))
	h.addresses[person] = []string{person}
	member, _, err := t.Invite(person, nil, false)
	return []directive{h.newInvitation(member, person)}, err
}

// appendSummarizedRequests appends requests without an effect, until a summary has replaced the last entries.
func (h *operatorHistory) appendSummarizedRequests(log *operator.ShopLog, key *operator.ShopKey) {
	for !log.Directory().Log.Highest().NeedsSummary() {
		_, err := log.Update(h.t.Context(), true, func(t *operator.ShopTransaction) {
			t.Key = key
			t.AddRequest(state.Request{Key: newRequestKey(fmt.Sprint(h.random.Uint64()))})
		})
		operatortest.RequireNoError(h.t, err)
	}
	operatortest.RequireNoError(h.t, log.AppendSummary(h.t.Context(), key))
}
