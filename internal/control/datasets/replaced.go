package datasets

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
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/platform/auth"
)

const (
	proofPatience = 10 * time.Second // for all the files of one request
	proofRun      = 128              // files in one question to an origin
	proofTurns    = 32               // files that are hashed at a time
	mostCompared  = 4 << 30          // bytes of new files
)

// prove finds out which files are ones that have been read, so that they stay warm, and where the others have copies. It asks once for stamps,
// and once for hashes, so that it ends within a client's wait. What is left unproven loses its warmth, and is compared at its first read.
func (svc *Service) prove(ctx context.Context, l *Listing) error {
	claimant := ""
	if l.untrusted {
		claimant = auth.Caller(ctx).GetName()
	}
	l.proven = true
	origins := svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "")
	files, err := svc.pick(ctx, slices.Concat(l.Files, l.aliases), func(r pebble.Reader, f *api.File) (bool, error) {
		if len(f.GetStamps()) > 0 {
			return false, nil
		} else if f.Adler32 == nil && (f.GetPinned() || len(holders(origins, f)) > 1) {
			return true, nil
		}
		return catalog.Doubtful(r, f, claimant)
	})
	if err != nil {
		return err
	}
	unheard, err := svc.fetchStamps(ctx, files)
	if err != nil {
		return err
	}
	return svc.compare(ctx, l, unheard, claimant)
}

// compare gives a listing its hashes. Its aliases get only the time that its files leave, and are not counted with them.
func (svc *Service) compare(ctx context.Context, l *Listing, unheard map[*api.File]bool, claimant string) error {
	var groups [][]*api.File
	for _, group := range [][]*api.File{l.Files, l.aliases} {
		files, err := svc.toHash(ctx, slices.DeleteFunc(slices.Clone(group), func(f *api.File) bool { return unheard[f] }), claimant)
		if err != nil {
			return err
		}
		groups = append(groups, files)
	}
	brief, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	for _, files := range groups {
		svc.fetchHashes(brief, files)
	}
	_, err := svc.pick(ctx, slices.Concat(groups...), func(r pebble.Reader, f *api.File) (bool, error) { return false, catalog.SetApart(r, f, claimant) })
	return err
}

// toHash returns the files whose stamps leave doubt, and then those whose first read would need several origins,
// if they are few enough to compare now, while those are up.
func (svc *Service) toHash(ctx context.Context, files []*api.File, claimant string) ([]*api.File, error) {
	origins := svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "")
	var fresh []*api.File
	var size int64
	if !slices.ContainsFunc(files, func(f *api.File) bool { return len(api.StampedBy(f.GetStamps())) > 1 }) {
		if allNew, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (bool, error) { return catalog.AllNew(r, files) }); allNew || err != nil {
			return nil, err
		}
	}
	doubtful, err := svc.pick(ctx, files, func(r pebble.Reader, f *api.File) (bool, error) {
		if len(f.GetStamps()) == 0 {
			return false, nil
		}
		doubtful, err := catalog.Doubtful(r, f, claimant)
		if doubtful || err != nil || size > mostCompared || f.GetSize() == 0 || len(api.StampedBy(f.GetStamps())) < 2 {
			return doubtful, err
		}
		unread, err := catalog.Unread(r, f, claimant)
		if !unread || err != nil {
			return false, err
		}
		past, err := catalog.PastOf(r, f)
		if !slices.ContainsFunc(origins, func(n *api.Node) bool { // once there is a hash, no read would ask what became of this copy
			return f.GetStamps()[n.GetName()] == 0 && awaited(n, nil, slices.Contains(past.Seen, n.GetName()), false)
		}) {
			fresh, size = append(fresh, f), size+f.GetSize()
		}
		return false, err
	})
	if size > mostCompared {
		return doubtful, err
	}
	return append(doubtful, fresh...), err
}

