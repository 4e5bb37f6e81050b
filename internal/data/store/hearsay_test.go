package store

import (
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/waittest"
)

func TestAStoreAsksAnotherForACallerThatCannotReachIt(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s1", "s2")
	stored := g.putMany(1, 1)[0]
	through, cut := g.stores[0], g.holders(stored)[1]
	ids := []storeclient.ID{{Key: stored.Object, Hash: parcel.HashFrom(stored.ManifestHash)}, {Key: "task/2/0/1/"}}
	var others map[string][]bool
	var folders map[string]*api.ServerFolder
	waittest.Until(t, "word of the other store", func() bool {
		answer := g.client.AskThrough(t.Context(), through.Token(auth.Store), []*api.Node{g.Directory().Node(through.Name)}, []string{cut.Name, "nobody"}, ids)[through.Name]
		others, folders = answer.Others, answer.Folders
		return len(others) > 0
	})
	if string(folders[through.Name].GetPath()) != through.Dir || string(folders[cut.Name].GetPath()) != cut.Dir {
		t.Errorf("their folders are given as %v", folders)
	}
	if len(others) != 1 || !slices.Equal(others[cut.Name], []bool{true, false}) {
		t.Errorf("%s has only the first object, and %s says %v", cut.Name, through.Name, others)
	}
}
