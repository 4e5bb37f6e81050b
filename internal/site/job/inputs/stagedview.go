package inputs

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
)

// The view of a copy is a second copy, with a hole for its gap and its traps. The pilot does not answer its reads, so two others tell of them.
// The tracer sees every call that reads. The kernel's cache shows which pages have been touched, through a memory map too, or with no tracer.
// Where neither would tell, the range is not run.

// stagedView is the view of an input, as a file in the sandbox.
type stagedView struct {
	fetched
	*rootfile.View
	seen       func() sandbox.Seen // since it was made
	sums       string              // the name by which the tracer knows it
	cacheTells bool                // which it does not where the kernel cannot say, or claims to have every page
}

func (in *staged) Show(ctx context.Context, i int, v *rootfile.View) (err error) {
	if in.showView(i, v != nil); v == nil || in.views[i] != nil {
		return nil
	}
	s := &stagedView{View: v, seen: in.box.Watch()}
	// It is filled to a whole number of the tracer's blocks, of which the last would otherwise go unchecked.
	filled := v.Filled() + trace.Block - v.Filled()%trace.Block
	if s.file, err = in.Store.Hollow(ctx, filled, v.Size(), func(w io.Writer) error { return in.writeView(w, i, v, filled) }); err != nil {
		return err
	}
	if err = in.link(&s.fetched, in.path(i)); err == nil {
		s.sums, err = trace.SumsName(s.stamp.Path)
	}
	if err == nil {
		err = in.watch(s)
	}
	if err != nil {
		s.release()
		return err
	}
	in.views[i] = s
	return nil
}

// watch fails unless a call that reads a trap would be seen.
func (in *staged) watch(s *stagedView) error {
	cached, err := s.stamp.Cached(s.Traps())
	s.cacheTells = cached == 0 && err == nil
	if traced := in.box.Traces() && !in.Binding.GetProgram().RefusesTracing(); traced || s.cacheTells && s.stamp.CachesHole(s.Gap()) {
		return nil
	}
	return HiddenError{fault.Blame("the program is not traced, and this machine's disk would not show it reading the file's other objects, such as %s, which only the first range may: "+
		"give --stream or --stream=root, or --also-read '*' if no output adds any up", s.Hidden[0])}
}

// writeView reads all of the copy, in order, since that is how its sums are checked.
func (in *staged) writeView(w io.Writer, i int, v *rootfile.View, length int64) error {
	original, err := in.copies[i].file.Stamp.Open()
	if err != nil {
		return err
	}
	defer original.Close()
	var at int64
	err = v.Copy(w, 0, length, func(w io.Writer, offset, length int64) error {
		_, skipErr := io.CopyN(io.Discard, original, offset-at)
		_, err := io.CopyN(w, original, length)
		at = offset + length
		return cmp.Or(skipErr, err)
	})
	if err == nil {
		_, err = io.Copy(io.Discard, original)
	}
	if errors.Is(err, local.ErrDamaged) {
		in.copies[i].file.Spoil()
	}
	return err
}

// Failure tells of a read of a trap.
func (in *staged) Failure() error {
	for i, s := range in.views {
		var offset int64
		if strayed, ok := strings.CutPrefix(s.seen()[trace.Strayed], s.sums+" "); ok {
			offset, _ = strconv.ParseInt(strayed, 10, 64)
		}
		if offset == 0 && s.cacheTells {
			var err error
			if offset, err = s.stamp.Cached(s.Traps()); err != nil {
				return err
			}
		}
		if offset > 0 {
			return in.hidden(i, s.View, max(offset, s.Traps()))
		}
	}
	return nil
}

// dropView removes the view of an input, if it has one.
func (in *staged) dropView(i int) error {
	s := in.views[i]
	if s == nil {
		return nil
	}
	delete(in.views, i)
	s.release()
	return os.RemoveAll(filepath.Dir(s.stamp.Path))
}
