// Package scenario reads and writes scenario folders: plain data that describes
// a scaled-down night and knows nothing of how tess works. Units are bytes and
// seconds unless a name says otherwise. Unknown keys are ignored.
package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// A Scenario is the whole content of one folder.
type Scenario struct {
	Topology
	Files      []File
	Layouts    []Layout
	ColumnSets []ColumnSet
	Warm       []Warm
	Jobs       []Job
	Events     []Event // in time order
	Bounds     Bounds
}

// Topology is topology.json.
type Topology struct {
	Version int `json:"version,omitempty"` // see Scenario.Extended
	// ScoredFromS is when the last of several nights begins. Finish times and their bounds count from then.
	ScoredFromS float64 `json:"scored_from_s,omitempty"`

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
	RegionalStores      []Store  `json:"stores,omitempty"`            // beside the central ones
	StoreBytesPerS      float64  `json:"store_bytes_per_s,omitempty"` // that any store can take in; 0 is no limit

	// ArchiveAgeS is how long before time 0, at least, the files with no AddedS entered the catalogue.
	ArchiveAgeS float64 `json:"archive_age_s,omitempty"`
	// StartS is what a program takes before it computes, each time that it is run: for a job, a step or a merge.
	StartS float64 `json:"start_s,omitempty"`
	// DeliveryBytesPerS is what the centre takes of any one output that is delivered; 0 is no limit.
	DeliveryBytesPerS float64 `json:"delivery_bytes_per_s,omitempty"`
	// UnstatedRates says that the operator does not know what caches can serve, or what sites' links carry.
	UnstatedRates bool `json:"unstated_rates,omitempty"`
}

// Itemised reports whether the scenario is of the format's third version. Only then does virtual time
// have saves, steps' outputs and deliveries wait for their share of each link, as other bytes do.
func (t *Topology) Itemised() bool { return t.Version >= 3 }

// SelfSufficient returns the regions that have stores at two sites, where an output can be safe without leaving.
func (t *Topology) SelfSufficient() map[string]bool {
	regions, first, able := t.SiteRegions(), map[string]string{}, map[string]bool{}
	for _, s := range t.RegionalStores {
		r := regions[s.Site]
		if first[r] = cmp.Or(first[r], s.Site); first[r] != s.Site {
			able[r] = true
		}
	}
	return able
}

// A Store stands at a site. An output is safe once stores at two sites have it.
type Store struct {
	Name string `json:"name"`
	Site string `json:"site"`
}

// An Origin holds part of the archive. All regions share its egress.
type Origin struct {
	Name            string  `json:"name"`
	EgressBytesPerS float64 `json:"egress_bytes_per_s"`
	// Mirrors names the other origins whose files it has too.
	Mirrors []string `json:"mirrors,omitempty"`
	// ArchiveBytesPerS limits all that it reads of its archive, and FileBytesPerS what it reads of one file; 0 is no limit.
	ArchiveBytesPerS float64 `json:"archive_bytes_per_s,omitempty"`
	FileBytesPerS    float64 `json:"file_bytes_per_s,omitempty"`
}

// Limited reports whether reading its archive takes time.
func (o Origin) Limited() bool { return o.ArchiveBytesPerS > 0 || o.FileBytesPerS > 0 }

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
	// ServeBytesPerS limits what it sends to readers and other regions; 0 is no limit.
	ServeBytesPerS float64 `json:"serve_bytes_per_s,omitempty"`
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
	// LinkBytesPerS limits, each way, what its pilots read and upload together; 0 is no limit.
	LinkBytesPerS float64 `json:"link_bytes_per_s,omitempty"`
}

// A Pilot is one borrowed machine. Slots are cores.
type Pilot struct {
	Name          string  `json:"name"`
	Site          string  `json:"site"`
	Slots         int     `json:"slots"`
	MemoryMB      int64   `json:"memory_mb"`
	OnlineAtStart bool    `json:"online_at_start"`
	GPUs          int     `json:"gpus,omitempty"`
	Speed         float64 `json:"speed,omitempty"` // see Pace
}

// Pace is the seconds of a job's compute_s that the pilot does in a second.
func (p Pilot) Pace() float64 { return cmp.Or(p.Speed, 1) }

// Fits reports whether the job could run on this pilot if it were empty.
func (p Pilot) Fits(j *Job) bool {
	return j.Cores <= p.Slots && j.MemoryMB <= p.MemoryMB && j.GPUs <= p.GPUs
}

// A File is a line of files.jsonl.
type File struct {
	Name        string  `json:"name"`
	Dataset     Label   `json:"dataset"`
	Size        int64   `json:"size"`
	Origin      string  `json:"origin"`
	ContentSeed Label   `json:"content_seed"`
	Layout      string  `json:"layout,omitempty"`
	Cost        float64 `json:"cost,omitempty"` // see Weight
	// AddedS is when it enters the archive and the catalogue.
	AddedS float64 `json:"added_s,omitempty"`
}

