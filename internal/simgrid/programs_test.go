package simgrid

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/tess/internal/site/sandbox"
)

// A runner stands in for a sandbox's processes. Its programs take virtual time, and read and write real files.
type runner struct {
	grid  *grid
	box   *sandbox.Sandbox
	began atomic.Int64
}

func (g *grid) newRunner(box *sandbox.Sandbox) sandbox.Runner { return &runner{grid: g, box: box} }

func (r *runner) Usage() (time.Duration, int64) {
	return time.Since(time.Unix(0, r.began.Load())), 1 << 20
}
func (*runner) Writing() []fs.FileInfo        { return nil }
func (*runner) Processes() []*sandbox.Process { return nil }
func (*runner) Listens(syscall.Signal) bool   { return true }

// A program is one run.
type program struct {
	*runner
	sandbox.Command
	killed <-chan struct{}
	signal syscall.Signal // that it has been sent
}

var errSignalled = errors.New("signalled")

func (r *runner) Run(ctx context.Context, cmd sandbox.Command) (result sandbox.Result, _ error) {
	r.began.Store(time.Now().UnixNano())
	p := &program{runner: r, Command: cmd, killed: ctx.Done()}
	err := map[string]func([]string) error{"sum": p.sum, "fill": p.fill, "count": p.count, "whose": p.whose, "join": p.join}[cmd.Args[0]](cmd.Args[1:])
	result.CPU, result.PeakMemory = r.Usage()
	switch result.Terminated = p.signal == syscall.SIGTERM; {
	case err == nil:
	case !errors.Is(err, errSignalled):
		r.grid.note("the program %.200q fails: %v", cmd.Args, err)
		result.ExitCode = 1
	case result.Terminated && cmd.Args[0] == "count":
		result.ExitCode = 85
	default:
		result.ExitCode, result.Signal = -1, p.signal
	}
	return result, nil
}

// work computes for some seconds, of which none passes while the pilot holds the program.
func (p *program) work(seconds string) error {
	left := must(time.ParseDuration(seconds + "s"))
	if sick := p.grid.sick; sick != "" && strings.Contains(p.box.Work(), sick) {
		left *= 10
	}
	for left > 0 {
		began, allowed := time.Now(), left
		if !p.Until.IsZero() {
			allowed = max(min(left, time.Until(p.Until)), 0)
		}
		var done <-chan time.Time
		if allowed > 0 {
			done = time.After(allowed)
		}
		select {
		case <-done:
		case <-p.killed:
			p.signal = syscall.SIGKILL
		case s := <-p.Steering:
			p.signal, p.Until = s.Signal, s.Until
		}
		if left -= min(time.Since(began), allowed); p.signal != 0 {
			return errSignalled
		}
	}
	return nil
}

func (p *program) path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(p.box.Work(), name)
}

func (p *program) write(name, text string) error {
	return os.WriteFile(p.path(name), []byte(text), 0o600)
}

func (p *program) read(names []string) (all string, _ error) {
	for _, name := range names {
		text, err := os.ReadFile(p.path(name))
		if err != nil {
			return "", err
		}
		all += string(text)
	}
	return all, nil
}

func sumLine(tag, input string) string {
	return fmt.Sprintf("%s %x\n", tag, sha256.Sum256([]byte(input)))
}

// sum SECONDS TAG INPUT... writes and prints a line that depends on all of those.
func (p *program) sum(args []string) error {
	input, err := p.read(args[2:])
	if err = errors.Join(err, p.work(args[0])); err != nil {
		return err
	}
	fmt.Fprint(p.Stdout, sumLine(args[1], input))
	return p.write("o", sumLine(args[1], input))
}

// noise cannot be compressed.
func noise(tag string, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(tag))).Read(data)
	return string(data)
}

// fill SECONDS TAG BYTES writes a large output.
func (p *program) fill(args []string) error {
	if err := p.work(args[0]); err != nil {
		return err
	}
	return p.write("o", noise(args[1], must(strconv.Atoi(args[2]))))
}

// count SECONDS TAG LINES adds a line to its state and its log every so many seconds, and goes on from its state.
func (p *program) count(args []string) error {
	check(os.MkdirAll(p.path("state"), 0o700))
	done, _ := p.read([]string{"state/done"}) // there is none at first
	resumed := strings.Count(done, "\n")
	if resumed < p.grid.reach(args[1], 0) {
		p.grid.note("%s goes back to line %d, in %s", args[1], resumed, p.box.Work())
	}
	if lost := (p.grid.reach(args[1], resumed) - resumed) * must(strconv.Atoi(args[0])); lost > saveEvery+saveEvery/4 && p.grid.oneSave {
		p.grid.failf("%s goes on from line %d, and has lost %d s", args[1], resumed, lost)
	}
	for i := resumed; ; i++ {
		if err := p.write("state/done", done); err != nil || strconv.Itoa(i) == args[2] {
			return errors.Join(err, p.write("o", done))
		} else if err := p.work(args[0]); err != nil {
			return err
		}
		line := fmt.Sprintln(args[1], i)
		done += line
		fmt.Fprint(p.Stdout, line)
		p.grid.reach(args[1], i+1)
	}
}

const saveEvery = 20 // seconds

// reach notes a job's lines, and returns the most that it has had.
func (g *grid) reach(tag string, lines int) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.counted[tag] = max(g.counted[tag], lines)
	return g.counted[tag]
}

// whose SECONDS writes the number of its attempt.
func (p *program) whose(args []string) error {
	p.grid.see("starts")
	if err := p.work(args[0]); err != nil {
		return err
	}
	for _, entry := range p.Env {
		if attempt, ok := strings.CutPrefix(entry, "TESS_ATTEMPT="); ok {
			return p.write("o", attempt)
		}
	}
	return errors.New("it has no attempt")
}

// join OUTPUT PART... is cat.
func (p *program) join(args []string) error {
	all, err := p.read(args[1:])
	return errors.Join(err, p.write(args[0], all))
}
