package lab

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"pollen/internal/scenario"
	"pollen/internal/testbed/audit"
	"pollen/internal/testbed/report"
)

const (
	checkpointFileName = "checkpoint.json"
	heartbeatInterval  = time.Second
)

// observations is what a machine has measured from outside its nodes.
type observations struct {
	Identity RunIdentity
	// Heartbeat is the time of the last save.
	Heartbeat time.Time
	// Interruptions are the times at which the whole machine was down.
	Interruptions []scenario.Interval
	Nodes         map[string]*nodeObservations
	Load          report.MachineLoad
	ClockSamples  clockSamples
	// Measurements has no Outcomes yet.
	Measurements report.Measurements
	// Audit is the result of the checks made during the run.
	Audit audit.Result
}

type nodeObservations struct {
	Usage report.Usage
	// HasLeft means that the member exited as complete, and IsVerified that its
	// output was then identical to the source.
	HasLeft, IsVerified bool                  `json:",omitzero"`
	DiskFaults          []audit.DiskFault     `json:",omitempty"`
	Samples             []audit.CounterSample `json:",omitempty"`
	// HasStatus means that "pollen status" has answered for the member.
	HasStatus bool           `json:",omitzero"`
	Player    audit.Player   `json:",omitzero"`
	Viewing   report.Viewing `json:",omitzero"`
}

// checkpoint keeps the observations in a file, so that a run can resume after
// all of a machine's processes were killed. The file is never synced: a sync
// could also save data that a test of power loss expects to lose.
type checkpoint struct {
	path string
	// saveMutex serializes writes of the file.
	saveMutex sync.Mutex

	mutex sync.Mutex
	state observations
}

func newCheckpoint(directory string, identity RunIdentity) *checkpoint {
	return &checkpoint{
		path:  filepath.Join(directory, checkpointFileName),
		state: observations{Identity: identity, Nodes: make(map[string]*nodeObservations)},
	}
}

// resumeCheckpoint loads the checkpoint and records the time since its last
// heartbeat as an interruption. Any doubt counts as online time.
func resumeCheckpoint(directory string, identity RunIdentity) (*checkpoint, error) {
	c := newCheckpoint(directory, RunIdentity{})
	encoded, err := os.ReadFile(c.path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(encoded, &c.state); err != nil {
		return nil, fmt.Errorf("decode %s: %w", c.path, err)
	}
	if c.state.Identity != identity {
		return nil, fmt.Errorf("%s holds the records of another run; remove it or choose another directory", directory)
	}
	start := time.Unix(0, identity.StartTime)
	if downtime := (scenario.Interval{Start: c.state.Heartbeat.Sub(start) + heartbeatInterval, End: time.Since(start)}); downtime.Start < downtime.End {
		c.state.Interruptions = append(c.state.Interruptions, downtime)
	}
	c.state.Measurements.AddDetail("machine_restarts", 1)
	return c, c.saveObservations()
}

// updateObservations calls change with exclusive access to the observations.
func (c *checkpoint) updateObservations(change func(*observations)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change(&c.state)
}

func (c *checkpoint) updateNode(name string, change func(*nodeObservations)) {
	c.updateObservations(func(state *observations) {
		if state.Nodes[name] == nil {
			state.Nodes[name] = &nodeObservations{}
		}
		change(state.Nodes[name])
	})
}

func (c *checkpoint) getNode(name string) (observed nodeObservations) {
	c.updateNode(name, func(current *nodeObservations) { observed = *current })
	return observed
}

func (c *checkpoint) saveObservations() (err error) {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	var encoded []byte
	c.updateObservations(func(state *observations) {
		state.Heartbeat = time.Now()
		encoded, err = json.Marshal(state)
	})
	if err != nil {
		return fmt.Errorf("encode %s: %w", c.path, err)
	}
	if err := os.WriteFile(c.path+".new", encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(c.path+".new", c.path)
}
