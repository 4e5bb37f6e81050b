// Package saves holds a job's progress, packs it as a checkpoint or a piece's part, and sends it to the caches.
package saves

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/outputs"
)

// Save is progress and logs as a checkpoint or a part holds them:
//
//	steps/K/NAME   an output of the K-th finished run
//	state/NAME     what the program saved in the run that is under way
//	chunks/N       the pieces of the large files of that
//	stdout, stderr
type Save struct {
	Progress
	Logs []parcel.Source
	// Sound returns once it is known whether the work that it holds may leave the machine. It is nil for a save that was loaded.
	Sound func(context.Context) error
	// CopyOf is set for a save that was loaded. It is stored again under its old number,
	// so that it hides no later save of an attempt that has yet to hear of its successor.
	CopyOf *checkpoint.Version

	cut    cutFiles // as it was last packed, or read
	forked bool     // it is a racer's. Nothing waits for it, and it does not count as a save of the job's.
}

const (
	// noteVersion is what is written, as release 0.8 does. An earlier note may lack the shapes of its state, and its runs, which then cover a step each.
	noteVersion = 3
	// cutVersion is written if files have been cut, which that release would not notice.
	cutVersion = 4
)

// note is the part of a save that is not files.
type note struct {
	Version  int           `json:"version"`
	Count    int           `json:"steps"` // of finished runs
	Ran      time.Duration `json:"ran_ns"`
	CPU      time.Duration `json:"cpu_ns,omitempty"`
	First    int           `json:"first,omitempty"`
	Runs     []Finished    `json:"runs,omitempty"`
	State    []shaped      `json:"state,omitempty"`
	Class    string        `json:"class,omitempty"`
	Cut      cutFiles      `json:"cut,omitempty"`
	Exited   bool          `json:"exited,omitempty"`
	Resumed  bool          `json:"resumed,omitempty"`
	Vetted   bool          `json:"vetted,omitempty"`
	Untraced bool          `json:"untraced,omitempty"`
	Site     []SiteFiles   `json:"site,omitempty"`
}

// shaped is a piece of state in a note. Its name need not be text.
type shaped struct {
	Name []byte `json:"name"`
	outputs.Shape
}

// Parcel packs the save with all its files whole. Finished runs' outputs never change, so those in the attempt's earlier parcel, if any, are not hashed again.
func (s *Save) Parcel(earlier *parcel.Manifest) (*parcel.Parcel, error) { return s.pack(earlier, nil) }

func (s *Save) pack(earlier *parcel.Manifest, c *cutter) (*parcel.Parcel, error) {
	var list []parcel.Source
	for i, done := range s.Done {
		list = append(list, outputs.Sources(fmt.Sprintf("steps/%d/", i), done.Outputs)...)
	}
	for i := 0; earlier != nil && i < len(list); i++ {
		if at, ok := slices.BinarySearchFunc(earlier.Files, list[i].Name, func(f parcel.File, name string) int { return strings.Compare(f.Name, name) }); ok {
			list[i].Known = &earlier.Files[at]
		}
	}
	state, cut, err := c.cut(s.State, parcel.MaxFiles-len(list)-len(s.Logs))
	if err != nil {
		return nil, err
	}
	list, s.cut = slices.Concat(list, state, s.Logs), cut
	n := note{Version: noteVersion, Count: len(s.Done), Ran: s.Ran, CPU: s.CPU, First: s.First, Runs: s.Done, Class: s.Class, Exited: s.Exited, Resumed: s.Resumed, Vetted: !s.Unvetted, Untraced: s.Untraced, Site: s.Site}
	if cut != nil {
		n.Version, n.Cut = cutVersion, cut
	}
	for _, f := range s.State {
		if f.Shape != nil {
			n.State = append(n.State, shaped{[]byte(f.Name), *f.Shape})
		}
	}
	text, err := json.Marshal(n)
	if err != nil {
		return nil, err
	}
	return parcel.New(list, text)
}

// Needs is the tag without which a machine cannot go on from the save as it was last packed, if any.
func (s *Save) Needs() string {
	switch {
	case s.Class != "":
		return api.ClassTag + s.Class
	case s.cut != nil:
		return api.RuledTag
	}
	return ""
}

