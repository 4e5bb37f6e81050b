package registry

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

const tokenIDLength = 12

// NewState makes the secrets of a new grid with the given layout.
func NewState(layout *api.Layout) (*State, error) {
	ca, err := auth.NewCA()
	if err != nil {
		return nil, err
	}
	s := &State{Version: stateVersion, Directory: &api.Directory{Epoch: 1, ProofsOnly: true}, CaCertificate: ca.Certificate, CaKey: ca.Key}
	s.addKey()
	return s, s.setLayout(layout)
}

func (s *State) addKey() {
	id := uint32(1)
	if ids := s.Directory.KeyIds; len(ids) > 0 {
		id = ids[0] + 1
	}
	if s.Masters == nil {
		s.Masters = map[uint32][]byte{}
	}
	s.Masters[id] = []byte(rand.Text() + rand.Text())
	s.Directory.KeyIds = slices.Insert(s.Directory.KeyIds, 0, id)
}

func (s *State) retireKeysBefore(oldest uint32) {
	if slices.Min(s.Directory.KeyIds) < oldest {
		s.Reprieve = nil // its keys are older still
	}
	maps.DeleteFunc(s.Masters, func(id uint32, _ []byte) bool { return id < oldest })
	s.Directory.KeyIds = slices.DeleteFunc(s.Directory.KeyIds, func(id uint32) bool { return id < oldest })
}

// Keyring holds all the grid's keys.
func (s *State) Keyring() *auth.Keyring {
	var keys []*api.Key
	for _, id := range s.Directory.KeyIds {
		keys = append(keys, auth.DeriveKeys(id, s.Masters[id])...)
	}
	return auth.NewKeyring(keys)
}

// Issue makes a token for a person, a robot, a site or a server.
func (s *State) Issue(req *api.IssueTokenRequest) (*api.IssueTokenResponse, error) {
	switch {
	case req.Role != api.Role_ROLE_USER:
		return s.issue(req, api.Claims_HOLDER_UNSPECIFIED)
	case req.Robot:
		return s.issue(req, api.Claims_HOLDER_ROBOT)
	default:
		return s.issue(req, api.Claims_HOLDER_PERSON)
	}
}

// AdminToken is the token of whoever has just made or restored the grid.
func (s *State) AdminToken() string { return FirstAdminToken(s.Keyring(), s.Lost.GetAdminToken()) }

// FirstAdminToken signs one with a matchmaker's keys. An empty id is a new one.
func FirstAdminToken(keys *auth.Keyring, id string) string {
	return keys.Sign(auth.Control, &api.Claims{Role: api.Role_ROLE_ADMIN, Name: api.FirstAdmin, Id: cmp.Or(id, newTokenID())})
}

func newTokenID() string { return strings.ToLower(rand.Text()[:tokenIDLength]) }

func (s *State) issue(req *api.IssueTokenRequest, holder api.Claims_Holder) (*api.IssueTokenResponse, error) {
	claims := &api.Claims{
		Role: req.Role, Name: req.Name, Region: req.Region, Site: req.Site, Groups: req.Groups, Holder: holder, OnlyUser: req.OnlyUser,
		Id: newTokenID(),
	}
	if holder == api.Claims_HOLDER_LOGIN {
		claims.Tenure = s.tenure(req.Name)
	}
	if req.LifetimeS > 0 {
		claims.ExpiresMs = time.Now().Add(api.Duration(req.LifetimeS)).UnixMilli()
	}
	if err := cmp.Or(s.checkClaims(claims), s.checkStorePlace(claims)); err != nil {
		return nil, err
	}
	return &api.IssueTokenResponse{Id: claims.Id, Token: s.Keyring().Sign(auth.Control, claims)}, nil
}

// checkStorePlace refuses a regional store that would be taken for nearer, or further from its partner, than it is.
func (s *State) checkStorePlace(c *api.Claims) error {
	switch site := s.Directory.Site(c.Site); {
	case c.Role != api.Role_ROLE_STORE || c.Region == "":
	case c.Site == "":
		return errors.New("a store in a region needs a site too, since an output's copies must be at two")
	case site != nil && site.Region != c.Region:
		return fmt.Errorf("site %s is in region %s, not %s", c.Site, site.Region, c.Region)
	}
	return nil
}

