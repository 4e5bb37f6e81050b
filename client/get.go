package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/results"
)

const (
	// ManifestName is the file in which Get lists what it fetched.
	ManifestName = results.ManifestName

	ownerName = results.MarkName
)

type (
	// Manifest is the content of the file ManifestName.
	Manifest = results.Manifest
	// ManifestLineage says what the outputs come from, and what they leave out.
	ManifestLineage = results.ManifestLineage
	// ManifestJob says what one job covers.
	ManifestJob = results.Job
)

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
	if err := checkPatterns(opts.Globs); err != nil {
		return result, err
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
	pick, err := c.newPicker(ctx, task, shown.GetSpec().GetProgram(), opts.Globs)
	if err != nil {
		return result, err
	}
	owner, err := claim(dir, results.Mark(task, c.ca))
	if err != nil {
		return result, err
	}
	defer owner.Close()
	if err := spareDelivered(dir, task, opts.Globs); err != nil {
		return result, err
	}
	ctx, release := owner.Guard(ctx)
	defer release()
	part, err := os.Create(filepath.Join(dir, ".tess-part-manifest"))
	if err != nil {
		return result, err
	}
	defer part.Close()
	manifest, lost := results.NewWriter(part, task, opts.Globs), 0
	err = c.fetchJobs(ctx, task, shown.GetLineage(), dir, pick, func(job ManifestJob) {
		manifest.Add(job)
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
			unmatched = slices.DeleteFunc(unmatched, func(pattern string) bool { return pick.fits(pattern, f.Name) })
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
		err = finishManifest(manifest, part, result.Lineage)
	}
	if err == nil && lost > 0 && !opts.Partial {
		err = fmt.Errorf("task %d is %w: the outputs of %d jobs have been removed or lost; see %s", task, ErrIncomplete, lost, filepath.Join(dir, ManifestName))
	}
	return result, err
}

// fetchJobs fetches several jobs at a time, and calls done for each in job order.
func (c *Client) fetchJobs(ctx context.Context, task uint64, lineage *api.Lineage, dir string, pick picker, done func(ManifestJob)) error {
	record, err := openFetchRecord(dir)
	if err != nil {
		return err
	}
	defer record.file.Close()
	return inOrder(ctx, c.Jobs(ctx, task, ""), func(ctx context.Context, job Job) (func() error, error) {
		if job.GetIntermediate() {
			return nil, nil
		}
		entry, err := c.fetchJob(ctx, job, lineage, dir, pick, record)
		return func() error { done(entry); return nil }, err
	})
}

func (c *Client) fetchJob(ctx context.Context, job Job, lineage *api.Lineage, dir string, pick picker, record *fetchRecord) (entry ManifestJob, err error) {
	var files []Output
	var cut []string
	if job.GetState() == Committed && !job.GetRemoved() {
		into := filepath.Join(dir, results.JobFolder(job.GetJob()))
		err = record.begin(job.GetJob(), job.Result().GetStored().GetObject(), into, func() ([]string, error) {
			return c.pickedNames(ctx, job, job.Result(), pick)
		})
		if err == nil {
			files, err = c.extract(ctx, job, job.Result(), into, pick)
		}
		if err == nil {
			cut, err = cutLogs(into, files)
		}
	}
	entry = results.Describe(job.Job, lineage, files, cut)
	if errors.Is(err, storeclient.ErrGone) { // which must not keep the other jobs' outputs from their owner
		entry.Reason, err = "no store has a whole copy of its outputs", nil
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
			err = durable.Sync(lock.File)
		}
	} else if err == nil && string(owner) != task {
		err = fmt.Errorf("%s holds the outputs of another task (%s): choose another folder", dir, owner)
	}
	if err != nil {
		lock.Close()
	}
	return lock, err
}

// finishManifest gives a manifest its name only when it is whole.
func finishManifest(manifest *results.Writer, part *os.File, lineage *api.Lineage) error {
	dir := filepath.Dir(part.Name())
	if err := errors.Join(manifest.Finish(lineage), durable.Sync(part), part.Close(), syncFolders(dir)); err != nil {
		return err
	}
	return durable.Rename(part.Name(), filepath.Join(dir, ManifestName))
}

// syncFolders puts on the disk the names in dir, and those that lead to it, which may be new too.
func syncFolders(dir string) error {
	dir, err := localpath.Abs(dir)
	for above := false; err == nil; dir, above = filepath.Dir(dir), true {
		var folder *os.File
		if folder, err = os.Open(dir); err == nil {
			err = errors.Join(durable.Sync(folder), folder.Close())
		}
		if dir == "/" || above && (errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)) { // nothing was made there
			return nil
		}
	}
	return err
}
