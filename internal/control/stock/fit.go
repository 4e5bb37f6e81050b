package stock

import (
	"math"
	"slices"
	"strings"

	"example.org/tess/api"
)

// Amounts are what a job needs or a pilot has: cores, GPUs, memory, disk, the machine's whole disk, and seconds.
type amounts [6]float64

func needsOf(t *api.Ticket) amounts {
	v := t.GetNeeds().Takes()
	return amounts{float64(v.Cores), float64(v.GPUs), float64(v.Memory), float64(v.Disk), float64(t.GetMachineDiskBytes()), t.GetNeeds().GetTimeS()}
}

// An offer is what one pilot can take now.
type offer struct {
	machine
	tags []string
	room amounts
}

// A machine is all of an offer that is no amount. Pilots that agree in it admit the same kinds of job.
type machine struct {
	site, tags  string
	reclaimable bool
	personal    bool // it serves only user
	user        string
}

func offerOf(ask *api.Ask, secondsLeft float64) *offer {
	req := ask.GetRequest()
	m, free, user := req.GetMachine(), req.GetLocal().GetFree().Vector(), OnlyUser(ask.GetPilot(), req)
	if api.IsTooOld(m.GetVersion()) { // the leader dismisses it, once it hears of it
		free.Cores = 0
	}
	if req.TimeLeftS != nil {
		secondsLeft = min(secondsLeft, req.GetTimeLeftS())
	}
	return &offer{
		machine: machine{ask.GetPilot().GetSite(), joined(m.GetTags()), m.GetReclaimable(), user != "" || m.GetOneUser(), user},
		tags:    m.GetTags(),
		room:    amounts{float64(free.Cores), float64(free.GPUs), float64(free.Memory), float64(free.Disk), float64(m.GetTotal().GetDiskBytes()), secondsLeft},
	}
}

func joined(tags []string) string { return strings.Join(tags, "\x00") }

func (o *offer) hasCore() bool { return o.room[0] > 0 }

// take leaves the machine's whole disk and its time as they are.
func (o *offer) take(needs amounts) {
	for i := range 4 {
		o.room[i] -= needs[i]
	}
}

// admits reports whether a job may run on the pilot at all, whatever room it has.
func (o *offer) admits(t *api.Ticket) bool {
	lacks := func(tag string) bool {
		if sites := api.TagSites(tag); sites != nil {
			return !slices.Contains(sites, o.site)
		}
		return !slices.Contains(o.tags, tag)
	}
	servesUser := !o.personal || o.user == t.GetUser()
	lasts := !t.GetSteady() || !o.reclaimable
	return servesUser && lasts && !slices.ContainsFunc(t.GetNeeds().GetTags(), lacks)
}

// A miss is the proof that a search found nothing, in a form that holds for other pilots of the same kind of machine too.
// Each job that was passed over needs at least one of the amounts in under, so no room that is below them all fits any.
// Jobs that leave the counter cannot spoil that. One that joins it, or whose task's rest ends, does.
type miss struct {
	under amounts
	until float64
}

// mostMisses are kept for a kind of machine. Pilots run short in only a few ways.
const mostMisses = 32

func newMiss() miss {
	never := math.Inf(1)
	return miss{amounts{never, never, never, never, never, never}, never}
}

// excludes reports whether room is too little for needs, and then adds that to the proof.
func (m *miss) excludes(needs, room *amounts) bool {
	for i, need := range needs {
		if need > room[i] {
			m.under[i] = min(m.under[i], need)
			return true
		}
	}
	return false
}

func (m *miss) covers(now float64, room *amounts) bool {
	for i, bound := range m.under {
		if room[i] >= bound && !math.IsInf(bound, 1) {
			return false
		}
	}
	return now < m.until
}
