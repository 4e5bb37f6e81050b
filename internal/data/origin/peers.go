package origin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
)

// Origins hand trees to each other, so that a file is read through once in all. A tree is checked whole as it arrives, and every
// block against it as it leaves. So an origin whose own copy is wrong can send no more with a borrowed tree than with none.

const (
	treePath  = "/v1/trees/"
	treeRoute = "GET " + treePath + "{file}"
	// peerPatience is how long another origin has to answer. One that has not is left out for a lease.
	peerPatience = 3 * time.Second
	// passRate is about what an archive gives one file in a second. A tree is waited for no longer than making it would take.
	passRate = 200e6
)

type peers struct {
	node   *node.Node
	client *http.Client
	silent sync.Map // by name: the time until which one is not asked
}

func newPeers(n *node.Node) *peers {
	return &peers{node: n, client: dial.WithToken(n.Dialer.Bulk(api.Role_ROLE_ORIGIN), func() string { return n.Token(auth.Data) })}
}

func (ps *peers) ranked(file *api.File) []*api.Node {
	return content.Origins(file, ps.node.Directory().Servers(api.Role_ROLE_ORIGIN, ""))
}

// keepers are the two origins that keep a file's tree: the one that caches ask first, and the one that they would ask without it and its site.
func (ps *peers) keepers(file *api.File) []*api.Node {
	ranked := ps.ranked(file)
	apart := slices.IndexFunc(ranked, func(n *api.Node) bool {
		return n.GetSite() != ranked[0].GetSite() && content.Holds(n.GetName(), file) && !n.GetDraining()
	})
	if apart > 0 {
		ranked[1] = ranked[apart]
	}
	return ranked[:min(len(ranked), 2)]
}

func (ps *peers) isSelf(n *api.Node) bool { return n.GetName() == ps.node.Name }

// call gives up on a peer after some patience, and remembers that.
func (ps *peers) call(ctx context.Context, n *api.Node, patience time.Duration, do func(context.Context) error) error {
	if until, ok := ps.silent.Load(n.GetName()); ok && time.Now().Before(until.(time.Time)) {
		return context.DeadlineExceeded
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := do(ctx)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		ps.silent.Store(n.GetName(), time.Now().Add(ps.node.Directory().Lease()))
	}
	return err
}

func (ps *peers) at(n *api.Node) api.TreesClient {
	return api.NewTreesClient(ps.client, "https://"+n.GetAddress())
}

// A sighting is what one other origin has said of a file. Its tree is nil if it did not answer.
type sighting struct {
	origin *api.Node
	tree   *api.TreeState
}

// borrow asks all the other origins at once, and fetches the tree from the first that has it whole. If none has, it returns what each said.
func (ps *peers) borrow(ctx context.Context, file *api.File, withConsent bool) (_ *content.Tree, seen []sighting) {
	others := slices.DeleteFunc(ps.ranked(file), ps.isSelf)
	answers := make(chan sighting, len(others))
	for _, n := range others {
		go func() {
			s := sighting{origin: n}
			_ = ps.call(ctx, n, peerPatience, func(ctx context.Context) error { // the tree can be made without it
				resp, err := ps.at(n).Look(ctx, &api.LookForTreesRequest{Files: []*api.File{file}, Consent: withConsent && content.Holds(n.GetName(), file)})
				if len(resp.GetTrees()) == 1 {
					s.tree = resp.GetTrees()[0]
				}
				return err
			})
			answers <- s
		}()
	}
	for range others {
		s := <-answers
		if seen = append(seen, s); !s.tree.GetKept() {
			continue
		}
		tree, err := ps.fetch(ctx, s.origin, file)
		if err == nil {
			return tree, nil
		}
		ps.node.Log.Debug("could not fetch a tree", "path", file.GetPath(), "origin", s.origin.GetName(), "error", err)
	}
	return nil, seen
}

func (ps *peers) fetch(ctx context.Context, n *api.Node, file *api.File) (tree *content.Tree, _ error) {
	f, err := content.NewFetch(file, "")
	if err != nil {
		return nil, err
	}
	err = ps.call(ctx, n, peerPatience+time.Duration(file.GetSize()/passRate)*time.Second, func(ctx context.Context) error {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint("https://", n.GetAddress(), treePath, file.GetId()), nil)
		if err != nil {
			return err
		}
		req.Header = f.Header
		resp, err := ps.client.Do(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			return errors.New(resp.Status)
		}
		tree, err = content.ReadTree(resp.Body, f.File)
		return err
	})
	return tree, err
}

// offer has the file's other keepers fetch a tree that has just been made. One that misses this finds it in its next sweep.
func (ps *peers) offer(ctx context.Context, file *api.File) {
	for _, n := range slices.DeleteFunc(ps.keepers(file), ps.isSelf) {
		_ = ps.call(ctx, n, peerPatience, func(ctx context.Context) error {
			_, err := ps.at(n).Offer(ctx, &api.OfferTreeRequest{File: file})
			return err
		})
	}
}

// Look implements api.TreesHandler.
func (s *server) Look(ctx context.Context, req *api.LookForTreesRequest) (*api.LookForTreesResponse, error) {
	resp := &api.LookForTreesResponse{}
	ctx, cancel := context.WithTimeout(ctx, peerPatience/2) // a slow tape API must not have this origin taken for silent
	defer cancel()
	for _, file := range req.GetFiles() {
		state := &api.TreeState{UnderWay: s.trees.preparing.find(key(file)) != nil}
		state.Kept = s.trees.has(file)
		state.Consents = req.GetConsent() && !state.GetKept() && s.hashAhead && isOwn(file) && !s.trees.tape.Offline(ctx, file.GetPath())
		state.Busy = state.GetConsents() && s.trees.preparing.turns.busy()
		resp.Trees = append(resp.Trees, state)
	}
	return resp, nil
}

// Offer implements api.TreesHandler.
func (s *server) Offer(ctx context.Context, req *api.OfferTreeRequest) (*api.OfferTreeResponse, error) {
	t, file := s.trees, req.GetFile()
	if from := s.Directory().Node(auth.Caller(ctx).GetName()); from.GetRole() == api.Role_ROLE_ORIGIN && !t.has(file) && t.hasRoom(file) {
		go func() {
			if tree, err := t.peers.fetch(t.life, from, file); err == nil {
				t.keep(file, tree)
			}
		}()
	}
	return &api.OfferTreeResponse{}, nil
}

func (s *server) serveTree(w http.ResponseWriter, r *http.Request) {
	id, _ := strconv.ParseUint(r.PathValue("file"), 10, 64) // the entry must have it
	file, err := content.Entry(content.Request{File: id, HTTP: r})
	if err != nil {
		http.Error(w, err.Error(), content.Status(err))
		return
	}
	tree, closer := s.trees.stored(file)
	if tree == nil {
		http.NotFound(w, r)
		return
	}
	defer closer.Close()
	_, _ = tree.WriteTo(w) // the caller checks what it gets
}
