package userapi_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

// startSmallStores runs a grid whose three stores hold 10 MB each.
func startSmallStores(t *testing.T) grid {
	g := start(t, func(s *api.Settings) { s.LeaseS = 1 })
	for i := range 3 {
		name := fmt.Sprint("store-", i)
		g.Kill(name)
		must(0, g.Start(name, "--size", "10MB"))(t)
	}
	g.awaitCheck("")
	return g
}

// awaitCheck waits until the check passes or, if want is set, says that.
func (g grid) awaitCheck(want string) {
	g.Helper()
	g.Eventually("the check to say "+want, func() bool {
		out, said, code := g.Try("grid", "--check")
		return want == "" && code == 0 || want != "" && strings.Contains(out+said, want)
	})
}

func (g grid) storedBytes() (used int64) {
	for _, n := range must(g.Admin.Overview.Grid(g.Context(), &api.GridRequest{}))(g).GetNodes() {
		if n.GetNode().GetRole() == api.Role_ROLE_STORE {
			used += n.GetStatus().GetUsedBytes()
		}
	}
	return used
}

func (g grid) writes(jobs, bytes int, flags ...string) string {
	g.Helper()
	return g.Run(append(append([]string{"submit", "--count", fmt.Sprint(jobs)}, flags...), "--", "head", "-c", fmt.Sprint(bytes), "/dev/urandom")...)
}

func TestTheUserWhoFillsTheStoresIsHeldAndOthersGoOn(t *testing.T) {
	t.Parallel()
	g := startSmallStores(t)
	ann, bob := grid{g.As("ann"), t}, grid{g.As("bob"), t}
	old := ann.writes(30, 200_000, "--wait")
	large := ann.writes(50, 200_000)
	g.Eventually("why to name the cause", func() bool {
		why := ann.Run("why", large)
		if strings.Contains(why, "the stores are full") {
			t.Fatalf("one user has filled the stores: %s", why)
		}
		// For a moment after a burst, the stores' reports are not trusted and the hold comes early. From 39 on, under 1 MiB is left to her.
		return g.status(large).GetCommitted() >= 39 && strings.Contains(why, "your jobs are held, since the stores have room for")
	})
	bob.writes(10, 1000, "--wait")
	g.awaitCheck("the users who store the most are held (ann)")

	noise := make([]byte, 1<<20+1)
	must(rand.Read(noise))(t)
	g.Write(g.Work, "f", noise)
	ann.refuses("cannot be uploaded, since the stores have room for", "dataset", "upload", "more", "f")

	ann.Run("rm", old)
	ann.Run("wait", large) // with no release
}

func TestAStoresOutageLeavesTheOthersAsItFoundThem(t *testing.T) {
	t.Parallel()
	g := startSmallStores(t)
	ann, bob := grid{g.As("ann"), t}, grid{g.As("bob"), t}
	ann.writes(50, 100_000, "--wait")
	if _, said, _ := g.Try("grid", "--check"); strings.Contains(said, "absorb") {
		t.Errorf("with the stores a third full, the check says: %s", said)
	}
	old := ann.writes(55, 100_000, "--wait")
	g.awaitCheck("")
	g.awaitCheck("could not absorb the loss of one")
	before := g.storedBytes()

	g.Kill("store-0")
	g.awaitCheck("keep the rest of their room for new outputs")
	bob.writes(3, 1000, "--wait")
	must(0, g.Start("store-0", "--size", "10MB"))(t)
	g.awaitCheck("")
	g.Eventually("the surplus copies to go", func() bool { return g.storedBytes() < before+50_000 })
	g.Kill("store-1")
	ann.Run("get", old, "out")
}

func TestTheLeaderLetsNoWantedCopyGo(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	web, url, _ := g.Admin.As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_STORE, Name: "store-0"})).Connect()
	drop := func(keepers ...string) error {
		_, err := api.NewCustodyClient(web, url).DropCopies(t.Context(), &api.DropCopiesRequest{Copies: []*api.SurplusCopy{{Object: "task/1/0/1/", Keepers: keepers}}})
		return err
	}
	refused := func(keepers ...string) {
		t.Helper()
		if err := drop(keepers...); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("beside %v: %v", keepers, err)
		}
	}
	g.Eventually("a sound drop to be let through", func() bool { return drop("store-1", "store-2") == nil })
	refused("store-1")
	g.set(func(s *api.Settings) { s.Copies = 3 })
	refused("store-1", "store-2")
}

func TestTheCheckWaitsForAsManyCopiesAsTheSettingsAsk(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	task := g.writes(12, 1000, "--wait")
	g.set(func(s *api.Settings) { s.Copies = 4 })
	g.awaitCheck("ask for 4 copies, and only 3 stores")
	g.set(func(s *api.Settings) { s.Copies = 3 })
	g.awaitCheck("")
	g.Kill("store-0")
	g.Kill("store-1")
	g.Run("get", task, "out")
}
