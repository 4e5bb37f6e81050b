// Package results is the layout of a folder of a task's outputs, whether `tess get` fills it or the stores do.
//
// Each job's files lie in a folder of its number. A mark says whose the folder is, and a manifest, written last, what it covers.
package results

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.org/tess/api"
)

const (
	// ManifestName is the file that lists what the folder has.
	ManifestName = "manifest.json"
	// MarkName is the file that holds Mark.
	MarkName = ".tess-task"

	manifestVersion = 1
)

// Mark names a task of the grid that has some certificate authority. Task ids repeat from grid to grid.
func Mark(task uint64, ca []byte) string {
	return fmt.Sprintf("task %d of grid %.6x", task, sha256.Sum256(ca))
}

// IsMark reports whether a text is some task's mark.
func IsMark(text string) bool { return strings.HasPrefix(text, "task ") }

// JobFolder is where a job's files go.
func JobFolder(job uint32) string { return strconv.Itoa(int(job)) }

// Manifest is the content of the file ManifestName.
type Manifest struct {
	Version int      `json:"version"`
	Task    uint64   `json:"task"`
	Globs   []string `json:"globs,omitempty"` // if only the files that fit these were fetched
	Jobs    []Job    `json:"jobs"`            // those that were fetched, each into the folder of its number
	Missing []Job    `json:"missing"`         // those that have no result
	ManifestLineage
	Complete bool `json:"complete"` // no log is cut, and nothing is missing, left out or held back by a verdict, here or earlier in the task's chain
}

// ManifestLineage says what the outputs come from, and what they leave out.
type ManifestLineage struct {
	Code        []*api.Code     `json:"code"`              // of the task, its retries and the tasks before it
	LeftOut     []*api.Omission `json:"left_out"`          // by a trial, a sample or --skip-failed
	Sampled     bool            `json:"sampled,omitempty"` // this task or one before it ran only a sample, whose share is in LeftOut
	MoreLeftOut uint64          `json:"more_left_out,omitempty"`
	Unchecked   []string        `json:"unchecked,omitempty"` // what is in doubt about this task's result, or an earlier one's
}

// Job says what one job covers.
type Job struct {
	Job       uint32            `json:"job"`
	State     string            `json:"state"`
	Reason    string            `json:"reason,omitempty"`
	Dataset   string            `json:"dataset,omitempty"`
	Labels    map[string]string `json:"labels,omitempty"`
	Meta      map[string]string `json:"meta,omitempty"`
	Inputs    []string          `json:"inputs"`
	Seeds     []uint32          `json:"seeds,omitempty"`   // as in api.Job
	MadeBy    uint64            `json:"made_by,omitempty"` // the task or retry whose Code made its files
	Sent      string            `json:"sent,omitempty"`    // as in that Code
	Files     []File            `json:"files,omitempty"`
	MoreSeeds uint64            `json:"more_seeds,omitempty"` // as in api.Job
	Cut       []string          `json:"cut,omitempty"`        // the logs among them whose middle was not kept
	// Resumed are the logs among them of a program that was started again from a save made on --save-signal. Each is one run's.
	Resumed []string `json:"resumed,omitempty"`
	// Untraced says that some of its work was done without tracing, so a brief fault or a stray signal may have gone unseen.
	Untraced bool     `json:"untraced,omitempty"`
	Reused   []Reused `json:"reused,omitempty"`
	// AutoSave is there if its program was saved as it ran, or could not be.
	AutoSave *api.Saving `json:"auto_save,omitempty"`
}

// File describes one of a job's files.
type File struct {
	Name   string `json:"name"`
	Size   int64  `json:"size"`
	BLAKE3 string `json:"blake3"`
}

const committed = "committed"

// Attempt is the one that committed, or nil.
func Attempt(job *api.Job) *api.Attempt {
	for _, a := range slices.Backward(job.GetAttempts()) {
		if job.GetState() == committed && a.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED {
			return a
		}
	}
	return nil
}

// Describe makes a job's entry. files is nil if the folder does not have its outputs.
func Describe(job *api.Job, lineage *api.Lineage, files []File, cut []string) Job {
	entry := Job{
		Job: job.GetJob(), State: job.GetState(), Reason: job.GetReason(), Dataset: job.GetDataset(),
		Labels: job.GetLabels(), Meta: job.GetMeta(), Inputs: append([]string{}, job.GetInputs()...), Seeds: job.GetSeeds(), MoreSeeds: job.GetMoreSeeds(), Files: files, Cut: cut,
	}
	if job.GetRemoved() {
		entry.Reason = "its outputs have been removed"
		return entry
	}
	attempt := Attempt(job)
	entry.MadeBy, entry.Reused = attempt.GetId().GetTask(), ReusedBy(job)
	entry.Untraced = attempt.GetUsage().GetUntraced()
	if saving := api.SavingOf(job.GetAttempts()); saving.Images {
		entry.AutoSave = &saving
	}
	for _, code := range lineage.GetCode() {
		if code.GetTask() == entry.MadeBy {
			entry.Sent = code.GetSent()
		}
	}
	for _, f := range files {
		if attempt.GetUsage().GetResumedLog() && isLog(f.Name) {
			entry.Resumed = append(entry.Resumed, f.Name)
		}
	}
	return entry
}

