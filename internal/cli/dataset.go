package cli

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/syntax/filelist"
	"example.org/tess/internal/syntax/units"
)

func newDatasetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "dataset", Short: "Add, list, show, share and remove datasets"}
	cmd.AddCommand(newDatasetAddCommand(), newDatasetUploadCommand(), newDatasetListCommand(), newDatasetShowCommand(), newDatasetWarmCommand(), newDatasetShareCommand(), newDatasetRemoveCommand())
	return cmd
}

func newDatasetAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME [PATH...]",
		Short: "Register files of the archive, or tasks' outputs, as a dataset",
		Long: `Register files and folders of the archive, where they lie, as a dataset. Paths start at the archive's root,
and may be patterns such as 'run2026/*/muon*.root', in quotes, where ** is any depth. Each must match something.
Prints NAME@VERSION: adding a name again makes NAME@2, and a bare NAME means the newest.

rucio:SCOPE:NAME, in place of paths, takes every file of a dataset or container in Rucio, if the origins know Rucio.

--from reads a list with one path to a line, or with the tab-separated columns PATH SIZE [ADLER32], or a Rucio
replica dump. A list with sizes is taken on trust until each file is first needed.`,
		Args: wantArgs(1, -1),
	}
	asJSON := jsonFlag(cmd)
	withMeta := metaFlag(cmd)
	from := cmd.Flags().String("from", "", "take the files from a list or a Rucio replica dump in `FILE`; - is standard input")
	var tasks list
	cmd.Flags().Var(&tasks, "from-task", "take the outputs of this complete `TASK`; may repeat")
	extend := cmd.Flags().Bool("extend", false, "with --from-task, keep the files of the newest version too, and pick outputs by its --glob")
	overlap := cmd.Flags().Bool("allow-overlap", false, "with --from-task, join tasks that have read the same file")
	replace := cmd.Flags().Bool("replace-meta", false, "with --extend, the new --meta is meant for the old files too, and may change their values")
	group := groupFlag(cmd)
	glob := cmd.Flags().String("glob", "", "with --from-task, only the outputs that match `GLOB` (default all but stdout and stderr)")
	skipEmpty := cmd.Flags().Bool("skip-empty-folders", false, "take the empty folders below the paths for unused ones, and not for disks that are not mounted")
	expect := cmd.Flags().Uint64("expect-files", 0, "refuse unless the dataset has just `N` files, as the experiment's catalogue says that it should")
	_ = cmd.RegisterFlagCompletionFunc("from-task", completeTasks)
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		sources := slices.DeleteFunc([]bool{len(args) > 1, *from != "", len(tasks) > 0}, func(given bool) bool { return !given })
		if len(sources) != 1 {
			return errors.New("give exactly one of: paths in the archive, --from FILE, or --from-task TASK")
		}
		if cmd.Flags().Changed("expect-files") && *expect == 0 {
			return errors.New("--expect-files must be at least 1, since a dataset cannot be empty")
		}
		if *replace && !*extend {
			return errors.New("--replace-meta goes with --extend")
		}
		for _, name := range []string{"glob", "extend", "allow-overlap"} {
			if cmd.Flags().Changed(name) && len(tasks) == 0 {
				return fmt.Errorf("--%s goes with --from-task", name)
			}
		}
		return nil
	}
	return onGrid(cmd, func(c *client.Client, args []string) (err error) {
		if c, err = withMeta(c); err != nil {
			return err
		}
		var dataset *api.Dataset
		c = c.Expecting(*expect).ForGroup(*group)
		switch {
		case len(tasks) > 0:
			production := client.Production{Glob: *glob, Extend: *extend, AllowOverlap: *overlap, ReplaceMeta: *replace}
			if tasks, err = numbered(cmd, tasks); err != nil {
				return err
			}
			if production.Tasks, err = taskNumbers("from-task", tasks); err != nil {
				return usageError{err}
			}
			dataset, err = c.AddProduction(cmd.Context(), args[0], production)
			if err == nil { // it is added, whether or not this is answered
				shown, _ := c.Datasets.ShowDataset(cmd.Context(), &api.ShowDatasetRequest{Name: client.Versioned(dataset)})
				defer warn(cmd, shown.GetWarnings())
			}
			if err == nil && *extend && !*asJSON && len(dataset.GetSamples()) == 1 {
				note(cmd, "The old and new files are one sample, so a merge adds them up.")
			}
		case *from != "":
			dataset, err = addFromList(cmd, c, args[0], *from, *skipEmpty)
		default:
			dataset, err = c.AddPaths(cmd.Context(), args[0], args[1:], *skipEmpty)
		}
		return announceDataset(cmd, dataset, err, *asJSON)
	})
}

func addFromList(cmd *cobra.Command, c *client.Client, name, path string, skipEmpty bool) (*api.Dataset, error) {
	r := cmd.InOrStdin()
	if path != "-" {
		f, err := os.Open(path)
		if err != nil {
			return nil, usageError{err}
		}
		defer f.Close()
		r = f
	}
	list, err := filelist.Read(r)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if list.Unavailable > 0 {
		note(cmd, "Left out %s that the dump does not mark as available.", counted(list.Unavailable, "replica"))
	}
	if len(list.Paths) > 0 {
		return c.AddPaths(cmd.Context(), name, list.Paths, skipEmpty)
	}
	return c.AddFiles(cmd.Context(), name, list.Files)
}

