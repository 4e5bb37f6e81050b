package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/platform/folder"
)

const (
	identityFile    = "identity"
	identityVersion = 1
	callTimeout     = 10 * time.Second
)

// SaveIdentity durably writes the file with which a server starts without asking the matchmakers.
func SaveIdentity(dir string, identity *api.Identity) error {
	stored := proto.CloneOf(identity)
	stored.Version, stored.Checksum = identityVersion, 0
	raw, err := proto.Marshal(stored)
	if err != nil {
		return err
	}
	if raw, err = (proto.MarshalOptions{}).MarshalAppend(raw, &api.Identity{Checksum: crc32.ChecksumIEEE(raw)}); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, identityFile), raw, 0o600)
}

// loadIdentity returns nil if there is none. A damaged one counts as none, since joining makes another.
func (n *Node) loadIdentity() (*api.Identity, error) {
	path := filepath.Join(n.Dir, identityFile)
	raw, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	identity := new(api.Identity)
	if !decodeIdentity(raw, identity) {
		n.Log.Warn("the identity file is damaged; joining again", "path", path)
		return nil, nil
	}
	if identity.Version != identityVersion {
		return nil, fmt.Errorf("%s has format %d, and this tess reads format %d", path, identity.Version, identityVersion)
	}
	if identity.Grant.Role != n.Role {
		return nil, fmt.Errorf("%s belongs to %s %s", n.Dir, identity.Grant.Role.Word(), identity.Grant.Name)
	}
	return identity, nil
}

// SavedDirectory returns the last directory that the server in dir knew, or nil.
func SavedDirectory(dir string) *api.Directory { return SavedGrant(dir).GetDirectory() }

// SavedGrant is like SavedDirectory, but gives the node's keys too.
func SavedGrant(dir string) *api.Grant { return savedIdentity(dir).GetGrant() }

func savedIdentity(dir string) *api.Identity {
	identity := new(api.Identity)
	if raw, err := os.ReadFile(filepath.Join(dir, identityFile)); err != nil || !decodeIdentity(raw, identity) {
		return nil
	}
	return identity
}

// decodeIdentity reports whether raw is whole.
func decodeIdentity(raw []byte, identity *api.Identity) bool {
	const trailer = 1 + crc32.Size
	if proto.Unmarshal(raw, identity) != nil || identity.Grant.GetDirectory() == nil {
		return false
	}
	return identity.Checksum == 0 || identity.Checksum == crc32.ChecksumIEEE(raw[:len(raw)-trailer])
}

// establish gives the node its credentials, from disk or else by joining.
func (n *Node) establish(ctx context.Context, o Options) error {
	identity, err := n.loadIdentity()
	if err != nil {
		return err
	}
	switch {
	case o.Join != "":
		if n.invitation, err = auth.ReadInvitation(o.Join); err != nil {
			return err
		}
	case identity == nil:
		return fmt.Errorf("%s is not part of a grid yet; pass --join with a token from `tess admin token issue`", n.Dir)
	default:
		n.invitation = &api.Invitation{Ca: identity.Ca, Token: identity.Grant.Token}
	}
	invited, err := auth.Peek(n.invitation.Token)
	if err != nil {
		return err
	}
	if invited.Role != n.Role {
		return fmt.Errorf("the join token is for a %s, not a %s", invited.Role.Word(), n.Role.Word())
	}
	if identity != nil && (identity.Grant.Name != invited.Name || !bytes.Equal(identity.Ca, n.invitation.Ca)) {
		return fmt.Errorf("%s belongs to %s, and the join token is for another node or grid", n.Dir, identity.Grant.Name)
	}
	if err := n.keepOwnCopies(n.Dir, o.Copies, n.invitation.Ca, identity != nil); err != nil {
		return err
	}
	if n.Dialer, err = dial.On(o.Network, n.invitation.Ca, o.Proxy); err != nil {
		return err
	}
	if n.Role == api.Role_ROLE_STORE {
		if err := n.findFolder(identity == nil && !o.MayBeEmpty); err != nil {
			return err
		}
	}
	n.Dialer.Show(n.certificate)
	n.witness = &witness{next: n.Dialer.Matchmakers(n.MatchmakerAddresses), seen: n.loadHistory()}
	n.Control = dial.WithToken(n.witness, n.controlToken)
	if identity != nil {
		return n.adopt(identity)
	}
	return n.joinFirst(ctx, o.Listen)
}

