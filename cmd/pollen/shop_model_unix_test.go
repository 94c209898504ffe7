//go:build unix

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"pollen/internal/platform/disk"
	"pollen/internal/platform/wait/waittest"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
)

// shopCall is a request or a command for one address. Its kind is the path of an operation, a variant of one, or a command.
type shopCall struct{ kind, address string }

// shopResult has the valid members that a call has returned, in ascending order, or the code of a refusal.
type shopResult struct {
	code          string
	members       []identity.MemberID
	isNew, isJury bool
}

const (
	// codeUnknown is that of a command that may be in force, or of one whose members are not compared.
	codeUnknown = "unknown"
	// unknownMember was issued by such a command. The first result that shows its number fixes that.
	unknownMember = identity.MemberID(math.MaxUint32)
)

// addressState is the state of one address in shopModel.
type addressState struct {
	valid           []identity.MemberID
	isKnown, isJury bool
}

// stepAddress is the sequential specification. Numbers are arbitrary, so a new one is taken from the result; checkHistory checks that it is new.
func stepAddress(s addressState, call shopCall, result shopResult) (bool, addressState) {
	for _, member := range result.members {
		if !result.isNew && slices.Contains(s.valid, unknownMember) && !slices.Contains(s.valid, member) {
			s.valid = catalog.UniteMembers(s.valid[:len(s.valid)-1], []identity.MemberID{member})
		}
	}
	isInvitation := slices.Contains([]string{"invitations", "readmit", "pollen invite"}, call.kind)
	switch {
	case isInvitation && !s.isKnown && result.code == codeUnknown:
		return true, addressState{valid: []identity.MemberID{unknownMember}, isKnown: true}
	case isInvitation && !s.isKnown, call.kind == "readmit" && len(s.valid) == 0:
		return result.isNew && len(result.members) == 1, addressState{valid: result.members, isKnown: true}
	case result.code == codeUnknown && call.kind != "pollen revoke", result.code == codeUnknown && !s.isKnown:
		return true, s
	case !s.isKnown:
		return result.code == "unknown_member", s
	case call.kind == "pollen revoke":
		return result.code == codeUnknown || result.code == "revoked", addressState{isKnown: true}
	case call.kind == "revocations":
		return result.code == "" && slices.Equal(result.members, s.valid), addressState{isKnown: true}
	case call.kind == "members":
		return result.code == "" && slices.Equal(result.members, s.valid) && result.isJury == s.isJury, s
	case len(s.valid) == 0:
		return result.code == "revoked", s
	case result.code != "":
		return false, s
	case isInvitation:
		return !result.isNew && slices.Contains(s.valid, result.members[0]), s
	case call.kind == "devices":
		return result.isNew, addressState{catalog.UniteMembers(s.valid, result.members), true, s.isJury}
	case call.kind == "replacements":
		return result.isNew && len(result.members) == len(s.valid), addressState{result.members, true, s.isJury}
	case call.kind == "add" || call.kind == "remove":
		s.isJury = call.kind == "add"
	}
	return slices.Equal(result.members, s.valid), s
}

var shopModel = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		byAddress := map[string][]porcupine.Operation{}
		for _, operation := range history {
			address := operation.Input.(shopCall).address
			byAddress[address] = append(byAddress[address], operation)
		}
		return slices.Collect(maps.Values(byAddress))
	},
	Init:  func() any { return addressState{} },
	Equal: func(left, right any) bool { return fmt.Sprint(left) == fmt.Sprint(right) },
	Step: func(state, input, output any) (bool, any) {
		return stepAddress(state.(addressState), input.(shopCall), output.(shopResult))
	},
}

// confirmedWrite is a request that has had status 200.
type confirmedWrite struct{ key, path, body, answer string }

// shopHistory records what clients have sent and got.
type shopHistory struct {
	// pauseStart and pauseEnd are the times from start of a shop's pause. pauseEnd is zero before it, and the maximum during it.
	pauseStart, pauseEnd atomic.Int64

	t     *testing.T
	shops []*shopServer
	start time.Time

	mutex      sync.Mutex
	operations []porcupine.Operation
	writes     []confirmedWrite
	// counts is indexed by the kind of a finished call, and by the status and code of each attempt.
	counts map[string]int
}

func (h *shopHistory) addCount(name string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.counts[name]++
}

// waitForMore waits until the count called name has grown by count.
func (h *shopHistory) waitForMore(name string, count int) {
	h.t.Helper()
	getCount := func() int {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return h.counts[name]
	}
	count += getCount()
	waittest.Within(h.t, 3*time.Minute, fmt.Sprintf("the count of %q is %d", name, count), func() bool { return getCount() >= count })
}

