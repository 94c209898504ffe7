package dashboard

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/platform/page"
	"pollen/internal/protocol/completion"
	"pollen/internal/protocol/identity"
	"pollen/internal/protocol/wire"
)

// memberRow is one member in the lookup table and the CSV export. Times are RFC 3339 in UTC, or empty.
type memberRow struct {
	Member          identity.MemberID `json:"member"`
	Label           string            `json:"label"`
	Status          Status            `json:"status"`
	Cause           string            `json:"cause"`
	ProgressPercent float64           `json:"progress_percent"`
	UploadRate      int64             `json:"upload_rate"`
	Reachability    string            `json:"reachability"`
	ReportedFinish  string            `json:"reported_finish"`
	EstimatedFinish string            `json:"estimated_finish"`
	LastSeen        string            `json:"last_seen"`
	OnTimeChunks    uint32            `json:"on_time_chunks"`
	MissedChunks    uint32            `json:"missed_chunks"`
	Name            string            `json:"name"`
	ClientVersion   string            `json:"client_version"`
	OnlineHours     string            `json:"online_hours"`
	Outcome         Outcome           `json:"deadline_outcome"`
}

// anyCause is the value of the filter "cause" that selects every member that may miss the deadline.
const anyCause = "any"

var errUnknownTakedown = errors.New("there is no takedown")

// People has what the member lists say about each member. It is not modified.
type People struct {
	persons memberTable[person]
	// sharedLabels has the members of each normalized label that more than one has.
	sharedLabels map[string][]identity.MemberID
}

type person struct {
	label, name string
	// searchedLabel and searchedName, which also has the other columns, are normalized.
	searchedLabel, searchedName string
}

// NewPeople joins the results of roster.CollectLabels and CollectNames.
func NewPeople(labels roster.Labels, names roster.Names) People {
	people, firstMembers := People{sharedLabels: map[string][]identity.MemberID{}}, make(map[string]identity.MemberID, len(labels))
	for _, member := range slices.Sorted(maps.Keys(labels)) { // In this order a search reads the normalized texts sequentially.
		label := labels[member]
		name, searched := names.FindName(label), strings.Clone(roster.NormalizeLabel(label))
		people.persons.setValue(member, person{label, name, searched, strings.Clone(page.FoldText(roster.NormalizeLabel(name)))})
		if first, isShared := firstMembers[searched]; !isShared {
			firstMembers[searched] = member
		} else if people.sharedLabels[searched] = append(people.sharedLabels[searched], member); len(people.sharedLabels[searched]) == 1 {
			people.sharedLabels[searched] = append(people.sharedLabels[searched], first)
		}
	}
	return people
}

// AddColumns makes every column of labels searchable. It must precede every other use of p.
func (p *People) AddColumns(labels []state.Label) {
	for _, label := range labels {
		if found := p.persons.getValue(label.Member); found != (person{}) && len(label.Columns) > 0 {
			found.searchedName += " " + roster.FoldCells(label.Columns, "")
			p.persons.setValue(label.Member, found)
		}
	}
}

// textMatcher selects members by their number, or by part of their label, name or other columns in any spelling.
type textMatcher struct {
	text        string // normalized; empty for all members
	foldedWords []string
	number      int // 0, which is no member, unless text is a number
}

func newTextMatcher(query string) textMatcher {
	text := roster.NormalizeLabel(query)
	number, _ := strconv.Atoi(strings.TrimPrefix(text, "#"))
	return textMatcher{text, strings.Fields(page.FoldText(text)), number}
}

func (m *textMatcher) matchesPerson(member identity.MemberID, p *person) bool {
	lacksWord := func(word string) bool { return !strings.Contains(p.searchedName, word) }
	return int(member) == m.number || strings.Contains(p.searchedLabel, m.text) || !slices.ContainsFunc(m.foldedWords, lacksWord)
}

// memberQuery selects members. An empty field selects all.
type memberQuery struct {
	// text is a member number, or part of a label or a name in any spelling.
	text string
	// A member must have one of the values of each of filters.
	filters          url.Values
	offset, rowLimit int
}

// memberFilters has the accepted values of each filter, or nil for one that accepts all.
type memberFilters struct{ status, statusOrCause, cause, network, client, outcome []string }

func parseFilters(parameters url.Values) memberFilters {
	listValues := func(name string) []string {
		if parameters.Get(name) == "" {
			return nil
		}
		return parameters[name]
	}
	return memberFilters{listValues("status"), listValues("filter"), listValues("cause"), listValues("network"), listValues("client"), listValues("outcome")}
}

