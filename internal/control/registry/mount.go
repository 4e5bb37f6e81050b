package registry

import (
	"net/http"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

const maxRequest = 4 << 20

// Mount calls handle for each of the service's paths, with the roles that may use it.
func (s *Service) Mount(handle func(pattern string, h http.Handler, roles ...api.Role)) {
	path, grid := api.NewGridHandler(s, connect.WithReadMaxBytes(maxRequest))
	handle(path, grid, Servers()...)
	handle(api.GridEnterProcedure, grid, api.Role_ROLE_SITE)
	handle(api.GridRenewProcedure, grid, api.Role_ROLE_SITE)
	path, admin := api.NewAdminHandler(s, connect.WithReadMaxBytes(maxRequest))
	handle(path, fenced(admin), api.Role_ROLE_ADMIN)
	path, upkeep := api.NewUpkeepHandler(s, connect.WithReadMaxBytes(maxRequest))
	handle(path, fenced(upkeep), api.Role_ROLE_ADMIN, api.Role_ROLE_SITE)
	path, secrets := api.NewSecretsHandler(s, connect.WithReadMaxBytes(maxRequest))
	handle(path, secrets, api.Role_ROLE_USER, api.Role_ROLE_ADMIN)
	path, rollout := api.NewReleasesHandler(releases{s}, connect.WithReadMaxBytes(maxRequest))
	handle(path, fenced(rollout), api.Role_ROLE_ADMIN)
	handle(api.ReleasesForSiteProcedure, rollout, api.Role_ROLE_SITE)
	handle(api.ReleasesFindBuildProcedure, rollout, api.Role_ROLE_RELAY)
}
