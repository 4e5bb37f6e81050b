package userapi

import (
	"bytes"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
)

const (
	proofPatience = 10 * time.Second // for all the files of one request
	proofRun      = 128              // files in one question to an origin
	proofTurns    = 32               // questions that one origin has at a time
)

// prove finds out which files are ones that have been read, so that they stay warm. It asks for the stamps of those
// that have none, and then for the hashes of those whose stamps do not tell. What is left unproven loses its warmth and nothing else.
func (svc *Service) prove(ctx context.Context, l *listing) error {
	claimant := ""
	if l.untrusted {
		claimant = auth.Caller(ctx).GetName()
	}
	doubtful := func(r pebble.Reader, f *api.File) (bool, error) { return catalog.Doubtful(r, f, claimant) }
	files, err := svc.pick(ctx, l.files, doubtful)
	if err != nil {
		return err
	}
	svc.fetchStamps(ctx, slices.DeleteFunc(slices.Clone(files), func(f *api.File) bool { return len(f.GetStamps()) > 0 }))
	l.proven = svc.Known(queue.Safeguards)
	if l.proven {
		files, err = svc.pick(ctx, files, doubtful)
		svc.fetchHashes(ctx, files)
		return err
	}
	// This may miss a file whose hash is logged after it has looked. If that hash is of bytes replaced before
	// this request, no block of them can have left: an origin looks at the archive again before it serves what it has hashed.
	files, err = svc.pick(ctx, l.files, catalog.Unproven)
	l.strict = len(files) > 0
	if l.strict && !svc.Known(queue.Abandoning) {
		return errUpgrading
	}
	return err
}

func (svc *Service) pick(ctx context.Context, files []*api.File, wanted func(pebble.Reader, *api.File) (bool, error)) ([]*api.File, error) {
	return browse(ctx, svc, func(r pebble.Reader) (found []*api.File, err error) {
		for _, f := range files {
			if ok, err := wanted(r, f); err != nil {
				return nil, err
			} else if ok {
				found = append(found, f)
			}
		}
		return found, nil
	})
}

// fetchHashes gives each file the hash that its copies have now, if their origins can read them in time.
func (svc *Service) fetchHashes(ctx context.Context, files []*api.File) {
	ctx, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	round := rand.Text()
	var turns errgroup.Group
	turns.SetLimit(proofTurns)
	for _, f := range files {
		turns.Go(func() error {
			f.Hash = svc.presentHash(ctx, f, round)
			return nil
		})
	}
	_ = turns.Wait()
}

// presentHash returns nil if an origin does not tell, and catalog.CopiesDiffer if the copies differ.
func (svc *Service) presentHash(ctx context.Context, f *api.File, round string) (hash []byte) {
	origins := slices.DeleteFunc(svc.Directory().Servers(api.Role_ROLE_ORIGIN, ""), func(n *api.Node) bool { return f.GetStamps()[n.GetName()] == 0 })
	for len(origins) > 0 {
		answers := svc.askHashes(ctx, origins, f, round)
		for _, origin := range origins {
			switch answer := answers[origin.GetName()]; {
			case answer.GetPending():
			case len(answer.GetHash()) == 0:
				return nil
			case hash != nil && !bytes.Equal(hash, answer.GetHash()):
				return []byte(catalog.CopiesDiffer)
			default:
				hash = answer.GetHash()
			}
		}
		origins = slices.DeleteFunc(origins, func(n *api.Node) bool { return !answers[n.GetName()].GetPending() })
	}
	return hash
}

// fetchStamps adds to the files the stamps that origins give in time.
func (svc *Service) fetchStamps(ctx context.Context, files []*api.File) {
	ctx, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	asked := make(map[string]*api.File, len(files))
	for _, f := range files {
		asked[f.GetPath()] = f
	}
	svc.lookUp(ctx, slices.Sorted(maps.Keys(asked)), func(_ string, l originListing) {
		for _, listed := range l.files {
			if f := asked[listed.GetPath()]; f.GetSize() == listed.GetSize() {
				proto.Merge(f, &api.File{Stamps: listed.GetStamps()})
			}
		}
	})
}
