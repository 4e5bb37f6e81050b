package cli

import (
	"context"
	"io"
	"path/filepath"
	"sync"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/rootfile"
)

func newPartialCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "partial TASK DIR [GLOB...]",
		Short: "Fetch the outputs of the steps that have finished so far",
		Long: `Fetch the outputs of a running task's finished steps into DIR/steps/, each step once, for a first look:

  tess partial 17 early && hadd -f early.root early/steps/*/hist.root

DIR/partial.json lists them in order, with their share of the task. There is no manifest, since this is not the result.
Run it again to add what is new. It reads the jobs' saves from the regions' caches, and costs the task nothing.`,
		Args: wantArgs(2, -1),
	}
	asJSON := jsonFlag(cmd)
	return onTarget(cmd, false, func(c *client.Client, t target, rest []string) error {
		var trees rootfile.Reader
		var once sync.Once
		var caches *cacheclient.Client // of one region, for all
		count := func(ctx context.Context, job *api.RehearseResponse, in *api.Input) (int64, error) {
			once.Do(func() { caches = cacheclient.New(c.Dialer(), job.GetRegion(), job.GetDirectory) })
			return trees.Count(ctx, in.GetFile().GetSize(), job.GetBinding().GetProgram().GetEntries(), func(w io.Writer, offset, length int64) error {
				return caches.Copy(ctx, w, in, offset, length)
			})
		}
		p, err := c.Partial(cmd.Context(), t.task, rest[0], client.PartialOptions{Globs: rest[1:], Count: count})
		if err != nil {
			return err
		}
		note(cmd, "Fetched %s of task %d into %s.", client.Percent(p.Share), t.task, filepath.Join(rest[0], "steps"))
		if p.Unreached != "" {
			warn(cmd, []string{"some finished steps could not be read, and are not in the share: " + p.Unreached})
		}
		if p.Unchecked != "" {
			warn(cmd, []string{p.Unchecked})
		}
		if *asJSON {
			return printJSON(cmd.OutOrStdout(), p)
		}
		return nil
	})
}