func (s *State) checkClaims(c *api.Claims) error {
	if err := checkName(c.Name); err != nil {
		return err
	}
	for _, name := range c.Groups {
		if err := checkGroup(name); err != nil {
			return err
		}
	}
	if c.Region != "" && s.Directory.Region(c.Region) == nil {
		return fmt.Errorf("there is no region %q; add it with `tess admin apply`", c.Region)
	}
	if old := s.Directory.Node(c.Name); old != nil && old.Role != c.Role && auth.Audiences(c.Role) != nil {
		return fmt.Errorf("%s is already the name of a %s", c.Name, old.Role.Word())
	}
	if c.OnlyUser != "" && (c.Role != api.Role_ROLE_SITE || checkName(c.OnlyUser) != nil) {
		return fmt.Errorf("only a site's token can be limited to a user, and %q must be a user's name", c.OnlyUser)
	}
	switch c.Role {
	case api.Role_ROLE_SITE:
		c.Site = c.Name
		if s.Directory.Site(c.Site) == nil {
			return fmt.Errorf("there is no site %q; add it with `tess admin apply`", c.Site)
		}
	case api.Role_ROLE_SITE_CACHE:
		site := s.Directory.Site(c.Site)
		if site == nil {
			return fmt.Errorf("a site-cache needs one of the grid's sites, and there is none named %q", c.Site)
		}
		c.Region = site.Region
	case api.Role_ROLE_RELAY, api.Role_ROLE_CACHE:
		if c.Region == "" {
			return fmt.Errorf("a %s needs a region", c.Role.Word())
		}
	case api.Role_ROLE_STORE: // one that forgot its site would count as apart from its neighbours
		if old := s.Directory.Node(c.Name); old != nil && cmp.Or(c.Site, old.Site) == old.Site && cmp.Or(c.Region, old.Region) == old.Region {
			c.Site, c.Region = old.Site, old.Region
		}
	case api.Role_ROLE_ADMIN, api.Role_ROLE_USER, api.Role_ROLE_MATCHMAKER, api.Role_ROLE_ORIGIN:
	default:
		return errors.New("the role must be user, admin, site, matchmaker, relay, cache, site-cache, origin or store")
	}
	return nil
}

// Admit records the server that claims name. One that had the name under another token is put out.
func (s *State) Admit(claims *api.Claims, req *api.JoinRequest) error {
	if req.Role != claims.Role {
		return fmt.Errorf("the token is for a %s, not a %s", claims.Role.Word(), req.Role.Word())
	}
	if _, _, err := net.SplitHostPort(req.Address); err != nil {
		return err
	}
	if err := s.checkClaims(claims); err != nil {
		return err
	}
	d := s.Directory
	n := d.Node(claims.Name)
	if n == nil {
		n = &api.Node{Name: claims.Name, Role: claims.Role}
		d.Nodes = append(d.Nodes, n)
		slices.SortFunc(d.Nodes, func(a, b *api.Node) int { return cmp.Compare(a.Name, b.Name) })
	}
	if n.Role == api.Role_ROLE_STORE {
		n.Vocabulary = req.Vocabulary
		if err := s.admitFolder(claims.Name, req.Folder); err != nil {
			return err
		}
	}
	n.Region, n.Site, n.Address, n.CapacityBytes = claims.Region, claims.Site, req.Address, req.CapacityBytes
	if old := s.NodeTokens[n.Name]; old != claims.Id {
		s.revoke(old)
	}
	if n.Role == api.Role_ROLE_MATCHMAKER {
		s.setVocabulary(n.Name, req.Vocabulary)
	}
	if s.NodeTokens == nil {
		s.NodeTokens = map[string]string{}
	}
	s.NodeTokens[n.Name] = claims.Id
	return nil
}

// Grant gives an admitted server its certificate and keys. Its new token does not expire, whatever its invitation did.
func (s *State) Grant(claims *api.Claims, req *api.JoinRequest) (*api.Grant, error) {
	host, _, err := net.SplitHostPort(req.Address)
	if err != nil {
		return nil, err
	}
	certificate, err := auth.CA{Certificate: s.CaCertificate, Key: s.CaKey}.Issue(claims.Role, claims.Name, host, req.PublicKey, req.Host)
	if err != nil {
		return nil, err
	}
	keys, lasting := s.Keyring(), proto.CloneOf(claims)
	lasting.ExpiresMs = 0
	return &api.Grant{
		Role: claims.Role, Name: claims.Name, Certificate: certificate, Keys: keys.Grant(claims),
		Directory: s.directoryFor(claims.Role), Token: keys.Sign(auth.Control, lasting),
	}, nil
}

// directoryFor keeps the login's secret from other servers than matchmakers, many of which sites run.
func (s *State) directoryFor(role api.Role) *api.Directory {
	if role == api.Role_ROLE_MATCHMAKER || s.Directory.GetLayout().GetLogin().GetClientSecret() == "" {
		return s.Directory
	}
	d := proto.CloneOf(s.Directory)
	d.Layout.Login.ClientSecret = ""
	return d
}

func (s *State) remove(name string) {
	d := s.Directory
	d.Nodes = slices.DeleteFunc(d.Nodes, func(n *api.Node) bool { return n.Name == name })
	s.revoke(s.NodeTokens[name])
	delete(s.NodeTokens, name)
	delete(s.Vocabularies, name)
	delete(s.Folders, name)
	s.Removed = with(s.Removed, name)
}

// revoke refuses a token from now on. The empty id names no token, and servers of release 0.5 would take it for every capability's.
func (s *State) revoke(id string) {
	if id != "" {
		s.Directory.Revoked = with(s.Directory.Revoked, id)
	}
	if id == s.Reprieve.GetId() {
		s.Reprieve = nil
	}
}

// needsMending reports whether the state has the empty id, which release 0.5 could log, or lets servers of 0.9 take tokens without a proof.
func (s *State) needsMending() bool {
	return slices.Contains(s.Directory.Revoked, "") || !s.Directory.ProofsOnly
}

func (s *State) mend() {
	s.Directory.ProofsOnly = true
	s.Directory.Revoked = slices.DeleteFunc(s.Directory.Revoked, func(id string) bool { return id == "" })
}

// with adds a word to a sorted set.
func with(set []string, word string) []string {
	if i, found := slices.BinarySearch(set, word); !found {
		return slices.Insert(set, i, word)
	}
	return set
}