func (f *memberFilters) isEmpty() bool {
	return len(f.status)+len(f.statusOrCause)+len(f.cause)+len(f.network)+len(f.client)+len(f.outcome) == 0
}

func (f *memberFilters) acceptsMember(record *memberRecord, result assessment) bool {
	accepts := func(values []string, actual string) bool { return values == nil || slices.Contains(values, actual) }
	var network, client string
	if record != nil {
		network, client = record.Reachability.String(), record.getClientVersion()
	}
	acceptsCause := f.cause == nil || result.isAtRisk && (accepts(f.cause, result.cause) || accepts(f.cause, anyCause))
	acceptsStatus := accepts(f.status, string(result.status)) && (accepts(f.statusOrCause, string(result.status)) || accepts(f.statusOrCause, result.cause))
	return acceptsCause && acceptsStatus && accepts(f.network, network) && accepts(f.client, client) && accepts(f.outcome, string(result.outcome))
}

type memberList struct {
	MatchCount int `json:"match_count"`
	// FilteredCount is the number of members that match the text, but not the filters.
	FilteredCount int `json:"filtered_count"`
	// HasLabels is false on a server without the roster.
	HasLabels bool        `json:"has_labels"`
	Rows      []memberRow `json:"rows"`
}

// memberSearch is a memberQuery on a view.
type memberSearch struct {
	*view
	people  People
	matcher textMatcher
	filters memberFilters
	offset  int
	// includesRevoked is set by a filter for that status.
	includesRevoked bool
	// unconfirmedNumber, unless zero, selects the members that have not confirmed that takedown, whatever the text.
	unconfirmedNumber int
}

func (d *Dashboard) startSearch(query memberQuery) (*memberSearch, error) {
	people, err := d.config.LoadPeople()
	if err != nil {
		return nil, err
	}
	job, now := d.getJob(getPackName(query.filters)), d.config.Host.WallTime().Unix()
	replacements, err := d.loadReplacements(&job)
	if err != nil {
		return nil, err
	}
	search := &memberSearch{people: people, matcher: newTextMatcher(query.text), filters: parseFilters(query.filters), offset: query.offset}
	search.includesRevoked = slices.Contains(slices.Concat(query.filters["status"], query.filters["filter"]), string(StatusRevoked))
	if number, err := strconv.Atoi(query.filters.Get("unconfirmed")); err == nil {
		if search.unconfirmedNumber = number; number < 1 || number > len(job.Catalog.Takedowns) {
			return nil, fmt.Errorf("%w %d; the catalog has %d", errUnknownTakedown, number, len(job.Catalog.Takedowns))
		}
	}
	search.view = d.takeView(&job, replacements, now, nil)
	return search, nil
}

// findMembers counts the matches of all blocks in parallel, and then describes those of the requested rows.
func (d *Dashboard) findMembers(query memberQuery) (memberList, error) {
	search, err := d.startSearch(query)
	if err != nil {
		return memberList{}, err
	}
	indexes := search.listBlocks()
	matchCounts, filteredCounts := make([]int, len(indexes)), make([]int, len(indexes))
	runTasks(countWorkers(), len(indexes), func(_, position int) {
		matchCount := 0
		filteredCounts[position] = search.visitMatches(indexes[position], func(*memberEntry) { matchCount++ })
		matchCounts[position] = matchCount
	})
	list, formatter := memberList{HasLabels: len(search.people.persons.blocks) > 0, Rows: []memberRow{}}, newRowFormatter(search)
	for position, index := range indexes {
		rowNumber := list.MatchCount
		list.MatchCount, list.FilteredCount = list.MatchCount+matchCounts[position], list.FilteredCount+filteredCounts[position]
		if matchCounts[position] == 0 || list.MatchCount <= query.offset || len(list.Rows) == query.rowLimit {
			continue
		}
		search.visitMatches(index, func(entry *memberEntry) {
			if rowNumber++; rowNumber > query.offset && len(list.Rows) < query.rowLimit {
				list.Rows = append(list.Rows, formatter.describeMember(entry))
			}
		})
	}
	return list, nil
}

// visitMatches calls visit for each match in the block at index, and returns how many more only the filters have excluded.
func (s *memberSearch) visitMatches(index blockIndex, visit func(*memberEntry)) (filteredCount int) {
	isSelected, hasFilters := s.buildSelector(index), !s.filters.isEmpty()
	s.visitBlock(index, hasFilters || s.unconfirmedNumber > 0, func(entry *memberEntry) {
		switch {
		case !isSelected(entry):
		case hasFilters && !s.filters.acceptsMember(s.assessMember(entry)):
			filteredCount++
		default:
			visit(entry)
		}
	})
	return filteredCount
}

