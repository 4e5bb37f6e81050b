package store

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/durable"
)

// A disk that has damaged one copy is the likeliest to fail next. Its store's objects would then rest on copies that the scrub may not
// have read for weeks. So the other stores read those at once, while a bad one can still be replaced.

// erred is that of storeclient.Holding.
func (s *server) erred() string {
	if losses, rebuilds := s.disk.Losses(), s.disk.Rebuilds(); losses > rebuilds {
		return fmt.Sprintf("%s.%d", s.boot, losses-rebuilds)
	}
	return ""
}

// A vigil is the reading for one such store.
type vigil struct {
	Erred string   `json:"erred"` // as it said when the reading began
	After packs.ID `json:"after"`
	Over  bool     `json:"over"`

	began, rest time.Time
}

// readForAiling keeps a vigil for each store that reports damage. One that keeps doing so takes a tenth of the time at most.
func (s *server) readForAiling(ctx context.Context) error {
	notes, vigils := filepath.Join(s.Dir, "ailing-v1.json"), map[string]vigil{}
	if text, err := os.ReadFile(notes); err == nil {
		_ = json.Unmarshal(text, &vigils) // it only saves reading again
	}
	return s.every(ctx, func() (more bool) {
		v := s.view.Load()
		if v == nil {
			return false
		}
		var ailing []string
		defer func() { s.ailing.Store(&ailing) }()
		for _, peer := range v.up {
			name := peer.GetName()
			w := vigils[name]
			if erred := v.erred[name]; erred != "" && erred != w.Erred && (w.Erred == "" || w.Over && time.Now().After(w.rest)) {
				w = vigil{Erred: erred}
			}
			if w.Erred == "" || w.Over {
				continue
			}
			s.ailing.Store(new(append([]string{name}, ailing...)))
			err := s.readShared(ctx, peer, &w)
			if vigils[name] = w; !w.Over {
				ailing = append(ailing, name)
			}
			if err == nil {
				text, _ := json.Marshal(vigils)
				_, more = durable.WriteFile(notes, text, 0o600), true
			}
		}
		return more
	})
}

// readShared takes a vigil one batch further.
func (s *server) readShared(ctx context.Context, peer *api.Node, w *vigil) error {
	if w.began.IsZero() {
		w.began = time.Now()
	}
	objects, err := s.disk.List(w.After, surveyBatch)
	if err != nil {
		return err
	} else if len(objects) == 0 {
		w.Over, w.rest = true, time.Now().Add(10*time.Since(w.began))
		return nil
	}
	answer, answered := s.ask(ctx, []*api.Node{peer}, idsOf(objects))[peer.GetName()]
	if !answered {
		return errPeerChanged
	}
	for i, o := range objects {
		if answer.Has[i] {
			if err := s.verify(ctx, o.ID); err != nil {
				return err
			}
		}
		w.After = o.ID
	}
	return nil
}

// vigilProblems fails the check of a large store meanwhile. A small one reads all its copies for each.
func (s *server) vigilProblems(usage packs.Usage) (problems []string) {
	if ailing := s.ailing.Load(); ailing != nil && !s.isSmall(usage) {
		for _, name := range *ailing {
			problems = append(problems, fmt.Sprintf("has yet to read its copies of what store %s holds, which has found damage on its disk", name))
		}
	}
	return problems
}
