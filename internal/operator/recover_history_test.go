package operator

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
)

const (
	historySeedCount   = 12
	historyStepCount   = 80
	historyMemberCount = 6
)

// directive is what one command said about one subject, such as a release time or a member of a group.
type directive struct {
	subject string
	// isKept reports whether a catalog is at least as strict, and isExact, which may be nil, whether it has the very value.
	isKept, isExact func(*catalog.Catalog) bool
	// isUnsigned means that the command changed nothing, so that no catalog carries it past a restore.
	isUnsigned   bool
	restoreCount int
	// isOverridden means that a conflict gave a stricter value while the catalog with the highest sequence lacked a
	// recovery of another. Only the clocks could order those, so the stricter value holds.
	isOverridden bool
}

// directiveSet has indexes of operatorHistory.directives.
type directiveSet = map[int]bool

// operatorHistory runs random commands in real operator directories, restores backups of them, and lets members bring
// any catalog that was ever stored. After each step the servers must keep the last directive that has reached them.
type operatorHistory struct {
	t      *testing.T
	random *rand.Rand
	path   string
	// servers is what the servers hold, and delivered has the directives of every catalog that they were given.
	servers   *catalog.Holder
	delivered directiveSet
	backups   []string
	stored    []*catalog.Catalog
	// hasRolledBack is set once a copy has signed without skipping numbers, as a disk image does. No node can then tell
	// which of two catalogs is the later one, so the stricter value holds.
	hasRolledBack bool
	// isOrderUnknown is hasRolledBack until the next restore with a recovery, whose catalogs follow all earlier ones.
	isOrderUnknown bool
	restoreCount   int
	// hasWrongClocks sets the clock to a random time at each restore and before some steps. Every restore then has a recovery.
	hasWrongClocks bool

	mutex      sync.Mutex // for concurrent commands
	clock      time.Time
	directives []directive
	carried    map[uint64]directiveSet // by the sequence of a catalog
	sources    map[[32]byte]string     // by the root of a version
	invited    map[identity.MemberID]bool
}

// historyCommand changes directory, and returns what it has said. It uses random only before it is called.
type historyCommand func(directory *Directory) ([]directive, error)

func TestOperatorHistoriesLoosenNothing(t *testing.T) { runOperatorHistories(t, false) }

func TestOperatorHistoriesLoosenNothingUnderWrongClocks(t *testing.T) { runOperatorHistories(t, true) }

func runOperatorHistories(t *testing.T, hasWrongClocks bool) {
	for seed := range uint64(historySeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := startOperatorHistory(t, seed)
			h.hasWrongClocks = hasWrongClocks
			for range historyStepCount {
				h.runStep()
				h.checkServers()
			}
			for _, stored := range h.stored {
				h.deliverCatalog(stored)
				h.checkServers()
			}
			h.recoverDirectory()
			h.checkServers()
			if held := h.servers.List(); len(held) != 1 {
				t.Errorf("%d catalogs conflict after the last recovery, expected none", len(held))
			}
		})
	}
}

func startOperatorHistory(t *testing.T, seed uint64) *operatorHistory {
	directory := initDirectory(t)
	_, err := directory.AddMembers(historyMemberCount)
	requireNoError(t, err)
	for _, group := range []string{"jury", "press"} {
		for member := range historyMemberCount - 2 {
			_, err := directory.SetGroup(group, Reference(fmt.Sprint("#", member+1)), true)
			requireNoError(t, err)
		}
	}
	h := &operatorHistory{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), path: directory.Path, clock: time.Now(), carried: map[uint64]directiveSet{},
		sources: map[[32]byte]string{}, invited: map[identity.MemberID]bool{},
		servers: catalog.NewHolder(directory.Catalogs.OperatorKey()), delivered: directiveSet{},
	}
	h.deliverCatalogFile()
	h.backups = []string{h.copyDirectory(h.path)}
	return h
}

func (h *operatorHistory) setRandomClock() {
	h.clock = time.Now().Add(time.Duration(h.random.Int64N(int64(96*time.Hour))) - 48*time.Hour)
	h.t.Log("set the clock to", h.clock.UnixMilli())
}

