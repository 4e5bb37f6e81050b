package pilot_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/store"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/site/pilot"
)

// run has the pilot run b, and returns its report.
func (s *script) run(b *api.Binding) *api.Report {
	c := s.next()
	for ; len(c.GetHeld())+len(c.GetReports()) == 0; c = s.after(c) {
		c.bind(b)
	}
	c.answer <- &api.SyncResponse{}
	c = s.report()
	c.answer <- &api.SyncResponse{}
	return c.GetReports()[0]
}

func TestAPartGoesToItsRegionUnlessItIsMeantForTheStores(t *testing.T) {
	for region, toStores := range map[string]bool{"r0": false, "": true} {
		t.Run(region, func(t *testing.T) {
			s := newGrid(t, 60)
			n := s.grid.Join(&api.Node{Name: "cache", Role: api.Role_ROLE_CACHE, Region: "r0", CapacityBytes: 1 << 30}, "")
			_, err := checkpoint.NewServer(n, n.Dir+"/checkpoints", 1<<20, checkpoint.Space(func() (int64, int64) { return 0, 1 << 30 }))
			must(t, err)
			s.grid.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
			s.grid.Settle(n)
			s.startPilot(pilot.Config{AnyUser: true})
			s.startStores(s.next())
			b := s.binding(0, "ada", "echo {slice}")
			b.Program.Slices, b.Piece = 2, &api.Piece{EndStep: 1, Steps: 2, ToStores: toStores}
			b.CheckpointCapability = s.grid.Keyring().Sign(auth.Data, &api.Claims{Role: api.Role_ROLE_CAPABILITY, Attempt: b.GetId()})
			r := s.run(b)
			if r.GetOutcome() != api.Outcome_OUTCOME_PIECE_DONE || r.GetPart().GetRegion() != region || (r.GetStored() != nil) != toStores {
				t.Errorf("it reports %v", r)
			}
		})
	}
}

func TestAnOutputPassesOverTheRegionsStoresWhileTheLeaderSaysSo(t *testing.T) {
	s := newGrid(t, 60)
	var near []*node.Node
	for _, name := range []string{"near-0", "near-1"} {
		n := s.grid.Join(&api.Node{Name: name, Role: api.Role_ROLE_STORE, Site: name, Region: "r0"}, "")
		s.grid.Run(n, func(ctx context.Context) error { return store.Run(ctx, n, store.Config{}) })
		near = append(near, n)
	}
	s.startPilot(pilot.Config{AnyUser: true})
	s.startStores(s.next())
	s.grid.Settle(near...)
	for job, word := range []*api.SyncResponse{{ToCentre: new(true)}, {LeaderSilent: true}} {
		c := s.next()
		for ; c.GetToCentre() != word.GetToCentre() || len(c.GetReports()) > 0; c = s.after(c) {
			answer := &api.SyncResponse{Seq: c.GetSeq(), Settled: []*api.AttemptID{s.binding(0, "ada", "").GetId()}}
			proto.Merge(answer, word)
			c.answer <- answer
		}
		c.answer <- &api.SyncResponse{}
		if stored := s.run(s.binding(uint32(job), "ada", "echo")).GetStored(); stored == nil || slices.ContainsFunc(stored.GetReceipts(), isNear) == word.GetToCentre() {
			t.Fatalf("after %v it stored %v", word, stored)
		}
	}
}

func isNear(receipt string) bool {
	claims, _ := auth.Peek(receipt)
	return strings.HasPrefix(claims.GetName(), "near")
}
