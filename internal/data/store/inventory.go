package store

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
)

func (s *server) has(id packs.ID) (bool, error) {
	_, err := s.disk.Find(id)
	if !errors.Is(err, packs.ErrNotFound) {
		return err == nil, err
	}
	if id.Hash == (parcel.Hash{}) {
		if named, err := s.disk.Named(id.Key); err != nil || len(named) > 0 {
			return err == nil, err
		}
	}
	return s.disk.Deleted(id.Key)
}

func (s *server) holds(r *http.Request, beat *liveness.Heartbeat) ([]byte, error) {
	var ids []packs.ID
	if err := json.NewDecoder(io.LimitReader(r.Body, 4<<20)).Decode(&ids); err != nil {
		return nil, refuse(http.StatusBadRequest, "want a list of objects: %v", err)
	}
	if query := r.URL.Query(); (query.Has("abandon") || query.Has("audited")) && s.Directory().Node(auth.Caller(r.Context()).GetName()).GetRole() != api.Role_ROLE_MATCHMAKER {
		return nil, refuse(http.StatusForbidden, "only a matchmaker says what the log refers to")
	}
	var audited storeclient.Generations
	if json.Unmarshal([]byte(r.URL.Query().Get("audited")), &audited) == nil {
		s.audited.Store(&audited)
	}
	answer := storeclient.Holding{Name: s.Name, Has: make([]bool, len(ids)), Uploading: s.uploading.among(ids),
		Generation: s.generation(), Erred: s.erred(), Folders: map[string]*api.ServerFolder{s.Name: s.FolderNow()}}
	answer.Follows = s.follows(answer.Generation)
	// A store that is about to drop its copies may be the only one to know what they still lack.
	if r.URL.Query().Has("mend") || r.URL.Query().Has("verify") {
		s.hint(ids)
	}
	if r.URL.Query().Has("surplus") {
		s.surplusSeen.Store(true)
	}
	if r.URL.Query().Has("abandon") {
		for _, id := range ids {
			if err := s.disk.Forget(id); err != nil {
				return nil, err
			}
			beat.Moved()
		}
	}
	for i, id := range ids {
		if r.URL.Query().Has("verify") {
			answer.Whole = append(answer.Whole, s.vouchesFor(id, func(data io.Reader) io.Reader { return beat.Watch(until(r.Context())(data)) }))
		}
		if s.leaving.has(id) {
			continue
		}
		var err error
		if answer.Has[i], err = s.has(id); err != nil {
			return nil, err
		}
		beat.Moved()
	}
	if others := r.URL.Query()["ask"]; len(others) > 0 {
		answer.Others = map[string][]bool{}
		for name, other := range s.askFor(beat.Follow(r.Context()), others, ids) {
			answer.Others[name], answer.Folders[name] = other.Has, other.Folders[name]
		}
	}
	if r.URL.Query().Has("brief") {
		s.greetings.heard(auth.Caller(r.Context()).GetName(), r.URL.Query().Get("brief"))
		status := s.status()
		answer.Standing = &storeclient.Standing{Status: &api.NodeStatus{UsedBytes: status.UsedBytes, FreeBytes: status.FreeBytes, Full: status.Full}}
	} else if len(ids) == 0 {
		ticket := r.URL.Query().Get("read")
		var read, all bool
		if ticket != "" {
			read, all = s.hasRead(ticket, r.URL.Query().Has("deep")) // first, so that the rest has what it found
		}
		answer.Standing = s.standing()
		answer.Standing.Read, answer.Standing.OnlyProbed = read, read && !all
	}
	return json.Marshal(answer)
}

// standing reads the survey and the damage before the status, which is then at least as new.
func (s *server) standing() *storeclient.Standing {
	standing := &storeclient.Standing{}
	d := s.damage.Load()
	if v := s.view.Load(); v != nil && v.equal(s.surveyed.Load()) && d != nil && d.losses == s.disk.Losses() && s.backlog.counts()[unknown] == 0 {
		missed := slices.Concat(d.lost, d.single)
		standing.Lost, standing.Missed = len(d.lost), missed[:min(len(missed), storeclient.HoldsBatch)]
		standing.Surveyed, standing.Copies = storeclient.Generations{}, v.policy.Copies
		if v.draining {
			standing.Draining = []string{s.Name}
		}
		for name, peer := range v.peers {
			standing.Surveyed[name] = v.generation(name)
			if peer.Draining {
				standing.Draining = append(standing.Draining, name)
			}
		}
	}
	if audited := s.audited.Load(); audited != nil {
		standing.Audited = *audited
	}
	standing.Revived = s.revivals.Load() > 0 && standing.Audited[s.Name] != s.generation()
	standing.AtOneSite, standing.Status = s.backlog.counts()[secondSite], s.status()
	s.Amend(standing.Status)
	return standing
}

func (s *server) ask(ctx context.Context, peers []*api.Node, ids []packs.ID) map[string]storeclient.Holding {
	return s.client.Holds(ctx, s.Token(auth.Store), peers, ids)
}

// askFor asks the named stores for a caller that cannot reach them. It leaves out those that are away, so that none is waited for.
func (s *server) askFor(ctx context.Context, names []string, ids []packs.ID) map[string]storeclient.Holding {
	v := s.view.Load()
	if v == nil {
		return nil
	}
	peers := slices.DeleteFunc(slices.Clone(v.up), func(n *api.Node) bool { return !slices.Contains(names, n.GetName()) })
	return s.ask(ctx, peers, ids)
}