func readNote(text []byte) (*Save, error) {
	var n note
	if err := json.Unmarshal(text, &n); err != nil {
		return nil, fmt.Errorf("read the checkpoint's note: %w", err)
	}
	if n.Version < 1 || n.Version > cutVersion {
		return nil, fmt.Errorf("the checkpoint has format version %d and this pilot reads up to version %d", n.Version, cutVersion)
	}
	s := &Save{cut: n.Cut, Progress: Progress{First: n.First, Done: n.Runs, Ran: n.Ran, CPU: n.CPU, Class: n.Class, Exited: n.Exited, Resumed: n.Resumed, Unvetted: !n.Vetted, Untraced: n.Untraced, Site: n.Site}}
	for len(s.Done) < n.Count {
		s.Done = append(s.Done, Finished{End: s.Next() + 1, Printed: [2]int64{Unknown, Unknown}})
	}
	if n.CPU == 0 && checkpoint.ExtentOf(&parcel.Manifest{Note: text}).Within > 0 {
		s.CPU = Unknown
	}
	for _, piece := range n.State {
		s.State = append(s.State, outputs.File{Name: string(piece.Name), Shape: &piece.Shape})
	}
	return s, nil
}

// Unknown stands for a figure that a save does not give.
const Unknown = -1

// Read interprets a checkpoint or a part that has been unpacked in dir.
func Read(manifest *parcel.Manifest, dir string) (*Save, error) {
	s, err := readNote(manifest.Note)
	if err != nil {
		return nil, err
	}
	var whole []parcel.File
	chunks := map[string]parcel.File{}
	for _, member := range manifest.Files {
		if strings.HasPrefix(member.Name, chunkFolder) {
			chunks[member.Name] = member
		} else {
			whole = append(whole, member)
		}
	}
	all, err := outputs.Adopt(dir, whole)
	if err != nil {
		return nil, err
	}
	joined, err := s.cut.join(dir, chunks)
	if err != nil {
		return nil, err
	}
	for _, member := range append(all, joined...) {
		f := member
		switch kind, rest, _ := strings.Cut(member.Name, "/"); kind {
		case "state":
			f.Name = rest
			at, listed := slices.BinarySearchFunc(s.State, rest, func(f outputs.File, name string) int { return strings.Compare(f.Name, name) })
			if listed {
				f.Shape = s.State[at].Shape
				s.State[at] = f
			} else {
				s.State = slices.Insert(s.State, at, f)
			}
		case "steps":
			var number string
			number, f.Name, _ = strings.Cut(rest, "/")
			i, err := strconv.Atoi(number)
			if err != nil || i < 0 || i >= len(s.Done) {
				return nil, fmt.Errorf("the checkpoint holds %s, of no finished step", member.Name)
			}
			s.Done[i].Outputs = append(s.Done[i].Outputs, f)
		default:
			s.Logs = append(s.Logs, outputs.Sources("", []outputs.File{f})...)
		}
	}
	return s, nil
}

// Confine drops what lies outside the steps from first up to end, as when a stale attempt ran on into
// steps that are now another piece's. A log is whole up to logHead bytes.
func (s *Save) Confine(first, end int, logHead int64) error {
	if s.First != first {
		return fmt.Errorf("the checkpoint starts at step %d, not %d", s.First, first)
	}
	if s.Next() < end || s.Next() == end && len(s.State) == 0 {
		return nil
	}
	s.Done, s.State, s.Class = slices.DeleteFunc(s.Done, func(done Finished) bool { return done.End > end }), nil, ""
	var last Finished
	if len(s.Done) > 0 {
		last = s.Done[len(s.Done)-1]
	}
	if last.Printed[0] == Unknown {
		return errors.New("the checkpoint covers too many steps, and does not say which printed what")
	}
	s.Ran = last.Ran
	for i, log := range s.Logs {
		length, tail := last.Printed[0], ""
		if log.Name == "stderr" {
			length = last.Printed[1]
		}
		if length > logHead {
			length, tail = logHead, api.LogCut
		}
		s.Logs[i].Open = func() (io.ReadCloser, error) {
			r, err := log.Open()
			return struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(r, length), strings.NewReader(tail)), r}, err
		}
	}
	return nil
}

// AppendLogs adds what a save had printed to an attempt's logs.
func (s *Save) AppendLogs(stdout, stderr *outputs.Log) error {
	for _, source := range s.Logs {
		to := stdout
		if source.Name == "stderr" {
			to = stderr
		}
		r, err := source.Open()
		if err != nil {
			return err
		}
		_, err = io.Copy(local.WriterFunc(to.Keep), r)
		if err := errors.Join(err, r.Close()); err != nil {
			return err
		}
	}
	return nil
}