// joinFirst waits for the matchmakers.
func (n *Node) joinFirst(ctx context.Context, listen string) error {
	if n.Role == api.Role_ROLE_MATCHMAKER {
		stop, err := n.callers.listen(ctx, n.Dialer, listen)
		if err != nil {
			return err
		}
		defer stop()
	}
	for failures := 1; ; failures++ {
		if errors.Is(n.Folder.InPlace(), folder.ErrMoved) {
			return errSupplanted
		}
		if err := n.join(ctx); err == nil || dial.Final(err) {
			return err
		} else if failures%20 == 10 {
			n.Log.Warn("waiting for the matchmakers", "addresses", n.MatchmakerAddresses(), "error", err)
		}
		if err := dial.Pause(ctx, failures, 500*time.Millisecond); err != nil {
			return err
		}
	}
}

// controlToken prefers the token of the last grant, which outlives the invitation's key.
func (n *Node) controlToken() string {
	if c := n.current.Load(); c != nil {
		return c.identity.Grant.Token
	}
	return n.invitation.Token
}

// Recertify has ca sign this node's certificate anew if it is not valid now. Call it before Serve. It is for matchmakers, which hold
// the authority: after a long stop they could not reach each other, and so would never elect the leader that renews certificates.
func (n *Node) Recertify(ca auth.CA) error {
	const margin = time.Hour // to elect a leader in
	c := n.current.Load()
	if time.Until(c.certificate.Leaf.NotAfter) > margin && !c.premature() {
		return nil
	}
	host, _, err := net.SplitHostPort(n.Address)
	if err != nil {
		return err
	}
	identity := proto.CloneOf(c.identity)
	if identity.Grant.Certificate, err = ca.Issue(n.Role, n.Name, host, c.certificate.Leaf.RawSubjectPublicKeyInfo, n.alias); err != nil {
		return fmt.Errorf("renew the expired certificate: %w", err)
	}
	return n.keep(identity)
}

// keep adopts an identity and saves it. A disk that is full or hangs costs only the saved copy.
func (n *Node) keep(identity *api.Identity) error {
	log := n.Log
	if c := n.current.Load(); c != nil {
		n.saver.key.CompareAndSwap(0, newestKey(c.identity))
	}
	n.saver.start(func() {
		err := n.Folder.Plain(SaveIdentity(n.Folder.Via(n.Dir), identity))
		if said := n.saver.failed.Swap(err != nil); err == nil {
			n.saver.key.Store(newestKey(identity))
		} else if !said {
			log.Warn("cannot save the identity", "error", err)
		}
	})
	n.saver.wait(saveWait)
	return n.adopt(identity)
}

func newestKey(identity *api.Identity) uint32 { return identity.Grant.Keys[0].Id }

func (n *Node) adopt(identity *api.Identity) error {
	key, err := x509.ParsePKCS8PrivateKey(identity.PrivateKey)
	if err != nil {
		return fmt.Errorf("the identity in %s is damaged; remove that file and join again: %w", n.Dir, err)
	}
	leaf, err := x509.ParseCertificate(identity.Grant.Certificate)
	if err != nil {
		return fmt.Errorf("the identity in %s is damaged; remove that file and join again: %w", n.Dir, err)
	}
	n.Keys.Replace(identity.Grant.Keys)
	certificate := tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}
	if old := n.current.Swap(&credentials{identity, certificate, make(chan struct{})}); old != nil {
		close(old.changed)
	}
	return nil
}

