package execfile

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"
)

func TestAProgramRunsAtOnceThoughOthersAreBeingStarted(t *testing.T) {
	dir := t.TempDir()
	var runs errgroup.Group
	runs.SetLimit(16)
	for i := range 400 {
		runs.Go(func() error {
			name := filepath.Join(dir, strconv.Itoa(i))
			f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o755)
			if err != nil {
				return err
			}
			_, err = f.WriteString("#!/bin/sh\n")
			return errors.Join(err, Close(f, true), exec.CommandContext(t.Context(), name).Run())
		})
	}
	if err := runs.Wait(); err != nil {
		t.Error(err)
	}
}