func isLog(name string) bool { return api.LogStream(name) != "" }

// MayBeCut reports whether a file is a log that could have passed the grid's limit. A program's result may be what it prints.
func MayBeCut(name string, size int64) bool { return isLog(name) && size >= int64(len(api.LogCut)) }

// A CutFinder looks for api.LogCut in what is written to it.
type CutFinder struct {
	Found bool
	last  []byte
}

func (c *CutFinder) Write(p []byte) (int, error) {
	text := slices.Concat(c.last, p)
	c.Found = c.Found || bytes.Contains(text, []byte(api.LogCut))
	c.last = text[max(len(text)-len(api.LogCut), 0):]
	return len(p), nil
}

// ErrEqualInputs means that a task, or one before it in its chain, read two files of one dataset that have the same bytes.
// No origin has shown them to be separate files, so they may be one under two names, which its results then count twice.
var ErrEqualInputs = errors.New("the same bytes were read twice")

// CheckInputs returns ErrEqualInputs for a lineage whose inputs have been compared, if it applies.
func CheckInputs(lineage *api.Lineage) error {
	for _, equal := range lineage.GetEqualInputs() {
		if !equal.GetCopies() {
			return fmt.Errorf("%w: %s, and no origin shows them to be separate files", ErrEqualInputs, equal.Describe())
		}
	}
	return nil
}

// A Writer streams a Manifest, a job to a line.
type Writer struct {
	text    *bufio.Writer
	present int
	cut     bool
	missing []Job
}

func opening(task uint64) string {
	return fmt.Sprintf(`{"version":%d,"task":%d,`, manifestVersion, task)
}

// NewWriter begins a task's manifest.
func NewWriter(w io.Writer, task uint64, globs []string) *Writer {
	m := &Writer{text: bufio.NewWriter(w)}
	fmt.Fprint(m.text, opening(task))
	if len(globs) > 0 {
		list, _ := json.Marshal(globs) // any text can be written
		fmt.Fprintf(m.text, `"globs":%s,`, list)
	}
	fmt.Fprint(m.text, `"jobs":[`)
	return m
}

// Add takes jobs in order.
func (m *Writer) Add(job Job) {
	if job.Files == nil {
		m.missing = append(m.missing, job)
		return
	}
	m.write(m.present, job)
	m.present, m.cut = m.present+1, m.cut || len(job.Cut) > 0
}

// write leaves errors for Flush to report.
func (m *Writer) write(index int, job Job) {
	line, _ := json.Marshal(job)
	fmt.Fprintf(m.text, "%s\n%s", ","[:min(index, 1)], line)
}

// Finish writes the rest.
func (m *Writer) Finish(lineage *api.Lineage) error {
	fmt.Fprint(m.text, "\n],\"missing\":[")
	for i, job := range m.missing {
		m.write(i, job)
	}
	fields, err := json.Marshal(ManifestLineage{
		Code: append([]*api.Code{}, lineage.GetCode()...), LeftOut: append([]*api.Omission{}, lineage.GetLeftOut()...), MoreLeftOut: lineage.GetMoreLeftOut(),
		Unchecked: lineage.Doubts(),
		Sampled:   slices.ContainsFunc(lineage.GetLeftOut(), func(o *api.Omission) bool { return o.GetSample() > 0 }),
	})
	passed := !slices.ContainsFunc(lineage.GetVerdicts(), func(v *api.Verdict) bool { return !v.Allows() })
	fmt.Fprintf(m.text, "\n],%s,\n\"complete\":%t}\n", bytes.Trim(fields, "{}"), len(m.missing) == 0 && !m.cut && lineage.Omissions() == 0 && passed)
	return errors.Join(err, m.text.Flush())
}

var committedLine = regexp.MustCompile(`^\{"job":\d+,"state":"` + committed + `"`)

// CountCommitted counts the committed jobs in a manifest, which is never less in a later one. It is -1 for what is no manifest of that task.
func CountCommitted(manifest io.Reader, task uint64) (jobs int, err error) {
	text := bufio.NewReader(manifest)
	for first, atStart := true, true; ; first = false {
		line, err := text.ReadSlice('\n')
		long := errors.Is(err, bufio.ErrBufferFull)
		switch {
		case err != nil && !long && !errors.Is(err, io.EOF):
			return 0, err
		case first && !bytes.HasPrefix(line, []byte(opening(task))):
			return -1, nil
		case errors.Is(err, io.EOF):
			return jobs, nil
		case atStart && committedLine.Match(line):
			jobs++
		}
		atStart = !long
	}
}

// Owns reports whether a path within such a folder is one that the layout may use.
func Owns(name string) bool {
	first, _, _ := strings.Cut(name, "/")
	return strings.Trim(first, "0123456789") == "" || first == ManifestName || strings.HasPrefix(first, ".tess-")
}
