package dashboard

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"syscall"
	"time"

	"pollen/internal/exchange/catalogsync"
	"pollen/internal/operator"
	"pollen/internal/operator/config"
	"pollen/internal/operator/packhistory"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/platform/host"
	"pollen/internal/protocol/catalog"
	"pollen/internal/protocol/changelog"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/manifest"
	"pollen/internal/protocol/wire"
	"pollen/internal/server"
)

const stateFileName = "dashboard"

// Open returns the Dashboard of an operator directory. process runs a coordinator, with or without an origin.
func Open(directory *operator.Directory, process *server.Process, machine host.Host, logger *slog.Logger) *Dashboard {
	prices := &priceCache{directory: directory, config: directory.Config}
	return New(Config{
		CheckListening:      process.CheckListening,
		FindSequenceBound:   process.FindSequenceBound,
		FindLastCurrentTime: process.FindLastCurrentTime,
		FindRequirement: func(version uint64, takenDown []manifest.Digest) (*packhistory.Requirement, error) {
			return packhistory.FindRequirement(directory, version, takenDown)
		},
		OperatorKey:     directory.Catalogs.OperatorKey(),
		FindFiles:       packhistory.NewIndex(directory).FindFiles,
		StatePath:       filepath.Join(process.CoordinatorStateDirectory(), stateFileName),
		FormerStatePath: filepath.Join(directory.StateDirectory(identity.RoleCoordinator), stateFileName),
		GetJob: func(packName *string) Job {
			status := process.Status()
			job := describeJob(directory, prices, status, packName)
			job.MayLackCatalog = process.MayLackCatalog()
			job.addContacts(status, machine.WallTime().Unix())
			return job
		},
		AdoptEgressCount: process.AdoptEgressCount,
		LoadPeople:       (&peopleCache{directory: directory}).loadPeople,
		LoadAudience:     (&audienceCache{directory: directory, logger: logger}).loadMembers,
		LoadReplacements: func() (map[identity.MemberID]identity.MemberID, error) {
			return directory.State().ListReplacements(), nil
		},
		Host:               machine,
		Logger:             logger,
		FindFirstPublished: func(job *Job) time.Time { return directory.FindFirstPublished(job.Version, job.Published) },
	})
}

func describeJob(directory *operator.Directory, prices *priceCache, status server.Status, packName *string) Job {
	current := directory.Catalog()
	job := Job{
		Name: current.Name, Catalog: current, Log: directory.State(), BudgetRate: current.Budget, EgressLimit: current.EgressLimit, LeasedBytes: status.Egress.LeasedBytes,
		Problem: status.Problem, HasUnevenSwaps: current.DonorPercent > 0,
	}
	job.PricePerGB, job.Currency = prices.loadPrice(current)
	job.addServers(status)
	share := catalog.FindShare(current.Origins, status.OriginAddress)
	if status.Origin.Rate > 0 && share > 0 { // The command line may have replaced the budget.
		job.BudgetRate = int64(float64(status.Origin.Rate) / share)
	}
	job.OwnBudgetRate, job.OwnEgressBytes = int64(float64(job.BudgetRate)*share), status.Egress.SentBytes
	packs := current.ListFullPacks()
	if len(packs) == 0 {
		job.Problem = cmp.Or(job.Problem, catalog.ErrNoPack)
		return job
	}
	for _, pack := range packs {
		job.Packs = append(job.Packs, PackSummary{pack.Name, pack.Group, pack.Key(), wire.ContentID(pack.Manifest.ContentID()), pack.Manifest.TotalSize})
	}
	index := choosePack(packs, packName)
	header := &packs[index].Manifest
	job.Pack = job.Packs[index]
	job.Content, job.Version = wire.ContentID(header.ContentID()), header.Version
	job.PackBytes, job.FileCount, job.PieceSize = header.TotalSize, header.FileCount, header.PieceSize
	job.Published, job.Deadline = header.Published, header.Deadline
	job.addFirstCopies(packs, index, status, time.Now())
	return job
}

