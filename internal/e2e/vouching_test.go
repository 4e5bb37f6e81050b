package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/seedtest"
	"example.org/tess/internal/syntax/units"
)

// A churn changes a grid's stores at random, and holds the check to its word.
type churn struct {
	*gridtest.Grid
	t      *testing.T
	rand   *rand.Rand
	listed []string
	spare  []string // that have yet to join
	tasks  []string
}

const churnJobs = 6

// Stores join, go away, are drained and are removed, and the matchmakers are restored. Whenever the check then passes, any one store can be lost.
func TestWheneverTheCheckPassesAnyOneStoreCanBeLost(t *testing.T) {
	t.Parallel()
	for seed := range seedtest.Count(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newChurn(t, seed)
			steps := []func(){c.visit, c.join, c.outage, c.retire, func() { restoreFrom(t, c.Grid, "b") }}
			for _, i := range c.rand.Perm(len(steps)) {
				t.Log("step", i, "with", c.listed)
				steps[i]()
				awaitHealthy(c.Grid)
				c.outlivesAnyOne()
			}
		})
	}
}

func newChurn(t *testing.T, seed uint64) *churn {
	shape := gridtest.Small()
	shape.Stores, shape.Lease = 4, units.Duration(2*time.Second)
	c := &churn{Grid: gridtest.PrepareBehind(t, shape, func(string) string { return "" }), t: t, rand: rand.New(rand.NewPCG(seed, 0))}
	for _, p := range c.Processes() {
		if p.Role == "store" && p.Region != "" && len(c.spare) < 3 {
			c.spare = append(c.spare, p.Name)
			continue
		} else if p.Role == "store" {
			c.listed = append(c.listed, p.Name)
		}
		startNodes(t, c.Grid, p.Name)
	}
	c.awaitListed()
	c.work()
	awaitHealthy(c.Grid)
	c.Run("admin", "backup", "b")
	return c
}

func (c *churn) awaitListed() {
	c.Eventually("the stores have joined", func() bool {
		d, _ := c.Admin.Admin.GetDirectory(c.t.Context(), new(api.GetDirectoryRequest))
		return len(d.Servers(api.Role_ROLE_STORE, "")) == len(c.listed)
	})
}

func (c *churn) any() string { return c.listed[c.rand.IntN(len(c.listed))] }

func (c *churn) work() {
	c.tasks = append(c.tasks, c.Run("submit", "--count", fmt.Sprint(churnJobs), "--wait", "--", "echo", fmt.Sprintf("output {job} of round %d.", len(c.tasks))))
}

func (c *churn) join() {
	startNodes(c.t, c.Grid, c.spare[0])
	c.listed, c.spare = append(c.listed, c.spare[0]), c.spare[1:]
	c.awaitListed()
	c.work()
}

func (c *churn) outage() {
	away := c.any()
	if c.Kill(away); c.rand.IntN(2) == 0 {
		wipe(c.t, c.Grid, away)
	}
	c.work()
	startNodes(c.t, c.Grid, away)
}

func (c *churn) remove(name string) bool {
	_, _, code := c.Try("admin", "node", "remove", name)
	if code == 0 {
		wipe(c.t, c.Grid, name)
		c.listed = slices.DeleteFunc(c.listed, func(n string) bool { return n == name })
	}
	return code == 0
}

func (c *churn) retire() {
	name := c.any()
	if c.rand.IntN(2) == 0 {
		c.Kill(name)
	} else {
		c.Run("admin", "node", "drain", name)
	}
	c.work()
	c.Eventually(name+" is removed", func() bool { return c.remove(name) })
}

// visit has two stores come and go while another is away, so that no audit sees them. The operator removes them if the grid allows it.
func (c *churn) visit() {
	away, visitors := c.any(), slices.Clone(c.spare[:2])
	c.Kill(away)
	c.join()
	c.join()
	c.work()
	for _, name := range visitors {
		c.Kill(name)
	}
	startNodes(c.t, c.Grid, away)
	for _, name := range visitors {
		c.Eventually(name+" is removed, or missed", func() bool {
			_, stderr, _ := c.Try("admin", "node", "remove", name)
			return strings.Contains(stderr, "no store has") || c.remove(name)
		})
	}
	for _, name := range c.listed {
		if !c.Running(name) {
			startNodes(c.t, c.Grid, name)
		}
	}
}

// outlivesAnyOne looks for each output in the stores' packs, with the stores paused so that no copy moves meanwhile.
func (c *churn) outlivesAnyOne() {
	for _, name := range c.listed {
		c.Signal(name, syscall.SIGSTOP)
		defer c.Signal(name, syscall.SIGCONT)
	}
	disks := make([][]byte, len(c.listed))
	for i, name := range c.listed {
		for _, pack := range must(filepath.Glob(filepath.Join(c.Process(name).Dir, "objects/packs/*/*"))) {
			data, _ := os.ReadFile(pack) // one that has just been removed holds nothing
			disks[i] = append(disks[i], data...)
		}
	}
	for i := range len(c.tasks) * churnJobs {
		output := fmt.Appendf(nil, "output %d of round %d.", i%churnJobs, i/churnJobs)
		if n := len(slices.DeleteFunc(slices.Clone(disks), func(disk []byte) bool { return !bytes.Contains(disk, output) })); n < 2 {
			c.t.Fatalf("the check has passed, and %d stores have %s", n, output)
		}
	}
}