// buildSelector returns the test of a member of the block at index that precedes the filters.
func (s *memberSearch) buildSelector(index blockIndex) func(*memberEntry) bool {
	current := s.job.Catalog
	if s.unconfirmedNumber > 0 {
		takedownIndex := s.unconfirmedNumber - 1
		holders, isConfirmable, isConfirmed := s.holders[takedownIndex], s.isConfirmable(current.Takedowns[takedownIndex]), map[confirmation]bool{}
		flags := convertToFlags(holders.members, index)
		return func(entry *memberEntry) bool {
			reported := s.describeConfirmation(entry, holders)
			if _, isKnown := isConfirmed[reported]; !isKnown {
				isConfirmed[reported] = isConfirmable && reported.findConfirmed(current).Has(takedownIndex)
			}
			return holders.hasMember(entry, &flags, current) && !isConfirmed[reported]
		}
	}
	if s.filters.outcome != nil && s.matcher.text == "" { // They may have been revoked since.
		return func(entry *memberEntry) bool { return entry.outcome != "" }
	}
	// Whoever has left the group since the deadline keeps an outcome and a cause, but counts for no status or version.
	persons, listsFormerMembers := s.people.persons.blocks[index], s.filters.status == nil && s.filters.client == nil
	return func(entry *memberEntry) bool {
		var found person
		if persons != nil {
			found = persons.values[entry.member%blockSize]
		}
		isListed := entry.isInAudience || listsFormerMembers && entry.outcome != ""
		isMatch := isListed && s.matcher.matchesPerson(entry.member, &found) && current.HasMember(entry.member)
		return isMatch && (!entry.isRevoked || s.showsRevoked(entry.member, &found))
	}
}

// showsRevoked is true for a match by number, under the filter for that status, or for a match by a text if no replacement has the label.
func (s *memberSearch) showsRevoked(member identity.MemberID, found *person) bool {
	if s.includesRevoked || int(member) == s.matcher.number {
		return true
	}
	return s.matcher.text != "" && !slices.ContainsFunc(s.people.sharedLabels[found.searchedLabel], func(other identity.MemberID) bool {
		return s.job.Catalog.HasMember(other) && !s.job.Catalog.IsRevoked(other) && s.matcher.matchesPerson(other, new(s.people.persons.getValue(other)))
	})
}

// rowFormatter describes the members of one search. It is not safe for concurrent use.
type rowFormatter struct {
	search *memberSearch
	times  textCache[int64]
	hours  textCache[string]
}

func newRowFormatter(search *memberSearch) *rowFormatter {
	return &rowFormatter{search, textCache[int64]{format: formatTime}, textCache[string]{format: formatHours}}
}

func (f *rowFormatter) describeMember(entry *memberEntry) memberRow {
	record, result := f.search.assessMember(entry)
	found := f.search.people.persons.getValue(entry.member)
	row := memberRow{
		Member: entry.member, Label: found.label, Name: found.name,
		Status: result.status, Cause: result.cause, Outcome: result.outcome, ProgressPercent: 100 * float64(result.progress) / wire.FullProgress,
	}
	if record == nil {
		return row
	}
	row.UploadRate, row.Reachability = record.Report.UploadRate, record.Reachability.String()
	row.OnTimeChunks, row.MissedChunks = record.Report.OnTimeChunkCount, record.Report.MissedChunkCount
	row.ClientVersion, row.OnlineHours = record.getClientVersion(), f.hours.getText(record.Report.OnlineHours)
	if record.isOnline() {
		row.LastSeen = f.times.getText(f.search.now)
	} else {
		row.LastSeen = f.times.getText(record.LastSeen)
	}
	if result.hasCompleted() {
		row.ReportedFinish = f.times.getText(result.finishTime)
	} else {
		row.EstimatedFinish = f.times.getText(result.finishTime)
	}
	return row
}

// formatHours returns "" unless stated is valid.
func formatHours(stated string) string {
	if hours := new(completion.Hours); hours.Set(stated) == nil {
		return hours.String()
	}
	return ""
}

func formatTime(unixSeconds int64) string {
	if unixSeconds == 0 {
		return ""
	}
	return time.Unix(unixSeconds, 0).UTC().Format(time.RFC3339)
}
