package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

// Each node in turn is upgraded, the moment that the check passes. Some users keep the last release's program, and others
// have this one from the start. Some divisible jobs run all the while, and others are held halfway.
func TestPromisesHoldWhileAGridIsUpgraded(t *testing.T) {
	onlyInTheLongCheck(t)
	const jobs, steps = 2, 12
	old, dir, shape := buildRelease(t, release09), t.TempDir(), roomyShape()
	shape.Archive, shape.Mounts = t.TempDir(), []string{t.TempDir()}
	t.Cleanup(func() { _ = localgrid.Down(dir) })
	for _, args := range [][]string{{"up", "--detach"}, {"down"}} {
		if out, err := exec.CommandContext(t.Context(), old, append(args, "--dir", dir)...).CombinedOutput(); err != nil {
			t.Fatalf("tess %v: %v\n%s", args, err, out)
		}
	}
	g, program := gridtest.Open(t, dir, shape, old), gridtest.Build(t)
	early := func(story func(*physicist)) func(*physicist) {
		return func(u *physicist) {
			u.Grid, u.noSoftware = u.Using(program), true
			story(u)
		}
	}
	stories := []func(*physicist){
		nil, (*physicist).pieces, (*physicist).saves, (*physicist).meddles, (*physicist).retries, (*physicist).chains,
		early((*physicist).steps), early((*physicist).ships), early((*physicist).retries), early((*physicist).chains),
	}
	trial{grid: g, stories: stories, sights: []string{sawCut}}.run(t, func(n *nemesis, goOn func() bool) {
		u := n.users[0]
		halfway := func() string {
			task := u.start("submit", "--count", fmt.Sprint(jobs), "--slices", fmt.Sprint(steps), "--output", "o", "--merge", joinOnce, "--", "sh", "-c",
				`echo {job}.{slice} | tee o; sleep 0.2; until [ {slice} != 3 ] || [ -e "$0"/go ]; do sleep 0.1; done`, shape.Mounts[0])
			n.Eventually("the fourth step runs", func() bool { out, _, _ := u.Try("logs", "--stdout", task+".0"); return strings.Contains(out, "0.3") })
			return task
		}
		running, held := halfway(), halfway()
		u.do("hold", held)

		n.check(localgrid.Install(program, n.Processes()[0].Argv[0]))
		upgrade := func(name string) {
			n.awaitCheck()
			n.record.note("upgrade %s", name)
			n.Signal(name, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[n.rand.IntN(2)])
			n.Wait(name)
			n.check(n.Start(name))
		}
		pilots := n.shuffled(named(g, "pilot"))
		for _, name := range n.shuffled(slices.Concat(named(g, "matchmaker"), named(g, "store"), named(g, "origin"), named(g, "relay"))) {
			upgrade(name)
			n.fail("pause", n.while(1), n.pick(pilots...))
		}
		rest := n.shuffled(slices.Concat(named(g, "cache"), pilots))
		for i, name := range rest {
			if i == len(rest)/2 {
				u.do("release", held)
				n.Write(shape.Mounts[0], "go", nil)
			}
			upgrade(name)
			n.fail("pause", n.while(1), n.pick(pilots...))
		}
		for goOn() {
			n.strikePieces()
		}

		want := map[string]string{}
		for job := range jobs {
			var log string
			for step := range steps {
				log += fmt.Sprintf("%d.%d\n", job, step)
			}
			want[fmt.Sprint(job, "/stdout")], want[fmt.Sprint(job, "/o")] = log, "begin\n"+log+"end\n"
		}
		for _, task := range []string{running, held} {
			u.finish(task)
			u.expect(task, want)
		}
	})
}
