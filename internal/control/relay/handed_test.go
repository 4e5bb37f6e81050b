package relay

import (
	"math"
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/platform/node/nodetest"
)

func bindingOf(files ...uint64) []*api.Binding {
	b := &api.Binding{}
	for _, id := range files {
		b.Inputs = append(b.Inputs, &api.Input{File: &api.File{Id: id}})
	}
	return []*api.Binding{b}
}

func TestARelayNamesTheFilesOfItsBindingsAndHowFarBackItCan(t *testing.T) {
	h := &handouts{start: time.Now()}
	anHourPasses := func() { h.start = h.start.Add(-time.Hour) }
	want := func(withinHours float64, files []uint64, recordedHours int) {
		t.Helper()
		resp, _ := h.Handed(t.Context(), &api.HandedRequest{WithinS: withinHours * 3600})
		if got := slices.Compact(resp.GetFiles()); !slices.Equal(got, files) || int(resp.GetRecordedS()/3600) != recordedHours {
			t.Errorf("within %g h: the files %v, from a record of %g s", withinHours, got, resp.GetRecordedS())
		}
	}
	anHourPasses()
	h.record(bindingOf(1, 2))
	anHourPasses()
	h.record(bindingOf(3))
	want(0.5, []uint64{3}, 2)
	want(1.5, []uint64{3, 2, 1}, 2)
	h.record(bindingOf(slices.Repeat([]uint64{4}, maxHandouts-1)...))
	want(1.5, []uint64{4, 3}, 1)
}

func TestABindingIsRecordedBeforeItsPilotHasIt(t *testing.T) {
	r := &relay{node: nodetest.New(t, &api.Settings{LeaseS: 3600}).Matchmaker, polls: map[uint64]*poll{}, unheard: map[uint64]time.Time{}, handed: &handouts{start: time.Now()}, ledger: stock.Open(nil)}
	var named *api.HandedResponse
	req := &api.SyncRequest{Incarnation: 7, HoldS: 3600, DirectoryEpoch: math.MaxInt64, Machine: &api.Machine{Total: &api.Resources{Cores: 1}}}
	r.hold(&api.Claims{}, req, func(*api.SyncResponse, error) {
		named, _ = r.handed.Handed(t.Context(), &api.HandedRequest{WithinS: 3600})
	})
	r.deliver(&api.PullResponse{Answers: []*api.Answer{{Incarnation: 7, Response: &api.SyncResponse{Bindings: bindingOf(5)}}}})
	if !slices.Equal(named.GetFiles(), []uint64{5}) {
		t.Errorf("the relay named the files %v", named.GetFiles())
	}
}
