// Package history is the record of a replay: what its users, jobs, links and
// origins saw, as one JSON object a line. It holds no verdicts.
package history

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
)

// Version is that of the format.
const Version = 1

// An Entry has one field set besides T. All times are seconds from time 0.
type Entry struct {
	T float64 `json:"t"`

	Start     *Start                   `json:"start,omitempty"`
	Submit    *Submit                  `json:"submit,omitempty"`
	Status    *Status                  `json:"status,omitempty"`
	Job       *Job                     `json:"job,omitempty"`
	Fetch     *Fetch                   `json:"fetch,omitempty"`
	Delivery  *Delivery                `json:"delivery,omitempty"`
	Read      *Read                    `json:"read,omitempty"`
	Execution *Execution               `json:"execution,omitempty"`
	Sent      *Sent                    `json:"sent,omitempty"`
	Links     map[string]shaper.Counts `json:"links,omitempty"`
	Disk      *Disk                    `json:"disk,omitempty"`
	Archive   *Archive                 `json:"archive,omitempty"`
	Fault     *Fault                   `json:"fault,omitempty"`
	Exit      *Exit                    `json:"exit,omitempty"`
	Loan      *Loan                    `json:"loan,omitempty"`
	Machine   *Machine                 `json:"machine,omitempty"`
	End       *End                     `json:"end,omitempty"`
}

// Start opens the users' record.
type Start struct {
	Version int       `json:"version"`
	Zero    time.Time `json:"zero"`
	Policy  string    `json:"policy"`
	LeaseS  float64   `json:"lease_s"`
	// Peer marks another system's night. It never made tess's promises, so only its results and their number are checked.
	Peer bool `json:"peer,omitempty"`
}

// Archive is what an origin has read in the night of an archive whose rate is limited.
type Archive struct {
	Origin string `json:"origin"`
	Bytes  int64  `json:"bytes"`
}

// End marks the moment when every task had ended, or the limit was reached.
type End struct {
	AtLimit bool `json:"at_limit"`
}

// Call is what all requests have in common. The entry's T is when the answer came.
type Call struct {
	SentS       float64 `json:"sent_s"`
	Code        string  `json:"code,omitempty"` // Connect's name for the error; empty on success
	Error       string  `json:"error,omitempty"`
	RetryAfterS float64 `json:"retry_after_s,omitempty"`
}

