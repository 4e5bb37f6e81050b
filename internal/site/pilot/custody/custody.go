// Package custody is a pilot's side of working with no leader: whether it is alone, and which relays have which of its reports.
// It has no clock or socket.
package custody

import (
	"maps"
	"slices"

	"example.org/tess/api"
)

// Custody is ready to use as its zero value.
type Custody struct {
	silences int                         // newest requests in a row that brought no word of a leader
	alone    bool                        // as many as there are relays
	keepers  map[string]uint64           // by address, the relays whose last word was that they keep reports
	kept     map[api.AttemptKey][]uint64 // by which of them, past or present
}

// Alone reports whether no relay hears a leader.
func (c *Custody) Alone() bool { return c.alone }

// Possible reports whether some relay would keep a report.
func (c *Custody) Possible() bool { return len(c.keepers) > 0 }

// Answered takes the response of the relay at an address, which is nil if the call failed.
func (c *Custody) Answered(address string, resp *api.SyncResponse) {
	if resp.GetKeeper() == 0 {
		delete(c.keepers, address)
		return
	}
	if c.keepers == nil {
		c.keepers, c.kept = map[string]uint64{}, map[api.AttemptKey][]uint64{}
	}
	if !resp.GetLeaderSilent() { // the pilot stays with this relay, and so can give the others nothing
		clear(c.keepers)
	}
	c.keepers[address] = resp.GetKeeper()
	for _, id := range resp.GetKept() {
		if by := c.kept[id.Key()]; !slices.Contains(by, resp.GetKeeper()) {
			c.kept[id.Key()] = append(by, resp.GetKeeper())
		}
	}
}

// Count takes the response to the newest request, given the addresses of the region's relays.
func (c *Custody) Count(resp *api.SyncResponse, relays []string) {
	if c.silences++; resp != nil && !resp.GetLeaderSilent() {
		c.silences = 0
	}
	c.alone = c.silences >= max(len(relays), 1)
	maps.DeleteFunc(c.keepers, func(address string, _ uint64) bool { return !slices.Contains(relays, address) })
}

// Kept reports whether every relay that answers has an attempt's report.
func (c *Custody) Kept(id *api.AttemptID) bool {
	for _, keeper := range c.keepers {
		if !slices.Contains(c.kept[id.Key()], keeper) {
			return false
		}
	}
	return c.Possible()
}

// Forget is for an attempt that a leader has settled.
func (c *Custody) Forget(id *api.AttemptID) { delete(c.kept, id.Key()) }

// Amend turns a request for the leader into one for the relay, as far as is needed. To a leader, a parked output is an upload under way.
func (c *Custody) Amend(req *api.SyncRequest, free func() *api.Resources) {
	local := &api.Local{Alone: c.alone && c.Possible()}
	req.Reports = slices.DeleteFunc(req.Reports, func(r *api.Report) bool {
		if !local.Alone && r.GetParked() == nil {
			return false
		}
		if !c.Kept(r.GetId()) && c.Possible() {
			local.Entrusted = append(local.Entrusted, r)
		}
		if !local.Alone {
			req.Held = append(req.Held, r.AsUpload())
		}
		return true
	})
	if local.Alone {
		local.Free = free()
	}
	if local.Alone || len(local.Entrusted) > 0 {
		req.Local, local.Keepers = local, slices.Sorted(maps.Values(c.keepers))
	}
}
