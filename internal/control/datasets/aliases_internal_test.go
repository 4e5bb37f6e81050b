package datasets

import (
	"context"
	"fmt"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

// onePage is an origin that gives one answer to every listing.
type onePage struct {
	api.ArchiveHandler
	page *api.ListResponse
}

func (o onePage) List(_ context.Context, _ *api.ListRequest, stream *connect.ServerStream[api.ListResponse]) error {
	return stream.Send(o.page)
}

// listedOnCluster returns what the leader makes of an origin's page, whose paths have these inodes on its data servers.
func listedOnCluster(t *testing.T, inodes map[string][]uint64) []listedFile {
	page := &api.ListResponse{}
	for path, copies := range inodes {
		for _, other := range copies[1:] {
			page.OtherCopies = append(page.OtherCopies, &api.OtherCopy{File: uint32(len(page.GetFiles())), Inode: other})
		}
		page.Files, page.Inodes, page.Linked = append(page.Files, &api.File{Path: path, Stamps: map[string]uint64{"a": 1}}), append(page.Inodes, copies[0]), append(page.Linked, false)
	}
	_, handler := api.NewArchiveHandler(onePage{page: page})
	server := httptest.NewTLSServer(handler)
	defer server.Close()
	ls := &lister{Service: &Service{origins: server.Client()}, silence: time.Minute}
	l, err := ls.listOrigin(t.Context(), &api.Node{Name: "a", Address: server.Listener.Addr().String()}, nil, nil, ls.grow)
	if err != nil {
		t.Fatal(err)
	}
	return l.files
}

// hashes answers a comparison of copies, by path.
func hashes(of map[string]string) hashFetcher {
	return func(_ context.Context, files []*api.File) {
		for _, f := range files {
			f.Hash = []byte(of[f.GetPath()])
		}
	}
}

func TestNamesAreOneFileOnlyThroughCopiesThatAreEqual(t *testing.T) {
	type cluster = map[string][]uint64
	const differ, refused = api.CopiesDiffer, "[]"
	for _, c := range []struct {
		inodes cluster
		hashes map[string]string
		want   string
	}{
		{cluster{"latest": {1, 2}, "f1": {1}, "f2": {2}}, map[string]string{"latest": differ}, "[f1 f2]"},
		{cluster{"latest": {1, 2}, "f1": {1}, "f2": {2}}, nil, refused},
		{cluster{"latest": {1, 2}, "now": {1, 2}, "f1": {1}, "f2": {2}}, map[string]string{"latest": differ, "now": differ}, "[f1 f2]"},
		{cluster{"latest": {1, 2, 3}, "f1": {1}, "f2": {2}}, map[string]string{"latest": differ}, refused},
		{cluster{"latest": {1, 4}, "f1": {1, 2}, "f2": {3, 4}}, map[string]string{"latest": differ}, "[f1 f2]"},
		{cluster{"latest": {1, 4}, "f1": {1, 2}}, map[string]string{"latest": differ}, refused},
		{cluster{"latest": {1, 4}, "f1": {1, 2}}, map[string]string{"latest": "equal"}, "[f1]"},
		{cluster{"latest": {2}, "now": {1, 2}, "f1": {1, 2}}, nil, "[f1]"},
	} {
		files, _, err := splitAliases(t.Context(), listedOnCluster(t, c.inodes), hashes(c.hashes))
		var paths []string
		for _, f := range files {
			paths = append(paths, f.GetPath())
		}
		if got := fmt.Sprint(paths); got != c.want || (err != nil) != (got == refused) {
			t.Errorf("%v with the hashes %q: got %s and %v", c.inodes, c.hashes, got, err)
		}
	}
}

func TestASymlinkThatLagsNeedsNoComparison(t *testing.T) {
	listed := listedOnCluster(t, map[string][]uint64{"latest": {1, 4}, "f1": {1, 2}, "f2": {3, 4}})
	for i, f := range listed {
		listed[i].linked = f.GetPath() == "latest"
	}
	if files, aliases, err := splitAliases(t.Context(), listed, hashes(nil)); len(files) != 2 || len(aliases) != 1 || err != nil {
		t.Errorf("got %v, the aliases %v and %v", files, aliases, err)
	}
}

func TestALinkOnAnyDataServerCountsOnce(t *testing.T) {
	listed := listedOnCluster(t, map[string][]uint64{"run": {1, 2}, "link1": {1}, "link2": {2}, "own": {3, 4}, "untold": {0, 0}, "untold2": {0}})
	files, aliases, err := splitAliases(t.Context(), listed, hashes(map[string]string{"run": "equal"}))
	got := map[string][]string{}
	for _, f := range files {
		got[f.GetPath()] = f.GetOtherNames()
	}
	if fmt.Sprint(got) != "map[own:[] run:[link1 link2] untold:[] untold2:[]]" || len(aliases) != 2 || err != nil {
		t.Errorf("got %v, the aliases %v and %v", got, aliases, err)
	}
}

func TestNamesAreJoinedAcrossDataServers(t *testing.T) {
	listed := listedOnCluster(t, map[string][]uint64{"a": {1, 2}, "b": {3, 4}, "c": {2, 3}})
	names := namesOf(listed)
	join(names)
	for _, n := range names {
		if n.kept().path() != "a" {
			t.Errorf("%s counts as %s", n.path(), n.kept().path())
		}
	}
}
