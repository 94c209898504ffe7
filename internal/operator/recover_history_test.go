package operator_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/keyrelease"
	"pollen/internal/operator/operatortest"
	"pollen/internal/operator/publish"
	"pollen/internal/operator/recovery"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/operator/takedown"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

const (
	historySeedCount   = 16
	historyStepCount   = 80
	historyPersonCount = 4
)

// directive is what one entry said. It stays in force until a directive on the same subject is given with knowledge of it.
type directive struct {
	// subject is empty for a directive that nothing can end.
	subject, description string
	check                func(*state.State) bool
	// known has the directives that preceded it.
	known directiveSet
	// person is the subject of an invitation or a removal by address.
	person string
	// issued is the member that it has invited.
	issued identity.MemberID
	// revokesPerson means that no invitation of person is valid unless it was issued with knowledge of this directive.
	revokesPerson bool
	// mayRevoke has each member that the directive can have revoked besides those.
	mayRevoke []identity.MemberID
}

// directiveSet has indexes of operatorHistory.directives.
type directiveSet = map[int]bool

// operatorHistory runs random commands in real operator directories, restores backups and disk images of them, and
// lets servers lose their copies or bring old ones. Its ground truth is the set of directives that have reached each
// entry, which it tracks without the log's own ancestry.
type operatorHistory struct {
	t      *testing.T
	random *rand.Rand
	path   string
	// hasWrongClocks sets the clock to a random time at each recovery.
	hasWrongClocks bool
	// hasShop makes the shop give half of the directives.
	hasShop bool
	backups []string
	// servers is the copy that the servers have, and chains has every chain that a copy may have.
	servers *changelog.Copy
	chains  []*changelog.Chain

	directives []directive
	carried    map[changelog.ID]directiveSet     // by the head of a chain
	published  map[changelog.ID]*catalog.Catalog // likewise
	owners     map[identity.MemberID]string
	// addresses has every address that each person has had.
	addresses map[string][]string
}

// historyCommand changes directory, and returns what it has said.
type historyCommand func(directory *operator.Directory) ([]directive, error)

func TestOperatorHistoriesLoseNothing(t *testing.T) { runOperatorHistories(t, false, false) }

func TestOperatorHistoriesLoseNothingUnderWrongClocks(t *testing.T) {
	runOperatorHistories(t, true, false)
}

// runOperatorHistories runs as many seeds as POLLEN_OPERATOR_HISTORIES says, if it is set.
func runOperatorHistories(t *testing.T, hasWrongClocks, hasShop bool) {
	t.Parallel()
	seedCount, err := strconv.ParseUint(os.Getenv("POLLEN_OPERATOR_HISTORIES"), 10, 64)
	if err != nil {
		seedCount = historySeedCount
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := startOperatorHistory(t, seed)
			h.hasWrongClocks, h.hasShop = hasWrongClocks, hasShop
			for range historyStepCount {
				h.runStep()
			}
			for _, chain := range slices.Backward(h.chains) {
				if !h.servers.IncludesEntry(chain.Head().Stamp()) {
					h.servers.Add(chain)
					h.recoverDirectory()
				}
			}
			h.recoverDirectory()
			if actual := len(h.carried[h.servers.Highest().Head().ID]); actual != len(h.directives) || len(h.servers.ListBranches()) != 1 {
				t.Errorf("actual %d directives and %d branches after the last recovery, expected %d and 1", actual, len(h.servers.ListBranches()), len(h.directives))
			}
		})
	}
}

func startOperatorHistory(t *testing.T, seed uint64) *operatorHistory {
	directory := operatortest.InitDirectory(t)
	h := &operatorHistory{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), path: directory.Path, servers: changelog.NewCopy(directory.Catalogs.OperatorKey()),
		carried: map[changelog.ID]directiveSet{}, published: map[changelog.ID]*catalog.Catalog{}, owners: map[identity.MemberID]string{}, addresses: map[string][]string{},
	}
	for _, group := range []string{"jury", "press"} {
		for range historyPersonCount / 2 {
			operatortest.RequireNoError(t, h.runCommand(h.drawInvitation()))
		}
		operatortest.RequireNoError(t, h.runCommand(func(directory *operator.Directory) ([]directive, error) {
			return nil, directory.UpdateCatalog(func(next *catalog.Catalog) error {
				next.ChangeSet(group, catalog.SetChange{Added: slices.Collect(next.Members())})
				return nil
			})
		}))
	}
	h.backups = []string{h.copyDirectory(h.path)}
	return h
}

