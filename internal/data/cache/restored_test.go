package cache

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/waittest"
)

func TestAfterARestoreACopyIsUsedOnlyIfAnOriginHasItsHashLogged(t *testing.T) {
	r := newRegion(t, longLease, 1, 2, 64<<20)
	const size = 5 * block
	same, lost, gone := r.add(size), r.add(size), r.add(size)
	same.entry.Hash, lost.entry.Hash, gone.entry.Hash = nil, nil, nil
	r.read(same, lost, gone)
	replaced := makeFile(lost.entry.GetId(), 999, size)
	r.files.Store(lost.entry.GetId(), replaced)
	r.files.Delete(gone.entry.GetId())
	replaced.entry.Hash, replaced.entry.Restore, same.entry.Restore, gone.entry.Restore = nil, 7, 7, 7
	var asked atomic.Int64
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		if asked.Add(1) == 1 {
			return errors.New("the log is away")
		}
		return r.honest(ctx, req, out)
	})
	r.read(same, same, replaced, replaced)
	r.wantSent(content.BlockSize, same, replaced)
	r.readWith(r.clientOfOnly(r.owners(replaced)[1]), replaced)
	if err := r.try(t.Context(), r.client, gone, 0, size); !errors.Is(err, content.ErrUnavailable) {
		t.Errorf("a file that no origin has: %v", err)
	}
}

func TestAfterARestoreStagingReplacesPartOfALostCopy(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	p := r.startPlanner()
	lost := r.add(40 * block)
	lost.entry.Hash = nil
	must(t, r.try(t.Context(), r.client, lost, 0, block))
	replaced := makeFile(lost.entry.GetId(), 999, 40*block)
	replaced.entry.Hash, replaced.entry.Restore = nil, 7
	r.files.Store(lost.entry.GetId(), replaced)
	p.stage(content.AllParts, replaced)
	waittest.Until(t, "the file", p.knows(replaced, content.AllParts))
	r.read(replaced)
	r.wantSent(content.BlockSize, replaced)
}

func TestAfterARestoreTheCapHoldsForTheBlocksThatBringHashes(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	var files []*file
	for range 24 {
		files = append(files, r.add(block))
	}
	r.read(files...)
	layout := proto.CloneOf(r.Directory().GetLayout())
	layout.Regions[0].LinkBytesPerS = 40 * content.BlockSize
	_, err := r.Registry.Apply(t.Context(), &api.ApplyRequest{Layout: layout})
	must(t, err)
	r.settle()
	for _, f := range files {
		f.entry.Hash, f.entry.Restore = nil, 7
	}
	began := time.Now()
	r.read(files...)
	if took := time.Since(began); took < 400*time.Millisecond {
		t.Errorf("24 blocks at 40 a second took only %v", took)
	}
	r.wantSent(content.BlockSize, files...)
}