// addFirstCopies sets FirstCopyEnd and LacksEgress for packs[index], which shares the budget
// and the total with the packs that are due before it.
func (j *Job) addFirstCopies(packs []catalog.Pack, index int, status server.Status, now time.Time) {
	firstCopy, neededBytes := completion.Download{Rate: float64(j.BudgetRate)}, 0.0
	for position, pack := range packs {
		if position < index && pack.Manifest.Deadline.Before(now) {
			continue
		}
		missing := estimateUnsentBytes(j.Catalog, status, wire.ContentID(pack.Manifest.ContentID()))
		firstCopy.Missing += missing
		neededBytes += min(missing, float64(pack.Manifest.TotalSize))
		if position == index {
			j.FirstCopyEnd = firstCopy.EstimateFinish(now)
			j.LacksSource = slices.Contains(status.Origin.BlockedContents, wire.ContentID(pack.Manifest.ContentID()))
			j.LacksEgress = status.Egress.StopCause != nil || neededBytes > float64(status.Egress.RemainingBytes)
		}
	}
	if !j.LacksEgress && neededBytes > float64(status.Egress.RemainingBytes) {
		j.addWarning(`the egress total does not cover the first copy of the later packs; raise it and run "pollen apply DIR"`)
	}
}

// estimateUnsentBytes returns how much of the first copy of content is left. It extrapolates from this
// process's origin, or else from the first other one that has answered.
func estimateUnsentBytes(current *catalog.Catalog, status server.Status, content wire.ContentID) float64 {
	if share := catalog.FindShare(current.Origins, status.OriginAddress); share > 0 {
		return float64(status.Origin.UnassignedBytes[content]) / share
	}
	for _, other := range status.Others {
		if share := catalog.FindShare(current.Origins, other.Server.Address); share > 0 && other.Status != nil {
			return float64(other.Status.UnassignedBytes[content]) / share
		}
	}
	return 0
}

// choosePack returns the index of the pack called name, or else of the one with the next deadline, or else of the last.
func choosePack(packs []catalog.Pack, name *string) int {
	if index := slices.IndexFunc(packs, func(pack catalog.Pack) bool { return name != nil && pack.Name == *name }); index >= 0 {
		return index
	}
	return sort.Search(len(packs)-1, func(index int) bool { return time.Now().Before(packs[index].Manifest.Deadline) })
}

// addContacts sets the fields that the verdict needs of the other servers. now is a Unix time.
func (j *Job) addContacts(status server.Status, now int64) {
	j.OwnAddress, j.IsIsolated, j.CoordinatorClocks = status.CoordinatorAddress, len(status.Others) > 0, map[string]catalogsync.ClockCheck{}
	for _, other := range status.Others {
		if other.Server.Role == identity.RoleOrigin {
			j.HasOtherOrigin = true
		} else if other.Clock.Time != 0 {
			j.CoordinatorClocks[other.Server.Address] = other.Clock
		}
		isRefused := errors.Is(other.Err, syscall.ECONNREFUSED)
		j.ContactTime = max(j.ContactTime, other.Clock.Time, now*int64(countIf(isRefused)))
		j.IsIsolated = j.IsIsolated && other.IsAsked && other.Status == nil && !isRefused
	}
}

