package matchmaker

import (
	"maps"
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/data/storeclient"
)

func TestNoCopyFromUnderAMountLetsAnOutputCommit(t *testing.T) {
	type folders = map[string]*api.ServerFolder
	disk, under := &api.ServerFolder{Path: []byte("/data/s"), Mount: []byte("/data")}, &api.ServerFolder{Path: []byte("/data/s"), Mount: []byte("/")}
	grid := &registry.State{Folders: folders{"a": disk, "b": disk, "c": disk, "d": disk, "old": disk}}
	answers := lasting(grid, map[string]storeclient.Holding{
		"a":   {Others: map[string][]bool{"c": {true}, "d": {true}}, Folders: folders{"a": disk, "c": under, "d": disk}},
		"b":   {Folders: folders{"b": under}},
		"old": {}, // of release 0.8
	})
	direct, through := slices.Sorted(maps.Keys(answers)), slices.Sorted(maps.Keys(answers["a"].Others))
	if !slices.Equal(direct, []string{"a", "old"}) || !slices.Equal(through, []string{"d"}) {
		t.Errorf("it believes %v, and through another %v", direct, through)
	}
}
