// Package scenario reads and writes scenario folders: plain data that describes
// a scaled-down night and knows nothing of how tess works. Units are bytes and
// seconds unless a name says otherwise. Unknown keys are ignored.
package scenario

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// A Scenario is the whole content of one folder.
type Scenario struct {
	Topology
	Files  []File
	Warm   []Warm
	Jobs   []Job
	Events []Event // in time order
	Bounds Bounds
}

// Topology is topology.json.
type Topology struct {
	LimitS              float64  `json:"limit_s"`
	NoticeS             float64  `json:"notice_s"`
	CheckpointIntervalS float64  `json:"checkpoint_interval_s"`
	CheckpointBytes     int64    `json:"checkpoint_bytes"`
	OutputBytes         int64    `json:"output_bytes"`
	StepOutputBytes     *int64   `json:"step_output_bytes,omitempty"` // see StepOutput
	ControlAt           string   `json:"control_at"`
	RTTBetweenRegionsMs float64  `json:"rtt_between_regions_ms"`
	Origins             []Origin `json:"origins"`
	Regions             []Region `json:"regions"`
	Sites               []Site   `json:"sites"`
	Pilots              []Pilot  `json:"pilots"`
}

// An Origin holds part of the archive. All regions share its egress.
type Origin struct {
	Name            string  `json:"name"`
	EgressBytesPerS float64 `json:"egress_bytes_per_s"`
}

// A Region is a set of caches and sites behind one link.
type Region struct {
	Name          string             `json:"name"`
	OnlineAtStart bool               `json:"online_at_start"`
	LinkBytesPerS float64            `json:"link_bytes_per_s"`
	RTTMs         map[string]float64 `json:"rtt_ms"` // by origin
	CacheNodes    []CacheNode        `json:"cache_nodes"`
}

// CacheBytes is the size of all the region's caches together.
func (r Region) CacheBytes() (n int64) {
	for _, c := range r.CacheNodes {
		n += c.Bytes
	}
	return n
}

// A CacheNode is one cache process.
type CacheNode struct {
	Name  string `json:"name"`
	Bytes int64  `json:"bytes"`
}

// Kinds of site.
const (
	Cloud      = "cloud"
	University = "university"
	Backfill   = "backfill"
)

// A Site lends pilots.
type Site struct {
	Name         string  `json:"name"`
	Region       string  `json:"region"`
	Kind         string  `json:"kind"`
	RTTToCacheMs float64 `json:"rtt_to_cache_ms"`
}

// A Pilot is one borrowed machine. Slots are cores.
type Pilot struct {
	Name          string `json:"name"`
	Site          string `json:"site"`
	Slots         int    `json:"slots"`
	MemoryMB      int64  `json:"memory_mb"`
	OnlineAtStart bool   `json:"online_at_start"`
}

// Fits reports whether the job could run on this pilot if it were empty.
func (p Pilot) Fits(j *Job) bool { return j.Cores <= p.Slots && j.MemoryMB <= p.MemoryMB }

// A File is a line of files.jsonl.
type File struct {
	Name        string `json:"name"`
	Dataset     Label  `json:"dataset"`
	Size        int64  `json:"size"`
	Origin      string `json:"origin"`
	ContentSeed Label  `json:"content_seed"`
}

// Path is where the file lies in its origin's archive.
func (f *File) Path() string { return strings.TrimLeft(f.Name, "/") }

// Warm is a line of warm.jsonl: a whole file that a region holds at time 0.
type Warm struct {
	Region string `json:"region"`
	File   string `json:"file"`
}

// Tags that mean something to a replay.
const (
	TagFails  = "fails"
	TagParked = "parked"
	TagSmall  = "small"
)

// A Job is a line of jobs.jsonl.
type Job struct {
	Name        Label    `json:"job"`
	SubmitS     float64  `json:"submit_s"`
	User        Label    `json:"user"`
	Task        Label    `json:"task"`
	Inputs      []string `json:"inputs"`
	Start       float64  `json:"start"`
	Fraction    float64  `json:"fraction"`
	ComputeS    float64  `json:"compute_s"`
	EstimateS   float64  `json:"estimate_s"`
	Cores       int      `json:"cores"`
	MemoryMB    int64    `json:"memory_mb"`
	Checkpoints bool     `json:"checkpoints"`
	Tag         string   `json:"tag"`
	Slices      int      `json:"slices,omitempty"` // of each input; 0 if the job is not divisible
}

// Span is the part of an input of that size which the job reads.
func (j *Job) Span(size int64) (offset, length int64) {
	offset = min(int64(float64(size)*j.Start), size)
	return offset, min(int64(float64(size)*j.Fraction), size-offset)
}

