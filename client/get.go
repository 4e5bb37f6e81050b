package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/syntax/glob"
)

const (
	// ManifestName is the file in which Get lists what it fetched.
	ManifestName = "manifest.json"

	ownerName       = ".tess-task"
	manifestVersion = 1
)

// Manifest is the content of the file ManifestName.
type Manifest struct {
	Version int           `json:"version"`
	Task    uint64        `json:"task"`
	Globs   []string      `json:"globs,omitempty"` // if only the files that fit these were fetched
	Jobs    []ManifestJob `json:"jobs"`            // those that were fetched, each into the folder of its number
	Missing []ManifestJob `json:"missing"`         // those that have no result
	ManifestLineage
	Complete bool `json:"complete"` // no log is cut, and nothing is missing or left out, here or earlier in the task's chain
}

// ManifestLineage says what the outputs come from, and what they leave out.
type ManifestLineage struct {
	Code        []*api.Code     `json:"code"`     // of the task, its retries and the tasks before it
	LeftOut     []*api.Omission `json:"left_out"` // by a trial or by --skip-failed
	MoreLeftOut uint64          `json:"more_left_out,omitempty"`
}

// ManifestJob says what one job covers.
type ManifestJob struct {
	Job     uint32            `json:"job"`
	State   string            `json:"state"`
	Reason  string            `json:"reason,omitempty"`
	Dataset string            `json:"dataset,omitempty"`
	Labels  map[string]string `json:"labels,omitempty"`
	Inputs  []string          `json:"inputs"`
	MadeBy  uint64            `json:"made_by,omitempty"` // the task or retry whose Code made its files
	Sent    string            `json:"sent,omitempty"`    // as in that Code
	Files   []Output          `json:"files,omitempty"`
	Cut     []string          `json:"cut,omitempty"` // the logs among them whose middle was not kept
	// Resumed are the logs among them that go on from a save made on --save-signal, and may repeat or lack lines there.
	Resumed []string `json:"resumed,omitempty"`
}

// GetOptions adjusts Get.
type GetOptions struct {
	Started          func(*api.TaskStatus) // if set, is called before anything is fetched
	Partial          bool                  // fetch what there is of an incomplete task
	AllowEqualInputs bool                  // fetch the results though two files of one dataset had the same bytes
	Globs            []string              // fetch only the files that fit one of these
	Progress         func(ManifestJob)     // called for each job fetched, in job order
}

// GetResult counts what is in the folder after Get.
type GetResult struct {
	Jobs, Missing int
	Cut           int // jobs with a log whose middle was not kept
	Resumed       int // jobs with a log that may repeat or lack lines; see ManifestJob
	Bytes         int64
	Lineage       *api.Lineage
}