func (h *operatorHistory) runStep() {
	if h.hasWrongClocks && h.random.IntN(10) == 0 {
		h.setRandomClock()
	}
	switch draw := h.random.IntN(100); {
	case draw < 8:
		h.t.Log("back up")
		h.backups = append(h.backups, h.copyDirectory(h.path))
	case draw < 16:
		h.restoreBackup()
	case draw < 26:
		h.deliverCatalog(h.stored[h.random.IntN(len(h.stored))])
	case draw < 34:
		h.recoverDirectory()
	case draw < 40:
		h.t.Log("kill the next command between the checkpoint and the catalog")
		path := filepath.Join(h.path, catalogFileName)
		former, err := os.ReadFile(path)
		requireNoError(h.t, err)
		_ = h.runCommand(h.drawCommand())
		requireNoError(h.t, os.WriteFile(path, former, 0o644))
	case draw < 48:
		h.t.Log("run two commands at once")
		var commands sync.WaitGroup
		for _, command := range []historyCommand{h.drawCommand(), h.drawCommand()} {
			commands.Go(func() { _ = h.runCommand(command) })
		}
		commands.Wait()
	case draw < 54:
		h.applyLimits()
	default:
		_ = h.runCommand(h.drawCommand())
	}
	h.deliverCatalogFile()
}

func (h *operatorHistory) copyDirectory(path string) string {
	target := h.t.TempDir()
	requireNoError(h.t, os.CopyFS(target, os.DirFS(path)))
	return target
}

func (h *operatorHistory) restoreBackup() {
	index := h.random.IntN(len(h.backups))
	h.t.Log("restore backup", index)
	h.path = h.copyDirectory(h.backups[index])
	h.restoreCount++
	if h.random.IntN(4) > 0 {
		h.t.Log("no server survives")
		h.servers, h.delivered = catalog.NewHolder(h.servers.OperatorKey()), directiveSet{}
	}
	h.deliverCatalogFile()
	if h.hasWrongClocks {
		h.setRandomClock()
	}
	if h.hasWrongClocks || h.random.IntN(5) > 0 {
		h.recoverDirectory()
		h.isOrderUnknown = false
	} else if h.runCommand(func(directory *Directory) ([]directive, error) { return nil, directory.ConfirmMove() }) == nil {
		h.t.Log("the copy signs as if it were the original")
		h.hasRolledBack, h.isOrderUnknown = true, true
	}
}

func (h *operatorHistory) deliverCatalog(stored *catalog.Catalog) {
	if h.servers.Add(stored) {
		h.t.Log("the servers get", stored.Describe())
	}
	if held := h.servers.List(); len(held) > 1 && len(h.servers.Current().LaterRanges) > len(held[0].LaterRanges) {
		for index, known := range h.directives {
			if merged := h.servers.Current(); known.isExact != nil && known.isKept(merged) && !known.isExact(merged) {
				h.directives[index].isOverridden = true
			}
		}
	}
	maps.Copy(h.delivered, h.carried[stored.Sequence])
}

func (h *operatorHistory) deliverCatalogFile() {
	directory, err := Open(h.path)
	requireNoError(h.t, err)
	if !slices.ContainsFunc(h.stored, directory.Catalog().IsSame) {
		h.stored = append(h.stored, directory.Catalog())
	}
	h.deliverCatalog(directory.Catalog())
}

// runCommand opens the directory as the program does. A command may be refused, but must then sign nothing.
func (h *operatorHistory) runCommand(command historyCommand) error {
	directory, err := OpenLocked(h.t.Context(), h.path)
	if err != nil {
		h.t.Log("refused:", err)
		return err
	}
	defer directory.Close()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.clock = h.clock.Add(time.Second)
	directory.MinSequence = uint64(h.clock.UnixMilli())
	for _, held := range h.servers.List() {
		directory.Catalogs.Add(held)
	}
	directory.AdoptCheckpoint()
	before, known := directory.Catalog(), directory.Catalogs.List()
	directives, err := command(directory)
	after := directory.Catalog()
	if err != nil {
		if h.t.Log("refused:", err); !after.IsSame(before) {
			h.t.Errorf("the refused command signed %s", after.Describe())
		}
		return err
	}
	carried := directiveSet{}
	for _, parent := range known {
		maps.Copy(carried, h.carried[parent.Sequence])
	}
	for _, added := range directives {
		h.t.Logf("catalog %d: directive %d on %s", after.Sequence, len(h.directives), added.subject)
		added.restoreCount = h.restoreCount
		carried[len(h.directives)], h.directives = true, append(h.directives, added)
	}
	h.carried[after.Sequence] = carried
	return nil
}