func announceDataset(cmd *cobra.Command, d *api.Dataset, err error, asJSON bool) error {
	if err != nil {
		return err
	}
	if asJSON {
		return printJSON(cmd.OutOrStdout(), d)
	}
	note(cmd, "Added %s (%s).", counted(d.GetFiles(), "file"), humanBytes(d.GetBytes()))
	if d.GetAliases() > 0 {
		note(cmd, "It has %s for these files. A task file can ask for those, and they get no job otherwise.", counted(d.GetAliases(), "further name"))
	}
	if samples := d.GetSamples(); len(samples) > 1 {
		note(cmd, "It keeps %d samples apart, so a merge gives a result for each: %.200s.", len(samples), printable(strings.Join(samples, ", ")))
	}
	if sharing := describeSharing(d); sharing != "" {
		note(cmd, "It is %s.", sharing)
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), client.Versioned(d))
	return err
}

func newDatasetUploadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upload NAME PATH...",
		Short: "Copy files from this machine to the grid, as a dataset",
		Long: fmt.Sprintf(`Copy files and folders from this machine to the grid's stores, as a dataset, and print NAME@VERSION.
One upload holds at most %s in 100000 files, and counts against your quota.`, units.Size(client.MaxUploadBytes)),
		Args: wantArgs(2, -1),
	}
	asJSON := jsonFlag(cmd)
	withMeta := metaFlag(cmd)
	private := cmd.Flags().Bool("private", false, "hide it from your groups")
	group := groupFlag(cmd)
	return onGrid(cmd, func(c *client.Client, args []string) error {
		c, err := withMeta(c)
		if err != nil {
			return err
		}
		dataset, err := withNotes(cmd, c).ForGroup(*group).UploadDataset(cmd.Context(), args[0], sendFiles(args[1:], nil), *private)
		return announceDataset(cmd, dataset, err, *asJSON)
	})
}

func newDatasetListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the datasets", Args: wantArgs(0, 0)}
	asJSON := jsonFlag(cmd)
	return onGrid(cmd, func(c *client.Client, _ []string) error {
		list, err := c.Datasets.ListDatasets(cmd.Context(), &api.ListDatasetsRequest{})
		if err != nil {
			return err
		}
		if *asJSON {
			return printEach(cmd, list.GetDatasets())
		}
		out := newTable(cmd.OutOrStdout(), "DATASET", "FILES", "SIZE", "ADDED", "OWNER", "GROUP")
		for _, d := range list.GetDatasets() {
			out.row(client.Versioned(d), d.GetFiles(), humanBytes(d.GetBytes()), humanTime(d.GetAddedMs()), d.GetOwner(), d.GetGroup())
		}
		return out.flush()
	})
}

func newDatasetShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:               "show NAME",
		Short:             "Show a dataset's size and how warm it is in each region",
		Args:              wantArgs(1, 1),
		ValidArgsFunction: completeDatasets,
	}
	asJSON := jsonFlag(cmd)
	files := cmd.Flags().Bool("files", false, "list its files instead")
	return onGrid(cmd, func(c *client.Client, args []string) error {
		if *files {
			return listFiles(cmd, c, args[0], *asJSON)
		}
		shown, err := c.Datasets.ShowDataset(cmd.Context(), &api.ShowDatasetRequest{Name: args[0], Trees: true})
		if err != nil {
			return err
		}
		defer warn(cmd, shown.GetWarnings())
		d, warm := shown.GetDataset(), shown.GetWarmBytes()
		if *asJSON {
			all := plainMessage(d)
			all["warm_bytes"] = plainMessage(shown)["warm_bytes"]
			if shown.GetTrees() != nil {
				all["trees"] = plainMessage(shown.GetTrees())
			}
			return printJSON(cmd.OutOrStdout(), all)
		}
		out := newTable(cmd.OutOrStdout())
		out.row("Dataset", client.Versioned(d))
		out.row("Size", counted(d.GetFiles(), "file")+", "+humanBytes(d.GetBytes()))
		out.row("Added", humanTime(d.GetAddedMs())+" by "+d.GetOwner())
		if sharing := describeSharing(d); sharing != "" {
			out.row("Access", sharing)
		}
		if trees := shown.GetTrees(); trees != nil {
			out.row("Hashed", describeTrees(trees, d.GetBytes()))
		}
		metaRows(out, d.GetMeta())
		out.row()
		out.row("REGION", "WARM", "SHARE")
		for _, region := range slices.Sorted(maps.Keys(warm)) {
			out.row(region, humanBytes(warm[region]), percent(warm[region], d.GetBytes()))
		}
		return out.flush()
	})
}

func describeTrees(trees *api.TreeCount, bytes int64) string {
	text := fmt.Sprintf("%s has trees, and %s at two origins", percent(trees.GetBytes(), bytes), percent(trees.GetTwiceBytes(), bytes))
	if len(trees.GetUnheard()) > 0 {
		text += " (no answer from " + strings.Join(trees.GetUnheard(), ", ") + ")"
	}
	return text
}

func listFiles(cmd *cobra.Command, c *client.Client, dataset string, asJSON bool) error {
	w := bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10)
	for file, err := range c.Files(cmd.Context(), dataset) {
		if err == nil && asJSON {
			err = printJSON(w, file)
		} else if err == nil {
			_, err = fmt.Fprintf(w, "%s\t%d\n", printable(file.GetPath()), file.GetSize())
		}
		if err != nil {
			return errors.Join(err, w.Flush())
		}
	}
	return w.Flush()
}
