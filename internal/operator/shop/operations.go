package shop

import (
	"maps"
	"net/http"
	"slices"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/protocol/identity"
)

// operation is one operation of openapi.yaml.
type operation struct {
	method, path string
	fields       []string
	// apply is nil for the lookup.
	apply func(*operator.ShopTransaction, request) (members []identity.MemberID, isNew bool, err error)
	// formatBody returns the answer. invite gives the invitation of a member.
	formatBody func(result outcome, invite func(identity.MemberID) string) any
}

func (o *operation) isWrite() bool { return o.apply != nil }

func listOperations() []*operation {
	withMembers := func(apply func(*operator.ShopTransaction, roster.Person) ([]identity.MemberID, error), isNew bool) func(*operator.ShopTransaction, request) ([]identity.MemberID, bool, error) {
		return func(t *operator.ShopTransaction, r request) ([]identity.MemberID, bool, error) {
			members, err := apply(t, r.getPerson())
			return members, isNew, err
		}
	}
	person := []string{fieldEmail, fieldMember}
	return []*operation{
		{http.MethodPost, "/v1/invitations", []string{fieldEmail, fieldName, fieldColumns, fieldGroups, fieldReadmit}, inviteMember, formatInvitation},
		{http.MethodGet, "/v1/members", person, nil, formatFound},
		{http.MethodPost, "/v1/replacements", person, withMembers((*operator.ShopTransaction).Replace, true), formatInvitations},
		{http.MethodPost, "/v1/devices", person, withMembers((*operator.ShopTransaction).AddDevice, true), formatInvitation},
		{http.MethodPost, "/v1/revocations", person, withMembers((*operator.ShopTransaction).Revoke, false), formatNumbers},
		{http.MethodPost, "/v1/group-changes", []string{fieldEmail, fieldMember, fieldAdd, fieldRemove}, changeGroups, formatNumbers},
	}
}

func inviteMember(t *operator.ShopTransaction, r request) ([]identity.MemberID, bool, error) {
	member, isNew, err := t.Invite(r.Email, r.encodeColumns(), r.Readmit)
	if err == nil && len(r.Groups) > 0 {
		_, err = t.ChangeGroups(r.getPerson(), r.Groups, nil)
	}
	return []identity.MemberID{member}, isNew, err
}

func changeGroups(t *operator.ShopTransaction, r request) ([]identity.MemberID, bool, error) {
	members, err := t.ChangeGroups(r.getPerson(), r.Add, r.Remove)
	return members, false, err
}

type invitationBody struct {
	Member     identity.MemberID `json:"member"`
	Invitation string            `json:"invitation"`
	IsNew      bool              `json:"is_new"`
}

type memberBody struct {
	Member     identity.MemberID `json:"member"`
	Email      string            `json:"email,omitempty"`
	IsRevoked  bool              `json:"is_revoked"`
	ReplacedBy identity.MemberID `json:"replaced_by,omitempty"`
	Invitation string            `json:"invitation,omitempty"`
	Groups     []string          `json:"groups"`
	Columns    map[string]string `json:"columns"`
}

// findMembers leaves out the invitations, whose signing would delay the batch.
func findMembers(t *operator.ShopTransaction, r request) (found []memberBody, err error) {
	members, err := t.ListMembers(r.getPerson())
	var replacements map[identity.MemberID]identity.MemberID
	if slices.ContainsFunc(members, t.Catalog.IsRevoked) {
		replacements = t.ListReplacements()
	}
	for _, member := range members {
		label, _ := t.FindLabel(member)
		body := memberBody{
			Member: member, Email: roster.ExtractLabelAddress(label.Text), IsRevoked: t.Catalog.IsRevoked(member), ReplacedBy: replacements[member],
			Groups: []string{}, Columns: maps.Collect(label.Columns.All()),
		}
		for _, name := range slices.Sorted(maps.Keys(t.Catalog.Groups)) {
			if !body.IsRevoked && t.Catalog.Groups[name].Contains(member) {
				body.Groups = append(body.Groups, name)
			}
		}
		found = append(found, body)
	}
	return found, err
}

func formatFound(result outcome, invite func(identity.MemberID) string) any {
	for index, body := range result.found {
		if !body.IsRevoked {
			result.found[index].Invitation = invite(body.Member)
		}
	}
	return map[string]any{"members": result.found}
}

func listInvitations(result outcome, invite func(identity.MemberID) string) (bodies []invitationBody) {
	for _, member := range result.result.Members {
		bodies = append(bodies, invitationBody{member, invite(member), result.result.IsNew})
	}
	return bodies
}

func formatInvitation(result outcome, invite func(identity.MemberID) string) any {
	return listInvitations(result, invite)[0]
}

func formatInvitations(result outcome, invite func(identity.MemberID) string) any {
	return map[string]any{"invitations": listInvitations(result, invite)}
}

func formatNumbers(result outcome, _ func(identity.MemberID) string) any {
	return map[string]any{"members": append([]identity.MemberID{}, result.result.Members...)}
}
