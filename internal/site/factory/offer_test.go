package factory

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/api/resource"
	"example.org/tess/internal/syntax/units"
)

// demand wants every pilot on offer if its jobs would fit one.
type demand func(*api.OfferRequest) bool

func (fits demand) Offer(_ context.Context, req *api.OfferRequest) (*api.OfferResponse, error) {
	if fits(req) {
		return &api.OfferResponse{Wanted: req.GetLendable()}, nil
	}
	return &api.OfferResponse{}, nil
}

func TestAFactoryOffersWhatItsPilotsHaveAndTriesOneNowAndThen(t *testing.T) {
	const lendable = 10
	enough := size{resource.Vector{Memory: 16e9, Disk: 100e9}, 11 * 3600}
	for lack, had := range map[string]size{
		"memory": {resource.Vector{Memory: 8e9, Disk: 100e9}, 11 * 3600}, "disk": {resource.Vector{Memory: 16e9, Disk: 1e8}, 11 * 3600},
		"time": {resource.Vector{Memory: 16e9, Disk: 100e9}, 3600}, "a little time": {resource.Vector{Memory: 16e9, Disk: 100e9}, 5*3600 - 0.5},
	} {
		cfg := &Config{Cycle: units.Duration(time.Second), Pilot: PilotConfig{Cores: 4, Memory: 16e9, Time: units.Duration(12 * time.Hour)}}
		f := &Factory{policy: policy{ledger: &ledger{}, cfg: cfg}, demand: demand(func(req *api.OfferRequest) bool {
			total := req.GetMachine().GetTotal()
			return total.GetMemoryBytes() >= 10e9 && least(total.GetDiskBytes(), 1e9) == 1e9 && req.GetTimeS() >= 5*3600
		})}
		run := func(cycles int, had size) (started int) {
			for range cycles {
				answer, err := f.offer(t.Context(), lendable, "")
				if err != nil {
					t.Fatal(err)
				}
				f.seen.learn(answer, f.joins)
				if n := int(answer.GetWanted()); n > 0 {
					started, f.joins = started+n, f.joins+n
					largest := &api.Machine{Tags: []string{"t"}, Total: &api.Resources{MemoryBytes: had.Memory, DiskBytes: had.Disk}}
					f.seen.learn(&api.OfferResponse{Largest: largest, LongestS: had.seconds}, f.joins)
				}
			}
			return started
		}
		if n := run(1000, had); n <= lendable || n > lendable+7 {
			t.Errorf("it started %d pilots that lack %s", n, lack)
		}
		if run(trialCycles<<trialDoublings+1, enough); run(1, enough) != lendable {
			t.Errorf("it does not lend again once its pilots have %s", lack)
		}
		if run(100, had); run(10, had) > 0 {
			t.Errorf("it goes on starting pilots that lack %s again", lack)
		}
	}
}

func TestAFactoryOffersEitherProcessorUntilItKnows(t *testing.T) {
	const amd, arm = api.ArchTag + "amd64", api.ArchTag + "arm64"
	for _, c := range []struct {
		file, seen []string
		amd        bool
	}{{nil, nil, true}, {[]string{arm}, nil, false}, {nil, []string{arm}, false}} {
		f := &Factory{policy: policy{ledger: &ledger{}, cfg: &Config{tags: c.file}}, seen: experience{tags: c.seen}}
		if tags := f.request(true, 1, "").GetMachine().GetTags(); slices.Contains(tags, amd) != c.amd || !slices.Contains(tags, arm) {
			t.Errorf("%+v: it offers %q", c, tags)
		}
	}
}

func TestAFactoryOfOlderPilotsOffersItsOwnBuildsTagsOnlyInTrials(t *testing.T) {
	f := &Factory{policy: policy{ledger: &ledger{}, cfg: &Config{}}, demand: demand(func(req *api.OfferRequest) bool {
		return slices.Contains(req.GetMachine().GetTags(), api.SafeguardsTag)
	})}
	run := func(cycles int, tags ...string) (started int) {
		for range cycles {
			answer, err := f.offer(t.Context(), 10, "")
			if err != nil {
				t.Fatal(err)
			}
			f.seen.learn(answer, f.joins)
			if n := int(answer.GetWanted()); n > 0 {
				started, f.joins = started+n, f.joins+n
				f.seen.learn(&api.OfferResponse{Largest: &api.Machine{Tags: tags}}, f.joins)
			}
		}
		return started
	}
	if n := run(2*trialCycles, api.PacksTag); n != 11 {
		t.Errorf("it started %d older pilots, for a first 10 and one trial", n)
	}
	if run(trialCycles<<trialDoublings, api.BuildTags()...); run(1, api.BuildTags()...) != 10 {
		t.Error("it does not lend again once its pilots are upgraded")
	}
}

// smallPilots is a grid whose one job needs more memory than the pilots that join have.
type smallPilots struct{ connected []string }

func (g *smallPilots) Offer(_ context.Context, req *api.OfferRequest) (*api.OfferResponse, error) {
	answer := &api.OfferResponse{Connected: g.connected}
	if len(g.connected) > 0 {
		answer.Largest = &api.Machine{Tags: []string{"t"}, Total: &api.Resources{MemoryBytes: 8e9}}
	}
	if req.GetMachine().GetTotal().GetMemoryBytes() > 10e9 {
		answer.Wanted = 1
	}
	return answer, nil
}

func TestNoPilotIsStartedOnAnAnswerThatTheLastOneHasOutdated(t *testing.T) {
	w, grid := newWorld(0, Config{MaxPilots: new(10), Pilot: PilotConfig{Memory: 16e9}}), &smallPilots{}
	f := &Factory{policy: w.policy, demand: grid}
	for cycle := range 2 * trialCycles {
		answer, err := f.consult(t.Context(), w.now, nil)
		if err != nil {
			t.Fatal(err)
		}
		if answer.GetWanted() > 0 {
			grid.connected = append(grid.connected, fmt.Sprint(cycle))
		}
	}
	if len(grid.connected) != 2 {
		t.Errorf("it started pilots in the cycles %v, for a first and one trial", grid.connected)
	}
}

func TestAFactoryForgetsWhatOnlyALaterReleaseCouldRun(t *testing.T) {
	f := &Factory{policy: policy{ledger: &ledger{}, cfg: &Config{}}}
	for i, tags := range [][]string{api.BuildTags(), {api.SafeguardsTag}, api.BuildTags()} {
		f.seen.learn(&api.OfferResponse{Largest: &api.Machine{Tags: tags}}, i+1)
		f.seen.learn(&api.OfferResponse{}, i+1)
		if got := f.request(false, 1, "").GetMachine().GetTags(); len(got) != len(tags) {
			t.Errorf("its pilots have %v, and it offers %v", tags, got)
		}
	}
}
