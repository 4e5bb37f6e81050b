package registry

import (
	"slices"
	"strings"

	"example.org/tess/api"
)

// groupPaths reads the groups in a claim, as the provider writes them. The default claim stands for WLCG's and CILogon's too.
func groupPaths(claims map[string]any, claim string) (paths []string) {
	value := claims[claim]
	for _, other := range []string{api.WLCGGroups, "isMemberOf"} {
		if value == nil && claim == "groups" {
			value = claims[other]
		}
	}
	list, ok := value.([]any)
	if !ok {
		list = []any{value}
	}
	for _, item := range list {
		if path, _ := item.(string); path != "" {
			paths = append(paths, path)
		}
	}
	return paths
}

// admits reports whether a member of those groups may log in.
func admits(config *api.Provider, paths []string) bool {
	return slices.ContainsFunc(config.GetAllowGroups(), func(allowed string) bool {
		return allowed == "*" || slices.ContainsFunc(paths, func(path string) bool { return strings.Trim(path, "/") == strings.Trim(allowed, "/") })
	})
}

// groupNames turns a provider's paths, such as /cms/higgs, into names such as cms.higgs, and leaves out any that cannot be one.
// Where groups nest, a dot of a group's own is escaped, so that /cms.higgs does not pass for that subgroup.
func groupNames(config *api.Provider, paths []string) (names []string) {
	isPath := func(group string) bool { return strings.Contains(group, "/") }
	nested := slices.ContainsFunc(config.GetAllowGroups(), isPath)
	escape := strings.NewReplacer("/", ".", ".", "%2E", "%", "%25")
	for _, name := range paths {
		if nested || isPath(name) {
			name = escape.Replace(strings.Trim(name, "/"))
		}
		if checkGroup(name) == nil {
			names = append(names, name)
		}
	}
	return names
}
