package dashboard

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"pollen/internal/operator"
	"pollen/internal/operator/roster"
	"pollen/internal/operator/state"
	"pollen/internal/platform/page"
	"pollen/internal/protocol/catalog"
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
type People map[identity.MemberID]person

type person struct {
	label, name string
	// searchedLabel and searchedName, which also has the other columns, are normalized.
	searchedLabel, searchedName string
}

// NewPeople joins the results of operator.Directory.LoadRoster and LoadNames.
func NewPeople(labels operator.Roster, names operator.Names) People {
	people := make(People, len(labels))
	for member, label := range labels {
		name := names.FindName(label)
		people[member] = person{label, name, roster.NormalizeLabel(label), page.FoldText(roster.NormalizeLabel(name))}
	}
	return people
}

// AddColumns makes every column of labels searchable. It must precede every other use of p.
func (p People) AddColumns(labels []state.Label) {
	for _, label := range labels {
		if found, exists := p[label.Member]; exists && len(label.Columns) > 0 {
			found.searchedName += " " + roster.FoldCells(label.Columns, "")
			p[label.Member] = found
		}
	}
}

// matchesText reports whether text is part of the label, or each of its foldedWords part of the name or another column.
func (p person) matchesText(text string, foldedWords []string) bool {
	return strings.Contains(p.searchedLabel, text) || !slices.ContainsFunc(foldedWords, func(word string) bool { return !strings.Contains(p.searchedName, word) })
}

// memberQuery selects members. An empty field selects all.
type memberQuery struct {
	// text is a member number, or part of a label or a name in any spelling.
	text string
	// A member must have one of the values of each of filters.
	filters          url.Values
	offset, rowLimit int
}

func (q memberQuery) passesFilters(record *memberRecord, result assessment) bool {
	passes := func(name string, actual ...string) bool {
		return q.filters.Get(name) == "" || slices.ContainsFunc(q.filters[name], func(value string) bool { return slices.Contains(actual, value) })
	}
	var network, client string
	if record != nil {
		network, client = record.Reachability.String(), getClientVersion(record)
	}
	var causes []string
	if result.isAtRisk {
		causes = []string{result.cause, anyCause}
	}
	return passes("status", string(result.status)) && passes("filter", string(result.status), result.cause) && passes("cause", causes...) &&
		passes("network", network) && passes("client", client) && passes("outcome", string(result.outcome))
}

type memberList struct {
	MatchCount int `json:"match_count"`
	// FilteredCount is the number of members that match the text, but not the filters.
	FilteredCount int `json:"filtered_count"`
	// HasLabels is false on a server without the roster.
	HasLabels bool        `json:"has_labels"`
	Rows      []memberRow `json:"rows"`
}

