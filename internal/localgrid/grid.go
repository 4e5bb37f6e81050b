package localgrid

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/control/matchmaker"
	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/platform/node"
)

// A Grid is a grid's folder and the processes that were started from it.
type Grid struct {
	Dir    string
	Config client.Config // an admin's

	spec Spec

	mu        sync.Mutex
	processes []Process
	children  map[string]*child
}

// ConfigPath is where a grid's folder keeps client.yaml.
func ConfigPath(dir string) string { return filepath.Join(dir, "client.yaml") }

func processesPath(dir string) string { return filepath.Join(dir, "processes.json") }

// Prepare makes the grid's folder, or opens the one that is there. It starts nothing, so
// a new folder can be copied to other machines, which each start their own nodes from it.
func Prepare(dir string, spec Spec) (*Grid, error) {
	dir, err := localpath.Abs(dir)
	if err != nil {
		return nil, err
	}
	for _, sub := range []string{"join", "nodes", "logs"} {
		if err := durable.MkdirAll(filepath.Join(dir, sub), 0o700); err != nil {
			return nil, err
		}
	}
	spec.Nodes = slices.Clone(spec.Nodes)
	g := &Grid{Dir: dir, spec: spec, children: map[string]*child{}}
	if err := g.assignAddresses(); err != nil {
		return nil, err
	}
	for _, n := range spec.Nodes {
		g.processes = append(g.processes, n.process(dir, spec.Program))
		if n.Role == Factory {
			if err := n.saveSettings(dir); err != nil {
				return nil, err
			}
		}
	}
	if g.Config, err = client.LoadConfig(ConfigPath(dir)); errors.Is(err, client.ErrNoConfig) {
		err = g.found()
	} else if err == nil && !slices.ContainsFunc(spec.Nodes, func(n Node) bool { return slices.Contains(g.Config.Matchmakers, n.Address) }) {
		return nil, fmt.Errorf("%s is for a grid that was not made in this folder; choose another folder", ConfigPath(dir))
	}
	return g, err
}

func (g *Grid) assignAddresses() error {
	earlier, err := ReadProcesses(g.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var lacking []*Node
	for i := range g.spec.Nodes {
		n := &g.spec.Nodes[i]
		if at := slices.IndexFunc(earlier, func(p Process) bool { return p.Name == n.Name }); at >= 0 && n.Address == "" {
			n.Address = earlier[at].Address
		}
		if n.server() && n.Address == "" {
			lacking = append(lacking, n)
		}
	}
	addresses, err := node.FreeAddresses(len(lacking))
	for i, address := range addresses {
		lacking[i].Address = address
	}
	return err
}

// found does what `tess admin init`, `apply` and `token issue` do. client.yaml comes last: it marks the folder as whole.
func (g *Grid) found() error {
	var members []Node
	var addresses []string
	for _, n := range g.spec.Nodes {
		if n.matchmaker() {
			members, addresses = append(members, n), append(addresses, n.Address)
		}
	}
	if len(members) == 0 {
		return errors.New("a grid needs a matchmaker")
	}
	first := members[0]
	state, token, err := matchmaker.Init(g.Process(first.Name).Dir, first.Name, first.Address, g.spec.Layout)
	if err != nil {
		return err
	}
	g.Config = matchmaker.AdminConfig(state, addresses)
	if err := g.saveToken(first, token); err != nil {
		return err
	}
	if err := errors.Join(g.issueTokens(state.Issue), g.SaveProcesses()); err != nil {
		return err
	}
	return g.Config.Save(ConfigPath(g.Dir))
}

// issueTokens gives a join token to each server and site that has none.
func (g *Grid) issueTokens(issue func(*api.IssueTokenRequest) (*api.IssueTokenResponse, error)) error {
	nodes := slices.Clone(g.spec.Nodes)
	for _, site := range g.spec.Layout.GetSites() {
		nodes = append(nodes, Node{Role: Pilot, Site: site.Name})
	}
	for _, n := range nodes {
		if _, err := os.Stat(n.tokenPath(g.Dir)); err == nil {
			continue
		}
		issued, err := issue(n.credential())
		if err != nil {
			return err
		}
		if err := g.saveToken(n, issued.Token); err != nil {
			return err
		}
	}
	return nil
}

func (g *Grid) saveToken(n Node, token string) error {
	invitation, err := matchmaker.Invite(g.Config, token)
	if err != nil {
		return err
	}
	return durable.WriteFile(n.tokenPath(g.Dir), []byte(invitation+"\n"), 0o600)
}

// Processes lists every node of the spec. PID is 0 for one that this Grid has not started.
func (g *Grid) Processes() []Process {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.processes)
}

// Process finds a node by name. It returns the zero Process if there is none.
func (g *Grid) Process(name string) Process {
	g.mu.Lock()
	defer g.mu.Unlock()
	if p := g.find(name); p != nil {
		return *p
	}
	return Process{}
}

func (g *Grid) find(name string) *Process {
	for i := range g.processes {
		if g.processes[i].Name == name {
			return &g.processes[i]
		}
	}
	return nil
}

// SaveProcesses writes processes.json.
func (g *Grid) SaveProcesses() error {
	text, err := json.MarshalIndent(g.Processes(), "", " ")
	if err != nil {
		return err
	}
	return durable.WriteFile(processesPath(g.Dir), append(text, '\n'), 0o600)
}

// ReadProcesses reads a grid folder's processes.json.
func ReadProcesses(dir string) (processes []Process, err error) {
	text, err := os.ReadFile(processesPath(dir))
	if err == nil {
		err = json.Unmarshal(text, &processes)
	}
	return processes, err
}

// Lists reports whether a server's folder is one that a local grid has made for it.
func Lists(dir string) bool {
	processes, _ := ReadProcesses(filepath.Dir(filepath.Dir(dir))) // any other has no such list
	return slices.ContainsFunc(processes, func(p Process) bool { return p.Dir == dir })
}
