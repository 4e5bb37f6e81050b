// Package localgrid makes a grid's folder and runs its nodes as processes on this machine.
//
// The folder holds client.yaml, processes.json, and under join/, nodes/ and logs/ each node's token,
// own folder and log. A node's token lies outside its folder, so it can join again with that emptied.
package localgrid

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"example.org/tess/api"
)

// Roles of nodes that are not servers. A server's role is its api.Role's Word.
const (
	Pilot   = "pilot"
	Factory = "factory"
)

// A Spec describes a grid.
type Spec struct {
	Layout  *api.Layout
	Nodes   []Node   // the first matchmaker founds the grid
	Program []string // the command that runs tess
	Env     []string // added to each process's environment
	Detach  bool     // processes outlive this one
}

// A Node is one process of a Spec.
type Node struct {
	Name, Role, Region, Site string
	Address                  string         // a server's; by default a free loopback port, which it then keeps
	Listen                   string         // by default Address
	Proxy                    string         // for --proxy
	Args                     []string       // the role's own flags
	Env                      []string       // added to Spec.Env
	Settings                 map[string]any // a factory's site.yaml, less join, dir and proxy
	OnlyUser                 string         // the one user whom a pilot's or a factory's token serves
	Later                    bool           // StartAll leaves it out
}

// A Process is an entry of processes.json.
type Process struct {
	Name    string   `json:"name"`
	Role    string   `json:"role"`
	Region  string   `json:"region"`
	PID     int      `json:"pid"`
	Address string   `json:"address"`
	Dir     string   `json:"dir"`
	Argv    []string `json:"argv"`
}

func (n Node) server() bool { return n.Role != Pilot && n.Role != Factory }

func (n Node) matchmaker() bool { return api.ParseRole(n.Role) == api.Role_ROLE_MATCHMAKER }

// credential is the token that the node joins with: its own, or its site's.
func (n Node) credential() *api.IssueTokenRequest {
	if !n.server() {
		return &api.IssueTokenRequest{Role: api.Role_ROLE_SITE, Name: n.Site, OnlyUser: n.OnlyUser}
	}
	return &api.IssueTokenRequest{Role: api.ParseRole(n.Role), Name: n.Name, Region: n.Region, Site: n.Site}
}

// TokenPath is the file with the join token of a server or site in a grid's folder.
func TokenPath(dir string, role api.Role, name string) string {
	return filepath.Join(dir, "join", fmt.Sprintf("%s.%s", name, role.Word()))
}

func (n Node) tokenPath(dir string) string {
	who := n.credential()
	if who.OnlyUser != "" {
		who.Name += "." + who.OnlyUser
	}
	return TokenPath(dir, who.Role, who.Name)
}

func (n Node) process(dir string, program []string) Process {
	p := Process{Name: n.Name, Role: n.Role, Region: n.Region, Address: n.Address, Dir: filepath.Join(dir, "nodes", n.Name)}
	if n.Role == Factory {
		p.Argv = slices.Concat(program, []string{n.Role, "--config", n.settingsPath(dir)}, n.Args)
		return p
	}
	p.Argv = slices.Concat(program, []string{n.Role, "--dir", p.Dir, "--join", "@" + n.tokenPath(dir)})
	switch {
	case n.server():
		p.Argv = append(p.Argv, "--listen", cmp.Or(n.Listen, n.Address), "--advertise", n.Address)
	case n.Role == Pilot:
		p.Argv = append(p.Argv, "--name", n.Name, "--hide", dir, "--idle-exit", "0")
	}
	if n.Proxy != "" {
		p.Argv = append(p.Argv, "--proxy", n.Proxy)
	}
	p.Argv = append(p.Argv, n.Args...)
	return p
}

func (n Node) settingsPath(dir string) string { return filepath.Join(dir, "join", n.Name+".yaml") }

func (n Node) saveSettings(dir string) error {
	settings := map[string]any{"join": "@" + n.tokenPath(dir), "dir": n.process(dir, nil).Dir, "proxy": n.Proxy}
	maps.Copy(settings, n.Settings)
	text, err := yaml.Marshal(settings)
	if err != nil {
		return err
	}
	return os.WriteFile(n.settingsPath(dir), text, 0o600)
}
