package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
	"example.org/tess/internal/site/trace"
)

// A corePool lends processors to programs. A nil one lends none.
type corePool struct {
	all   []int
	mu    sync.Mutex
	users map[int]int
}

func newCorePool(cores []int) *corePool {
	if len(cores) == 0 {
		return nil
	}
	return &corePool{all: cores, users: map[int]int{}}
}

// take returns the n processors that are least in use. If some are, it first gives the programs that are ending a moment.
func (p *corePool) take(n int) (cores []int, giveBack func()) {
	if p == nil {
		return nil, func() {}
	}
	const tries, pause = 20, 25 * time.Millisecond
	p.mu.Lock()
	defer p.mu.Unlock()
	for try := 0; ; try++ {
		cores = slices.SortedStableFunc(slices.Values(p.all), func(a, b int) int { return cmp.Compare(p.users[a], p.users[b]) })[:min(n, len(p.all))]
		if p.users[cores[len(cores)-1]] == 0 || try == tries {
			break
		}
		p.mu.Unlock()
		time.Sleep(pause)
		p.mu.Lock()
	}
	p.count(cores, +1)
	return cores, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.count(cores, -1)
	}
}

func (p *corePool) count(cores []int, change int) {
	for _, core := range cores {
		p.users[core] += change
	}
}

var errNoPin = errors.New("a program cannot be held to its processors")

// pin holds a program to some processors, if any are given, and the calling thread too, which traces it.
// The program's own choice then succeeds and changes nothing, since libraries that place their threads end at a refusal.
func pin(p *trace.Program, cores []int) error {
	if len(cores) == 0 {
		return nil
	}
	p.Cores, p.Pinned = new(unix.CPUSet), seccomp.Build([]seccomp.Rule{
		{Call: "sched_setaffinity", Action: seccomp.Fail(0)},
		{Call: "io_uring_setup", Action: seccomp.Fail(unix.ENOSYS)}, // its workers may run anywhere
	})
	for _, core := range cores {
		p.Cores.Set(core)
	}
	if err := unix.SchedSetaffinity(0, p.Cores); err != nil {
		return fmt.Errorf("%w: %w", errNoPin, err)
	}
	return nil
}

// tryPinning starts a program that does not exist, which must be the only failure.
func tryPinning() error {
	var own unix.CPUSet
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		return fmt.Errorf("%w: %w", errNoPin, err)
	}
	first := 0
	for !own.IsSet(first) {
		first++
	}
	var p trace.Program
	if err := pin(&p, []int{first}); err != nil {
		return err
	}
	if _ = unix.SchedGetaffinity(0, &own); own.Count() != 1 { // it has just worked
		return fmt.Errorf("%w: the kernel ignores the choice", errNoPin)
	}
	if end := runToEnd(p, nil); !errors.Is(end.Err, unix.ENOENT) {
		return fmt.Errorf("%w: %w", errNoPin, cmp.Or(end.Err, errors.New("its process has ended")))
	}
	return nil
}