func (svc *Service) pick(ctx context.Context, files []*api.File, wanted func(pebble.Reader, *api.File) (bool, error)) ([]*api.File, error) {
	return frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (found []*api.File, err error) {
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
			if f.Hash = svc.presentHash(ctx, f, round); len(f.GetHash()) > 0 {
				svc.noteLeftOut(f)
			}
			return nil
		})
	}
	_ = turns.Wait()
}

// noteLeftOut marks the draining origins that have not listed a file. An addition may give it its hash without waiting for them.
func (svc *Service) noteLeftOut(f *api.File) {
	for _, n := range svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "") {
		if n.GetDraining() && f.GetStamps()[n.GetName()] == 0 {
			proto.Merge(f, &api.File{Stamps: map[string]uint64{n.GetName() + api.LeftOutSuffix: 1}})
		}
	}
}

// presentHash returns nil if an origin does not tell, and api.CopiesDiffer if the copies differ.
func (svc *Service) presentHash(ctx context.Context, f *api.File, round string) (hash []byte) {
	origins := slices.DeleteFunc(svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, ""), func(n *api.Node) bool { return f.GetStamps()[n.GetName()] == 0 })
	for len(origins) > 0 {
		answers := svc.askHashes(ctx, origins, f, round)
		for _, origin := range origins {
			switch answer := answers[origin.GetName()]; {
			case answer.GetPending():
			case len(answer.GetHash()) == 0:
				return nil
			case hash != nil && !bytes.Equal(hash, answer.GetHash()):
				return []byte(api.CopiesDiffer)
			default:
				hash = answer.GetHash()
			}
		}
		origins = slices.DeleteFunc(origins, func(n *api.Node) bool { return !answers[n.GetName()].GetPending() })
	}
	return hash
}

// fetchStamps adds to the files the stamps that origins give in time, and returns those with no adler32 of which some origin has not told.
// If such a file has been read it gets none: that origin may have a newer version, and a mirror's stamp would tie it to the old bytes.
func (svc *Service) fetchStamps(ctx context.Context, files []*api.File) (unheard map[*api.File]bool, _ error) {
	answers := svc.askStamps(ctx, files)
	origins := svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "")
	unheard = map[*api.File]bool{}
	unsure, err := svc.pick(ctx, files, func(r pebble.Reader, f *api.File) (bool, error) {
		past, err := catalog.PastOf(r, f)
		unheard[f] = f.Adler32 == nil && slices.ContainsFunc(holders(origins, f), func(n *api.Node) bool {
			return awaited(n, answers[copyAt{n.GetName(), f.GetPath()}], slices.Contains(past.Seen, n.GetName()), true)
		})
		if unheard[f] && len(f.GetStamps()) > 0 {
			f.Stamps[api.UnheardStamp] = 1
		}
		return unheard[f] && past.Read, err
	})
	for _, f := range unsure {
		f.Stamps = nil
	}
	return unheard, err
}

type copyAt struct{ origin, path string }

// askStamps adds to the files the stamps that origins give in time, and returns who has answered for which.
func (svc *Service) askStamps(ctx context.Context, files []*api.File) map[copyAt]*api.HashResponse {
	asked := make(map[string]*api.File, len(files))
	for _, f := range files {
		asked[f.GetPath()] = f
	}
	answers := map[copyAt]*api.HashResponse{}
	told, unproven := &api.HashResponse{}, &api.HashResponse{Unproven: true}
	brief, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	svc.lookUp(brief, svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, ""), slices.Sorted(maps.Keys(asked)), func(origin string, l originListing) {
		for path := range l.missing {
			answers[copyAt{origin, path}] = told
		}
		for path := range l.unproven {
			answers[copyAt{origin, path}] = unproven
		}
		for path := range l.noFolder {
			answers[copyAt{origin, path}] = unproven
		}
		for _, listed := range l.files {
			answers[copyAt{origin, listed.GetPath()}] = told
			if f := asked[listed.GetPath()]; f.GetSize() == listed.GetSize() {
				proto.Merge(f, &api.File{Stamps: listed.GetStamps()})
			}
		}
	})
	return answers
}
