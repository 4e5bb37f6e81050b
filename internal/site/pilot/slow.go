package pilot

import (
	"context"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/outlier"
)

// Relays are judged, by address, on how long reports take to be settled. The window outlasts an election.
func (u *uplink) relayRule() outlier.Rule {
	return outlier.Rule{Window: max(u.lease()/6, time.Second), Floor: 250 * time.Millisecond}
}

// timedSync makes a call, and turns to another relay if this one is slow. That is also how a doubt is settled.
func (u *uplink) timedSync(ctx context.Context, address string, req *api.SyncRequest) (*api.SyncResponse, error) {
	if len(req.GetReports()) == 0 {
		return u.relayConns.Sync(ctx, address, u.token(), req)
	}
	_, timing := u.paces.Time(ctx, address, 0, nil)
	timing.Resume()
	resp, err := u.relayConns.Sync(ctx, address, u.token(), req)
	unsettled := errOverdue
	if len(resp.GetSettled()) > 0 {
		unsettled = nil
	}
	if _ = timing.End(unsettled); err != nil || resp.GetLeaderSilent() {
		u.paces.Acquit(address) // that is no slowness
	} else if u.paces.Verdict(address) != outlier.Sound {
		u.abandon(address)
	}
	return resp, err
}

// findsSlow names the servers that the pilot goes around.
func (p *Pilot) findsSlow() []string {
	names := append(p.caches.FindsSlow(), p.stores.FindsSlow()...)
	if slow := p.uplink.paces.Outliers(); len(slow) > 0 {
		for _, relay := range p.uplink.directory().Servers(api.Role_ROLE_RELAY, "") {
			if slices.Contains(slow, relay.GetAddress()) {
				names = append(names, relay.GetName())
			}
		}
	}
	return names
}
