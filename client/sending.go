package client

import (
	"context"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/dial"
)

// sending stores the trees of files that one request names.
type sending struct {
	*Client
	private  bool
	afresh   bool // use none of the user's other packs
	progress func(stored, of int64)

	mu      sync.Mutex
	uploads []*api.Upload // made so far
	sent    int64
	reused  bool
}

// untilFound makes a request with all its uploads. A pack that it found may be removed before the request
// is logged, and then it starts again. After a refusal it gives back the room of what it stored.
func (s *sending) untilFound(ctx context.Context, request func() error) error {
	err := request()
	if s.reused && connect.CodeOf(err) == connect.CodeFailedPrecondition {
		err = request()
	}
	if dial.Final(err) {
		s.giveBack(ctx)
	}
	return err
}

// giveBack frees those of the uploads that nothing has come to use.
func (s *sending) giveBack(ctx context.Context) {
	var all sync.WaitGroup
	for _, u := range s.uploads {
		all.Go(func() { s.unreserve(ctx, u) })
	}
	all.Wait()
}

func (s *sending) store(ctx context.Context, members []parcel.Source, note []byte) (*api.Upload, error) {
	u, err := s.upload(ctx, members, note)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.uploads, s.sent = append(s.uploads, u), s.sent+u.GetStored().GetSize()
	return u, nil
}

// send stores what a task brings. Meanwhile it makes sure of the task's software, so that a wrong name costs no long upload.
func (s *sending) send(ctx context.Context, l *attachments, software string) (bundle, image *api.Upload, err error) {
	if l.bundle != nil || l.image != nil {
		s.warmStores(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	if software != "" {
		group.Go(func() error {
			_, err := s.Software.ListSoftware(ctx, &api.ListSoftwareRequest{Name: software})
			return err
		})
	}
	group.Go(func() (err error) {
		if l.bundle != nil {
			bundle, err = s.sendBundle(ctx, l.bundle, l.base)
		}
		if l.image != nil && err == nil {
			image, err = s.sendTree(ctx, l.imageName+filetree.Suffix, l.image, nil)
		}
		return err
	})
	err = group.Wait()
	return bundle, image, err
}

// sendBundle stores what a task sends. A few small files go as a tar file, with no search for what the grid has.
func (s *sending) sendBundle(ctx context.Context, t *tree, base *storedTree) (*api.Upload, error) {
	const few = 256
	key, err := s.pathKey(ctx)
	if err != nil {
		return nil, err
	}
	t, base = key.hideAll(t, base)
	if base != nil || t.bytes > filetree.MaxInline || len(t.entries) > few {
		return s.sendTree(ctx, "bundle"+filetree.Suffix, t, base)
	}
	sources, draft, err := t.scan(ctx)
	if err != nil {
		return nil, err
	}
	archive, err := asTar(sources)
	if err != nil {
		return nil, err
	}
	return s.sendList(ctx, parcel.Bytes("bundle.tar", archive), draft, nil)
}

// sendTree stores the chunks of a tree that the user has not stored before, and then its index.
func (s *sending) sendTree(ctx context.Context, name string, t *tree, base *storedTree) (*api.Upload, error) {
	sources, draft, err := t.scan(ctx)
	if err != nil {
		return nil, err
	}
	if base != nil {
		draft.Keep(base.index, base.packs, func(name string) bool {
			_, listed := slices.BinarySearchFunc(sources, name, func(s filetree.Source, name string) int { return strings.Compare(s.Path(), name) })
			return !listed && !t.covers(name)
		})
	}
	if !s.private {
		draft.Share()
	}
	if err := s.findPacks(ctx, draft); err != nil {
		return nil, err
	}
	stored, of := int64(0), draft.Missing()
	if of > 0 {
		s.cache.prune()
	}
	err = draft.Store(ctx, func(ctx context.Context, pack filetree.Pack) (string, error) {
		u, err := s.store(ctx, pack.Members, nil)
		if err == nil {
			s.cache.put(tableName(u.GetStored()), pack.Table)
			_, err = s.Software.AddPack(ctx, &api.AddPackRequest{Pack: u, Sample: pack.Sample, Private: s.private})
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		stored += pack.Bytes
		if s.progress != nil && err == nil {
			s.progress(stored, of)
		}
		return u.GetStored().GetObject(), err
	})
	if err != nil {
		return nil, err
	}
	index, packs, err := draft.Encode()
	if err != nil {
		return nil, err
	}
	return s.sendList(ctx, parcel.Bytes(name, index), draft, packs)
}

func (s *sending) sendList(ctx context.Context, list parcel.Source, draft *filetree.Draft, packs []string) (*api.Upload, error) {
	identity, size := draft.Identity()
	u, err := s.store(ctx, []parcel.Source{list}, identity)
	if err == nil {
		u.Packs, u.UnpackedBytes = packs, size
	}
	return u, err
}

// findPacks tells a draft which of its chunks the user's packs hold.
func (s *sending) findPacks(ctx context.Context, draft *filetree.Draft) error {
	const sample, atOnce = 1024, 16
	if s.afresh {
		return nil
	}
	found, err := s.Software.FindPacks(ctx, &api.FindPacksRequest{Sample: draft.Sample(sample), Private: s.private})
	if err != nil {
		return err
	}
	stores, tables := s.storesAt(found.GetStores()), make([][]byte, len(found.GetPacks()))
	err = filetree.Spread(ctx, len(tables), atOnce, func() func(int) error {
		return func(i int) error {
			pack := found.GetPacks()[i]
			tables[i] = s.cache.get(tableName(pack.GetStored()))
			if tables[i] != nil {
				// The table says what the pack held. Only a store can say that it still has it.
				if _, err := stores.Manifest(ctx, pack.GetCapability(), pack.GetStored()); err != nil {
					tables[i] = nil
				}
				return nil
			}
			if contents, err := stores.Contents(ctx, pack.GetCapability(), pack.GetStored(), filetree.TableName); err == nil {
				tables[i] = contents[filetree.TableName]
				s.cache.put(tableName(pack.GetStored()), tables[i])
			}
			return nil
		}
	})
	for i, table := range tables {
		// What lies in a pack whose table cannot be read is sent again.
		if table != nil && draft.Reuse(found.GetPacks()[i].GetStored().GetObject(), table) == nil {
			s.reused = true
		}
	}
	return err
}