// stale reports whether the keys are not the directory's, or the certificate has used a third of its life.
func (c *credentials) stale() bool {
	var ids []uint32
	for _, key := range c.identity.Grant.Keys {
		ids = append(ids, key.Id)
	}
	return !slices.Equal(slices.Compact(ids), c.identity.Grant.Directory.KeyIds) ||
		time.Until(c.certificate.Leaf.NotAfter) < auth.CertificateLife*2/3 || c.premature()
}

// premature reports whether the certificate is from a clock so far ahead that it is not valid yet.
func (c *credentials) premature() bool { return time.Now().Before(c.certificate.Leaf.NotBefore) }

// watch keeps the credentials and directory fresh. It returns an error only when the grid has put this node out.
func (n *Node) watch(ctx context.Context) error {
	joined := false // each start renews, which also records a new address or size
	for failures := 0; ctx.Err() == nil; {
		var err error
		if !joined || n.current.Load().stale() {
			if err = n.join(ctx); err == nil && n.current.Load().stale() { // a clock is still wrong
				err = n.poll(ctx)
			}
		} else {
			err = n.poll(ctx)
		}
		joined = err == nil || joined && !dial.Final(err) && !lacksKey(err)
		switch {
		case err == nil:
			failures = 0
		case connect.CodeOf(err) == connect.CodePermissionDenied:
			return err
		default:
			failures++
			if failures%60 == 15 {
				n.Log.Warn("no answer from the matchmakers", "error", err)
			}
			if joined && n.Role == api.Role_ROLE_MATCHMAKER {
				n.askForKeys(ctx)
			}
			_ = dial.Pause(ctx, failures, 500*time.Millisecond) // the loop checks ctx
		}
	}
	return nil
}

func (n *Node) poll(ctx context.Context) error {
	c := n.current.Load()
	status := new(api.NodeStatus)
	if report := n.status.Load(); report != nil {
		status = (*report)()
	}
	n.Amend(status)
	n.saver.retry()
	// It reports the key that it would have after a restart, so that this one is not retired.
	status.CertificateExpiresMs, status.KeyId = c.certificate.Leaf.NotAfter.UnixMilli(), cmp.Or(n.saver.key.Load(), newestKey(c.identity))
	status.Version, status.TakesLent, status.Proves = api.Version(), true, true
	if n.saver.stalled() > max(n.Directory().Lease(), callTimeout) {
		status.Problems = append(status.Problems, "a write to its disk hangs")
	}
	if n.displaced(ctx, status) {
		return n.join(ctx)
	}
	hold := StatusInterval(n.Directory())
	call, cutShort := context.WithCancel(dial.WithPatience(ctx, hold+callTimeout))
	defer cutShort()
	number, wanted := n.polls.begin(cutShort)
	if wanted {
		hold = 0
	}
	resp, err := api.NewGridClient(n.Control, dial.MatchmakerURL).Watch(call,
		&api.WatchRequest{Epoch: n.Directory().Epoch, Status: api.Sendable(status), HoldS: hold.Seconds()})
	if err != nil && call.Err() != nil && ctx.Err() == nil { // for the next call's sake
		return nil
	}
	if err == nil && resp.Directory != nil {
		err = n.takeDirectory(ctx, c, resp.Directory)
	}
	if err == nil {
		n.polls.answer(number)
	}
	return err
}

func (n *Node) takeDirectory(ctx context.Context, c *credentials, d *api.Directory) error {
	// Keys come with the directory that lists them: a relay renews each pilot's session once, as it passes that on.
	if !slices.Equal(d.KeyIds, n.Directory().KeyIds) || restored(d, n.Directory()) {
		return n.join(ctx)
	}
	identity := proto.CloneOf(c.identity)
	identity.Grant.Directory = d
	return n.keep(identity)
}

// StatusInterval is how often a server reports to the leader.
func StatusInterval(d *api.Directory) time.Duration { return min(d.Lease()/3, time.Second) }
