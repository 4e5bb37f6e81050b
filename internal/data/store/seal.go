package store

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/durable"
)

// A store that starts may have an old disk, and cannot tell. A survey finds out what is missing, but asks about every object. Seals spare it.
//
// A store that is stopped in good order seals its disks with its generation. If its next process finds all those seals, it has just what
// that generation ended with, and says that it follows it. An old disk says the same of an old generation. So a peer believes it only
// if that is the last generation that it has seen. Generations that follow each other make a line, and only a new line starts a survey.
//
// The invariant: a store relies on another's copy only from a generation that it has seen. One that comes and goes between two
// greetings is not seen, so what is sent to it or by it goes to the backlog, to be counted under a generation that is.
//
// The store's own survey outlasts the stop too, with its backlog, if nothing else was left to do. A crash leaves no seal, and costs a survey.

// A run is one generation of a peer.
type run struct {
	Generation string `json:"generation"`
	Line       string `json:"line"` // the first generation of those that led to it
}

// then takes the answer to a greeting, if there was one.
func (r run) then(answer storeclient.Holding) run {
	switch {
	case answer.Generation == "" || answer.Generation == r.Generation:
		return r
	case answer.Follows != "" && answer.Follows == r.Generation:
		return run{answer.Generation, r.Line}
	}
	return run{answer.Generation, answer.Generation}
}

// follows is that of storeclient.Holding.
func (s *server) follows(generation string) string {
	if generation != s.first {
		return ""
	}
	return s.sealed
}

// relyOn is for an object here of which another store's process has a copy.
func (s *server) relyOn(id packs.ID, name, boot string) {
	if v := s.view.Load(); boot != "" && (v == nil || !strings.HasPrefix(v.runs[name].Generation, boot+".")) {
		s.backlog.add(entry{id: id, lack: unknown, due: time.Now().Add(2 * s.tick())})
	}
}

func (s *server) relyOnReceipt(id packs.ID, receipt string) {
	claims, _ := auth.Peek(receipt) // sendTo has read it
	boot, _, _ := strings.Cut(claims.GetHoldings(), ".")
	s.relyOn(id, claims.GetName(), boot)
}

// A bequest is what a process knew of its objects' copies when it stopped.
type bequest struct {
	Generation string              `json:"generation"`
	Stopped    time.Time           `json:"stopped"`
	Place      [2]string           `json:"place"`
	Peers      map[string]peerView `json:"peers"`
	Runs       map[string]run      `json:"runs"`
	Draining   bool                `json:"draining"`
	Copies     int                 `json:"copies"`
	Backlog    []owned             `json:"backlog"`
	Guests     []packs.ID          `json:"guests"`
}

type owned struct {
	ID    packs.ID `json:"id"`
	Owner string   `json:"owner,omitempty"`
}

func (s *server) bequestPath() string { return s.Folder.Via(filepath.Join(s.Dir, "survey-v1.json")) }

// seal is for when all loops and requests have ended.
func (s *server) seal() {
	if s.sick() != nil || len(s.disk.Problems()) > 0 {
		return
	}
	err := s.disk.Seal(s.generation())
	if v := s.settledView(); err == nil && v != nil {
		b := bequest{s.generation(), time.Now(), [2]string{s.Region, s.Site}, v.peers, v.runs, v.draining, v.policy.Copies, nil, s.guests.all()}
		for id, e := range s.backlog.entries {
			b.Backlog = append(b.Backlog, owned{id, e.owner})
		}
		text, _ := json.Marshal(b) // cannot fail
		err = durable.WriteFile(s.bequestPath(), text, 0o600)
	}
	if err != nil {
		s.Log.Warn("the next start will count all copies again", "error", s.Folder.Plain(err))
	}
}

// settledView returns the present view if the last survey stands for it. A peer that may only be restarting is as it was then.
func (s *server) settledView() *view {
	surveyed, untold := s.surveyed.Load(), false
	s.surplusOn.Range(func(_, _ any) bool { untold = true; return false })
	if surveyed == nil || s.surveying.Load() || s.unfinished.Load() || s.surplusSeen.Load() || untold || s.backlog.missed > 0 || s.guests.missed {
		return nil
	}
	v := *cmp.Or(s.view.Load(), surveyed)
	v.peers = maps.Clone(v.peers)
	for name := range v.restarting {
		v.peers[name] = surveyed.peers[name]
	}
	if !v.equal(surveyed) {
		return nil
	}
	return &v
}

// resume is for before any loop or request.
func (s *server) resume() {
	var b bequest
	s.first = s.generation()
	if s.sealed = s.disk.Sealed(); s.sealed == "" {
		return
	}
	if text, err := os.ReadFile(s.bequestPath()); err != nil || json.Unmarshal(text, &b) != nil || b.Generation != s.sealed || b.Place != [2]string{s.Region, s.Site} {
		return
	}
	// Past its grace the others have made further copies, and those of another region find them surplus only through its survey. A wrong clock costs only room.
	if time.Since(b.Stopped).Abs() > graceLeases*s.Directory().Lease()*3/4 {
		return
	}
	s.resumed = &view{peers: b.Peers, runs: b.Runs, draining: b.Draining, policy: placement.Policy{Copies: b.Copies}}
	s.surveyed.Store(s.resumed)
	for _, o := range b.Backlog {
		s.backlog.add(entry{id: o.ID, lack: unknown, owner: o.Owner})
	}
	for _, id := range b.Guests {
		s.guests.note(id, guest{})
	}
}