func (h *operatorHistory) runStep() {
	switch draw := h.random.IntN(100); {
	case draw < 7:
		h.t.Log("back up")
		h.backups = append(h.backups, h.copyDirectory(h.path))
	case draw < 15:
		h.restoreBackup()
	case draw < 20:
		chain := drawElement(h, h.chains...)
		h.t.Log("a server brings", chain.Head().Position)
		h.servers.Add(chain)
	case draw < 23:
		h.recoverDirectory()
	case draw < 26:
		h.t.Log("reboot")
		directory := h.openDirectory()
		directory.GetRangeMarker(directory.State()).Claim()
		directory.GetEpochMarker(directory.Log.Highest()).Claim()
	case draw < 30:
		h.inviteConcurrently()
	default:
		if err := h.runCommand(h.drawCommand()); errors.Is(err, operator.ErrOutdated) {
			h.recoverDirectory()
		}
	}
}

func (h *operatorHistory) copyDirectory(path string) string {
	target := h.t.TempDir()
	operatortest.RequireNoError(h.t, os.CopyFS(target, os.DirFS(path)))
	return target
}

func (h *operatorHistory) restoreBackup() {
	index := h.random.IntN(len(h.backups))
	h.t.Log("restore backup", index)
	h.path = h.copyDirectory(h.backups[index])
	if h.random.IntN(4) > 0 {
		h.t.Log("no server survives")
		h.servers = changelog.NewCopy(h.openDirectory().Catalogs.OperatorKey())
	}
	if h.random.IntN(3) == 0 {
		h.t.Log("it is a disk image, so nobody runs a recovery")
		makeOriginal(h.t, h.openDirectory())
	} else {
		h.recoverDirectory()
	}
}

// openDirectory opens the directory as the program does.
func (h *operatorHistory) openDirectory() *operator.Directory {
	directory, err := operator.Open(h.path)
	operatortest.RequireNoError(h.t, err)
	for _, branch := range h.servers.ListBranches() {
		directory.Log.Add(branch)
	}
	operatortest.RequireNoError(h.t, directory.ApplyLog())
	return directory
}

// runCommand may be refused, but must then append nothing.
func (h *operatorHistory) runCommand(command historyCommand) error {
	directory := h.openDirectory()
	parents := directory.Log.ListHeads()
	directives, err := command(directory)
	if !slices.Equal(directory.Log.ListHeads(), parents) {
		operatortest.RequireNoError(h.t, err)
		h.recordEntry(parents, directives)
	} else if err != nil {
		h.t.Log("refused:", err)
	}
	return err
}

// recordEntry checks the directory's last entry, which follows parents, as a new process reads it.
func (h *operatorHistory) recordEntry(parents []changelog.Stamp, directives []directive) {
	directory, err := operator.Open(h.path)
	operatortest.RequireNoError(h.t, err)
	chain, carried := directory.Log.Highest(), directiveSet{}
	for _, parent := range parents {
		maps.Copy(carried, h.carried[parent.ID])
		if former, next := h.published[parent.ID], directory.State().Catalog.Published(); former != nil && !next.IsSame(former) && !next.Supersedes(former) {
			h.t.Fatalf("a member that has the catalog of entry %v refuses that of entry %v", parent.Position, chain.Head().Position)
		}
	}
	h.published[chain.Head().ID] = directory.State().Catalog.Published()
	epochMarker, rangeMarker := directory.GetEpochMarker(chain), directory.GetRangeMarker(directory.State())
	h.t.Cleanup(func() { epochMarker.Claim(); rangeMarker.Claim() })
	known := maps.Clone(carried)
	for _, added := range directives {
		h.t.Logf("entry %v: directive %d, %s", chain.Head().Position, len(h.directives), added.description)
		if added.issued != 0 {
			if _, isUsed := h.owners[added.issued]; isUsed {
				h.t.Fatalf("member number %d was issued twice", added.issued)
			}
			h.owners[added.issued] = added.person
		}
		added.known = known
		carried[len(h.directives)], h.directives = true, append(h.directives, added)
	}
	h.carried[chain.Head().ID], h.chains = carried, append(h.chains, chain)
	if h.random.IntN(5) > 0 || len(parents) > 1 {
		h.servers.Add(chain)
	}
	h.checkState(directory.State(), carried)
}

