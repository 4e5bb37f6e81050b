// Package job is the program that a scenario's jobs run.
//
// It knows only its name. It asks the replay on the same machine for the rest,
// over a Unix socket, so the grid never sees how long a job computes or whether
// it will fail. Over the same socket it reports its progress, which lets the
// replay account for slot time without trusting the grid.
//
// A replay starts it hundreds of times a second, so it imports little: Go
// initialises a package as soon as its imports are done, and `net` alone would
// put most of the binary's initialisation, some 4 ms, before every start.
package job

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// Command is the first argument that selects this program. The others are
	// the socket, the job's name and its inputs.
	Command = "scenario-job"
	// StepCommand and MergeCommand stand in its place for a divisible job. After the name,
	// a step has its input and any slice, and a merge its output and the parts.
	StepCommand  = "scenario-step"
	MergeCommand = "scenario-merge"
	// StateFile is the checkpoint, and ResultFile the output.
	StateFile  = "state"
	ResultFile = "result"
	// SaveSignal has it save and go on. SIGTERM has it save and exit 85.
	SaveSignal = syscall.SIGUSR1

	steps     = 16
	exitSaved = 85
)

// What the program tells the replay, each on a line with its time slept and a detail.
const (
	Hello      = "hello" // detail: attempt and name; answered with a Brief
	HelloStep  = "step"  // in its place; detail: attempt, input's number, slice and name
	HelloMerge = "merge" // in its place; detail: attempt and name
	Part       = "part"  // a merge was given a file; detail: its size, and the input's number, slice and attempt that it names
	Read       = "read"  // it starts to read
	Work       = "work"  // it starts to sleep; detail: the time slept at which it will stop
	Due        = "due"   // it has come to a crash; answered with CrashNow, or else the next CrashAt
	Saved      = "saved"
	Done       = "done" // detail: the id in its result, or nothing for a step
	Fail       = "fail" // detail: why
)

// CrashNow answers Due if no other attempt has had that crash.
const CrashNow time.Duration = -1

var errCrash = errors.New("the scenario has this attempt crash")

// A Brief is what the replay tells a job about itself.
type Brief struct {
	Compute         time.Duration
	Pace            float64       // compute in each second of sleep; 0 is 1
	CrashAt         time.Duration // the compute at which it asks whether to exit 1; 0 is never
	Fails           bool
	OutputBytes     int
	CheckpointBytes int // 0 if it cannot save
	Inputs          int
	Spans           []Span // its data, end to end
	Openings        []Span // read before any other of the same input, and not used
}

// A Span is some bytes of one input.
type Span struct {
	Input          int
	Offset, Length int64
}

// String is the brief as it is sent.
func (b Brief) String() string {
	s := fmt.Append(nil, int64(b.Compute), cmp.Or(b.Pace, 1), int64(b.CrashAt), b.Fails, b.OutputBytes, b.CheckpointBytes, b.Inputs, len(b.Spans), len(b.Openings))
	for _, span := range slices.Concat(b.Spans, b.Openings) {
		s = fmt.Appendf(s, " %d %d %d", span.Input, span.Offset, span.Length)
	}
	return string(s)
}

func readBrief(r *bufio.Reader) (b Brief, err error) {
	var n, openings int
	_, err = fmt.Fscan(r, &b.Compute, &b.Pace, &b.CrashAt, &b.Fails, &b.OutputBytes, &b.CheckpointBytes, &b.Inputs, &n, &openings)
	spans := make([]Span, n+openings)
	for i := 0; i < len(spans) && err == nil; i++ {
		_, err = fmt.Fscan(r, &spans[i].Input, &spans[i].Offset, &spans[i].Length)
	}
	b.Spans, b.Openings = spans[:n], spans[n:]
	return b, err
}

func (b Brief) size() (bytes int64) {
	for _, span := range b.Spans {
		bytes += span.Length
	}
	return bytes
}

// state is what a checkpoint holds. The hash is that from before the current step.
type state struct {
	step  int
	hash  []byte
	slept time.Duration
	saves int // makes each save differ from the last, even after an interval spent waiting for input
}

type program struct {
	Brief
	state
	attempt string
	inputs  []string
	replay  *os.File
	answers *bufio.Reader // of that
	buffer  []byte
	events  events
	left    *countdown // of the current sleep; see Gauge
}

