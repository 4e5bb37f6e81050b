// Package replicatest starts replicas inside a test.
package replicatest

import (
	"testing"

	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/waittest"
)

// Start returns the leader of a new group of one, which stops with the test.
func Start(t testing.TB, machines map[byte]replica.Machine) *replica.Replica {
	t.Helper()
	cfg := replica.Config{Dir: waittest.QuietDir(t), Name: "only", Address: "127.0.0.1:0", Machines: machines}
	if _, err := replica.Bootstrap(cfg); err != nil {
		t.Fatal(err)
	}
	r, err := replica.Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := r.Close(); err != nil {
			t.Error(err)
		}
	})
	if _, _, err := r.Leader(t.Context()); err != nil {
		t.Fatal(err)
	}
	return r
}
