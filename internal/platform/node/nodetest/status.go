package nodetest

import (
	"example.org/tess/api"
)

// Status is what the named server last reported, or nil.
func (g *Grid) Status(name string) *api.NodeStatus {
	for _, n := range g.Registry.Nodes() {
		if n.GetNode().GetName() == name {
			return n.GetStatus()
		}
	}
	return nil
}
