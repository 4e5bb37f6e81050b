package job

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
)

// progress is all that a job has achieved. With its logs, it is what a checkpoint holds:
//
//	steps/K/NAME   an output of step K
//	state/NAME     what the program saved in the step that is under way
//	stdout, stderr
type progress struct {
	done     [][]file // each finished step's outputs
	state    []file
	ran      time.Duration // the programs' time, over all attempts
	position time.Duration // of this progress; see pace
	stale    []file        // earlier states, which a save in flight may still read
}

const noteVersion = 1

// note is the part of a checkpoint that is not files.
type note struct {
	Version int           `json:"version"`
	Steps   int           `json:"steps"`
	Ran     time.Duration `json:"ran_ns"`
}

func (a *Attempt) setState(state []file) {
	a.stale = append(a.stale, a.state...)
	a.state = state
}

// A foothold is the last moment from which the program could start again.
type foothold struct {
	stdout, stderr logMark
	ran            time.Duration
}

func (a *Attempt) markFoothold() { a.foothold = foothold{a.stdout.mark(), a.stderr.mark(), a.ran} }

// fallBack forgets all since the foothold.
func (a *Attempt) fallBack() {
	a.stdout.rewind(a.foothold.stdout)
	a.stderr.rewind(a.foothold.stderr)
	a.ran = a.foothold.ran
}

// advance takes a program's new state, and saves it.
func (a *Attempt) advance(state []file, position time.Duration) {
	a.position = position
	a.setState(state)
	a.markFoothold()
	a.save()
}

// save starts saving the progress so far.
func (a *Attempt) save() {
	if a.stdout.failed() != nil || a.stderr.failed() != nil {
		a.saver.forgo(a.position)
		return // a later attempt must not inherit a log with a hole
	}
	a.saver.offer(&save{progress: a.progress, logs: []parcel.Source{a.stdout.snapshot(), a.stderr.snapshot()}})
	a.stale = nil
}

type save struct {
	progress
	logs []parcel.Source
	// copyOf is set for a save that was loaded. It is stored again under its old number,
	// so that it hides no later save of an attempt that has yet to hear of its successor.
	copyOf *checkpoint.Version
}

func (s *save) parcel() (*parcel.Parcel, error) {
	list := append(sources("state/", s.state), s.logs...)
	for step, outputs := range s.done {
		list = append(list, sources(fmt.Sprintf("steps/%d/", step), outputs)...)
	}
	text, err := json.Marshal(note{noteVersion, len(s.done), s.ran})
	if err != nil {
		return nil, err
	}
	return parcel.New(list, text)
}

// saves reports whether the job has progress to keep, and somewhere to keep it.
func (a *Attempt) saves() bool {
	program := a.b.GetProgram()
	return a.runner.cfg.Checkpoints != nil && (a.plan.steps() > 1 || program.GetCheckpoint() != "" || len(program.GetMerge()) > 0)
}

// resume takes up an earlier attempt's progress. Without a usable checkpoint the job starts afresh.
func (a *Attempt) resume(ctx context.Context) error {
	if !a.saves() || len(a.b.GetResume()) == 0 {
		return nil
	}
	dir, err := a.spool.newPath()
	if err != nil {
		return err
	}
	loaded, err := a.runner.cfg.Checkpoints.Load(ctx, a.b.GetCheckpointCapability(), a.b.GetId(), a.b.GetResume(), dir)
	var found *save
	if err == nil {
		found, err = readSave(loaded.Manifest, dir, a.plan.steps())
	}
	if errors.Is(err, errDamaged) || errors.Is(err, parcel.ErrLocal) {
		return err // the save is sound, and another machine can take it up
	}
	if found == nil {
		if !errors.Is(err, checkpoint.ErrNone) && ctx.Err() == nil {
			slog.Warn("starting a job afresh", "attempt", a.b.GetId(), "error", err)
		}
		return ctx.Err()
	}
	for _, source := range found.logs {
		r, err := source.Open()
		if err != nil {
			return err
		}
		_, err = io.Copy(writerFunc(a.log(source.Name).keep), r)
		if err := errors.Join(err, r.Close()); err != nil {
			return err
		}
	}
	a.progress = found.progress
	a.meter.noteSave(a.progress, false)
	// The loaded copy may be the last, or lie in a region that is about to go.
	found.copyOf = &loaded.Version
	a.saver.offer(found)
	return nil
}

func (a *Attempt) log(name string) *log {
	if name == "stderr" {
		return a.stderr
	}
	return a.stdout
}

// readSave interprets a checkpoint that has been unpacked in dir.
func readSave(manifest *parcel.Manifest, dir string, steps int) (*save, error) {
	var n note
	if err := json.Unmarshal(manifest.Note, &n); err != nil {
		return nil, fmt.Errorf("read the checkpoint's note: %w", err)
	}
	if n.Version != noteVersion {
		return nil, fmt.Errorf("the checkpoint has format version %d and this pilot reads version %d", n.Version, noteVersion)
	}
	if n.Steps < 0 || n.Steps > steps {
		return nil, fmt.Errorf("the checkpoint covers %d steps of %d", n.Steps, steps)
	}
	s := &save{progress: progress{done: make([][]file, n.Steps), ran: n.Ran}}
	var all []file
	for _, member := range manifest.Files {
		stamp, err := stampOf(filepath.Join(dir, member.Name))
		if err != nil {
			return nil, err
		}
		f := file{name: member.Name, executable: member.Executable, stamp: stamp}
		all = append(all, f)
		switch kind, rest, _ := strings.Cut(member.Name, "/"); kind {
		case "state":
			f.name = rest
			s.state = append(s.state, f)
		case "steps":
			var number string
			number, f.name, _ = strings.Cut(rest, "/")
			step, err := strconv.Atoi(number)
			if err != nil || step < 0 || step >= n.Steps {
				return nil, fmt.Errorf("the checkpoint holds %s, of no finished step", member.Name)
			}
			s.done[step] = append(s.done[step], f)
		default:
			s.logs = append(s.logs, sources("", []file{f})...)
		}
	}
	// The files were verified before they were stamped, so they are read once more.
	again, err := parcel.New(sources("", all), manifest.Note)
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(again.Files, manifest.Files, func(a, b parcel.File) bool { return a.Hash == b.Hash }) {
		return nil, stamp{path: dir}.damaged()
	}
	return s, nil
}
