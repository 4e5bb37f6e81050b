package inputs

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
)

// The view of a copy takes that one's place, in the sandbox and in the job's room. Its gap and its traps are a hole.
//
// The invariant: no run is kept that may have taken those zeros for the file's, or have passed them on to a copy of its own.
// The pilot does not answer these reads, so the view is given only to a traced program. The tracer accounts for every way in which
// that gets an input's bytes, as it must to hold them to their sums. It sees a call that reads, or that asks where the holes are.
// Of the other ways, such as a map, it tells only that they are in use. The kernel's cache must then show which pages were touched.
// The tracer keeps the program from emptying that, and since Linux 6.5 the kernel tells of pages that it has dropped by itself (bug 8335).

// stagedView is what is known of a view that is a file in the sandbox.
type stagedView struct {
	*rootfile.View
	seen func() sandbox.Seen // since it was made
	sums string              // the name by which the tracer knows it
	// showsMaps is set unless the kernel cannot say which pages it has, or claims to have them all. showsReads is set if a read leaves its page there too.
	showsMaps, showsReads bool
}

// WantsMount reports whether a program would run untraced, and may get views as files. Those then lie in a FUSE mount, if the machine has that.
func WantsMount(p *api.Program, machineTraces bool) bool {
	mayHaveViews := p.GetEntries() != "" && !slices.Contains(p.GetAlsoRead(), "*")
	return mayHaveViews && !p.GetStream() && (!machineTraces || p.RefusesTracing())
}

// Unwatched is the error for a view whose reads this machine would not see. The job keeps its try, and goes elsewhere.
func Unwatched(v *rootfile.View, why string) error {
	return fault.New(api.Outcome_OUTCOME_SYSTEM_FAULT, "%s, so nothing here would show it reading the file's other objects, such as %s, which only the first range may: "+
		"give --stream or --stream=root, or --also-read '*' if no output adds any up", why, v.Hidden[0]).Because(api.Cause_CAUSE_BARRED)
}

func (in *staged) Show(ctx context.Context, i int, v *rootfile.View) error {
	if in.viewed[i] == (v != nil) {
		return nil
	}
	if v != nil && !in.box.Traces() {
		return Unwatched(v, "this machine has no FUSE, and does not trace the program")
	}
	s, old := &in.copies[i], in.copies[i]
	defer old.release()
	*s = fetched{done: old.done}
	delete(in.views, i)
	if s.err = os.RemoveAll(filepath.Dir(in.path(i))); s.err != nil {
		return s.err
	}
	if in.showView(i, v != nil); v == nil {
		old.release()
		s.file, s.err = in.fetch(ctx, i)
		return in.show(i)
	}
	seen := in.box.Watch()
	if s.file, s.err = in.makeView(ctx, i, v, &old); in.show(i) == nil {
		s.err = in.watch(i, &stagedView{View: v, seen: seen})
	}
	return s.err
}

// makeView returns a file to release. It is made from the input's copy if the machine has room for both, and otherwise fetched in its place.
func (in *staged) makeView(ctx context.Context, i int, v *rootfile.View, original *fetched) (file *local.Item, _ error) {
	// It is filled to a whole number of the tracer's blocks, of which the last would otherwise go unchecked.
	filled := v.Filled() + trace.Block - v.Filled()%trace.Block
	if in.Store.HasRoom(filled) {
		return in.Store.Hollow(ctx, filled, v.Size(), func(_ context.Context, w io.Writer) error { return writeView(w, original.file, v, filled) })
	}
	original.release()
	fetch := func(ctx context.Context, w io.Writer) error {
		return v.Copy(w, 0, filled, func(w io.Writer, offset, length int64) error {
			return in.Meter.Fetch(ctx, w, in.files[i], offset, length)
		})
	}
	err := in.Wait(ctx, func(ctx context.Context) (err error) {
		file, err = in.Store.Hollow(ctx, filled, v.Size(), fetch)
		return err
	})
	return file, err
}

// writeView reads all of the copy, in order, since that is how its sums are checked.
func writeView(w io.Writer, of *local.Item, v *rootfile.View, length int64) error {
	original, err := of.Stamp.Open()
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
		of.Spoil()
	}
	return err
}

// watch has Failure look at the i-th input's view, which is in the sandbox.
func (in *staged) watch(i int, s *stagedView) (err error) {
	stamp := in.copies[i].stamp
	cached, err := stamp.Cached(s.Traps())
	s.showsMaps = cached == 0 && err == nil
	s.showsReads = s.showsMaps && stamp.CachesHole(s.Gap())
	s.sums, err = trace.SumsName(stamp.Path)
	in.views[i] = s
	return err
}

// Failure tells of a read of a trap, or that one would not have been seen.
func (in *staged) Failure() (err error) {
	for i, s := range in.views {
		var offset int64
		if strayed, ok := strings.CutPrefix(s.seen()[trace.Strayed], s.sums+" "); ok {
			offset, _ = strconv.ParseInt(strayed, 10, 64)
		}
		if offset == 0 && s.showsMaps {
			if offset, err = in.copies[i].stamp.Cached(s.Traps()); err != nil {
				return err
			}
		}
		switch ways := in.Seen(); {
		case offset > 0:
			return in.hidden(i, s.View, offset)
		case ways.Has(trace.Unseen) && !s.showsReads:
			return Unwatched(s.View, "the program uses "+ways[trace.Unseen])
		case ways.Has(trace.Unchecked) && !s.showsMaps:
			return Unwatched(s.View, "the program maps its input, or reads it in another way that cannot be followed")
		}
	}
	return nil
}