func (h *operatorHistory) checkState(current *state.State, carried directiveSet) {
	h.t.Helper()
	indexes, mayBeRevoked := slices.Sorted(maps.Keys(carried)), map[identity.MemberID]bool{}
	for _, index := range indexes {
		given := h.directives[index]
		isEnded := given.subject != "" && slices.ContainsFunc(indexes, func(other int) bool {
			return h.directives[other].subject == given.subject && h.directives[other].known[index]
		})
		if !isEnded && given.check != nil && !given.check(current) {
			h.t.Fatalf("directive %d is lost: %s", index, given.description)
		}
		for _, member := range given.mayRevoke {
			mayBeRevoked[member] = true
		}
		for _, other := range indexes {
			if invitation := h.directives[other]; invitation.issued != 0 && invitation.person == given.person && !invitation.known[index] && other != index {
				mayBeRevoked[invitation.issued] = mayBeRevoked[invitation.issued] || given.revokesPerson || given.mayRevoke != nil
				if given.revokesPerson && !current.Catalog.IsRevoked(invitation.issued) {
					h.t.Fatalf("member %d escapes directive %d: %s", invitation.issued, index, given.description)
				}
			}
		}
	}
	for _, member := range current.Catalog.Revoked {
		if link, _ := current.FindLink(member); !mayBeRevoked[member] && !current.Catalog.IsRevoked(link.Predecessor) {
			h.t.Fatalf("member %d is revoked without a directive", member)
		}
	}
}

func (h *operatorHistory) recoverDirectory() {
	now := time.Now()
	if h.hasWrongClocks {
		now = now.Add(time.Duration(h.random.Int64N(int64(96*time.Hour))) - 48*time.Hour)
	}
	operatortest.RequireNoError(h.t, h.runCommand(func(directory *operator.Directory) ([]directive, error) {
		notes, err := recovery.Run(directory, now)
		h.t.Log("recover:", directory.Log.ListHeads(), notes)
		return nil, err
	}))
	h.servers.Add(h.chains[len(h.chains)-1])
}

// inviteConcurrently runs commands that have all opened the directory before any of them appends.
func (h *operatorHistory) inviteConcurrently() {
	directories := []*operator.Directory{h.openDirectory(), h.openDirectory(), h.openDirectory()}
	parents, directives, errs := directories[0].Log.ListHeads(), make([]directive, len(directories)), make([]error, len(directories))
	var commands sync.WaitGroup
	for index, directory := range directories {
		commands.Go(func() {
			var members []identity.MemberID
			if members, errs[index] = roster.AddMembers(directory, 1); errs[index] == nil {
				directives[index] = h.newInvitation(members[0], "")
			}
		})
	}
	commands.Wait()
	if !slices.ContainsFunc(errs, func(err error) bool { return !errors.Is(err, operator.ErrOutdated) }) {
		return
	}
	operatortest.RequireNoError(h.t, errors.Join(errs...))
	h.recordEntry(parents, directives)
}

func (h *operatorHistory) drawCommand() historyCommand {
	if h.hasShop && h.random.IntN(2) == 0 {
		return h.drawShopCommand()
	}
	return drawElement(h,
		h.drawPublication, h.drawPublication, h.drawSchedule, h.drawSchedule, h.drawGroupChange, h.drawGroupChange, h.drawTakedown, h.drawCancellation,
		h.drawInvitation, h.drawInvitation, h.drawSuccessor, h.drawSuccessor, h.drawRevocation, h.drawAddressChange, h.drawKeyRevocation, h.drawLimits)()
}

func drawElement[T any](h *operatorHistory, elements ...T) T {
	return elements[h.random.IntN(len(elements))]
}

// drawPerson returns a person, and its address in directory, or an address of nobody.
func (h *operatorHistory) drawPerson(directory *operator.Directory) (person, address string) {
	labels := directory.State().Labels
	label := labels[h.random.IntN(len(labels))]
	return h.owners[label.Member], roster.NormalizeAddress(label.Text)
}

