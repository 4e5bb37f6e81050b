package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

type fixture struct {
	*testing.T
	db *pebble.DB
}

func newFixture(t *testing.T) fixture {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	f := fixture{t, db}
	f.check(err)
	t.Cleanup(func() { f.check(db.Close()) })
	return f
}

func (f fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) apply(c *Command) Result {
	f.Helper()
	cmd, err := Encode(c)
	f.check(err)
	b := f.db.NewIndexedBatch()
	applied, err := New().Apply(b, time.Unix(1, 0), cmd)
	f.check(err)
	result := applied.(Result)
	if result.Err != nil && !b.Empty() {
		f.Fatalf("refused (%v), and yet wrote", result.Err)
	}
	f.check(b.Commit(nil))
	return result
}

func (f fixture) append(a *Append, want error) *api.Dataset {
	f.Helper()
	result := f.apply(&Command{Kind: &Command_Append{a}})
	if !errors.Is(result.Err, want) {
		f.Fatalf("got %v, want %v", result.Err, want)
	}
	return result.Dataset
}

func (f fixture) ids(ref string, from uint64) (ids []uint64) {
	f.Helper()
	h, err := Find(f.db, ref)
	f.check(err)
	f.check(h.Members(f.db, from, func(m Member) (bool, error) { ids = append(ids, m.File); return true, nil }))
	return ids
}

func files(from, to int) (list []*api.File) {
	for i := from; i < to; i++ {
		list = append(list, &api.File{Path: fmt.Sprintf("run/%04d.root", i), Size: 10})
	}
	return list
}

func TestAListInPartsIsWholeOrAbsent(t *testing.T) {
	f := newFixture(t)
	part := func(from, to int, seal *Seal) *Append {
		return &Append{Owner: "ada", Key: "k", Name: "d", Offset: uint64(from), Files: files(from, to), Seal: seal}
	}
	f.append(part(0, 3, nil), nil)
	f.append(part(3, 5, nil), nil)
	f.append(part(0, 3, nil), nil) // a repeat
	f.append(part(6, 7, nil), record.ErrConflict)
	f.append(&Append{Owner: "ada", Key: "k", Name: "d", Offset: 3, Files: files(4, 6)}, record.ErrConflict) // the folder has lost a file
	f.append(&Append{Owner: "ada", Key: "k", Name: "d", Offset: 5, Files: files(4, 6)}, record.ErrInvalid)
	if _, err := Find(f.db, "d"); !errors.Is(err, record.ErrNotFound) {
		t.Fatalf("before the seal: %v", err)
	}
	for range 2 {
		if d := f.append(part(5, 7, &Seal{}), nil); d.GetVersion() != 1 || d.GetFiles() != 7 || d.GetBytes() != 70 {
			t.Fatalf("sealed as %v", d)
		}
	}
	f.append(part(7, 8, &Seal{}), record.ErrConflict)
	f.append(part(0, 3, &Seal{}), record.ErrConflict)
	for from := range uint64(9) {
		if got, want := f.ids("d", from), []uint64{1, 2, 3, 4, 5, 6, 7}[min(from, 7):]; !slices.Equal(got, want) {
			t.Errorf("from %d: got %v, want %v", from, got, want)
		}
	}
	h, err := Find(f.db, "d@1")
	f.check(err)
	for i, file := range files(0, 8) {
		if found, err := h.Search(f.db, file.GetPath()); i < 7 && found.GetId() != uint64(i+1) || i == 7 && !errors.Is(err, record.ErrNotFound) {
			t.Errorf("%s: found %v, %v", file.GetPath(), found, err)
		}
	}
}

func TestVersionsShareUnchangedFilesAndNeverChange(t *testing.T) {
	f := newFixture(t)
	add := func(owner, key string, list []*api.File, seal *Seal, want error) {
		f.append(&Append{Owner: owner, Key: key, Name: "d", Files: list, Seal: seal}, want)
	}
	add("ada", "empty", nil, &Seal{}, record.ErrInvalid)
	first := files(0, 3)
	first[0].Origins, first[2].Adler32 = []string{"a"}, new(uint32(1))
	add("ada", "1", first, &Seal{}, nil)
	second := files(0, 3)
	second[0].Origins, second[1].Size, second[2].Adler32 = []string{"b"}, 11, new(uint32(2))
	add("bob", "2", second, &Seal{}, record.ErrDenied)
	add("ada", "2", second, &Seal{}, nil)
	if old, now := f.ids("d@1", 0), f.ids("d", 0); !slices.Equal(old, []uint64{1, 2, 3}) || !slices.Equal(now, []uint64{1, 4, 5}) {
		t.Fatalf("the versions hold %v and %v", old, now)
	}
	if file, err := File(f.db, 1); err != nil || !slices.Equal(file.GetOrigins(), []string{"a", "b"}) {
		t.Fatalf("got %v, %v, want both origins", file, err)
	}
	for _, ref := range []string{"d@3", "d@x", "d@", "e", "d\x00"} {
		if _, err := Find(f.db, ref); !errors.Is(err, record.ErrNotFound) {
			t.Errorf("%q: %v", ref, err)
		}
	}
}

