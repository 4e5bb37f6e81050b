package registry

import (
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/node"
)

const maxRequest = 4 << 20

// Mount calls handle for each of the service's paths, with the roles that may use it.
func (s *Service) Mount(handle func(pattern string, h http.Handler, roles ...api.Role)) {
	path, grid := api.NewGridHandler(s, connect.WithReadMaxBytes(maxRequest))
	handle(path, grid, Servers()...)
	handle(api.GridEnterProcedure, grid, api.Role_ROLE_SITE)
	path, admin := api.NewAdminHandler(s, connect.WithReadMaxBytes(maxRequest))
	handle(path, admin, api.Role_ROLE_ADMIN)
}

// Found makes the state of a new grid whose first matchmaker has the name and address, and saves
// that matchmaker's identity in dir. The command puts the state into an empty log.
func Found(layout *api.Layout, dir, name, address string) (*State, replica.Command, error) {
	cmd := replica.Command{Tag: Tag}
	state, err := NewState(layout)
	if err != nil {
		return nil, cmd, err
	}
	if err := state.Enrol(dir, name, address); err != nil {
		return nil, cmd, err
	}
	cmd.Data, err = proto.Marshal(state)
	return state, cmd, err
}

// Enrol admits a matchmaker without a running grid, and saves its identity in dir.
func (s *State) Enrol(dir, name, address string) error {
	issued, err := s.Issue(&api.IssueTokenRequest{Role: api.Role_ROLE_MATCHMAKER, Name: name})
	if err != nil {
		return err
	}
	claims, err := auth.Peek(issued.Token)
	if err != nil {
		return err
	}
	private, public, err := auth.NewKey()
	if err != nil {
		return err
	}
	req := &api.JoinRequest{Role: claims.Role, Address: address, PublicKey: public}
	if err := s.Admit(claims, req); err != nil {
		return err
	}
	grant, err := s.Grant(claims, req)
	if err != nil {
		return err
	}
	return node.SaveIdentity(dir, &api.Identity{Ca: s.CaCertificate, PrivateKey: private, Grant: grant})
}
