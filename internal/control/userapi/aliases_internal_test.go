package userapi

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
func listedOnCluster(t *testing.T, inodes map[string][]uint64) (*Service, []listedFile) {
	page := &api.ListResponse{}
	for path, copies := range inodes {
		for _, other := range copies[1:] {
			page.OtherCopies = append(page.OtherCopies, &api.OtherCopy{File: uint32(len(page.GetFiles())), Inode: other})
		}
		page.Files, page.Inodes, page.Linked = append(page.Files, &api.File{Path: path}), append(page.Inodes, copies[0]), append(page.Linked, false)
	}
	_, handler := api.NewArchiveHandler(onePage{page: page})
	server := httptest.NewTLSServer(handler)
	defer server.Close()
	ls := &lister{Service: &Service{origins: server.Client()}, silence: time.Minute}
	l, err := ls.listOrigin(t.Context(), &api.Node{Name: "a", Address: server.Listener.Addr().String()}, nil, nil, ls.grow)
	if err != nil {
		t.Fatal(err)
	}
	return ls.Service, l.files
}

func TestALinkOnAnyDataServerCountsOnce(t *testing.T) {
	svc, listed := listedOnCluster(t, map[string][]uint64{"run": {1, 2}, "link1": {1}, "link2": {2}, "own": {3, 4}, "untold": {0, 0}, "untold2": {0}})
	files, aliases, err := svc.splitAliases(t.Context(), listed)
	got := map[string][]string{}
	for _, f := range files {
		got[f.GetPath()] = f.GetOtherNames()
	}
	if fmt.Sprint(got) != "map[own:[] run:[link1 link2] untold:[] untold2:[]]" || len(aliases) != 2 || err != nil {
		t.Errorf("got %v, the aliases %v and %v", got, aliases, err)
	}
}

func TestNamesAreJoinedAcrossDataServers(t *testing.T) {
	_, listed := listedOnCluster(t, map[string][]uint64{"a": {1, 2}, "b": {3, 4}, "c": {2, 3}})
	names := namesOf(listed)
	join(names)
	for _, n := range names {
		if n.kept().path() != "a" {
			t.Errorf("%s counts as %s", n.path(), n.kept().path())
		}
	}
}