func TestTheFirstHashStands(t *testing.T) {
	f := newFixture(t)
	f.append(&Append{Owner: "ada", Key: "k", Name: "d", Files: files(0, 1), Seal: &Seal{}}, nil)
	set := func(file uint64, hash string) Result {
		return f.apply(&Command{Kind: &Command_SetHash{&api.SetHashRequest{File: file, Hash: []byte(hash)}}})
	}
	if a, b := set(1, "first"), set(1, "second"); !bytes.Equal(a.Hash, []byte("first")) || !bytes.Equal(b.Hash, a.Hash) {
		t.Fatalf("got %q and then %q", a.Hash, b.Hash)
	}
	if err := set(2, "x").Err; !errors.Is(err, record.ErrNotFound) {
		t.Fatalf("an unknown file: %v", err)
	}
}

func TestWhichListingsShareAnEntry(t *testing.T) {
	type step struct {
		user         string // empty is the origins
		size         int64
		adler, stamp uint64 // 0 is not given
		read         bool   // an origin then reads the entry, and finds stamp 1
		entry        uint64
		forAda       uint64 // what the bare path means to her afterwards
	}
	for name, steps := range map[string][]step{
		"a wrong adler32 harms nobody else": {
			{"", 10, 0, 1, false, 1, 1}, {"bob", 10, 666, 0, false, 2, 1}, {"", 10, 0, 1, false, 1, 1}, {"ada", 10, 0, 0, false, 1, 1},
		},
		"nor does one that comes first":    {{"bob", 10, 666, 0, false, 1, 1}, {"", 10, 0, 1, false, 2, 2}},
		"nor does a wrong size":            {{"", 10, 0, 1, true, 1, 1}, {"bob", 11, 0, 0, false, 2, 1}, {"", 10, 0, 1, false, 1, 1}},
		"a proved adler32 is shared":       {{"bob", 10, 7, 0, true, 1, 1}, {"", 10, 0, 1, false, 1, 1}, {"ada", 10, 7, 0, false, 1, 1}},
		"a replaced file is new":           {{"", 10, 0, 1, true, 1, 1}, {"", 10, 0, 2, false, 2, 2}, {"ada", 10, 0, 0, false, 2, 2}},
		"so is one read before any stamp":  {{"ada", 10, 0, 0, true, 1, 1}, {"", 10, 0, 2, false, 2, 2}},
		"so is one that regains its size":  {{"", 10, 0, 0, true, 1, 1}, {"", 20, 0, 0, false, 2, 2}, {"", 10, 0, 0, false, 3, 3}},
		"her own word counts for her":      {{"", 10, 0, 1, true, 1, 1}, {"ada", 20, 0, 0, false, 2, 2}},
		"another's counts once it is read": {{"", 10, 0, 1, true, 1, 1}, {"bob", 20, 0, 0, true, 2, 2}},
	} {
		f := newFixture(t)
		for i, s := range steps {
			file := &api.File{Path: "p", Size: s.size}
			if s.adler != 0 {
				file.Adler32 = new(uint32(s.adler))
			}
			if s.stamp != 0 {
				file.Stamps = map[string]uint64{"o": s.stamp}
			}
			dataset := fmt.Sprint("d", i)
			f.append(&Append{Owner: s.user, Untrusted: s.user != "", Key: dataset, Name: dataset, Files: []*api.File{file}, Seal: &Seal{}}, nil)
			entry := f.ids(dataset, 0)[0]
			if s.read {
				f.apply(&Command{Kind: &Command_SetHash{&api.SetHashRequest{File: entry, Hash: []byte("h"), Stamps: map[string]uint64{"o": 1}}}})
			}
			meant, err := Lookup(f.db, "p", "ada")
			f.check(err)
			if entry != s.entry || meant.GetId() != s.forAda {
				t.Errorf("%s, step %d: got entry %d, and the path means %d; want %d and %d", name, i, entry, meant.GetId(), s.entry, s.forAda)
			}
		}
	}
}

func TestAStrictListingSharesWhatWasReadOnlyOnProof(t *testing.T) {
	for name, c := range map[string]struct {
		read   bool
		adler  *uint32
		stamps map[string]uint64
		shared bool
	}{
		"never read":             {false, new(uint32(7)), nil, true},
		"size alone":             {true, nil, nil, false},
		"another origin's stamp": {true, nil, map[string]uint64{"other": 1}, false},
		"the same stamp":         {true, nil, map[string]uint64{"other": 5, "o": 1}, true},
		"a new stamp":            {true, nil, map[string]uint64{"o": 2}, false},
		"the same adler32":       {true, new(uint32(7)), nil, true},
	} {
		f := newFixture(t)
		f.append(&Append{Key: "1", Name: "d", Files: []*api.File{{Path: "p", Size: 10, Adler32: new(uint32(7))}}, Seal: &Seal{}}, nil)
		if c.read {
			f.apply(&Command{Kind: &Command_SetHash{&api.SetHashRequest{File: 1, Hash: []byte("h"), Stamps: map[string]uint64{"o": 1}}}})
		}
		again := &api.File{Path: "p", Size: 10, Adler32: c.adler, Stamps: c.stamps}
		f.check(f.apply(&Command{Kind: &Command_StrictAppend{&Append{Key: "2", Name: "d", Files: []*api.File{again}, Seal: &Seal{}}}}).Err)
		if shared := f.ids("d", 0)[0] == 1; shared != c.shared {
			t.Errorf("%s: shared %v, want %v", name, shared, c.shared)
		}
	}
}
