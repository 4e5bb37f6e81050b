package frontend

import (
	"slices"

	"example.org/tess/api"
)

func IsAdmin(caller *api.Claims) bool { return caller.GetRole() == api.Role_ROLE_ADMIN }

func MayControl(caller *api.Claims, owner string) bool {
	return IsAdmin(caller) || caller.GetName() == owner
}

func MayRead(caller *api.Claims, owner string, groups []string) bool {
	return MayControl(caller, owner) || slices.ContainsFunc(caller.GetGroups(), func(g string) bool { return slices.Contains(groups, g) })
}
