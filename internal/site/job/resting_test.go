package job

import (
	"bytes"
	"cmp"
	"os"
	"testing"

	"example.org/tess/internal/site/job/local"
)

func TestAnOutputThatRotsAfterItsStepIsNotKept(t *testing.T) {
	for name, merge := range map[string][]string{"kept": nil, "merged": {"sh", "-c", "cat {parts} > {output}"}} {
		t.Run(name, func(t *testing.T) {
			r := newRotting(t)
			b := shell(`if [ $1 = 1 ]; then `+pause+`fi; head -c 77777 /dev/zero > out`, "{slice}")
			b.Program.Slices, b.Program.Outputs, b.Program.Merge = 2, []string{"out"}, merge
			r.runDisturbed(b, Options{}, func(*Attempt) { r.harm(77777, rot) }).ends(machineAtFault, local.ErrDamaged.Error())
		})
	}
}

func TestALogThatRotsIsNotKept(t *testing.T) {
	r := newRotting(t)
	b := shell(`if [ $1 = 1 ]; then `+pause+`else head -c 77777 /dev/zero; fi`, "{slice}")
	b.Program.Slices, b.Program.DiscardFiles = 2, true
	r.runDisturbed(b, Options{}, func(*Attempt) { r.harm(77777, rot) }).ends(machineAtFault, local.ErrDamaged.Error())
}

func TestABundleThatRotsBetweenStepsIsFetchedAgain(t *testing.T) {
	r := newRotting(t)
	b := shell(`if [ $1 = 0 ]; then `+pause+`fi; cat note`, "{slice}")
	b.Program.Slices, b.Program.DiscardFiles, b.Bundle = 2, true, r.bundle(map[string]string{"note": "right"})
	r.runDisturbed(b, Options{}, func(a *Attempt) {
		kept := a.setup.bundle.Stamp
		text, err := os.ReadFile(kept.Path)
		must(t, cmp.Or(err, os.WriteFile(kept.Path, bytes.Replace(text, []byte("right"), []byte("wrong"), 1), 0), os.Chtimes(kept.Path, kept.Modified, kept.Modified)))
	}).ends(machineAtFault, local.ErrDamaged.Error())
	b.Program.Command[2] = "cat note"
	r.run(b).gives(map[string]string{"stdout": "rightright"})
}
