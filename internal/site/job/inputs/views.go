package inputs

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/stream"
)

// HiddenError says that a range after the first has read one of its file's other objects. That is no fault of that one range.
type HiddenError struct{ *fault.Failure }

func (e HiddenError) Unwrap() error { return e.Failure }

// hidden is the error for a read of the i-th input's view, at an offset among its traps. It names the objects of the nearest one.
func (cfg *Config) hidden(i int, v *rootfile.View, offset int64) error {
	const few = 4
	names, whose := v.At(min(max(offset, v.Traps()), v.Size()-1)), ""
	if k := i % cfg.Plan.Width(); k > 0 {
		whose = "its friend " + cfg.Binding.GetFriends()[k-1].GetName() + "'s "
	}
	what, option := whose+names[0], names[0]
	if len(names) > 1 {
		what, option = "one of "+whose+strings.Join(names[:min(len(names), few)], ", ")+" and the objects beside them", "NAME"
	}
	return HiddenError{fault.Blame("the program read %s, or all of the file. That is the whole file's, so if two ranges returned it, it would be counted twice: "+
		"read it only when {first} is 0, or give --also-read %s if no output adds it up", what, asWord(option))}
}

// HasTotal is the error for a later range of a Parquet file whose metadata under a key may be a total.
func HasTotal(in *api.Input, key string) error {
	return HiddenError{fault.Blame("%s has the metadata %s. That is the whole file's, and readers copy it by themselves, so it may be counted once for each range: "+
		"give --also-read %[2]s if no output adds it up, or leave --entries out", in.GetFile().Shown(), asWord(key))}
}

// asWord quotes a name for a shell, if it needs that.
func asWord(name string) string {
	if strings.ContainsAny(name, " *?[;&|<>()$'\"\\") {
		return fmt.Sprintf("%q", name)
	}
	return name
}

// viewing is a source that has the views of its inputs too. It fails a read of a trap, so that no cache of the kernel's can answer the next.
type viewing struct {
	stream.Meter
	cfg    *Config
	kept   *local.Rereader // nil if a program could write to what the machine keeps
	views  sync.Map        // by the *api.File that stands for each
	copies sync.Map        // the paths of those that lie in the sandbox, by their *api.Input
}

// viewed is the view of the i-th input.
type viewed struct {
	*rootfile.View
	i int
}

// add returns the input that stands for a view.
func (s *viewing) add(i int, v *rootfile.View) *api.Input {
	of := s.cfg.files[i].GetFile()
	in := &api.Input{File: &api.File{Id: of.GetId(), Path: of.GetPath(), Size: v.Size()}}
	s.views.Store(in.GetFile(), viewed{v, i})
	return in
}

func (s *viewing) find(file *api.File) (viewed, bool) {
	found, _ := s.views.Load(file)
	v, ok := found.(viewed)
	return v, ok
}

func (s *viewing) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	return fault.Catch(func() error { return s.read(ctx, s.Meter.Copy, w, in, offset, length) })
}

func (s *viewing) Fetch(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	return fault.Catch(func() error { return s.read(ctx, s.Meter.Fetch, w, in, offset, length) })
}

func (s *viewing) read(ctx context.Context, fetch local.Fetch, w io.Writer, in *api.Input, offset, length int64) error {
	if source := fetch; s.kept != nil {
		fetch = func(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
			return s.kept.Read(ctx, source, w, in, offset, length)
		}
	}
	v, ok := s.find(in.GetFile())
	if !ok {
		return fetch(ctx, w, in, offset, length)
	}
	fetch = s.fromCopies(fetch)
	// A reader may ask for all the rest of a file and take only a little, so a trap counts only when all before it has been taken.
	before := max(min(length, v.Traps()-offset), 0)
	err := v.Copy(w, offset, before, func(w io.Writer, offset, length int64) error { return fetch(ctx, w, s.cfg.files[v.i], offset, length) })
	if err == nil && before < length {
		return s.cfg.hidden(v.i, v.View, offset+before)
	}
	return err
}

// original returns the input's own part of a range of it or its view.
func (s *viewing) original(in *api.Input, offset, length int64) (_ *api.Input, own int64) {
	if v, ok := s.find(in.GetFile()); ok {
		return s.cfg.files[v.i], min(length, v.Original-offset)
	}
	return in, length
}

func (s *viewing) Abandon(in *api.Input, offset, got, left int64) {
	if in, length := s.original(in, offset, got+left); length >= got {
		s.Meter.Abandon(in, offset, got, length-got)
	}
}

func (s *viewing) touched(file *api.File, offset, length int64) {
	if in, length := s.original(&api.Input{File: file}, offset, length); length > 0 && s.cfg.Touched != nil {
		s.cfg.Touched(in.GetFile(), offset, length)
	}
}
