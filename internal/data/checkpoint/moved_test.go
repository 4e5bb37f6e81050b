package checkpoint

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node"
)

func TestProgressIsFoundOnACacheThatHasMovedOrJoinedSinceTheBinding(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"cache-0", "renamed"} {
		r, id, done, merge := newRegion(t, 1), attempt(0, 2), piece(4, 1), piece(9, 1)
		old, bound := r.caches["cache-0"], r.all()
		r.plant(attempt(0, 1), 1, old)
		r.finishPiece()
		old.stop()
		moved := &testCache{Node: &node.Node{Name: name}}
		r.start(moved)
		moved.stop()
		r.check(copyFiles(old, moved))
		r.start(moved)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err := r.client.Load(ctx, r.capability(id), id, []*api.Resume{{Attempt: 1, Serial: 1, SavedS: 3600, Caches: bound}}, t.TempDir())
		r.check(err)
		part := &api.Part{Piece: 4, Attempt: 1, Hash: state(done, 7).Parcel(t).Hash[:], RanS: 3600}
		_, err = r.client.LoadPart(ctx, r.capability(merge), merge, part, bound, t.TempDir(), time.Now())
		r.check(err)
		cancel()
	}
}

func copyFiles(from, to *testCache) error {
	return errors.Join(os.CopyFS(to.Dir+"/checkpoints", os.DirFS(from.Dir+"/checkpoints")), os.CopyFS(to.Dir+"/checkpoints-parts", os.DirFS(from.Dir+"/checkpoints-parts")))
}
