package catalog

import (
	"errors"
	"fmt"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

func TestAliasesAreFoundByNameAndNotCounted(t *testing.T) {
	f := newFixture(t)
	aliases := &Command{Kind: &Command_Aliases{&Append{Key: "k", Name: "d", Files: []*api.File{{Path: "latest", Size: 5}}}}}
	f.check(f.apply(aliases).Err)
	f.check(f.apply(aliases).Err)
	d := f.append(&Append{Key: "k", Name: "d", Files: []*api.File{{Path: "v2", Size: 5}}, Seal: &Seal{}}, nil)
	if d.GetFiles() != 1 || d.GetBytes() != 5 || d.GetAliases() != 1 {
		t.Errorf("got %v", d)
	}
	aliases.GetAliases().Files[0].Path = "late"
	f.check(f.apply(aliases).Err)
	h, err := Find(f.db, "d")
	f.check(err)
	if _, err := h.Search(f.db, "late"); !errors.Is(err, record.ErrNotFound) {
		t.Errorf("a sealed dataset gained a name: %v", err)
	}
	found := map[string]string{}
	f.check(h.SearchAll(f.db, map[string]bool{"latest": true, "v2": true, "v3": true}, func(name string, file *api.File) error {
		found[name] += file.GetPath()
		return nil
	}))
	if got := fmt.Sprint(found); got != "map[latest:latest v2:v2]" {
		t.Errorf("found %s", got)
	}
}

func TestAPathMeansWhatAUserListedLast(t *testing.T) {
	f := newFixture(t)
	for i, version := range []uint64{1, 2, 1, 1, 2} {
		name, stamps := fmt.Sprint("d", i), map[string]uint64{"a": version}
		f.check(f.apply(&Command{Kind: &Command_ProvenAppend{&Append{
			Owner: "ada", Untrusted: true, Key: name, Name: name, Files: []*api.File{{Path: "p", Size: 10, Stamps: stamps}}, Seal: &Seal{},
		}}}).Err)
		means := func(user string, want uint64) {
			t.Helper()
			if file, err := Lookup(f.db, "p", user); err != nil || file.GetId() != want {
				t.Errorf("after list %d the path means entry %d to %s, want %d: %v", i, file.GetId(), user, want, err)
			}
		}
		id := f.ids(name, 0)[0]
		means("ada", id)
		if i > 0 {
			means("bob", f.ids(fmt.Sprint("d", i-1), 0)[0]) // her word alone changes nothing for others
		}
		f.apply(&Command{Kind: &Command_SetHash{&api.SetHashRequest{File: id, Hash: []byte{byte(version)}, Stamps: stamps}}})
		means("bob", id)
	}
}

func TestAPinGoesByTheInodeWhereItIsKnown(t *testing.T) {
	entry := &api.File{Stamps: map[string]uint64{"x": 1, "x/mark": 1, "x/inode": 1, "http": 1, "c": 1, "c/mark": 1, "c/inode/s1": 1, "c/inode/s2": 2}}
	for _, c := range []struct {
		origin  string
		now     map[string]uint64
		strayed bool
	}{
		{"x", map[string]uint64{"x": 1, "x/mark": 2, "x/inode": 1}, false}, // XRootD has stored a checksum
		{"x", map[string]uint64{"x": 1, "x/mark": 2, "x/inode": 2}, true},
		{"x", nil, true},
		{"http", map[string]uint64{"http": 1}, false},
		{"http", map[string]uint64{"http": 2}, true},
		{"later", map[string]uint64{"later": 2}, true},
		{"c", map[string]uint64{"c": 2, "c/mark": 2, "c/inode/s2": 2}, false},                  // a data server is down
		{"c", map[string]uint64{"c": 2, "c/mark": 2, "c/inode/s0": 7, "c/inode/s1": 1}, false}, // another has gained a copy
		{"c", map[string]uint64{"c": 1, "c/mark": 2, "c/inode/s1": 1, "c/inode/s2": 7}, true},
		{"c", map[string]uint64{"c": 1, "c/mark": 1, "c/inode/s0": 1}, true},
	} {
		if got := !PinHolds(entry, c.origin, c.now); got != c.strayed {
			t.Errorf("%v: got %v", c, got)
		}
	}
}

func TestOneUsersListPinsNoEntryOfAnother(t *testing.T) {
	f := newFixture(t)
	for name, a := range []*Append{
		{Files: []*api.File{{Path: "p", Size: 10}}},
		{Owner: "ada", Untrusted: true, Files: []*api.File{{Path: "p", Size: 10, Pinned: true, Stamps: map[string]uint64{"a": 1}}}},
	} {
		a.Name, a.Key, a.Seal = fmt.Sprint("d", name), fmt.Sprint("d", name), &Seal{}
		f.check(f.apply(&Command{Kind: &Command_ProvenAppend{a}}).Err)
	}
	for name, pinned := range map[string]bool{"d0": false, "d1": true} {
		if entry, err := File(f.db, f.ids(name, 0)[0]); err != nil || entry.GetPinned() != pinned {
			t.Errorf("%s has %v, %v", name, entry, err)
		}
	}
}
