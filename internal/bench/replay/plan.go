package replay

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/syntax/textfile"
)

const (
	planFile    = "plan.json"
	planVersion = 1
	// central is the place of the matchmakers, origins, stores and users.
	central = "central"
	// firstPort is that of a machine's first server; the others follow.
	firstPort = 7440
	// registerPort is where the users' machine takes claims of crashes.
	registerPort = firstPort - 1
)

// A plan says where each process of a scenario runs. It lies beside the grid's
// credentials, in a folder that every machine gets a copy of.
type plan struct {
	Version  int               `json:"version"`
	Policy   string            `json:"policy"`
	Socket   string            `json:"socket"`
	Users    string            `json:"users"`    // the machine that plays them
	Machines map[string]string `json:"machines"` // by process
	Ports    map[string]int    `json:"ports"`    // by server
}

// registerPath is known only to those who have the plan.
func (p *plan) registerPath() string { return "/" + p.Socket[1:] }

// readMachines reads lines of "HOST PLACE...", and returns the hosts of each place.
func readMachines(path string) (map[string][]string, error) {
	text, err := textfile.Read(path)
	places := map[string][]string{}
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		for i := 1; i < len(words) && !strings.HasPrefix(words[0], "#"); i++ {
			places[words[i]] = append(places[words[i]], words[0])
		}
	}
	return places, err
}

// Spread assigns the scenario's processes to the machines listed in a file, and
// makes the folder dir from which each of them starts its share.
//
// A line of the file is a host's name and the places it serves: "central", regions, sites (for
// their pilots) or single processes. Where a place has enough hosts, each server has one to itself.
func Spread(s *scenario.Scenario, machinesFile, dir, policy string) error {
	places, err := readMachines(machinesFile)
	if err != nil {
		return err
	}
	p := &plan{Version: planVersion, Policy: policy, Socket: "@tessbench-" + rand.Text(), Machines: map[string]string{}, Ports: map[string]int{}}
	all := nodes(s, "", "", "")
	groups := map[string][]node{central: {{}}} // the nameless one stands for the users
	for _, n := range all {
		place := n.Region
		if places[n.Name] != nil {
			place = n.Name
		} else if isPilot(n) && places[n.Site] != nil {
			place = n.Site
		} else if place == "" {
			place = central
		}
		groups[place] = append(groups[place], n)
	}
	for place, group := range groups {
		hosts := places[place]
		if len(hosts) == 0 {
			return fmt.Errorf("%s lists no host for %s", machinesFile, place)
		}
		servers := len(slices.DeleteFunc(slices.Clone(group), isPilot)) // they come first
		for i, n := range group {
			p.Machines[n.Name] = hosts[i%len(hosts)]
			if spare := len(hosts) - servers; i >= servers && spare >= servers {
				p.Machines[n.Name] = hosts[servers+(i-servers)%spare]
			}
		}
	}
	p.Users = p.Machines[""]
	delete(p.Machines, "")
	used := map[string]int{}
	for _, n := range all {
		if host := p.Machines[n.Name]; !isPilot(n) {
			p.Ports[n.Name] = firstPort + used[host]
			used[host]++
		}
	}
	if _, err := os.Stat(filepath.Join(dir, planFile)); err == nil {
		return fmt.Errorf("%s already holds a plan; name a new folder", dir)
	}
	if _, err := localgrid.Prepare(workDir(dir).grid(), p.spec(s, all, []string{"tess"})); err != nil {
		return err
	}
	return scenario.WriteJSON(filepath.Join(dir, planFile), p)
}

func (p *plan) spec(s *scenario.Scenario, all []node, program []string) localgrid.Spec {
	spec := localgrid.Spec{Layout: layout(&s.Topology, p.Policy), Program: program}
	for _, n := range all {
		ns := n.spec()
		if port := strconv.Itoa(p.Ports[n.Name]); !isPilot(n) {
			ns.Address, ns.Listen = net.JoinHostPort(p.Machines[n.Name], port), ":"+port
		}
		spec.Nodes = append(spec.Nodes, ns)
	}
	return spec
}