func (h *operatorHistory) checkServers() {
	h.t.Helper()
	last := map[string]int{}
	for _, index := range slices.Sorted(maps.Keys(h.delivered)) {
		if known := h.directives[index]; !known.isUnsigned || known.restoreCount == h.restoreCount {
			last[known.subject] = index
		}
	}
	current := h.servers.Current()
	for subject, index := range last {
		known := h.directives[index]
		if !known.isKept(current) {
			h.t.Fatalf("the servers have loosened directive %d on %s", index, subject)
		}
		if known.isExact != nil && !known.isUnsigned && known.restoreCount == h.restoreCount && !h.isOrderUnknown && !known.isOverridden && !known.isExact(current) {
			h.t.Fatalf("the servers have undone directive %d on %s, which followed the last restore", index, subject)
		}
	}
}

// recoverDirectory follows the manual: it takes the settings that recover prints, and publishes each lost version.
func (h *operatorHistory) recoverDirectory() {
	h.t.Log("recover")
	var printed []directive
	var packs []catalog.Pack
	runRecovery := func(directory *Directory) ([]directive, error) {
		err := directory.Recover(h.clock)
		packs = slices.DeleteFunc(directory.Catalog().ListPacks(), func(pack catalog.Pack) bool {
			_, err := directory.OpenSource(&pack.Manifest)
			return err == nil
		})
		if printed != nil {
			printed = listLimitDirectives(directory.Catalog(), directory.Catalog())
		}
		return printed, err
	}
	if err := h.runCommand(runRecovery); err != nil {
		assertErrorContains(h.t, err, "newer settings")
		_, settings, _ := strings.Cut(err.Error(), "\n")
		requireNoError(h.t, os.WriteFile(filepath.Join(h.path, ConfigFileName), []byte(settings), 0o644))
		printed = []directive{}
		requireNoError(h.t, h.runCommand(runRecovery))
	}
	for _, pack := range packs {
		_ = h.runCommand(func(directory *Directory) ([]directive, error) { // The history goes on if it is refused.
			return nil, h.publishSource(directory, PackOptions{Name: pack.Name}, h.sources[pack.Manifest.Root])
		})
	}
	h.deliverCatalogFile()
}

func (h *operatorHistory) publishSource(directory *Directory, target PackOptions, path string) error {
	source, err := directory.PublishPack(h.t.Context(), target, path, manifest.BuildOptions{Published: h.clock, Deadline: h.clock.Add(time.Hour)})
	if err == nil {
		h.sources[source.Header().Root] = path
	}
	return err
}

// applyLimits signs a budget and a total, and takes back the edit if that is refused.
func (h *operatorHistory) applyLimits() {
	path := filepath.Join(h.path, ConfigFileName)
	former, err := os.ReadFile(path)
	requireNoError(h.t, err)
	text := fmt.Sprintf("budget = '%dMB/s'\negress_limit = '%dGB'\n", 1+h.random.IntN(3), 1+h.random.IntN(3))
	h.t.Logf("apply %q", text)
	for line := range strings.Lines(string(former)) {
		if !strings.HasPrefix(line, "budget") && !strings.HasPrefix(line, "egress_limit") {
			text += line
		}
	}
	requireNoError(h.t, os.WriteFile(path, []byte(text), 0o644))
	if h.runCommand(func(directory *Directory) ([]directive, error) {
		before := directory.Catalog()
		err := directory.Apply()
		return listLimitDirectives(before, directory.Catalog()), err
	}) != nil {
		requireNoError(h.t, os.WriteFile(path, former, 0o644))
	}
}

func listLimitDirectives(before, after *catalog.Catalog) (directives []directive) {
	for subject, getLimit := range map[string]func(*catalog.Catalog) int64{
		"the budget": func(c *catalog.Catalog) int64 { return c.Budget }, "the total": func(c *catalog.Catalog) int64 { return c.EgressLimit },
	} {
		if limit := getLimit(after); limit >= 1e6 { // The initial budget is in copies, and there is no initial total.
			directives = append(directives, directive{
				subject: subject, isUnsigned: getLimit(before) == limit,
				isKept:  func(c *catalog.Catalog) bool { return getLimit(c) > 0 && getLimit(c) <= limit },
				isExact: func(c *catalog.Catalog) bool { return getLimit(c) == limit },
			})
		}
	}
	return directives
}

