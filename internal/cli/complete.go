package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
)

// fromGrid offers what the grid lists, and nothing if the grid takes longer than a shell should wait.
func fromGrid(cmd *cobra.Command, list func(context.Context, *client.Client) []string) ([]string, cobra.ShellCompDirective) {
	const directive = cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveKeepOrder
	c, err := openClient(cmd)
	if err != nil {
		return nil, directive
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(cmd.Context(), 2*time.Second)
	defer cancel()
	return list(ctx, c.WithPatience(0)), directive
}

func completeTasks(cmd *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
	return fromGrid(cmd, func(ctx context.Context, c *client.Client) (words []string) {
		page, _ := c.Tasks.ListTasks(ctx, &api.ListTasksRequest{Limit: 100})
		for _, s := range page.GetTasks() {
			words = append(words, cobra.CompletionWithDesc(fmt.Sprint(s.GetTask()), printable(s.GetState()+" "+s.GetName())))
		}
		return words
	})
}

func completeDatasets(cmd *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
	return fromGrid(cmd, func(ctx context.Context, c *client.Client) (words []string) {
		page, _ := c.Datasets.ListDatasets(ctx, &api.ListDatasetsRequest{})
		seen := map[string]bool{}
		for _, d := range page.GetDatasets() {
			if !seen[d.GetName()] {
				words, seen[d.GetName()] = append(words, d.GetName()), true
			}
		}
		return words
	})
}

func completeSoftware(cmd *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
	return fromGrid(cmd, func(ctx context.Context, c *client.Client) (words []string) {
		page, _ := c.Software.ListSoftware(ctx, &api.ListSoftwareRequest{})
		for _, s := range page.GetSoftware() {
			words = append(words, s.GetName())
		}
		return slices.Compact(words)
	})
}

// completeFirst completes the first argument with first, and the others with file names.
func completeFirst(first cobra.CompletionFunc) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
		if len(args) > 0 {
			return nil, cobra.ShellCompDirectiveDefault
		}
		return first(cmd, args, typed)
	}
}
