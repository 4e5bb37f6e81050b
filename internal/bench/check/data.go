package check

import (
	"crypto/sha256"
	"encoding/hex"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.org/tess/internal/bench/scenario"
)

// diskSlack is what a cache may hold beyond its size: its identity and directory.
const diskSlack = 1 << 20

// heldContent bounds the files' contents that are kept for other jobs, since an archive may outgrow memory.
const heldContent = 2 << 30

// contents makes files' contents, and keeps the latest.
type contents struct {
	mu    sync.Mutex
	files map[*scenario.File]func() []byte
	bytes int64
}

func (c *contents) of(f *scenario.File) []byte {
	c.mu.Lock()
	if c.files[f] == nil {
		if c.bytes += f.Size; c.files == nil || c.bytes > heldContent {
			c.files, c.bytes = map[*scenario.File]func() []byte{}, f.Size
		}
		c.files[f] = sync.OnceValue(func() []byte { return f.Content(0, f.Size) })
	}
	content := c.files[f]
	c.mu.Unlock()
	return content()
}

// describeFiles has the archive work out the files' stored sizes on all cores, since each takes milliseconds.
func (n *Night) describeFiles() {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for name := range n.FilesRead() {
		workers.Go(func() error { n.archive.StoredSize(n.files[name]); return nil })
	}
	_ = workers.Wait()
}

// checkContent recomputes, from the seeds alone, every answer and every file read.
func (n *Night) checkContent() {
	contents, sums := new(contents), map[string]func() string{}
	for name, f := range n.files {
		sums[name] = sync.OnceValue(func() string {
			sum := sha256.Sum256(n.archive.Stored(f))
			return hex.EncodeToString(sum[:])
		})
	}
	answers := make([]string, len(n.jobs))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	order := make([]int, len(n.jobs)) // with those that share inputs together
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return slices.Compare(n.jobs[a].Inputs, n.jobs[b].Inputs) })
	for _, i := range order {
		j := n.jobs[i]
		if j.winner() == nil {
			continue
		}
		workers.Go(func() error {
			if j.Divisible() {
				answers[i] = n.stepsAnswer(j, contents)
				return nil
			}
			data, _ := buffers.Get().(*[]byte)
			defer buffers.Put(data)
			*data = (*data)[:0]
			for _, name := range j.Inputs {
				*data = appendRanges(*data, contents.of(n.files[name]), n.archive.Reads(j.Job, n.files[name]))
			}
			answers[i] = hex.EncodeToString(scenario.Answer(j.Name, *data))
			return nil
		})
	}
	for _, r := range n.reads {
		workers.Go(func() error { sums[r.File](); return nil })
	}
	_ = workers.Wait()
	for i, j := range n.jobs {
		if j.winner() != nil {
			n.checkResult(j, answers[i])
		}
	}
	for _, r := range n.reads {
		if r.Error == "" && r.SHA256 != sums[r.File]() {
			n.violate("P3", "a cache served wrong bytes", "%s in %s", r.File, r.Region)
		}
	}
}

func appendRanges(data, content []byte, ranges []scenario.Range) []byte {
	for _, r := range ranges {
		data = append(data, content[r.Offset:][:r.Length]...)
	}
	return data
}

func (n *Night) stepsAnswer(j *job, contents *contents) string {
	sum := sha256.New()
	for _, step := range j.steps {
		name := j.Inputs[step.Input]
		data := appendRanges(nil, contents.of(n.files[name]), n.archive.Ranges(j.Job, n.files[name], step.Offset, step.Length))
		sum.Write(scenario.StepDigest(j.Name, step.Input, step.Slice, data))
	}
	return hex.EncodeToString(sum.Sum(nil))
}

func (n *Night) checkDisks() {
	for _, r := range n.Regions {
		for _, c := range r.CacheNodes {
			for _, d := range n.disks {
				if d.Cache == c.Name && d.Bytes > c.Bytes+diskSlack {
					n.violate("size", "a cache outgrew its size", "%s held %d bytes of %d", c.Name, d.Bytes, c.Bytes)
				}
			}
		}
	}
}