var (
	errTerminated = errors.New("told to stop")
	errUsage      = errors.New("this command is run by `tessbench replay`")
)

// Environment makes the program cheap to start: no threads for more cores, and no heap of the C library's for each.
func Environment() map[string]string {
	return map[string]string{"GOMAXPROCS": "1", "GODEBUG": "updatemaxprocs=0,decoratemappings=0", "MALLOC_ARENA_MAX": "1"}
}

// AttemptName is how programs and users' records name an attempt. The piece is empty or 0 for a whole job.
func AttemptName(task, job, attempt, piece string) string {
	if piece != "" && piece != "0" {
		attempt += "@" + piece
	}
	return task + "." + job + "." + attempt
}

// Main runs the job and returns its exit code.
func Main(command string, args []string) int {
	if len(args) < 2 {
		fmt.Fprintln(os.Stderr, errUsage)
		return 2
	}
	p := &program{attempt: AttemptName(os.Getenv("TESS_TASK"), os.Getenv("TESS_JOB"), os.Getenv("TESS_ATTEMPT"), os.Getenv("TESS_PIECE"))}
	run := p.runWhole
	switch command {
	case StepCommand:
		run = p.runStep
	case MergeCommand:
		run = p.runMerge
	}
	err := run(args[0], args[1], args[2:])
	if errors.Is(err, errTerminated) && p.CheckpointBytes > 0 {
		if err = p.save(); err == nil {
			return exitSaved
		}
	}
	if err != nil {
		p.report(Fail, err.Error())
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}

func (p *program) report(what, detail string) {
	if p.replay != nil {
		_, _ = fmt.Fprintln(p.replay, what, int64(p.slept), strings.ReplaceAll(detail, "\n", " "))
	}
}

func (p *program) runWhole(socket, name string, inputs []string) (err error) {
	p.inputs, p.hash = inputs, []byte(name)
	if p.events, err = catchSignals(); err != nil {
		return err
	}
	saved, err := os.ReadFile(StateFile)
	if err == nil {
		_, err = fmt.Sscanf(string(saved), "%d %x %d %d", &p.step, &p.hash, &p.slept, &p.saves)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("read the checkpoint: %w", err)
	}
	if err := p.greet(socket, Hello, name); err != nil {
		return err
	}
	return p.run()
}

// greet tells the replay who this is, and gets the brief.
func (p *program) greet(socket, hello, name string) error {
	conn, err := dial(syscall.AF_UNIX, &syscall.SockaddrUnix{Name: socket})
	if err != nil {
		return err
	}
	p.replay, p.answers = conn, bufio.NewReader(conn)
	if p.left, err = shareGauge(conn); err != nil {
		return err
	}
	p.report(hello, p.attempt+" "+name)
	if p.Brief, err = readBrief(p.answers); err != nil {
		return fmt.Errorf("ask the replay about job %s: %w", name, err)
	}
	if len(p.inputs) != p.Inputs {
		return fmt.Errorf("given %d inputs, not %d", len(p.inputs), p.Inputs)
	}
	return nil
}

func (p *program) run() error {
	if p.Fails {
		if err := p.sleepUntil(p.Compute); err != nil {
			return err
		}
		return errors.New("this job always fails")
	}
	for ; p.step < steps; p.step++ {
		sum := sha256.New()
		sum.Write(p.hash)
		if err := p.read(sum, p.size()/steps); err != nil {
			return err
		}
		if err := p.sleepUntil(p.Compute * time.Duration(p.step+1) / steps); err != nil {
			return err
		}
		p.hash = sum.Sum(nil) // last, so that a step cut short by a save counts only once
	}
	return p.finish(ResultFile, p.hash)
}

func (p *program) finish(result string, hash []byte) error {
	id := fmt.Sprintf("%s-%08x", p.attempt, rand.Uint32()) //nolint:gosec // It only has to differ between runs.
	if err := write(result, hex.EncodeToString(hash)+" "+id+"\n", p.OutputBytes); err != nil {
		return err
	}
	p.report(Done, id)
	return nil
}

func (p *program) save() error {
	p.saves++
	text := fmt.Sprintf("%d %x %d %d\n", p.step, p.hash, p.slept, p.saves)
	if err := write(StateFile+".new", text, p.CheckpointBytes); err != nil {
		return err
	}
	p.report(Saved, "")
	return os.Rename(StateFile+".new", StateFile)
}
