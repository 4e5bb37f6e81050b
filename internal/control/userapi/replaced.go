package userapi

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
)

const (
	proofPatience = 10 * time.Second // for all the files of one request
	proofRun      = 128              // files in one question to an origin
	proofTurns    = 32               // questions that one origin has at a time
)

// prove asks the origins for the stamps of those files that a list cannot tell from ones already read. A file stays warm
// if its stamp has not changed. It reports whether any is left unproven, which costs that file its warmth and nothing else.
func (svc *Service) prove(ctx context.Context, files []*api.File) (strict bool, err error) {
	doubtful, err := svc.unproven(ctx, files)
	if len(doubtful) == 0 || err != nil {
		return false, err
	}
	svc.fetchStamps(ctx, doubtful)
	return svc.needStrict(ctx, doubtful)
}

func (svc *Service) needStrict(ctx context.Context, files []*api.File) (bool, error) {
	left, err := svc.unproven(ctx, files)
	if len(left) > 0 && !svc.Known(queue.Abandoning) {
		return false, errUpgrading
	}
	return len(left) > 0, err
}

// unproven may miss a file whose hash is logged after it has looked. If that hash is of bytes replaced before
// this request, no block of them can have left: an origin looks at the archive again before it serves what it has hashed.
func (svc *Service) unproven(ctx context.Context, files []*api.File) ([]*api.File, error) {
	return browse(ctx, svc, func(r pebble.Reader) (found []*api.File, err error) {
		for _, f := range files {
			if unproven, err := catalog.Unproven(r, f); err != nil {
				return nil, err
			} else if unproven {
				found = append(found, f)
			}
		}
		return found, nil
	})
}

// fetchStamps adds to the files the stamps that origins give in time.
func (svc *Service) fetchStamps(ctx context.Context, files []*api.File) {
	ctx, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	origins := svc.Directory().Servers(api.Role_ROLE_ORIGIN, "")
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, origin := range origins {
		all.Go(func() {
			var turns errgroup.Group
			turns.SetLimit(proofTurns)
			for run := range slices.Chunk(files, proofRun) {
				turns.Go(func() error {
					asked := make(map[string]*api.File, len(run))
					for _, f := range run {
						asked[f.GetPath()] = f
					}
					var l originListing
					err := svc.listOrigin(ctx, origin, slices.Collect(maps.Keys(asked)), &l)
					mu.Lock()
					defer mu.Unlock()
					for _, listed := range l.files {
						if f := asked[listed.GetPath()]; f != nil {
							proto.Merge(f, &api.File{Stamps: listed.GetStamps()})
						}
					}
					return err
				})
			}
			if err := turns.Wait(); err != nil {
				svc.Node.Log.Warn("an origin did not say whether listed files have changed, so they may be fetched again", "origin", origin.GetName(), "error", err)
			}
		})
	}
	all.Wait()
}
