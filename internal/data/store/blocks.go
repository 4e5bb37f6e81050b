package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/singleflight"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/store/packs"
)

// Trees take 0.2% of their files, so this covers 250 GB of members in use at once.
const treeMemory = 512 << 20

// member is a file of an object, ready to be served in blocks.
type member struct {
	object packs.ID
	offset int64
	tree   *content.Tree
}

func (m member) cost() int64 { return content.TreeLen(m.tree.Size) + 1024 }

// memberTrees remembers members by their catalogue entry, forgetting arbitrary ones when full.
type memberTrees struct {
	building singleflight.Group
	mu       sync.Mutex
	members  map[string]member
	bytes    int64
}

func (t *memberTrees) get(key string, build func() (member, error)) (member, error) {
	m, err, _ := t.building.Do(key, func() (any, error) {
		t.mu.Lock()
		m, ok := t.members[key]
		t.mu.Unlock()
		if ok {
			return m, nil
		}
		m, err := build()
		if err != nil {
			return m, err
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		for old, o := range t.members {
			if t.bytes+m.cost() <= treeMemory {
				break
			}
			t.bytes -= o.cost()
			delete(t.members, old)
		}
		t.members[key], t.bytes = m, t.bytes+m.cost()
		return m, nil
	})
	return m.(member), err
}

// blocks serves a catalogue entry that lies in an object, as an origin serves one in its archive.
func (s *server) blocks(ctx context.Context, req content.Request, out *content.Sender) error {
	file, err := content.Entry(req)
	if err == nil {
		err = s.CheckGranted(file)
	}
	if err != nil {
		return err
	}
	m, err := s.trees.get(string(file.Digest())+string(file.GetHash()), func() (member, error) { return s.findMember(file) })
	if err == nil {
		err = s.sendMember(m, req, out)
	}
	if errors.Is(err, packs.ErrNotFound) || errors.Is(err, packs.ErrUnreadable) { // a tombstone overrules whatever a disk that is out may have
		if dead, _ := s.disk.Deleted(file.GetObject()); dead {
			err = shelf{s}.sendRecalled(ctx, file, req, out)
		}
	}
	if errors.Is(err, packs.ErrNotFound) {
		return fmt.Errorf("%s has no good copy of %s in %s: %w", s.Name, file.GetPath(), file.GetObject(), content.ErrUnavailable)
	}
	return err
}

func (s *server) sendMember(m member, req content.Request, out *content.Sender) error {
	object, err := s.disk.Open(m.object)
	if err != nil {
		return err
	}
	defer object.Close()
	offset, length := req.Range(m.tree)
	err = out.Send(m.tree, io.NewSectionReader(object, m.offset+offset, length))
	if errors.Is(err, content.ErrCorrupt) || errors.Is(err, io.ErrUnexpectedEOF) {
		return s.verifyAfter(m.object, err)
	}
	return err
}

func (s *server) findMember(file *api.File) (member, error) {
	objects, err := s.disk.Named(file.GetObject())
	if err != nil {
		return member{}, err
	}
	for _, o := range objects {
		manifest, err := s.manifest(o.ID)
		if err != nil {
			return member{}, err
		}
		f, ok := manifest.File(file.GetPath())
		// An entry may lack the hash only while there is no verifyAfter which object it means.
		if ok && f.Size == file.GetSize() && (f.Hash == parcel.HashFrom(file.GetHash()) || len(file.GetHash()) == 0 && len(objects) == 1) {
			return s.buildMember(o.ID, f)
		}
	}
	return member{}, s.disk.Absence(file.GetObject())
}

func (s *server) buildMember(id packs.ID, f parcel.File) (member, error) {
	object, err := s.disk.Open(id)
	if err != nil {
		return member{}, err
	}
	defer object.Close()
	tree, err := content.BuildTree(io.NewSectionReader(object, f.Offset, f.Size), f.Size)
	if err == nil && tree.Hash != content.Hash(f.Hash) {
		err = parcel.ErrCorrupt
	}
	if err != nil {
		return member{}, s.verifyAfter(id, err)
	}
	return member{id, f.Offset, tree}, nil
}
