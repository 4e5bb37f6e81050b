package nodetest

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/waittest"
)

// Await polls until done, and fails the test if that takes a minute.
func Await(t testing.TB, what string, done func() bool) {
	t.Helper()
	waittest.Until(t, what, done)
}

// Status is what the named server last reported, or nil.
func (g *Grid) Status(name string) *api.NodeStatus {
	for _, n := range g.Registry.Nodes() {
		if n.GetNode().GetName() == name {
			return n.GetStatus()
		}
	}
	return nil
}
