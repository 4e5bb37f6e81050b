package dispatch

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
)

// offerCycles is how many of its factory's cycles an offer stands for.
const offerCycles = 3

// A factory is what one has last offered.
type factory struct {
	until   float64
	problem string
}

// Offer implements api.DemandHandler.
func (s *Service) Offer(ctx context.Context, req *api.OfferRequest) (*api.OfferResponse, error) {
	site := s.cfg.Node.Directory().Site(auth.Caller(ctx).GetSite())
	if site == nil {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("the token's site is not in the grid's layout"))
	}
	if req.GetFactory() == "" || req.GetMachine().GetTotal().GetCores() == 0 || !(req.GetCycleS() > 0) {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("an offer needs a factory's name, a machine with cores, and a cycle"))
	}
	return ask(ctx, s, func(r *reign) *api.OfferResponse {
		at, key := r.site(site.GetName()), site.GetName()+"/"+req.GetFactory()
		at.factories[key] = factory{r.now + offerCycles*req.GetCycleS(), req.GetProblem()}
		const unknown = math.MaxInt64 / 2
		m := machine(req.GetMachine(), site.GetRegion())
		m.Memory, m.Disk = cmp.Or(m.Memory, unknown), cmp.Or(m.Disk, unknown)
		r.sched.SetLoan(key, m, int(req.GetLendable()))

		resp := &api.OfferResponse{}
		if !r.storesFull {
			resp.Wanted = uint32(r.sched.Wanted(key, m, cmp.Or(req.GetTimeS(), unknown)))
		}
		for _, p := range at.pilots {
			if !p.expired && p.hungUp == 0 && !p.request.GetLeaving() && strings.HasPrefix(p.name, req.GetFactory()+"-") {
				resp.Connected = append(resp.Connected, p.name)
			}
		}
		slices.Sort(resp.Connected)
		return resp
	})
}