// Commits reports whether the job must end with a committed result.
func (j *Job) Commits() bool { return j.Tag != TagFails && j.Tag != TagParked }

// Work is the slot time that one uninterrupted run computes for.
func (j *Job) Work() float64 { return j.ComputeS * float64(j.Cores) }

// Actions of events. Throttle is this project's own addition: it multiplies a
// region's link rate by Factor from then on.
const (
	Kill      = "kill"
	Reclaim   = "reclaim"
	Join      = "join"
	Pause     = "pause"
	Partition = "partition"
	Wipe      = "wipe"
	Rollback  = "rollback"
	Corrupt   = "corrupt"
	Throttle  = "throttle"
)

// Kinds of an event's target.
const (
	KindPilot   = "pilot"
	KindCache   = "cache"
	KindSite    = "site"
	KindRegion  = "region"
	KindOrigin  = "origin"
	KindRelay   = "relay"
	KindStore   = "store"
	KindControl = "control"
)

// Targets of kind control.
const (
	Leader   = "control"
	Follower = "follower"
)

// Every scenario has this many stores, and this many relays in each region.
const (
	Stores          = 3
	RelaysPerRegion = 2
)

// StoreName names store i.
func StoreName(i int) string { return fmt.Sprintf("store-%d", i) }

// RelayName names a region's relay i.
func RelayName(region string, i int) string { return fmt.Sprintf("%s-relay-%d", region, i) }

// An Event is a line of events.jsonl.
type Event struct {
	TimeS     float64  `json:"time_s"`
	Action    string   `json:"action"`
	Kind      string   `json:"kind"`
	Target    string   `json:"target"`
	NoticeS   *float64 `json:"notice_s,omitempty"` // nil means the topology's
	DurationS float64  `json:"duration_s,omitempty"`
	OneWay    bool     `json:"one_way,omitempty"`
	Factor    float64  `json:"factor,omitempty"`
}

// Notice is how long after a reclaim event its target is killed.
func (t *Topology) Notice(e Event) float64 {
	if e.NoticeS != nil {
		return *e.NoticeS
	}
	return t.NoticeS
}

// Bounds is bounds.json.
type Bounds struct {
	FinishS          float64 `json:"finish_s"`
	LeastOriginBytes float64 `json:"least_origin_bytes"`
	ReadBytes        float64 `json:"read_bytes"`
	WorkSlotS        float64 `json:"work_slot_s"`
	MustCommit       int     `json:"must_commit"`
	MustFail         int     `json:"must_fail"`
	MustStayQueued   int     `json:"must_stay_queued"`
}

// Seconds converts a time in a scenario to a duration.
func Seconds(s float64) time.Duration { return time.Duration(math.Round(s * float64(time.Second))) }

// FileIndex maps each file's name to its position in Files.
func (s *Scenario) FileIndex() map[string]int {
	index := make(map[string]int, len(s.Files))
	for i, f := range s.Files {
		index[f.Name] = i
	}
	return index
}

// SiteRegions maps each site to its region.
func (t *Topology) SiteRegions() map[string]string {
	regions := make(map[string]string, len(t.Sites))
	for _, s := range t.Sites {
		regions[s.Name] = s.Region
	}
	return regions
}

// A Task is the jobs that one user submits together.
type Task struct {
	User, Name Label
	SubmitS    float64 // that of its earliest job
	Jobs       []int   // positions in Scenario.Jobs; a job's number is its place here
}

// Tasks groups the jobs, in order of first appearance.
func (s *Scenario) Tasks() []Task {
	var tasks []Task
	index := map[[2]Label]int{}
	for i := range s.Jobs {
		j := &s.Jobs[i]
		key := [2]Label{j.User, j.Task}
		t, ok := index[key]
		if !ok {
			t, index[key] = len(tasks), len(tasks)
			tasks = append(tasks, Task{User: j.User, Name: j.Task, SubmitS: j.SubmitS})
		}
		tasks[t].SubmitS = min(tasks[t].SubmitS, j.SubmitS)
		tasks[t].Jobs = append(tasks[t].Jobs, i)
	}
	return tasks
}

// TaskWork is the work of all the task's jobs.
func (s *Scenario) TaskWork(t Task) (work float64) {
	for _, i := range t.Jobs {
		work += s.Jobs[i].Work()
	}
	return work
}

// MeanComputeS is the mean length of the jobs that must commit.
func (s *Scenario) MeanComputeS() float64 {
	var sum, n float64
	for i := range s.Jobs {
		if j := &s.Jobs[i]; j.Commits() {
			sum += j.ComputeS
			n++
		}
	}
	return sum / max(n, 1)
}