// Submit is one try at submitting a task.
type Submit struct {
	Call
	Key      string   `json:"key"` // unique in the replay
	Jobs     int      `json:"jobs"`
	Task     uint64   `json:"task,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
}

// Status is a task's counts. Answers that repeat the last are left out.
type Status struct {
	Call
	Task      uint64 `json:"task"`
	State     string `json:"state"`
	Total     int    `json:"total"`
	Queued    int    `json:"queued"`
	Running   int    `json:"running"`
	Held      int    `json:"held"`
	Committed int    `json:"committed"`
	Failed    int    `json:"failed"`
	Cancelled int    `json:"cancelled"`
	Final     bool   `json:"final,omitempty"` // asked after the end
}

// States in which a job has ended, and the outcome that commits it.
const (
	Committed = "committed"
	Failed    = "failed"
	Cancelled = "cancelled"
	Succeeded = "succeeded"
)

// PieceDone is the outcome of an attempt that left its steps' outputs for the merge.
const PieceDone = "piece_done"

// Job is the grid's account of a job that has had an attempt or has ended.
type Job struct {
	Name     scenario.Label `json:"name"`
	Task     uint64         `json:"task"`
	Number   uint32         `json:"number"`
	State    string         `json:"state"`
	Reason   string         `json:"reason,omitempty"`
	Attempts []Attempt      `json:"attempts"`
	Final    bool           `json:"final,omitempty"`
}

// Ended reports whether the job's record may no longer change.
func (j *Job) Ended() bool { return j.State == Committed || j.State == Failed || j.State == Cancelled }

// Attempt is part of a Job.
type Attempt struct {
	ID       string  `json:"id"`                 // task.job.attempt, and @piece unless that is 0
	Piece    int     `json:"piece,omitempty"`    // its first step; a merge of pieces has the job's number of steps
	EndStep  int     `json:"end_step,omitempty"` // the step before which it stops; 0 for a whole job
	Pilot    string  `json:"pilot"`
	Region   string  `json:"region"`
	BoundS   float64 `json:"bound_s"`
	EndedS   float64 `json:"ended_s,omitempty"`
	Outcome  string  `json:"outcome,omitempty"` // empty while it runs
	Reason   string  `json:"reason,omitempty"`
	Races    string  `json:"races,omitempty"` // the ID of the attempt beside which it was bound
	UsedTry  bool    `json:"used_try,omitempty"`
	Handout  bool    `json:"handout,omitempty"`  // a relay started it
	Outlived bool    `json:"outlived,omitempty"` // it ended unfinished, and that changed nothing for its job
}

// Delivery is what the grid said of a task's delivery, and what was at the destination just after that.
type Delivery struct {
	Task   uint64 `json:"task"`
	State  string `json:"state"`
	Jobs   int    `json:"jobs"`
	Reason string `json:"reason,omitempty"`
	// Files has those that are new or have changed since the last entry, by their paths in the task's folder.
	Files map[string]DeliveredFile `json:"files,omitempty"`
}

// DeliveredFile is zero for one that has gone.
type DeliveredFile struct {
	SHA256 string `json:"sha256,omitempty"`
	Inode  uint64 `json:"inode,omitempty"`
}

// Fetch is a download of a committed job's result.
type Fetch struct {
	Job    scenario.Label `json:"job"`
	Size   int64          `json:"size"`
	SHA256 string         `json:"sha256,omitempty"`
	Line   string         `json:"line,omitempty"` // its first
	Error  string         `json:"error,omitempty"`
	Final  bool           `json:"final,omitempty"`
}

// Describe notes what came.
func (f *Fetch) Describe(result []byte) {
	line, _, _ := bytes.Cut(result, []byte("\n"))
	f.Size, f.SHA256, f.Line = int64(len(result)), fmt.Sprintf("%x", sha256.Sum256(result)), string(line[:min(len(line), 200)])
}

// Read is a whole file read through a region's caches.
type Read struct {
	Region string `json:"region"`
	File   string `json:"file"`
	SHA256 string `json:"sha256,omitempty"`
	Error  string `json:"error,omitempty"`
}

// Execution is what the job program did in one attempt, over all its restarts.
// A divisible job has one for each run of a step or of the merge, and a step that ends counts as a save.
type Execution struct {
	Job      scenario.Label  `json:"job"`
	Attempt  string          `json:"attempt"`
	FromS    float64         `json:"from_s"`
	ToS      float64         `json:"to_s"`
	ResumedS float64         `json:"resumed_s"` // the time slept that it started with
	ReachedS float64         `json:"reached_s"` // the most that it got to
	SleptS   float64         `json:"slept_s"`
	ReadingS float64         `json:"reading_s"`
	Saves    int             `json:"saves"`
	Busy     []scenario.Span `json:"busy"`             // when it slept, with short gaps closed
	Stalls   []scenario.Span `json:"stalls,omitempty"` // its slow reads
	Results  []string        `json:"results,omitempty"`
	Failure  string          `json:"failure,omitempty"`
	Step     *int            `json:"step,omitempty"`    // of a divisible job; its number of steps for the merge
	Parts    []Part          `json:"parts,omitempty"`   // what the merge was given, in order
	Pace     float64         `json:"pace,omitempty"`    // of its machine, by which times slept exceed the clock's; 0 is 1
	Crashed  bool            `json:"crashed,omitempty"` // as the scenario had it
}

// Computes is the time slept that so many seconds of the clock come to.
func (e *Execution) Computes(seconds float64) float64 { return seconds * cmp.Or(e.Pace, 1) }

// A Part is a step's output.
type Part struct {
	Step    int    `json:"step"`
	Attempt string `json:"attempt"` // that ran the step
}

// NoStep is the Step of a file that is no step's whole output.
const NoStep = -1

// Sent is a line of an origin's or a cache's access log, from after the caches were warm.
type Sent struct {
	Region string `json:"region"`
	File   string `json:"file"`
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
	Lender string `json:"lender,omitempty"` // the other region's cache that sent it; empty for an origin
}

// Disk is the most that a cache's folder was seen to hold.
type Disk struct {
	Cache string `json:"cache"`
	Bytes int64  `json:"bytes"`
}

// Fault is an event as it was carried out.
type Fault struct {
	scenario.Event
	Nodes  []string `json:"nodes"`
	Leader bool     `json:"leader,omitempty"` // it hit the matchmaker that led
	Error  string   `json:"error,omitempty"`
}

// Exit is the end of a process.
type Exit struct {
	Node     string  `json:"node"`
	Kind     string  `json:"kind"`
	CPUS     float64 `json:"cpu_s"`
	RSSBytes int64   `json:"rss_bytes"`
	Unasked  string  `json:"unasked,omitempty"` // how it ended, if the replay had not told it to
}

// Machine is how hard one machine worked between time 0 and the end.
type Machine struct {
	Name       string  `json:"name"`
	Cores      int     `json:"cores"`
	OwnCores   float64 `json:"own_cores"`  // used by tessbench itself, on average
	Busy       float64 `json:"busy"`       // the share of all cores in use, by anyone
	Saturated  float64 `json:"saturated"`  // the share of samples with over 90% in use
	WakeP99S   float64 `json:"wake_p99_s"` // how late a sleeper woke
	Bottleneck bool    `json:"bottleneck"`
	// Pauses are the times in which it stood still, or was so starved that a sleeper did not wake.
	Pauses []scenario.Span `json:"pauses,omitempty"`
}

// A Writer appends entries to a file, from any goroutine.
type Writer struct {
	mu      sync.Mutex
	file    *os.File
	buffer  *bufio.Writer
	zero    time.Time
	waiting []func() Entry
	err     error
}

// Create starts a history.
func Create(path string) (*Writer, error) {
	f, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Writer{file: f, buffer: bufio.NewWriter(f)}, nil
}

// SetZero fixes time 0, and writes the entries that came before it was known.
func (w *Writer) SetZero(zero time.Time) {
	w.mu.Lock()
	w.zero = zero
	waiting := w.waiting
	w.waiting = nil
	w.mu.Unlock()
	for _, entry := range waiting {
		w.write(entry())
	}
}

// Seconds converts to scenario time. It may be called only after SetZero, or by an entry given to Later.
func (w *Writer) Seconds(t time.Time) float64 {
	return float64(t.Sub(w.zero).Microseconds()) / 1e6
}

// Add records an entry at the present time.
func (w *Writer) Add(e Entry) { w.Later(time.Now(), func() Entry { return e }) }

// Later records the entry that build returns, calling it once time 0 is known.
func (w *Writer) Later(at time.Time, build func() Entry) {
	timed := func() Entry {
		e := build()
		e.T = w.Seconds(at)
		return e
	}
	w.mu.Lock()
	known := !w.zero.IsZero()
	if !known {
		w.waiting = append(w.waiting, timed)
	}
	w.mu.Unlock()
	if known {
		w.write(timed())
	}
}

func (w *Writer) write(e Entry) {
	line, err := json.Marshal(e)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.buffer.Write(append(line, '\n'))
	}
	w.err = cmp.Or(w.err, err)
}

// Flush hands what has been recorded to the operating system.
func (w *Writer) Flush() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err = cmp.Or(w.err, w.buffer.Flush())
}

// Close reports the first entry that could not be written.
func (w *Writer) Close() error {
	w.Flush()
	return errors.Join(w.err, w.file.Close())
}

// Load reads the histories of one replay's machines and merges them by time.
func Load(paths ...string) ([]Entry, error) {
	var entries []Entry
	for _, path := range paths {
		if err := scenario.ReadLines(path, Entry{}, &entries); err != nil && !errors.Is(err, scenario.ErrCutShort) { // its machine may have died
			return nil, err
		}
	}
	i := slices.IndexFunc(entries, func(e Entry) bool { return e.Start != nil })
	if i < 0 {
		return nil, errors.New("the history has no start entry: the replay did not reach time 0, or the users' machine is missing")
	}
	if v := entries[i].Start.Version; v != Version {
		return nil, fmt.Errorf("the history has version %d, and this tessbench reads version %d", v, Version)
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.T, b.T) })
	return entries, nil
}
