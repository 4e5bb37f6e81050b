package localgrid_test

import (
	"fmt"
	"os/exec"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.org/tess/internal/localgrid"
)

func TestAnInstalledProgramRunsAtOnceThoughOthersAreStarting(t *testing.T) {
	program, err := exec.LookPath("true")
	if err != nil {
		t.Fatal(err)
	}
	var all errgroup.Group
	all.SetLimit(16)
	dir := t.TempDir()
	for i := range 400 {
		all.Go(func() error {
			to := fmt.Sprint(dir, "/", i, "/true")
			if err := localgrid.Install(program, to); err != nil {
				return err
			}
			return exec.Command(to).Run()
		})
	}
	if err := all.Wait(); err != nil {
		t.Error(err)
	}
}
