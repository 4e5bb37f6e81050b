//go:build linux

package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/job/local"
)

// newGetSentCommand serves the Python package's judge, which repeats a retry's ranges with the files that the retry sent.
func newGetSentCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get-sent TASK.JOB DIR", Short: "Fetch a job's sent files under DIR, and print the path of their folder or tar file", Args: wantArgs(2, 2), Hidden: true}
	return onTarget(cmd, true, func(c *client.Client, t target, rest []string) error {
		job, err := c.Tasks.Rehearse(cmd.Context(), &api.RehearseRequest{Task: t.task, Job: t.job})
		if err != nil {
			return err
		} else if job.GetBinding().GetBundle() == nil {
			return fmt.Errorf("job %d.%d was sent no files", t.task, t.job)
		}
		caches := cacheclient.New(c.Dialer(), job.GetRegion(), job.GetDirectory)
		defer caches.Close()
		caches.GiveUp = 30 * time.Second
		store, err := local.New(rest[0], 0, 0, 0)
		if err != nil {
			return err
		}
		use := local.Use{Name: "sent files", Copied: true, Limits: filetree.Limits{Bytes: 2 * api.MaxSendBytes, Files: 2 * api.MaxSendFiles}}
		files, err := store.Bring(cmd.Context(), job.GetBinding().GetBundle(), caches, use)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), files.Path)
		}
		return err
	})
}