// Get fetches and verifies the outputs of a task's committed jobs into dir/JOB/, and then writes the
// manifest. Unless opts.Partial, an incomplete task is an error that wraps [ErrIncomplete].
// One that counts a file twice is an error that wraps [ErrEqualInputs].
// A second call resumes. A folder that holds another task's outputs is refused, and so is one in which
// files of a job's earlier result would stay.
func (c *Client) Get(ctx context.Context, task uint64, dir string, opts GetOptions) (GetResult, error) {
	var result GetResult
	if err := localpath.Check(dir); err != nil {
		return result, err
	}
	dir = localpath.Clean(dir)
	for _, pattern := range opts.Globs {
		if err := glob.Check(pattern); err != nil {
			return result, fmt.Errorf("%q: %w", pattern, err)
		}
	}
	unmatched := slices.Clone(opts.Globs)
	c.warmStores(ctx)
	shown, err := c.showForGet(ctx, task, opts)
	if err != nil {
		return result, err
	}
	status := shown.GetStatus()
	if opts.Started != nil {
		opts.Started(status)
	}
	if status.GetState() != Done && !opts.Partial {
		return result, incomplete(status)
	}
	// Task ids repeat from grid to grid.
	owner, err := claim(dir, fmt.Sprintf("task %d of grid %.6x", task, sha256.Sum256(c.ca)))
	if err != nil {
		return result, err
	}
	defer owner.Close()
	ctx, release := owner.Guard(ctx)
	defer release()
	manifest, err := startManifest(dir, task, opts.Globs)
	if err != nil {
		return result, err
	}
	defer manifest.file.Close()
	sent, lost := map[uint64]string{}, 0
	for _, code := range shown.GetLineage().GetCode() {
		sent[code.GetTask()] = code.GetSent()
	}
	err = c.fetchJobs(ctx, task, dir, opts.Globs, func(job ManifestJob) {
		job.Sent = sent[job.MadeBy]
		manifest.add(job)
		if job.Files == nil {
			result.Missing++
			if job.State != Failed { // which the task is done without
				lost++
			}
			return
		}
		result.Jobs++
		result.Cut += min(len(job.Cut), 1)
		result.Resumed += min(len(job.Resumed), 1)
		for _, f := range job.Files {
			result.Bytes += f.Size
			unmatched = slices.DeleteFunc(unmatched, func(pattern string) bool { return picks(pattern, f.Name) })
		}
		if opts.Progress != nil {
			opts.Progress(job)
		}
	})
	if err == nil && len(unmatched) > 0 && result.Jobs > 0 {
		err = fmt.Errorf("no output of task %d matches %q", task, unmatched[0])
	}
	if err == nil && status.GetState() != Done { // jobs may have committed meanwhile
		shown, err = c.showForGet(ctx, task, opts)
	}
	result.Lineage = shown.GetLineage()
	if err = cmp.Or(owner.Check(), err); err == nil {
		err = manifest.finish(result.Lineage)
	}
	if err == nil && lost > 0 && !opts.Partial {
		err = fmt.Errorf("task %d is %w: the outputs of %d jobs have been removed or lost; see %s", task, ErrIncomplete, lost, filepath.Join(dir, ManifestName))
	}
	return result, err
}

// fetchJobs fetches several jobs at a time, and calls done for each in job order.
func (c *Client) fetchJobs(ctx context.Context, task uint64, dir string, globs []string, done func(ManifestJob)) error {
	record, err := openFetchRecord(dir)
	if err != nil {
		return err
	}
	defer record.file.Close()
	return inOrder(ctx, c.Jobs(ctx, task, ""), func(ctx context.Context, job Job) (func() error, error) {
		if job.GetIntermediate() {
			return nil, nil
		}
		entry, err := c.fetchJob(ctx, job, dir, globs, record)
		return func() error { done(entry); return nil }, err
	})
}

func (c *Client) fetchJob(ctx context.Context, job Job, dir string, globs []string, record *fetchRecord) (entry ManifestJob, err error) {
	entry = ManifestJob{
		Job: job.GetJob(), State: job.GetState(), Reason: job.GetReason(), Dataset: job.GetDataset(),
		Labels: job.GetLabels(), Inputs: append([]string{}, job.GetInputs()...),
	}
	switch {
	case job.GetRemoved():
		entry.Reason = "its outputs have been removed"
	case job.GetState() == Committed:
		entry.MadeBy = job.Result().GetId().GetTask()
		into := filepath.Join(dir, strconv.Itoa(int(job.GetJob())))
		err = record.begin(job.GetJob(), job.Result().GetStored().GetObject(), into, func() ([]string, error) {
			return c.pickedNames(ctx, job, job.Result(), globs)
		})
		if err == nil {
			entry.Files, err = c.Extract(ctx, job, job.Result(), into, globs...)
		}
		if err == nil {
			entry.Resumed = resumedLogs(job.Result(), entry.Files)
			entry.Cut, err = cutLogs(into, entry.Files)
		}
		if errors.Is(err, storeclient.ErrGone) { // which must not keep the other jobs' outputs from their owner
			entry.Reason, err = "no store has a whole copy of its outputs", nil
		}
	}
	return entry, err
}

