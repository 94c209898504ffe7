package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"pollen/internal/testbed/report"
)

// uplinkFileName has one uplinkSample on each line. A resumed run appends to it.
const uplinkFileName = "uplinks.jsonl"

// sampleUplinks records what each member has sent, once for each interval of the timeline.
func (m *machine) sampleUplinks(ctx context.Context) (err error) {
	file, err := os.OpenFile(filepath.Join(m.RecordDirectory, uplinkFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	members, totals := m.listMembers(), make(map[int]int64)
	return repeatUntilDone(ctx, m.Start, m.Plan.Deadline()/report.TimelineIntervalCount, func() error {
		counters, err := m.network.ReadCounters()
		if err != nil {
			return err
		}
		sample := uplinkSample{End: time.Since(m.Start), SentBytes: make(map[int]int64)}
		for _, n := range members {
			if index, total := n.member.Index, counters[n.id]; total > totals[index] {
				sample.SentBytes[index], totals[index] = total-totals[index], total
			}
		}
		return json.NewEncoder(file).Encode(sample)
	})
}

// readUplinkSamples skips a line that a kill has cut short, with the one that was appended to it.
func (m *machine) readUplinkSamples() (samples []uplinkSample, err error) {
	text, err := os.ReadFile(filepath.Join(m.RecordDirectory, uplinkFileName))
	for line := range bytes.Lines(text) {
		if sample := (uplinkSample{}); json.Unmarshal(line, &sample) == nil {
			samples = append(samples, sample)
		}
	}
	return samples, err
}

// readRunQueueTime returns how long the threads of a process have together waited for a core.
// It returns zero for a process that has just exited.
func readRunQueueTime(processID int) (total time.Duration) {
	threads, _ := procfs.AllThreads(processID)
	for _, thread := range threads {
		statistics, _ := thread.Schedstat()
		total += time.Duration(statistics.WaitingNanoseconds)
	}
	return total
}
