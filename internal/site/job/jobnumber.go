package job

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"

	"example.org/tess/api"
	"example.org/tess/internal/data/mention"
	"example.org/tess/internal/site/trace"
)

// With --reuse, a job is not told its number unless something that it brings names it. Only its pilot can search the site's
// own files. If one that a run has looked up names the number, the run is made again with it, and nobody reuses the job.

var errNeedsNumber = errors.New("one of the site's programs may read the job's number")

// checkNumber comes before any of a run's work is taken, or its failure.
func (r record) checkNumber() error {
	a := r.a
	if !a.plan.WithholdsJob() {
		return nil
	}
	for _, name := range a.box.SiteOpened() {
		if _, done := a.reusing.searched.LoadOrStore(name, true); done {
			continue
		}
		named, err := unlessSilent(a.setup, "the site's programs", func() (bool, error) { return a.runner.searched.namesJob(r.ctx, name), nil }, nil)
		if named || err != nil {
			a.reusing.searched.Delete(name)
			return errNeedsNumber
		}
	}
	return nil
}

// searched remembers of each version of a site's file whether it names the job's number.
type searched struct{ known sync.Map }

// namesJob also reports true if that cannot be found out.
func (s *searched) namesJob(ctx context.Context, path string) bool {
	const largestScript = 64 << 20
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return isMachines(err)
	}
	version := [...]any{path, info.Size(), info.Sys().(*syscall.Stat_t).Ctim}
	if named, known := s.known.Load(version); known {
		return named.(bool)
	}
	f, err := os.Open(path)
	if err != nil {
		return isMachines(err) || info.Mode()&0o111 != 0
	}
	defer f.Close()
	var mark [2]byte
	if _, err := f.ReadAt(mark[:], 0); err == nil && info.Size() > largestScript && !slices.Contains([]string{"\x7fE", "PK", "#!"}, string(mark[:])) { // ELF, zip or script
		return false
	}
	found, err := mention.Find(ctx, f, api.JobVariable, api.StepVariable)
	if err == nil {
		s.known.Store(version, len(found) > 0)
	}
	return len(found) > 0 || err != nil
}

func isMachines(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return trace.IsFault(errno)
}
