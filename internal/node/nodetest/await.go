package nodetest

import (
	"testing"
	"time"

	"example.org/tess/api"
)

// Await polls until done, and fails the test if that takes a minute.
func Await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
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