func (h *operatorHistory) drawCommand() historyCommand {
	draws := []func() historyCommand{
		h.drawPublication, h.drawPublication, h.drawSchedule, h.drawSchedule, h.drawGroupChange, h.drawGroupChange,
		h.drawTakedown, h.drawCancellation, h.drawInvitation, h.drawRevocation, h.drawKeyRevocation,
	}
	return draws[h.random.IntN(len(draws))]()
}

func drawElement[T any](h *operatorHistory, elements ...T) T {
	return elements[h.random.IntN(len(elements))]
}

// drawReleaseTime returns the zero time, which is a hold, or one that no test reaches.
func (h *operatorHistory) drawReleaseTime() time.Time {
	return drawElement(h, time.Time{}, time.Unix(4_000_000_000, 0), time.Unix(4_000_086_400, 0))
}

func (h *operatorHistory) drawPublication() historyCommand {
	target := PackOptions{Name: drawElement(h, "Day 1", "Day 2"), Group: drawElement(h, "", "", Everybody, "jury", "press")}
	name := fmt.Sprintf("film %x", h.random.Uint64())
	path := filepath.Dir(writeTemporaryFile(h.t, name, name))
	if h.random.IntN(2) == 0 {
		target.Embargoes, target.ReleaseTime = []string{name}, h.drawReleaseTime()
	}
	return func(directory *Directory) (directives []directive, err error) {
		h.t.Logf("publish %+v", target)
		before, _ := directory.Catalog().FindPack(target.Name)
		if err := h.publishSource(directory, target, path); err != nil {
			return nil, err
		}
		if after, _ := directory.Catalog().FindPack(target.Name); target.Group != "" {
			directives = append(directives, directive{
				subject: "the audience of " + target.Name, isUnsigned: before.Group == after.Group && after.Group != "",
				isKept: func(c *catalog.Catalog) bool {
					pack, _ := c.FindPack(target.Name)
					return strings.Contains(pack.Group, after.Group) // An intersection has the names of its groups.
				},
			})
		}
		if number := len(directory.Catalog().Embargoes); len(target.Embargoes) > 0 {
			entry := directory.Catalog().Embargoes[number-1]
			directives = append(directives, newReleaseDirective(entry, false), directive{
				subject: fmt.Sprintf("the number %d of embargo %x", number, entry.ID),
				isKept: func(c *catalog.Catalog) bool {
					numbered, err := FindEmbargo(c, number)
					return err != nil || numbered.ID == entry.ID
				},
			})
		}
		return directives, nil
	}
}

func newReleaseDirective(entry catalog.Embargo, isUnsigned bool) directive {
	hasTime := func(isAllowed func(unixTime int64) bool) func(*catalog.Catalog) bool {
		return func(c *catalog.Catalog) bool {
			return slices.ContainsFunc(c.Embargoes, func(other catalog.Embargo) bool { return other.ID == entry.ID && isAllowed(other.Time) })
		}
	}
	return directive{
		subject: fmt.Sprintf("the release of embargo %x", entry.ID), isUnsigned: isUnsigned,
		isKept:  hasTime(func(unixTime int64) bool { return unixTime == 0 || entry.Time != 0 && unixTime >= entry.Time }),
		isExact: hasTime(func(unixTime int64) bool { return unixTime == entry.Time }),
	}
}

func (h *operatorHistory) drawSchedule() historyCommand {
	draw, at := h.random.IntN(1000), h.drawReleaseTime()
	return func(directory *Directory) ([]directive, error) {
		before := directory.Catalog()
		number := 1 + draw%max(len(before.Embargoes), 1)
		h.t.Log("schedule embargo", number, "for", at)
		if err := directory.ScheduleRelease(number, at); err != nil {
			return nil, err
		}
		entry := directory.Catalog().Embargoes[number-1]
		return []directive{newReleaseDirective(entry, entry.Time == before.Embargoes[number-1].Time)}, nil
	}
}

func (h *operatorHistory) drawGroupChange() historyCommand {
	group, member, isIncluded := drawElement(h, "jury", "press"), 1+identity.MemberID(h.random.IntN(historyMemberCount)), h.random.IntN(2) == 0
	return func(directory *Directory) ([]directive, error) {
		h.t.Log("set member", member, "in", group, "to", isIncluded)
		wasIncluded := directory.Catalog().Groups[group].Contains(member)
		_, err := directory.SetGroup(group, Reference(fmt.Sprint("#", member)), isIncluded)
		return []directive{{
			subject: fmt.Sprint("member ", member, " in ", group), isUnsigned: !isIncluded && !wasIncluded,
			isKept: func(c *catalog.Catalog) bool {
				return isIncluded || c.IsRevoked(member) || !c.Groups[group].Contains(member)
			},
		}}, err
	}
}

