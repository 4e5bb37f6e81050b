package e2e

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/localgrid/gridtest"
)

// A backup is taken while jobs are in pieces. Their owners go on, and finish, hold, cancel or remove them. Then every
// matchmaker's disk is lost, and the backup alone is restored under running pilots, of which some fail.
func TestPromisesHoldAcrossRestores(t *testing.T) {
	fates := []string{"leave", "finish", "hold", "finish and remove", "cancel and remove"}
	tr := trial{grid: gridtest.Start(t, smallCaches()), stories: make([]func(*physicist), len(fates)), sights: []string{sawCut}}
	tr.run(t, func(n *nemesis, goOn func() bool) {
		defer n.harassPilots("kill", "pause", "stop")()
		work := map[*physicist]*spanning{}
		for again := true; again; again = goOn() {
			for i, fate := range n.shuffled(fates) {
				work[n.users[i]] = &spanning{physicist: n.users[i], fate: fate}
			}
			phase := func(do func(*spanning)) {
				if !t.Failed() {
					n.everyUser(func(u *physicist) { do(work[u]) })
				}
			}
			phase((*spanning).beforeBackup)
			time.Sleep(n.while(1))
			n.record.note("back up")
			n.Run("admin", "backup", "backup")
			phase((*spanning).afterBackup)
			n.restore("backup", "--backup-only")
			if n.rand.IntN(3) == 0 { // the first restore is itself forgotten
				phase((*spanning).submitInVain)
				n.restore("backup", "--backup-only")
			}
			phase((*spanning).afterRestore)
			n.replace(n.pick(named(n.Grid, "store")...))
			n.awaitCheck()
		}
	})
}

func (n *nemesis) restore(backup string, flags ...string) {
	n.record.note("restore")
	n.record.see("restore")
	members := named(n.Grid, "matchmaker")
	wipe(n.t, n.Grid, members...)
	if n.rand.IntN(3) == 0 {
		n.fail("wipe", 0, named(n.Grid, "cache")...)
	}
	if n.rand.IntN(2) == 0 {
		n.fail("kill", 0, n.shuffled(named(n.Grid, "store"))[n.rand.IntN(3):]...)
	}
	first := n.Process(n.pick(members...))
	n.Run(append([]string{"admin", "restore", backup, "--dir", first.Dir, "--name", first.Name, "--address", first.Address}, flags...)...)
	startNodes(n.t, n.Grid, members...)
}

// spanning is one user's work that is under way at a backup.
type spanning struct {
	*physicist
	fate     string
	sliced   sliced
	follower string // a task that waits for the sliced one
	shipment shipment
	known    map[string]bool // the user's tasks in the backup
}

func (w *spanning) beforeBackup() {
	w.sliced = w.submitSliced("none")
	w.follower = w.start("submit", "--input-task", w.sliced.id, "--glob", "o", "--files-per-job", "2", "--slices", "3",
		"--", "sh", "-c", "cat {input}; sleep 0.{slice}")
	w.shipment = w.ship()
	w.known = maps.Clone(w.tasks)
}

func (w *spanning) all() []string { return []string{w.follower, w.sliced.id, w.shipment.task} }

func (w *spanning) removes() bool {
	return w.fate == "finish and remove" || w.fate == "cancel and remove"
}

func (w *spanning) collect() {
	w.finish(w.sliced.id)
	w.checkSliced(w.sliced)
	w.finish(w.follower)
	made := w.results[w.sliced.id]
	w.expect(w.follower, map[string]string{"0/stdout": strings.Repeat(made["0/o"], 3) + strings.Repeat(made["1/o"], 3)})
	w.receive(w.shipment)
}

func (w *spanning) discard() {
	w.do(append([]string{"cancel"}, w.all()...)...)
	w.remove(w.follower)
	w.remove(w.sliced.id)
	w.scrap(w.shipment)
	delete(w.tasks, w.shipment.task)
	delete(w.results, w.shipment.task)
}

func (w *spanning) afterBackup() {
	switch w.fate {
	case "finish", "finish and remove":
		w.collect()
	case "hold":
		w.do(append([]string{"hold"}, w.all()...)...)
	}
	if w.removes() {
		w.discard()
	}
	w.submitInVain()
}

// submitInVain leaves tasks running for a restore to forget.
func (w *spanning) submitInVain() {
	w.submitSliced("none")
	w.ship()
}

func (w *spanning) afterRestore() {
	w.tasks = w.known
	w.checkList()
	if !w.removes() {
		w.collect()
	} else {
		// What was removed stays gone. Such a task must still end, and what it does give must be right.
		for _, task := range slices.Backward(w.all()) {
			if _, stderr, code := w.ask("wait", task, "--timeout", "2m"); code > 1 {
				w.failf("task %s was removed after the backup, and now does not end: %s%v", task, stderr, w.jobs(task))
			}
		}
		if _, _, code := w.ask("get", w.shipment.task, w.fresh("out")); code == 0 {
			w.expect(w.shipment.task, w.shipment.want)
		}
		w.sliced.removed = true
		w.checkSliced(w.sliced)
	}
	w.receive(w.ship()) // while the grid may still list content that the stores have deleted
	if w.removes() {
		w.discard()
	}
}