func (d *Dashboard) findMembers(query memberQuery) (memberList, error) {
	people, err := d.config.LoadPeople()
	if err != nil {
		return memberList{}, err
	}
	job, now := d.getJob(getPackName(query.filters)), d.config.Host.WallTime().Unix()
	list := memberList{HasLabels: len(people) > 0, Rows: []memberRow{}}
	matches := slices.DeleteFunc(query.matchMembers(job.Catalog, people), func(member identity.MemberID) bool { return !job.isInAudience(member) })
	replacements, err := d.loadReplacements(&job, now)
	if err != nil {
		return memberList{}, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	outcomes := d.listOutcomesLocked(&job, replacements, now)
	if query.filters.Get("outcome") != "" && query.text == "" { // They may have been revoked or left the group since.
		matches = slices.Sorted(maps.Keys(outcomes))
	}
	if number, err := strconv.Atoi(query.filters.Get("unconfirmed")); err == nil {
		if number < 1 || number > len(job.Catalog.Takedowns) {
			return memberList{}, fmt.Errorf("%w %d; the catalog has %d", errUnknownTakedown, number, len(job.Catalog.Takedowns))
		}
		matches = d.listUnconfirmedLocked(job.Catalog, number-1, d.listPossibleHoldersLocked(job.Catalog, job.Catalog.Takedowns[number-1]))
	}
	for _, member := range matches {
		record, result := d.assessMemberLocked(member, &job, outcomes, now)
		if !query.passesFilters(record, result) {
			list.FilteredCount++
			continue
		}
		if list.MatchCount++; list.MatchCount > query.offset && len(list.Rows) < query.rowLimit {
			row := describeMember(record, result, now)
			row.Member, row.Label, row.Name = member, people[member].label, people[member].name
			list.Rows = append(list.Rows, row)
		}
	}
	return list, nil
}

// matchMembers applies the text. A revoked member matches only by its number, under the filter for
// its status, or by a text if no replacement has its label.
func (q memberQuery) matchMembers(current *catalog.Catalog, people People) (matches []identity.MemberID) {
	text := roster.NormalizeLabel(q.text)
	number, _ := strconv.Atoi(strings.TrimPrefix(text, "#")) // 0, which is no member, unless text is a number.
	hasUnrevoked, foldedWords := map[string]bool{}, strings.Fields(page.FoldText(text))
	for member := range current.Members() {
		if text == "" || int(member) == number || people[member].matchesText(text, foldedWords) {
			matches = append(matches, member)
			if text != "" && !current.IsRevoked(member) {
				hasUnrevoked[people[member].searchedLabel] = true
			}
		}
	}
	if slices.Contains(slices.Concat(q.filters["status"], q.filters["filter"]), string(StatusRevoked)) {
		return matches
	}
	return slices.DeleteFunc(matches, func(member identity.MemberID) bool {
		return current.IsRevoked(member) && int(member) != number && (text == "" || hasUnrevoked[people[member].searchedLabel])
	})
}

// clientVersionPattern leaves out any text of a modified member that a spreadsheet could split into a formula.
var clientVersionPattern = regexp.MustCompile(`^\w[\w.+-]*$`)

func getClientVersion(record *memberRecord) string {
	if !clientVersionPattern.MatchString(record.Report.ClientVersion) {
		return "unknown"
	}
	return record.Report.ClientVersion
}

func describeMember(record *memberRecord, result assessment, now int64) memberRow {
	row := memberRow{Status: result.status, Cause: result.cause, Outcome: result.outcome, ProgressPercent: 100 * float64(result.progress) / wire.FullProgress}
	if record == nil {
		return row
	}
	row.UploadRate, row.Reachability = record.Report.UploadRate, record.Reachability.String()
	row.OnTimeChunks, row.MissedChunks = record.Report.OnTimeChunkCount, record.Report.MissedChunkCount
	row.ClientVersion = getClientVersion(record)
	if hours := new(completion.Hours); hours.Set(record.Report.OnlineHours) == nil {
		row.OnlineHours = hours.String()
	}
	row.LastSeen = formatTime(record.LastSeen)
	if record.isOnline() {
		row.LastSeen = formatTime(now)
	}
	if result.hasCompleted() {
		row.ReportedFinish = formatTime(result.finishTime)
	} else {
		row.EstimatedFinish = formatTime(result.finishTime)
	}
	return row
}

func formatTime(unixSeconds int64) string {
	if unixSeconds == 0 {
		return ""
	}
	return time.Unix(unixSeconds, 0).UTC().Format(time.RFC3339)
}

func formatInteger[T ~int64 | ~uint32](value T) string { return strconv.FormatInt(int64(value), 10) }

// writeCSV starts with a byte-order mark, without which Excel misreads non-ASCII labels.
func writeCSV(output io.Writer, rows []memberRow) error {
	records := [][]string{{
		"\ufeffmember", "label", "status", "cause", "progress_percent", "upload_bytes_per_second", "reachability",
		"reported_finish", "estimated_finish", "last_seen", "live_on_time_chunks", "live_missed_chunks", "name", "client_version", "online_hours", "deadline_outcome",
	}}
	for _, row := range rows {
		records = append(records, []string{
			formatInteger(row.Member), roster.EscapeCell(row.Label), string(row.Status), row.Cause,
			strconv.FormatFloat(row.ProgressPercent, 'f', 1, 64), formatInteger(row.UploadRate), row.Reachability,
			row.ReportedFinish, row.EstimatedFinish, row.LastSeen, formatInteger(row.OnTimeChunks), formatInteger(row.MissedChunks),
			roster.EscapeCell(row.Name), roster.EscapeCell(row.ClientVersion), roster.EscapeCell(row.OnlineHours), string(row.Outcome),
		})
	}
	return csv.NewWriter(output).WriteAll(records)
}