func (h *operatorHistory) drawTakedown() historyCommand {
	packName := drawElement(h, "Day 1", "Day 2")
	return func(directory *Directory) ([]directive, error) {
		h.t.Log("take down", packName)
		before := directory.Catalog().Takedowns
		number := len(before) + 1
		plan, err := directory.PlanTakedown([]string{packName})
		if err == nil {
			err = directory.AddTakedown(plan, time.Time{})
		}
		if err != nil || len(directory.Catalog().Takedowns) < number {
			return nil, err
		}
		added := directory.Catalog().Takedowns[number-1]
		directives := []directive{{
			subject: fmt.Sprintf("takedown %x", added.ID),
			isKept: func(c *catalog.Catalog) bool {
				return slices.ContainsFunc(c.Takedowns, func(other catalog.Takedown) bool {
					return other.ID == added.ID && len(other.Digests) >= len(added.Digests)
				})
			},
		}, {
			subject: fmt.Sprintf("the number %d of takedown %x", number, added.ID),
			isKept: func(c *catalog.Catalog) bool {
				return c.Takedowns[number-1].ID == added.ID || c.Takedowns[number-1].ID == 0
			},
		}}
		for index, former := range before {
			if slices.Equal(former.Digests, added.Digests) && len(directory.Catalog().Takedowns[index].Digests) == 0 { // added repeats it.
				directives = append(directives, newCancellationDirective(former.ID))
			}
		}
		return directives, nil
	}
}

func (h *operatorHistory) drawCancellation() historyCommand {
	draw := h.random.IntN(1000)
	return func(directory *Directory) ([]directive, error) {
		number := 1 + draw%max(len(directory.Catalog().Takedowns), 1)
		h.t.Log("cancel takedown", number)
		if err := directory.CancelTakedown(number); err != nil {
			return nil, err
		}
		return []directive{newCancellationDirective(directory.Catalog().Takedowns[number-1].ID)}, nil
	}
}

func newCancellationDirective(id uint32) directive {
	return directive{subject: fmt.Sprintf("takedown %x", id), isKept: func(*catalog.Catalog) bool { return true }}
}

func (h *operatorHistory) drawInvitation() historyCommand {
	return func(directory *Directory) ([]directive, error) {
		h.t.Log("invite")
		members, err := directory.AddMembers(1)
		if err != nil {
			return nil, err
		}
		if h.invited[members[0]] && !h.hasRolledBack {
			h.t.Errorf("member number %d was issued twice", members[0])
		}
		h.invited[members[0]] = true
		return []directive{{subject: fmt.Sprint("member ", members[0]), isKept: func(c *catalog.Catalog) bool { return c.HasMember(members[0]) }}}, nil
	}
}

func (h *operatorHistory) drawRevocation() historyCommand {
	draw := h.random.IntN(1000)
	return func(directory *Directory) ([]directive, error) {
		members := slices.Collect(directory.Catalog().Members())[historyMemberCount-1:]
		member := members[draw%len(members)]
		h.t.Log("revoke member", member)
		_, err := directory.Revoke(fmt.Sprint("#", member))
		return []directive{{subject: fmt.Sprint("the revocation of member ", member), isKept: func(c *catalog.Catalog) bool { return c.IsRevoked(member) }}}, err
	}
}

func (h *operatorHistory) drawKeyRevocation() historyCommand {
	name, output := drawElement(h, "b.example.org", "c.example.org"), h.t.TempDir()
	return func(directory *Directory) ([]directive, error) {
		h.t.Log("revoke the keys of", name)
		if err := errors.Join(directory.IssueServerKeys(name, listServerRoles(), output), directory.RevokeServerKeys(name)); err != nil {
			return nil, err
		}
		keys := directory.Catalog().RevokedKeys
		key := keys[len(keys)-1]
		return []directive{{subject: fmt.Sprintf("key %x", key), isKept: func(c *catalog.Catalog) bool { return c.IsKeyRevoked(key) }}}, nil
	}
}
