package cache

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/singleflight"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/dial"
)

// An entry that names a restore may have been read in the history that was lost, and so a copy here may have bytes that
// the log will never know. Such an entry is opened only with the hash that an origin has had logged since.

// mostRelogged bounds the hashes that are remembered. One that is forgotten is asked for again.
const mostRelogged = 1 << 17

type relogged struct {
	asking singleflight.Group

	mu    sync.Mutex
	files map[reloggedKey]content.File
}

type reloggedKey struct {
	id      uint64
	restore uint32
}

// content returns what a copy of entry must agree with, unless an origin has yet to say.
func (r *relogged) content(entry *api.File) (_ content.File, known bool) {
	if entry.GetRestore() == 0 || entry.GetSize() == 0 {
		return content.FileOf(entry), true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	file, known := r.files[reloggedKey{entry.GetId(), entry.GetRestore()}]
	return file, known
}

func (r *relogged) note(entry *api.File, file content.File) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.files == nil || len(r.files) >= mostRelogged {
		r.files = map[reloggedKey]content.File{}
	}
	r.files[reloggedKey{entry.GetId(), entry.GetRestore()}] = file
}

// relog asks each origin once for the hash of entry, which comes with its first block. That crosses the link like any run.
func (c *Cache) relog(ctx context.Context, entry *api.File, urgent bool) (content.File, error) {
	f, err := content.NewFetch(entry, "")
	if err != nil {
		return content.File{}, err
	}
	f.Patience = c.originPatience()
	asking := c.relogged.asking.DoChan(fmt.Sprint(entry.GetId(), " ", entry.GetRestore(), " ", urgent), func() (any, error) {
		var logged content.File
		r := &run{entry: entry, want: content.FileOf(entry), end: 1, forHash: true, ticket: ticket{file: entry.GetId(), urgent: urgent, demanded: urgent}, launch: func() {}}
		err := c.fetchOriginal(f, r, func(file content.File, _ content.Block) error {
			logged = file
			return nil
		})
		if err == nil {
			c.relogged.note(entry, logged)
		}
		return logged, err
	})
	select {
	case answer := <-asking:
		return answer.Val.(content.File), answer.Err
	case <-ctx.Done():
		return content.File{}, ctx.Err()
	}
}

// awaitRelogged is relog for a reader, who waits out trouble at the origins until this cache steps aside.
func (c *Cache) awaitRelogged(ctx context.Context, entry *api.File) (content.File, error) {
	well := c.fitness.whileWell()
	for t := (tries{}); ; {
		file, err := c.relog(ctx, entry, true)
		if err == nil {
			return file, nil
		} else if err = t.fail(err, c.patience()); err == nil {
			err = dial.Pause(ctx, t.failures, c.longestPause())
		}
		if err != nil {
			return file, cmp.Or(context.Cause(well), err)
		}
	}
}
