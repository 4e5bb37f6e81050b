package node

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

// join gets a new certificate and the current keys, and tells the grid this node's address and size.
func (n *Node) join(ctx context.Context) error { return n.requestGrant(ctx, false) }

// askForKeys is for a matchmaker that finds no leader, since it may have missed the key that the others need it to have to elect one.
// Any member that is not behind it can give that. Each refusal, as also of the next report, turns the calls to another member.
func (n *Node) askForKeys(ctx context.Context) {
	for range n.MatchmakerAddresses() {
		if err := n.requestGrant(ctx, true); err == nil || dial.Final(err) {
			return
		}
	}
}

// requestGrant joins. A fallback does not put out another server of this name.
func (n *Node) requestGrant(ctx context.Context, fallback bool) error {
	private, public, err := auth.NewKey()
	if err != nil {
		return err
	}
	ctx = dial.WithPatience(ctx, callTimeout)
	req := &api.JoinRequest{Role: n.Role, Address: n.Address, Host: n.alias, PublicKey: public, CapacityBytes: n.capacity, Vocabulary: api.Vocabulary, Fallback: fallback, Proves: true}
	req.Folder = n.FolderNow()
	req.Denials = n.Denials()
	grant, err := api.NewGridClient(n.Control, dial.MatchmakerURL).Join(ctx, req)
	for _, token := range n.earlierTokens() {
		if !refusesKey(err) {
			break
		}
		if second, refusal := n.presenting(token).Join(ctx, req); !refusesKey(refusal) {
			grant, err = second, refusal
		}
	}
	if n.wantsInvitation(err) {
		saved, offered := n.tokenClaims()
		req.Fallback = fallback || saved.GetId() != offered.GetId() // one token may be signed with two keys
		switch second, refusal := n.presenting(n.invitation.Token).Join(ctx, req); {
		case refusal == nil:
			grant, err = second, nil
		case err == nil && dial.Final(refusal):
			n.Log.Warn("the join token is refused, so the folder's own stays in use", "error", refusal)
		case !dial.Final(refusal) || connect.CodeOf(err) == connect.CodeUnauthenticated:
			err = refusal
		case req.Fallback:
			err = fmt.Errorf("the join token is refused (%s), and so is the folder's own: %w", refusal.Error(), err)
		}
	}
	if err != nil {
		return fmt.Errorf("join the grid: %w", err)
	}
	if n.admitted.Store(true); req.Folder.GetMade() {
		defer n.spendMark()
	}
	if fallback && slices.EqualFunc(grant.GetKeys(), n.current.Load().identity.Grant.Keys, func(a, b *api.Key) bool { return proto.Equal(a, b) }) {
		return nil // and it keeps its certificate, since the member that answered may have a wrong clock
	}
	return n.keep(&api.Identity{Ca: n.invitation.Ca, PrivateKey: private, Grant: grant, EarlierTokens: n.tokensBefore(grant.GetToken())})
}

func (n *Node) presenting(token string) api.GridClient {
	return api.NewGridClient(dial.WithToken(n.Control.Transport, func() string { return token }), dial.MatchmakerURL)
}

// keysKept is how many rotations a restore may go back, and still know this node's token.
const keysKept = 16

func (n *Node) earlierTokens() []string {
	if c := n.current.Load(); c != nil {
		return c.identity.GetEarlierTokens()
	}
	return nil
}

// tokensBefore returns what is to be kept beside a new grant's token: the same one under other keys.
func (n *Node) tokensBefore(token string) (kept []string) {
	next, _ := auth.Peek(token)
	keys := []uint32{auth.KeyID(token)}
	for _, old := range append([]string{n.controlToken()}, n.earlierTokens()...) {
		claims, _ := auth.Peek(old)
		if key := auth.KeyID(old); claims.GetId() == next.GetId() && !slices.Contains(keys, key) && len(kept) < keysKept {
			kept, keys = append(kept, old), append(keys, key)
		}
	}
	return kept
}

// Denials returns what the node's directory refuses, or nil if it has none.
func (n *Node) Denials() *api.Directory {
	if n.current.Load() == nil {
		return nil
	}
	d := n.Directory()
	return &api.Directory{Epoch: d.Epoch, Revoked: d.Revoked, Banned: d.Banned, Robots: d.Robots, KeyIds: d.KeyIds, DenialsMac: d.DenialsMac}
}

// tokenClaims returns what the folder's token and the operator's say.
func (n *Node) tokenClaims() (saved, invited *api.Claims) {
	saved, _ = auth.Peek(n.controlToken())
	invited, _ = auth.Peek(n.invitation.Token)
	return saved, invited
}

// wantsInvitation reports whether to try the operator's token after that answer to the folder's own.
func (n *Node) wantsInvitation(answer error) bool {
	saved, invited := n.tokenClaims()
	moves := func(from, to string) bool { return to != "" && to != from }
	switch {
	case n.controlToken() == n.invitation.Token:
		return false
	case answer == nil:
		return moves(saved.GetSite(), invited.GetSite()) || moves(saved.GetRegion(), invited.GetRegion())
	case connect.CodeOf(answer) == connect.CodePermissionDenied: // a matchmaker that was put out has no place in the group for its folder
		return n.Role != api.Role_ROLE_MATCHMAKER
	}
	return refusesKey(answer)
}

// refusesKey reports whether the leader might take the same token under another key.
func refusesKey(answer error) bool {
	return connect.CodeOf(answer) == connect.CodeUnauthenticated || lacksKey(answer)
}

// lacksKey reports whether the leader has never had the key of a token, as after the restore of an older backup.
func lacksKey(answer error) bool {
	return answer != nil && strings.Contains(answer.Error(), auth.ErrNewerKey.Error())
}

// restoreJump is the least step between two epochs that is taken for a restore, which sets the epoch to the time in milliseconds.
const restoreJump = 1000

// restored reports whether next may come from a backup. The leader must then be told what d refuses, and what it does not.
func restored(next, d *api.Directory) bool {
	lacks := func(list, words []string) bool {
		return slices.ContainsFunc(words, func(word string) bool { _, found := slices.BinarySearch(list, word); return !found })
	}
	return next.Epoch >= d.Epoch+restoreJump || lacks(next.Revoked, d.Revoked) || lacks(next.Banned, d.Banned) || lacks(next.Robots, d.Robots)
}
