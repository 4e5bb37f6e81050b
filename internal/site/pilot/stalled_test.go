package pilot_test

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/pilot"
)

// A read takes 45 s to give up on this cache. Were that time counted as work, the pilot would stay for all its 60 leases.
func TestOrphanLeavesWhenItsOnlyJobIsStuckOnAStreamedRead(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("needs curl")
	}
	s := newGrid(t, 1)
	s.grid.Join(&api.Node{Name: "frozen", Role: api.Role_ROLE_CACHE, Region: "r0", CapacityBytes: 1 << 30}, "") // listens, and no more
	s.grid.Settle()
	s.startPilot(pilot.Config{AnyUser: true, IdleExit: 3 * time.Second})
	b := s.binding(0, "ada", "curl -s {input}")
	b.Program.Stream, b.Inputs = true, []*api.Input{s.grid.Keyring().Input(&api.File{Id: 1, Path: "f", Size: 100}, 0)}
	s.next().bind(b)
	if err := s.silence(); err == nil || !strings.Contains(err.Error(), "no word from the grid") {
		t.Errorf("left with %v", err)
	}
}