// listMembers returns the members of person that current has.
func (h *operatorHistory) listMembers(current *state.State, person string) []identity.MemberID {
	return slices.DeleteFunc(slices.Collect(current.Catalog.Members()), func(member identity.MemberID) bool { return h.owners[member] != person })
}

func (h *operatorHistory) newInvitation(member identity.MemberID, person string) directive {
	return directive{description: fmt.Sprintf("invite %d for %q", member, person), person: person, issued: member, check: func(current *state.State) bool {
		label, hasLabel := current.FindLabel(member)
		isOfPerson := label.Text == "" || slices.Contains(h.addresses[person], roster.NormalizeAddress(label.Text))
		return current.Catalog.HasMember(member) && hasLabel == (person != "") && isOfPerson
	}}
}

func (h *operatorHistory) drawInvitation() historyCommand {
	person := fmt.Sprintf("p%d@example.org", len(h.addresses))
	h.addresses[person] = []string{person}
	return func(directory *operator.Directory) ([]directive, error) {
		members, err := operatortest.RegisterLabels(directory, []string{person})
		if err != nil {
			return nil, err
		}
		return []directive{h.newInvitation(members[0], person)}, nil
	}
}

func (h *operatorHistory) drawSuccessor() historyCommand {
	return func(directory *operator.Directory) (directives []directive, err error) {
		person, address := h.drawPerson(directory)
		var added, replaced []identity.MemberID
		if h.random.IntN(2) == 0 {
			added, err = operatortest.AddDevices(directory, roster.Reference(address))
		} else {
			replaced = h.listMembers(directory.State(), person)
			added, err = operatortest.ReplaceMembers(directory, roster.Reference(address), true)
		}
		return h.listSuccessorDirectives(person, added, replaced), err
	}
}

func (h *operatorHistory) listSuccessorDirectives(person string, added, replaced []identity.MemberID) (directives []directive) {
	for _, member := range added {
		invitation := h.newInvitation(member, person)
		invitation.mayRevoke = replaced
		directives = append(directives, invitation)
	}
	if replaced != nil {
		directives = append(directives, directive{description: fmt.Sprint("replace ", replaced), check: func(current *state.State) bool {
			return !slices.ContainsFunc(replaced, func(member identity.MemberID) bool { return !current.Catalog.IsRevoked(member) })
		}})
	}
	return directives
}

func (h *operatorHistory) drawRevocation() historyCommand {
	return func(directory *operator.Directory) ([]directive, error) {
		if h.random.IntN(2) == 0 {
			person, address := h.drawPerson(directory)
			_, err := roster.Revoke(directory, address)
			return []directive{{description: "revoke " + address, person: person, revokesPerson: true}}, err
		}
		member := drawElement(h, slices.Collect(directory.State().Catalog.Members())...)
		_, err := roster.Revoke(directory, fmt.Sprint("#", member))
		return []directive{{
			description: fmt.Sprint("revoke ", member), person: "nobody", mayRevoke: []identity.MemberID{member},
			check: func(current *state.State) bool { return current.Catalog.IsRevoked(member) },
		}}, err
	}
}

func (h *operatorHistory) drawAddressChange() historyCommand {
	return func(directory *operator.Directory) ([]directive, error) {
		person, address := h.drawPerson(directory)
		if h.random.IntN(3) > 0 {
			changed := fmt.Sprintf("%d.%s", len(h.addresses[person]), person)
			h.addresses[person] = append(h.addresses[person], changed)
			_, err := operatortest.ChangeAddress(directory, roster.Reference(address), changed)
			return []directive{{description: "change " + address + " to " + changed}}, err
		}
		_, err := operatortest.ChangeAddress(directory, roster.Reference(address), "")
		return []directive{{description: "erase " + address, check: func(current *state.State) bool {
			return !slices.ContainsFunc(current.Labels, func(label state.Label) bool { return strings.Contains(label.Text, person) })
		}}}, err
	}
}

func (h *operatorHistory) drawGroupChange() historyCommand {
	group, isIncluded := drawElement(h, "jury", "press"), h.random.IntN(2) == 0
	return func(directory *operator.Directory) ([]directive, error) {
		person, address := h.drawPerson(directory)
		_, err := roster.SetGroup(directory, group, roster.Reference(address), isIncluded)
		return []directive{h.newGroupDirective(person, group, isIncluded)}, err
	}
}

