package datasets

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/platform/bugtest"
)

func TestARemovalTakesTheWordOfTheLastSearchWhileTheNextRuns(t *testing.T) {
	nothingNew := func(*strandedSearch) string { return "" }
	if err := new(Stranded).verdict(stillLooking+"a", "a", nothingNew); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("during the first search: %v", err)
	}
	checked := &Stranded{last: &strandedSearch{ended: time.Now().Add(-time.Hour)}}
	if err := checked.verdict(stillLooking+"a", "a", nothingNew); err != nil || connect.CodeOf(checked.verdict("no origin but a", "a", nothingNew)) != connect.CodeFailedPrecondition {
		t.Errorf("after a check has passed: %v", err)
	}
	if err := checked.verdict(stillLooking+"a", "a", func(*strandedSearch) string { return "no origin but a" }); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("after a dataset has been added since: %v", err)
	}
}

// A replacedCopy is an origin whose copy has not got the catalogue's checksum. One of release 0.7 is not told that checksum.
type replacedCopy struct {
	api.ArchiveHandler
	hash string
	old  bool
}

func (c replacedCopy) Hash(_ context.Context, req *api.HashRequest) (*api.HashResponse, error) {
	if req.GetFile().Adler32 != nil && !c.old {
		return &api.HashResponse{}, nil
	}
	return &api.HashResponse{Hash: []byte(c.hash)}, nil
}

// Bug 4846.
func TestAnOldOriginCanBeDrainedOfAFileThatWasReplacedEverywhere(t *testing.T) {
	svc := &Service{}
	serve := func(c replacedCopy) []*api.Node {
		_, handler := api.NewArchiveHandler(c)
		server := httptest.NewTLSServer(handler)
		t.Cleanup(server.Close)
		svc.origins = server.Client()
		return []*api.Node{{Name: server.URL, Address: server.Listener.Addr().String()}}
	}
	for stays, want := range map[string]bool{"new": true, "other": false} {
		search := &strandedSearch{drained: serve(replacedCopy{hash: "new", old: true}), staying: serve(replacedCopy{hash: stays})}
		_, err := svc.outlastsDrain(t.Context(), search, handover{File: &api.File{Path: "f", Adler32: new(uint32)}, leavers: search.drained})
		if got := err == nil; got != want {
			t.Errorf("where the copy that stays is %q, the drain passes: %v", stays, got)
		}
	}
}

// Bug 4822.
func TestADrainingOriginThatIsReadingItsCopyIsHeardOut(t *testing.T) {
	draining := &api.Node{Draining: true}
	if !awaited(draining, &api.HashResponse{Pending: true, Stalled: true}, true, false) {
		t.Error("a first read does without it")
	}
	if awaited(draining, nil, true, true) || awaited(draining, &api.HashResponse{Failed: true}, true, true) {
		t.Error("a first read waits for one that is away")
	}
}

// Bug 4847.
func TestDatasetsAreGoneThroughAgainForAnOriginThatIsResumed(t *testing.T) {
	h, datasets := &hasher{}, []*catalog.Header{{Id: 1, Dataset: &api.Dataset{Files: 1}}}
	a, b, drained := &api.Node{Name: "a"}, &api.Node{Name: "b"}, &api.Node{Name: "b", Draining: true}
	for i, c := range []struct {
		origins []*api.Node
		again   bool
	}{{[]*api.Node{a}, true}, {[]*api.Node{a, b}, true}, {[]*api.Node{a, b}, false}, {[]*api.Node{a, drained}, false}, {[]*api.Node{a, b}, true}} {
		if h.keepOnly(datasets, c.origins); (h.sweeps[1].next == 0) != c.again {
			t.Errorf("in round %d the sweep is at %d", i, h.sweeps[1].next)
		}
		h.sweeps[1].next = 1
	}
}

// Bug 4952.
func TestADrainingOriginIsAskedAgainOnlyWhileItsCopyDiffers(t *testing.T) {
	h, origins := &hasher{}, []*api.Node{{Name: "differs", Draining: true}, {Name: "other", Draining: true}}
	h.audited.Store(auditedCopy{1, "differs"}, false)
	if got := h.unasked(origins, &api.File{Id: 1}, catalog.Past{}); len(got) != 1 || got[0] != origins[0] {
		t.Errorf("it asks %v", got)
	}
}

// Bug 4973.
func TestALookAtTheGridSparesTheSearchThatARemovalWaitsFor(t *testing.T) {
	spared := func(awaitedUntil time.Time, leaving string) bool {
		s := &Stranded{newest: &strandedSearch{leaving: "a (draining)", abandon: func() {}}, awaitedUntil: awaitedUntil}
		s.dropOutdated(&strandedSearch{leaving: leaving})
		return s.newest != nil
	}
	later := time.Now().Add(time.Hour)
	if !spared(later, "") {
		t.Error("a look ends it")
	}
	if spared(time.Time{}, "") {
		t.Error("it goes on though nobody waits")
	}
	bugtest.Shows(t, !spared(later, "b (down)"), "4973: a look ends a removal's search while another origin is down or draining", "it was spared")
}