// Weight is the compute that a byte of the file needs, against a byte of any other file of the same job.
func (f *File) Weight() float64 { return cmp.Or(f.Cost, 1) }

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

	Columns     string `json:"columns,omitempty"` // the set that it reads of each input, in place of a span
	GPUs        int    `json:"gpus,omitempty"`
	OutputBytes int64  `json:"output_bytes,omitempty"` // see Topology.Output
	Deliver     bool   `json:"deliver,omitempty"`      // its output must reach the centre
	// Crashes are rising shares of ComputeS. The first attempt to come to each exits 1 there.
	Crashes []float64 `json:"crashes,omitempty"`

	// AutoSave is there if the program is unmodified, and its user allows the grid to save its memory.
	AutoSave *Image `json:"auto_save,omitempty"`
	// SoftwareBytes is the packed size of its user's environment, which a machine needs before the program starts.
	SoftwareBytes int64 `json:"software_bytes,omitempty"`
}

// An Image is the state of a running program.
type Image struct {
	MemoryBytes int64   `json:"memory_bytes"` // that it has touched
	PackedBytes int64   `json:"packed_bytes"` // the same, compressed
	Changed     float64 `json:"changed"`      // the share of either that is new at each save after the first
}

// MostCrashes leaves a job the last of its three tries.
const MostCrashes = 2

// Output is the size of the job's result.
func (t *Topology) Output(j *Job) int64 { return cmp.Or(j.OutputBytes, t.OutputBytes) }

// WastedS is the compute that a job's crashes cost it under any scheduler: all that it had done, if it cannot save or be saved.
func (j *Job) WastedS() (seconds float64) {
	if !j.Saves() && j.AutoSave == nil {
		for _, at := range j.Crashes {
			seconds += at * j.ComputeS
		}
	}
	return seconds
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

// Actions of events. Throttle multiplies a rate by Factor, for DurationS or else from then on:
// a region's or a site's link, a cache's serving, a store's intake or an origin's egress.
// Slow holds all that a server sends, and all that it is sent, to BytesPerS for DurationS.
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
	Slow      = "slow"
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
	Leader     = "control"
	Follower   = "follower"
	AllMembers = "matchmakers"
)

// Every scenario has this many central stores, and this many relays in each region.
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
	BytesPerS float64  `json:"bytes_per_s,omitempty"`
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

	// DeliverS bounds the time until the last output is committed, and at the centre if its job says so.
	DeliverS float64 `json:"deliver_s,omitempty"`
	// Reasons has the time that each argument proves, of which those two are the largest.
	Reasons map[string]float64 `json:"reasons,omitempty"`
}

// Extended reports whether the scenario is of the format's second version: it says so, or uses a key that describes
// more of the grid or the work than the first could. Only then does virtual time model servers' faults and the time that bytes take within a region.
func (s *Scenario) Extended() bool {
	return s.Version >= 2 || len(s.RegionalStores) > 0 || s.StoreBytesPerS > 0 || s.StartS > 0 || s.DeliveryBytesPerS > 0 ||
		slices.ContainsFunc(s.Origins, func(o Origin) bool { return len(o.Mirrors) > 0 || o.Limited() }) ||
		slices.ContainsFunc(s.Regions, func(r Region) bool {
			return slices.ContainsFunc(r.CacheNodes, func(c CacheNode) bool { return c.ServeBytesPerS > 0 })
		}) ||
		slices.ContainsFunc(s.Sites, func(s Site) bool { return s.LinkBytesPerS > 0 }) ||
		slices.ContainsFunc(s.Pilots, func(p Pilot) bool { return p.GPUs > 0 || p.Speed > 0 }) ||
		slices.ContainsFunc(s.Files, func(f File) bool { return f.Cost > 0 }) ||
		slices.ContainsFunc(s.Jobs, func(j Job) bool {
			return j.Columns != "" || j.GPUs > 0 || j.OutputBytes > 0 || j.Deliver || len(j.Crashes) > 0 || j.SoftwareBytes > 0
		}) ||
		slices.ContainsFunc(s.Events, func(e Event) bool { return e.Action == Throttle && (e.Kind != KindRegion || e.DurationS > 0) })
}

// Holders names the origins that have the files of one, itself first.
func (t *Topology) Holders(origin string) []string {
	holders := []string{origin}
	for _, o := range t.Origins {
		if o.Name != origin && slices.Contains(o.Mirrors, origin) {
			holders = append(holders, o.Name)
		}
	}
	return holders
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

// FilesRead is the names of the files that are warm somewhere, or some job's input.
func (s *Scenario) FilesRead() map[string]bool {
	read := map[string]bool{}
	for _, w := range s.Warm {
		read[w.File] = true
	}
	for i := range s.Jobs {
		for _, name := range s.Jobs[i].Inputs {
			read[name] = true
		}
	}
	return read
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