func (h *shopHistory) recordOperation(call shopCall, callTime time.Duration, result shopResult) {
	slices.Sort(result.members)
	operation := porcupine.Operation{Input: call, Call: int64(callTime), Output: result, Return: int64(time.Since(h.start))}
	if result.code == codeUnknown {
		operation.Return = math.MaxInt64
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations = append(h.operations, operation)
	h.counts[call.kind]++
}

// sendUntilAnswered repeats a request at random servers, as a shop must. Some attempts give up while the server still works on them.
func (h *shopHistory) sendUntilAnswered(key, path, body string) (answer shopAnswer) {
	for start := time.Now(); time.Since(start) < 4*time.Minute; time.Sleep(100 * time.Millisecond) {
		timeout := []time.Duration{20 * time.Millisecond, time.Second, 15 * time.Second}[rand.IntN(3)]
		answer = h.shops[rand.IntN(len(h.shops))].sendRequest(timeout, key, path, body)
		h.addCount(fmt.Sprint(answer.status))
		if h.addCount(fmt.Sprint(answer.status, " ", answer.Code)); answer.status != 0 && answer.status != http.StatusServiceUnavailable {
			return answer
		}
	}
	h.t.Errorf("%s %s has had no answer; the last was %q", path, body, answer.text)
	return answer
}

func (h *shopHistory) recordRequest(call shopCall) {
	path, body, key := call.kind, fmt.Sprintf(`{"email": %q}`, call.address), fmt.Sprint(rand.Uint64())
	switch call.kind {
	case "members":
		path, body = "members?email="+call.address, ""
	case "readmit":
		path, body = "invitations", fmt.Sprintf(`{"email": %q, "readmit": true}`, call.address)
	case "add", "remove":
		path, body = "group-changes", fmt.Sprintf(`{"email": %q, %q: ["jury"]}`, call.address, call.kind)
	}
	callTime := time.Since(h.start)
	answer := h.sendUntilAnswered(key, path, body)
	result := shopResult{code: answer.Code}
	for _, invitation := range append(answer.Invitations, answer) {
		if invitation.Member != 0 {
			result.members, result.isNew = append(result.members, invitation.Member), invitation.IsNew
		}
	}
	var found []struct {
		Member    identity.MemberID `json:"member"`
		IsRevoked bool              `json:"is_revoked"`
		Groups    []string          `json:"groups"`
	}
	if call.kind == "members" && json.Unmarshal(answer.Members, &found) == nil {
		for _, member := range found {
			if result.isJury = result.isJury || len(member.Groups) > 0; !member.IsRevoked {
				result.members = append(result.members, member.Member)
			}
		}
	} else if answer.Members != nil && json.Unmarshal(answer.Members, &result.members) != nil {
		h.t.Errorf("actual answer %s, expected member numbers", answer.text)
	}
	h.recordOperation(call, callTime, result)
	if answer.status == http.StatusOK && body != "" {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.writes = append(h.writes, confirmedWrite{key, path, body, answer.text})
	}
}

// repeatWrite checks that a confirmed request gets its answer again. The history shows that it changes nothing.
func (h *shopHistory) repeatWrite(write confirmedWrite) {
	if answer := h.sendUntilAnswered(write.key, write.path, write.body); answer.text != write.answer {
		h.t.Errorf("actual answer %s to the repetition of %+v", answer.text, write)
	}
}

func (h *shopHistory) listWrites() []confirmedWrite {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.writes
}

// recordCommand reports false if the command has failed, which must have changed nothing.
func (h *shopHistory) recordCommand(path string, call shopCall) bool {
	arguments := []string{strings.TrimPrefix(call.kind, "pollen "), path, call.address}
	if call.kind == "pollen invite" {
		arguments = []string{"invite", path, writeAddressList(h.t, call.address), "--new-people"}
	}
	var output bytes.Buffer
	root, callTime, result := newRootCommand(), time.Since(h.start), shopResult{}
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(&output)
	switch code, text := executeCommand(h.t.Context(), root), output.String(); {
	case strings.Contains(text, "may be in force"):
		result.code = codeUnknown
	case strings.Contains(text, "no member matches"):
		result.code = "unknown_member"
	case strings.Contains(text, "Revoked ") || strings.Contains(text, "is revoked") || strings.Contains(text, "left out 1 revoked"):
		result.code = "revoked"
	case code == exitSuccess:
		for _, match := range memberNumberPattern.FindAllStringSubmatch(text, -1) {
			number, _ := strconv.ParseUint(match[1], 10, 32) // It has only digits.
			result.members, result.isNew = append(result.members, identity.MemberID(number)), strings.Contains(text, "Invited 1 new")
		}
	default:
		pausedTime := min(time.Since(h.start), time.Duration(h.pauseEnd.Load())) - max(callTime, time.Duration(h.pauseStart.Load()))
		// The shop has taken the lock before its pause, and releases it after.
		isLockTimeout := pausedTime >= disk.LockTimeout/2 && strings.Contains(text, "has been in use by another Pollen process")
		if h.addCount("failed command"); !isLockTimeout && !strings.Contains(text, "http://127.0.0.1") {
			h.t.Errorf("pollen %q has the output %q, expected a result, or an error that names the bucket or a paused shop's lock", arguments, text)
		}
		return false
	}
	h.recordOperation(call, callTime, result)
	return true
}

// checkHistory also checks that no number was issued twice, and that the check notices a lost sale.
func (h *shopHistory) checkHistory() {
	h.t.Logf("%d operations; counts: %v", len(h.operations), h.counts)
	for _, part := range shopModel.Partition(h.operations) {
		if result := porcupine.CheckOperationsTimeout(shopModel, part, time.Minute); result != porcupine.Ok {
			h.t.Errorf("the check's result is %s for the history %+v", result, part)
		}
	}
	isIssued := map[identity.MemberID]bool{}
	for _, operation := range h.operations {
		for _, member := range operation.Output.(shopResult).members {
			if isNew := operation.Output.(shopResult).isNew; isNew && isIssued[member] {
				h.t.Errorf("member %d was issued twice", member)
			} else if isNew {
				isIssued[member] = true
			}
		}
	}
	for index, operation := range slices.Backward(h.operations) {
		if operation.Input.(shopCall).kind == "members" && len(operation.Output.(shopResult).members) > 0 {
			h.operations[index].Output = shopResult{code: "unknown_member"}
			break
		}
	}
	if porcupine.CheckOperationsTimeout(shopModel, h.operations, time.Minute) != porcupine.Illegal {
		h.t.Error("the check accepts a history that has lost a sale")
	}
}