// claim marks dir as the folder of one task, and locks it until the lock is closed.
func claim(dir, task string) (_ *dirlock.Lock, err error) {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, ownerName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		entries, err := os.ReadDir(dir)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if strings.Trim(e.Name(), "0123456789") == "" || e.Name() == ManifestName {
				return nil, fmt.Errorf("%s already holds %s, which is not from this task: choose another folder", dir, e.Name())
			}
		}
	}
	// One that was killed on another login node must not keep this one out for long.
	const beat = 2 * time.Second
	lock, err := dirlock.Take(path, dirlock.Terms{Beat: beat, Gone: dirlock.Silence(beat)})
	if err != nil {
		return nil, err
	}
	owner, err := io.ReadAll(lock.File)
	if err == nil && len(owner) == 0 {
		if _, err = lock.File.WriteString(task); err == nil {
			err = parcel.Sync(lock.File)
		}
	} else if err == nil && string(owner) != task {
		err = fmt.Errorf("%s holds the outputs of another task (%s): choose another folder", dir, owner)
	}
	if err != nil {
		lock.Close()
	}
	return lock, err
}

// manifestWriter streams a Manifest, a job to a line, and gives it its name only when it is whole.
type manifestWriter struct {
	path    string
	file    *os.File
	text    *bufio.Writer
	fetched int
	cut     bool
	missing []ManifestJob
}

func startManifest(dir string, task uint64, globs []string) (*manifestWriter, error) {
	file, err := os.Create(filepath.Join(dir, ".tess-part-manifest"))
	if err != nil {
		return nil, err
	}
	m := &manifestWriter{path: filepath.Join(dir, ManifestName), file: file, text: bufio.NewWriter(file)}
	fmt.Fprintf(m.text, `{"version":%d,"task":%d,`, manifestVersion, task)
	if len(globs) > 0 {
		list, _ := json.Marshal(globs) // any text can be written
		fmt.Fprintf(m.text, `"globs":%s,`, list)
	}
	fmt.Fprint(m.text, `"jobs":[`)
	return m, nil
}

func (m *manifestWriter) add(job ManifestJob) {
	if job.Files == nil {
		m.missing = append(m.missing, job)
		return
	}
	m.write(m.fetched, job)
	m.fetched, m.cut = m.fetched+1, m.cut || len(job.Cut) > 0
}

// write leaves errors for Flush to report.
func (m *manifestWriter) write(index int, job ManifestJob) {
	line, _ := json.Marshal(job)
	fmt.Fprintf(m.text, "%s\n%s", ","[:min(index, 1)], line)
}

func (m *manifestWriter) finish(lineage *api.Lineage) error {
	fmt.Fprint(m.text, "\n],\"missing\":[")
	for i, job := range m.missing {
		m.write(i, job)
	}
	fields, err := json.Marshal(ManifestLineage{
		Code: append([]*api.Code{}, lineage.GetCode()...), LeftOut: append([]*api.Omission{}, lineage.GetLeftOut()...), MoreLeftOut: lineage.GetMoreLeftOut(),
	})
	fmt.Fprintf(m.text, "\n],%s,\n\"complete\":%t}\n", bytes.Trim(fields, "{}"), len(m.missing) == 0 && !m.cut && lineage.Omissions() == 0)
	dir := filepath.Dir(m.path)
	if err := errors.Join(err, m.text.Flush(), parcel.Sync(m.file), m.file.Close(), syncFolders(dir)); err != nil {
		return err
	}
	if err := os.Rename(m.file.Name(), m.path); err != nil {
		return err
	}
	return syncFolders(dir)
}

// syncFolders puts on the disk the names in dir, and those that lead to it, which may be new too.
func syncFolders(dir string) error {
	dir, err := localpath.Abs(dir)
	for above := false; err == nil; dir, above = filepath.Dir(dir), true {
		var folder *os.File
		if folder, err = os.Open(dir); err == nil {
			err = errors.Join(parcel.Sync(folder), folder.Close())
		}
		if dir == "/" || above && (errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)) { // nothing was made there
			return nil
		}
	}
	return err
}
