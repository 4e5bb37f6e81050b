package job

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
)

// save is progress and logs as a checkpoint or a part holds them:
//
//	steps/K/NAME   an output of the K-th finished run
//	state/NAME     what the program saved in the run that is under way
//	stdout, stderr
type save struct {
	progress
	logs []parcel.Source
	// sound returns once it is known whether the work that it holds may leave the machine. It is nil for a save that was loaded.
	sound func(context.Context) error
	// copyOf is set for a save that was loaded. It is stored again under its old number,
	// so that it hides no later save of an attempt that has yet to hear of its successor.
	copyOf *checkpoint.Version
}

// A note has the lower version if that tells the whole truth, so that a job can move between releases.
const (
	oneStepARun = 1 // the runs start at step 0, cover a step each, and none is skipped; Runs may be missing
	anyRuns     = 2
	anyState    = 3 // the state has links or empty folders, which its files alone would not bring back
)

// note is the part of a save that is not files.
type note struct {
	Version int           `json:"version"`
	Count   int           `json:"steps"` // of finished runs
	Ran     time.Duration `json:"ran_ns"`
	First   int           `json:"first,omitempty"`
	Runs    []finished    `json:"runs,omitempty"`
	State   []shaped      `json:"state,omitempty"`
}

// shaped is a piece of state in a note. Its name need not be text.
type shaped struct {
	Name []byte `json:"name"`
	shape
}

// describe lists the shapes of a state, and reports whether its files alone would give all its names.
func describe(state []file) (list []shaped, filesSuffice bool) {
	filesSuffice = true
	parents := map[string]bool{}
	for _, f := range state {
		parents[path.Dir(f.name)] = true
	}
	for _, f := range state {
		if f.shape != nil {
			list = append(list, shaped{[]byte(f.name), *f.shape})
			filesSuffice = filesSuffice && len(f.shape.Target) == 0 && (f.shape.hasBytes() || parents[f.name])
		}
	}
	return list, filesSuffice
}

// parcel packs the save. Finished runs' outputs never change, so those in the attempt's earlier parcel, if any, are not hashed again.
func (s *save) parcel(earlier *parcel.Parcel) (*parcel.Parcel, error) {
	var list []parcel.Source
	for i, done := range s.done {
		list = append(list, sources(fmt.Sprintf("steps/%d/", i), done.outputs)...)
	}
	for i := 0; earlier != nil && i < len(list); i++ {
		if at, ok := slices.BinarySearchFunc(earlier.Files, list[i].Name, func(f parcel.File, name string) int { return strings.Compare(f.Name, name) }); ok {
			list[i].Known = &earlier.Files[at]
		}
	}
	list = slices.Concat(list, sources("state/", s.state), s.logs)
	n := note{Version: anyRuns, Count: len(s.done), Ran: s.ran, First: s.first, Runs: s.done}
	if s.next() == len(s.done) && len(s.skipped()) == 0 {
		n.Version = oneStepARun
	}
	var filesSuffice bool
	if n.State, filesSuffice = describe(s.state); !filesSuffice {
		n.Version = anyState
	}
	text, err := json.Marshal(n)
	if err != nil {
		return nil, err
	}
	return parcel.New(list, text)
}

func readNote(text []byte) (*save, error) {
	var n note
	if err := json.Unmarshal(text, &n); err != nil {
		return nil, fmt.Errorf("read the checkpoint's note: %w", err)
	}
	if n.Version < oneStepARun || n.Version > anyState {
		return nil, fmt.Errorf("the checkpoint has format version %d and this pilot reads up to version %d", n.Version, anyState)
	}
	s := &save{progress: progress{first: n.First, done: n.Runs, ran: n.Ran}}
	for len(s.done) < n.Count {
		s.done = append(s.done, finished{End: s.next() + 1, Printed: [2]int64{unknown, unknown}})
	}
	for _, piece := range n.State {
		s.state = append(s.state, file{name: string(piece.Name), shape: &piece.shape})
	}
	return s, nil
}

// unknown stands for how much a run had printed, in a save that does not say.
const unknown = -1

// readSave interprets a checkpoint or a part that has been unpacked in dir.
func readSave(manifest *parcel.Manifest, dir string) (*save, error) {
	s, err := readNote(manifest.Note)
	if err != nil {
		return nil, err
	}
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
			at, listed := slices.BinarySearchFunc(s.state, rest, func(f file, name string) int { return strings.Compare(f.name, name) })
			if listed {
				f.shape = s.state[at].shape
				s.state[at] = f
			} else {
				s.state = slices.Insert(s.state, at, f)
			}
		case "steps":
			var number string
			number, f.name, _ = strings.Cut(rest, "/")
			i, err := strconv.Atoi(number)
			if err != nil || i < 0 || i >= len(s.done) {
				return nil, fmt.Errorf("the checkpoint holds %s, of no finished step", member.Name)
			}
			s.done[i].outputs = append(s.done[i].outputs, f)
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

// confine drops what lies outside the steps from first up to end, as when a stale attempt ran on into
// steps that are now another piece's. A log is whole up to logHead bytes.
func (s *save) confine(first, end int, logHead int64) error {
	if s.first != first {
		return fmt.Errorf("the checkpoint starts at step %d, not %d", s.first, first)
	}
	if s.next() < end || s.next() == end && len(s.state) == 0 {
		return nil
	}
	s.done, s.state = slices.DeleteFunc(s.done, func(done finished) bool { return done.End > end }), nil
	var last finished
	if len(s.done) > 0 {
		last = s.done[len(s.done)-1]
	}
	if last.Printed[0] == unknown {
		return errors.New("the checkpoint covers too many steps, and does not say which printed what")
	}
	s.ran = last.Ran
	for i, log := range s.logs {
		length, tail := last.Printed[0], ""
		if log.Name == "stderr" {
			length = last.Printed[1]
		}
		if length > logHead {
			length, tail = logHead, api.LogCut
		}
		s.logs[i].Open = func() (io.ReadCloser, error) {
			r, err := log.Open()
			return struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(r, length), strings.NewReader(tail)), r}, err
		}
	}
	return nil
}

// appendLogs adds what a save had printed to an attempt's logs.
func (s *save) appendLogs(stdout, stderr *log) error {
	for _, source := range s.logs {
		to := stdout
		if source.Name == "stderr" {
			to = stderr
		}
		r, err := source.Open()
		if err != nil {
			return err
		}
		_, err = io.Copy(writerFunc(to.keep), r)
		if err := errors.Join(err, r.Close()); err != nil {
			return err
		}
	}
	return nil
}
