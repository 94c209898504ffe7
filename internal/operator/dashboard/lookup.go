package dashboard

import (
	"encoding/csv"
	"io"
	"strconv"
	"strings"
	"time"

	"pollen/internal/operator"
	"pollen/internal/protocol/catalog"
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
}

// memberQuery selects members. An empty field selects all.
type memberQuery struct {
	// text is a member number, or part of a label in any spelling.
	text string
	// filter is a Status or a cause.
	filter   string
	rowLimit int
}

type memberList struct {
	MatchCount int         `json:"match_count"`
	Rows       []memberRow `json:"rows"`
}

func (d *Dashboard) findMembers(query memberQuery) (memberList, error) {
	roster, err := d.config.LoadRoster()
	if err != nil {
		return memberList{}, err
	}
	job, now := d.config.GetJob(), d.config.Now().Unix()
	text := operator.NormalizeLabel(query.text)
	number, _ := strconv.Atoi(strings.TrimPrefix(text, "#")) // 0, which is no member, unless text is a number.
	list := memberList{Rows: []memberRow{}}
	isMatch := map[identity.MemberID]bool{}
	for member, label := range roster {
		if text != "" && strings.Contains(operator.NormalizeLabel(label), text) {
			isMatch[member] = true
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	issued := catalog.Catalog{MemberCount: job.MemberCount, LaterRanges: job.LaterRanges}
	for member := range issued.Members() {
		if text != "" && int(member) != number && !isMatch[member] {
			continue
		}
		result := assessMember(d.members[member], &job, now)
		if query.filter != "" && query.filter != string(result.status) && query.filter != result.cause {
			continue
		}
		list.MatchCount++
		if len(list.Rows) < query.rowLimit {
			row := describeMember(d.members[member], result, now)
			row.Member, row.Label = member, roster[member]
			list.Rows = append(list.Rows, row)
		}
	}
	return list, nil
}

func describeMember(record *memberRecord, result assessment, now int64) memberRow {
	row := memberRow{Status: result.status, Cause: result.cause, ProgressPercent: 100 * float64(result.progress) / wire.FullProgress}
	if record == nil {
		return row
	}
	row.UploadRate, row.Reachability = record.Report.UploadRate, record.Reachability.String()
	row.OnTimeChunks, row.MissedChunks = record.Report.OnTimeChunkCount, record.Report.MissedChunkCount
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
		"reported_finish", "estimated_finish", "last_seen", "live_on_time_chunks", "live_missed_chunks",
	}}
	for _, row := range rows {
		records = append(records, []string{
			formatInteger(row.Member), operator.EscapeCell(row.Label), string(row.Status), row.Cause,
			strconv.FormatFloat(row.ProgressPercent, 'f', 1, 64), formatInteger(row.UploadRate), row.Reachability,
			row.ReportedFinish, row.EstimatedFinish, row.LastSeen, formatInteger(row.OnTimeChunks), formatInteger(row.MissedChunks),
		})
	}
	return csv.NewWriter(output).WriteAll(records)
}