func (h *operatorHistory) newGroupDirective(person, group string, isIncluded bool) directive {
	return directive{subject: person + " in " + group, description: fmt.Sprint(person, " in ", group, ": ", isIncluded), check: func(current *state.State) bool {
		return isIncluded || !slices.ContainsFunc(current.Catalog.Groups[group], func(member identity.MemberID) bool {
			return h.owners[member] == person && !current.Catalog.IsRevoked(member)
		})
	}}
}

// drawLimits signs a budget and a total, and takes back the edit if that is refused.
func (h *operatorHistory) drawLimits() historyCommand {
	budget, total := int64(1+h.random.IntN(3))*1e6, int64(1+h.random.IntN(3))*1e9
	return func(directory *operator.Directory) (directives []directive, err error) {
		path, before := filepath.Join(h.path, operator.ConfigFileName), directory.State().Catalog
		former, err := os.ReadFile(path)
		operatortest.RequireNoError(h.t, err)
		text := fmt.Appendf(nil, "budget = '%dB/s'\negress_limit = '%dB'\n%s", budget, total, regexp.MustCompile(`(?m)^(budget|egress_limit).*\n`).ReplaceAll(former, nil))
		operatortest.RequireNoError(h.t, os.WriteFile(path, text, 0o644))
		if err := directory.Apply(); err != nil {
			return nil, errors.Join(err, os.WriteFile(path, former, 0o644))
		}
		if before.Budget != budget {
			directives = append(directives, directive{subject: "budget", description: fmt.Sprint("budget ", budget), check: func(current *state.State) bool { return current.Catalog.Budget <= budget }})
		}
		if before.EgressLimit != total {
			directives = append(directives, directive{subject: "total", description: fmt.Sprint("total ", total), check: func(current *state.State) bool {
				return current.Catalog.EgressLimit > 0 && current.Catalog.EgressLimit <= total
			}})
		}
		return directives, nil
	}
}

// drawReleaseTime returns the zero time, which is a hold, or one that no test reaches.
func (h *operatorHistory) drawReleaseTime() time.Time {
	return drawElement(h, time.Time{}, operatortest.DistantTime, operatortest.DistantTime.Add(24*time.Hour))
}

func (h *operatorHistory) drawPublication() historyCommand {
	target := publish.PackOptions{Name: drawElement(h, "Day 1", "Day 2"), Group: drawElement(h, "", "", roster.Everybody, "jury", "press"), OutsidePaths: []string{publish.AllPaths}}
	name := fmt.Sprintf("film %x", h.random.Uint64())
	path := filepath.Dir(operatortest.WriteTemporaryFile(h.t, name, name))
	if h.random.IntN(2) == 0 {
		target.Embargoes, target.ReleaseTime, target.OutsidePaths = []string{name}, h.drawReleaseTime(), nil
	}
	return func(directory *operator.Directory) (directives []directive, err error) {
		before, existed := directory.State().Catalog.FindPack(target.Name)
		if _, err := publish.Pack(h.t.Context(), directory, target, path, manifest.BuildOptions{Published: time.Now(), Deadline: operatortest.DistantTime}); err != nil {
			return nil, err
		}
		after, _ := directory.State().Catalog.FindPack(target.Name)
		if before.Group != after.Group || !existed {
			directives = append(directives, directive{subject: "the audience of " + target.Name, description: fmt.Sprintf("%s for %q", target.Name, after.Group), check: func(current *state.State) bool {
				pack, exists := current.Catalog.FindPack(target.Name)
				return exists && strings.Contains(pack.Group, after.Group) // An intersection has the names of its groups.
			}})
		}
		if number := len(directory.State().Catalog.Embargoes); len(target.Embargoes) > 0 {
			entry := directory.State().Catalog.Embargoes[number-1]
			directives = append(directives, newReleaseDirective(entry), directive{description: fmt.Sprintf("embargo %x has the number %d", entry.ID, number), check: func(current *state.State) bool {
				numbered, err := keyrelease.FindEmbargo(current.Catalog, number)
				return err != nil || numbered.ID == entry.ID
			}})
		}
		return append(directives, directive{description: fmt.Sprint("every pack has its record after version ", after.Manifest.Version), check: hasEveryPackRecord}), nil
	}
}

