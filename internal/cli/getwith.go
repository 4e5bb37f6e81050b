package cli

import (
	"cmp"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/data/cacheclient"
)

// newGetWithCommand serves the Python package, which repeats some of a task's ranges at home.
func newGetWithCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get-with TASK DIR", Short: "Fetch the files of a task's --with into DIR/NAME/", Args: wantArgs(2, 2), Hidden: true}
	return onGrid(cmd, func(c *client.Client, args []string) error {
		tasks, err := taskNumbers("task", args[:1])
		if err != nil {
			return usageError{err}
		}
		job, err := c.Tasks.Rehearse(cmd.Context(), &api.RehearseRequest{Task: tasks[0]})
		if err != nil {
			return err
		}
		caches := cacheclient.New(c.Dialer(), job.GetRegion(), job.GetDirectory)
		defer caches.Close()
		caches.GiveUp = 30 * time.Second
		for _, with := range job.GetBinding().GetWith() {
			for _, in := range with.GetInputs() {
				name := filepath.Join(args[1], path.Clean("/"+with.GetName()+"/"+in.GetFile().Shown()))
				if err := os.MkdirAll(filepath.Dir(name), 0o777); err != nil {
					return err
				}
				f, err := os.Create(name)
				if err != nil {
					return err
				}
				if err := cmp.Or(caches.Copy(cmd.Context(), f, in, 0, in.GetFile().GetSize()), f.Close()); err != nil {
					return cmp.Or(err, os.Remove(name))
				}
			}
		}
		return nil
	})
}
