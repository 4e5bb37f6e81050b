package registry

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
)

// Command logs the state, which must be a new grid's or follow the logged one by one epoch.
func (s *State) Command() (replica.Command, error) {
	data, err := proto.Marshal(s)
	return replica.Command{Tag: Tag, Data: data}, err
}

// Enrol admits a matchmaker without a running grid, saves its identity in dir, and returns its token.
func (s *State) Enrol(dir, name, address string) (token string, err error) {
	issued, err := s.Issue(&api.IssueTokenRequest{Role: api.Role_ROLE_MATCHMAKER, Name: name})
	if err != nil {
		return "", err
	}
	claims, err := auth.Peek(issued.Token)
	if err != nil {
		return "", err
	}
	if id := s.NodeTokens[name]; id != "" && !slices.Contains(s.Directory.Revoked, id) {
		claims.Id = id // a restored member's own join token stays good
	}
	private, public, err := auth.NewKey()
	if err != nil {
		return "", err
	}
	req := &api.JoinRequest{Role: claims.Role, Address: address, PublicKey: public, Vocabulary: api.Vocabulary}
	if err := s.Admit(claims, req); err != nil {
		return "", err
	}
	grant, err := s.Grant(claims, req)
	if err != nil {
		return "", err
	}
	return grant.Token, node.SaveIdentity(dir, &api.Identity{Ca: s.CaCertificate, PrivateKey: private, Grant: grant})
}