// addServers sets Servers, EgressBytes and Warnings.
func (j *Job) addServers(status server.Status) {
	ownState := ServerReady
	if status.Problem != nil {
		ownState = ServerNotReady
	}
	j.Servers = []ServerSummary{
		{identity.RoleOrigin.String(), status.OriginAddress, ownState, status.Origin.SessionCount, status.Egress.SentBytes},
		{Role: identity.RoleCoordinator.String(), Address: status.CoordinatorAddress, State: ownState},
	}
	if status.OriginAddress == "" {
		j.Servers = j.Servers[1:]
		j.Servers[0].EgressBytes = status.Egress.SentBytes
	}
	j.addWarning(status.Origin.Live.Alert)
	j.OtherAccountBytes = maps.Collect(maps.All(status.Egress.RecordedCounts))
	for _, other := range status.Others {
		if other.Status == nil && status.Egress.StopCause != nil { // A server that may send nothing cannot ask.
			other.IsAsked = false
		}
		j.Servers = append(j.Servers, describeServer(other))
		if j.addWarning(other.DescribeFault()); other.Status != nil {
			j.addWarning(other.Status.LiveAlert)
			j.OtherAccountBytes[other.Status.Account] = max(j.OtherAccountBytes[other.Status.Account], other.SentBytes)
			for account, byteCount := range other.Status.OtherSentBytes {
				j.OtherAccountBytes[account] = max(j.OtherAccountBytes[account], byteCount)
			}
			if other.Server.Role == identity.RoleOrigin && j.Catalog != nil && other.Server.Address == j.Catalog.Origins[0].Address {
				j.FirstOriginBytes, j.FirstOriginAccount = other.SentBytes+other.Status.GrantedSentBytes, other.Status.Account
			}
		}
	}
	delete(j.OtherAccountBytes, status.Egress.Account) // Another server's name may lead to this one.
	var othersBytes int64
	for _, byteCount := range j.OtherAccountBytes {
		othersBytes += byteCount
	}
	// The leases also cover servers that are gone, and the answers are more recent.
	j.EgressBytes = status.Egress.SentBytes + max(status.Egress.OthersSentBytes, othersBytes)
}

func (j *Job) addWarning(text string) {
	if text != "" && !slices.Contains(j.Warnings, text) {
		j.Warnings = append(j.Warnings, text)
	}
}

func describeServer(result catalogsync.Result) ServerSummary {
	summary, status := ServerSummary{Role: result.Server.Role.String(), Address: result.Server.Address}, result.Status
	switch {
	case !result.IsAsked:
		summary.State = ServerUnknown
	case status == nil:
		summary.State = ServerDown
	case status.Problem != "":
		summary.State = ServerNotReady
	default:
		summary.State = ServerReady
	}
	// The coordinator of a process with an origin states that origin's figures.
	if status != nil && (result.Server.Role == identity.RoleOrigin || status.OriginName == "") {
		summary.MemberCount, summary.EgressBytes = status.SessionCount, status.SentBytes
	}
	return summary
}

// priceCache reads the configuration again for each new catalog, whose total may follow from a new price.
type priceCache struct {
	directory *operator.Directory

	mutex    sync.Mutex
	sequence uint64
	config   config.Config
}

func (c *priceCache) loadPrice(current *catalog.Catalog) (pricePerGB float64, currency string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current.Sequence != c.sequence {
		if loaded, err := c.directory.LoadConfig(); err == nil { // It may be being edited.
			c.sequence, c.config = current.Sequence, loaded
		}
	}
	return c.config.CostPerGB, c.config.Currency
}

// peopleCache reads the roster again only after it has changed.
type peopleCache struct {
	directory *operator.Directory

	mutex    sync.Mutex
	revision string
	people   People
	// lateKeys is a key for the names that has appeared since the directory was opened, and lateView the log as read with it.
	lateKeys *changelog.Keys
	lateView *state.View
}

func (c *peopleCache) loadPeople() (People, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.directory.State()
	if c.lateKeys == nil && !c.directory.HasPersonalKey() {
		c.lateKeys, c.lateView, c.revision = c.directory.ReadNamesKey(), &state.View{}, ""
	}
	if c.lateKeys != nil {
		view, err := c.lateView.Advance(c.directory.Catalogs.OperatorKey(), c.lateKeys, c.directory.Log.Highest())
		if err != nil {
			c.lateKeys = nil // The operator may replace the file.
			return People{}, fmt.Errorf("read the members' names with private/names.key: %w", err)
		}
		c.lateView, current = view, &view.State
	}
	if revision := fmt.Sprint(current.Revisions[state.LabelsRevision]); revision != c.revision {
		c.revision, c.people = revision, NewPeople(roster.CollectLabels(current), roster.CollectNames(current))
		c.people.AddColumns(current.Labels)
	}
	return c.people, nil
}