func hasEveryPackRecord(current *state.State) bool {
	directory := operator.NewDirectoryWithState(current)
	return !slices.ContainsFunc(current.Catalog.ListPacks(), func(pack catalog.Pack) bool {
		record, err := directory.ReadPackRecord(pack.Manifest.Version)
		return err != nil || record.Header.ContentID() != pack.Manifest.ContentID()
	})
}

func newReleaseDirective(entry catalog.Embargo) directive {
	subject := fmt.Sprintf("the release of embargo %x", entry.ID)
	return directive{subject: subject, description: fmt.Sprint(subject, " at ", entry.Time), check: func(current *state.State) bool {
		return slices.ContainsFunc(current.Catalog.Embargoes, func(other catalog.Embargo) bool {
			return other.ID == entry.ID && (other.Time == 0 || entry.Time != 0 && other.Time >= entry.Time)
		})
	}}
}

func (h *operatorHistory) drawSchedule() historyCommand {
	return func(directory *operator.Directory) ([]directive, error) {
		number := 1 + h.random.IntN(max(len(directory.State().Catalog.Embargoes), 1))
		if err := keyrelease.ScheduleRelease(directory, number, h.drawReleaseTime()); err != nil {
			return nil, err
		}
		return []directive{newReleaseDirective(directory.State().Catalog.Embargoes[number-1])}, nil
	}
}

func (h *operatorHistory) drawTakedown() historyCommand {
	return func(directory *operator.Directory) (directives []directive, err error) {
		before := directory.State().Catalog.Takedowns
		plan, err := takedown.NewPlan(directory, []string{drawElement(h, "Day 1", "Day 2")})
		if err == nil {
			err = takedown.Add(directory, plan, time.Time{})
		}
		after, number := directory.State().Catalog.Takedowns, len(before)+1
		if err != nil || len(after) < number {
			return nil, err
		}
		added := after[number-1]
		for index, former := range before {
			if len(former.Digests) > 0 && len(after[index].Digests) == 0 { // added repeats it.
				directives = append(directives, newCancellationDirective(former.ID))
			}
		}
		subject := fmt.Sprintf("takedown %x", added.ID)
		return append(directives, directive{subject: subject, description: subject, check: func(current *state.State) bool {
			return slices.ContainsFunc(current.Catalog.Takedowns, func(other catalog.Takedown) bool {
				return other.ID == added.ID && len(other.Digests) >= len(added.Digests)
			})
		}}, directive{description: fmt.Sprintf("%s has the number %d", subject, number), check: func(current *state.State) bool {
			return current.Catalog.Takedowns[number-1].ID == added.ID || current.Catalog.Takedowns[number-1].IsRetired
		}}), nil
	}
}

func (h *operatorHistory) drawCancellation() historyCommand {
	return func(directory *operator.Directory) ([]directive, error) {
		number := 1 + h.random.IntN(max(len(directory.State().Catalog.Takedowns), 1))
		if err := takedown.Cancel(directory, number); err != nil {
			return nil, err
		}
		return []directive{newCancellationDirective(directory.State().Catalog.Takedowns[number-1].ID)}, nil
	}
}

func newCancellationDirective(id uint32) directive {
	return directive{subject: fmt.Sprintf("takedown %x", id), description: fmt.Sprintf("cancel takedown %x", id)}
}

func (h *operatorHistory) drawKeyRevocation() historyCommand {
	name := drawElement(h, "b.example.org", "c.example.org")
	return func(directory *operator.Directory) ([]directive, error) {
		if _, isIssued := directory.State().PrivateRecords[state.ServerRecordPrefix+name]; !isIssued {
			return nil, directory.IssueServerKeys(name, operator.ListServerRoles(), h.t.TempDir())
		}
		if err := directory.RevokeServerKeys(name); err != nil {
			return nil, err
		}
		keys := directory.State().Catalog.RevokedKeys
		return []directive{{description: "revoke the keys of " + name, check: func(current *state.State) bool { return current.Catalog.IsKeyRevoked(keys[len(keys)-1]) }}}, nil
	}
}
