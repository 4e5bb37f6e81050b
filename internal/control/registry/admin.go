package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/secret"
)

// GetDirectory implements api.AdminHandler.
func (s *Service) GetDirectory(ctx context.Context, _ *api.GetDirectoryRequest) (*api.Directory, error) {
	state, err := s.latest(ctx)
	if err != nil {
		return nil, err
	}
	return secret.Hide(state.Directory), nil
}

// Apply implements api.AdminHandler.
func (s *Service) Apply(ctx context.Context, req *api.ApplyRequest) (*api.ApplyResponse, error) {
	resp := new(api.ApplyResponse)
	_, err := s.change(ctx, func(next *State) error {
		if req.DryRun {
			next = proto.CloneOf(next)
		}
		before := proto.CloneOf(next.Directory)
		if err := next.setLayout(req.Layout); err != nil {
			return err
		}
		next.Directory.FormerDestinations = formerDestinations(before, next.Directory)
		resp.Changes = describeChanges(before.Layout, next.Directory.Layout)
		next.Act = actOf(ctx, "apply: %s", strings.Join(resp.Changes, "; "))
		return s.keepsOnlyCopies(before, next.Directory, "")
	})
	return resp, err
}

// IssueToken implements api.AdminHandler.
func (s *Service) IssueToken(ctx context.Context, req *api.IssueTokenRequest) (*api.IssueTokenResponse, error) {
	state, err := s.latest(ctx)
	if err != nil {
		return nil, err
	}
	if req.Role == api.Role_ROLE_ADMIN || req.Role == api.Role_ROLE_USER && !req.Robot && !state.isRobot(req.Name) {
		if err := s.checkUnclaimed(state.Directory.Layout.GetLogin(), req.Name); err != nil {
			return nil, err
		}
	}
	resp, err := state.Issue(req)
	if err == nil {
		resp.Id = cmp.Or(requestID(ctx), resp.Id) // a repeat makes no second token
		err = s.date(state, resp)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if req.Role == api.Role_ROLE_USER && (req.Robot || state.isRobot(req.Name)) {
		if _, err := s.change(ctx, func(next *State) error { return next.assignName(req.Name, req.Robot) }); err != nil {
			return nil, err
		}
	}
	claims, err := auth.Peek(resp.Token)
	if err == nil {
		issued := &api.IssuedToken{Claims: claims, IssuedBy: auth.Caller(ctx).GetName(), KeyId: auth.KeyID(resp.Token)}
		err = s.logCredential(ctx, &Credential{Token: issued, Act: actOf(ctx, "token issue %s", describeToken(claims))})
	}
	return resp, err
}

// SetNodeState implements api.AdminHandler.
func (s *Service) SetNodeState(ctx context.Context, req *api.SetNodeStateRequest) (*api.SetNodeStateResponse, error) {
	state, err := s.latest(ctx)
	if err != nil {
		return nil, err
	}
	target, removing := state.Directory.Node(req.Name), req.State == api.SetNodeStateRequest_STATE_REMOVED
	if target == nil && removing && slices.Contains(state.Removed, req.Name) {
		// A repeat. A matchmaker that passes on its own removal may stop before it has passed on the answer.
		return new(api.SetNodeStateResponse), nil
	} else if target == nil {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no server named %q", req.Name))
	}
	if removing && target.Role == api.Role_ROLE_STORE && s.MayRemoveStore != nil && staying(state.Directory, target) >= 2 { // with fewer it is refused below
		if err := s.MayRemoveStore(ctx, req.Name); err != nil {
			return nil, err
		}
	}
	if removing && target.Role == api.Role_ROLE_ORIGIN && s.MayRemoveOrigin != nil {
		// A leader that is new, or was paused, has not heard the origins that run. One is down only if it stays silent from now on.
		asked, silence := time.Now(), Silence(state.Directory)
		if err := s.awaitNone(ctx, func(n *api.NodeState) bool {
			return n.Node.Role == api.Role_ROLE_ORIGIN && !n.Up && time.Since(asked) < silence
		}); err != nil {
			return nil, unavailable(err)
		}
		if err := s.MayRemoveOrigin(ctx, s.Nodes(), req.Name); err != nil {
			return nil, err
		}
	}
	// A matchmaker leaves the group and then the directory, and an earlier try may have ended between the two.
	if removing && slices.ContainsFunc(s.log.Status().Members, func(m replica.Member) bool { return m.Name == req.Name }) {
		if err := s.log.Remove(ctx, req.Name); err != nil {
			return nil, unavailable(err)
		}
	}
	_, err = s.change(ctx, func(next *State) error {
		// Another request may have come first, and a new server may even have taken the name.
		if target = next.Directory.Node(req.Name); target == nil || next.NodeTokens[req.Name] != state.NodeTokens[req.Name] {
			if removing && target == nil {
				return nil
			}
			return fmt.Errorf("%s was removed or replaced meanwhile: see `tess grid`", req.Name)
		}
		if target.Role == api.Role_ROLE_STORE && req.State != api.SetNodeStateRequest_STATE_ACTIVE {
			if err := s.storeMayLeave(state.Directory, next.Directory, target, removing); err != nil {
				return err
			}
			if err := s.keepsOnlyCopies(next.Directory, next.Directory, target.Name); err != nil {
				return err
			}
		}
		if target.Role == api.Role_ROLE_MATCHMAKER && req.State == api.SetNodeStateRequest_STATE_DRAINING && staying(next.Directory, target) == 0 {
			return errors.New("one matchmaker must be left to lead; add or resume another first")
		}
		next.Act = actOf(ctx, "node %s %s", nodeVerb(req.State), req.Name)
		if removing {
			next.remove(req.Name)
			return s.revokeSpares(next, target)
		}
		target.Draining = req.State == api.SetNodeStateRequest_STATE_DRAINING
		return nil
	})
	return new(api.SetNodeStateResponse), err
}

// staying counts the other servers of a leaver's role that are not draining.
func staying(d *api.Directory, leaver *api.Node) int {
	return len(slices.DeleteFunc(d.Servers(leaver.Role, ""), func(n *api.Node) bool { return n.Name == leaver.Name || n.Draining }))
}

// storeMayLeave refuses a change that would stop commits, or remove a store that may hold an object's only copy.
// The stores were asked about their copies under the directory asked. Their regular reports may be older than those answers, and have no say.
func (s *Service) storeMayLeave(asked, d *api.Directory, target *api.Node, removing bool) error {
	name := target.Name
	if active := staying(d, target); active < 2 {
		return fmt.Errorf("every output needs two stores, and %d would be left; add one first", active)
	}
	alike := func(a, b *api.Node) bool { return a.Name == b.Name && a.Draining == b.Draining }
	if removing && !slices.EqualFunc(asked.Servers(target.Role, ""), d.Servers(target.Role, ""), alike) {
		return errors.New("the stores changed meanwhile: wait for `tess grid --check` to pass, and ask again")
	}
	for _, n := range s.Nodes() {
		if removing && n.Node.Name == name && n.Up && !target.Draining {
			return fmt.Errorf("%s may hold outputs that have no two copies elsewhere; drain it and wait for `tess grid --check` to pass", name)
		}
	}
	return nil
}
