package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/control/matchmaker"
	"example.org/tess/internal/data/placement"
)

func newAdminCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "admin", Short: "Make a grid, and change its layout, servers and credentials"}
	cmd.AddCommand(newInitCommand(), newApplyCommand(), newLayoutCommand(), newTokenCommand(), newConfigCommand(), newNodeCommand(), newKeyCommand())
	cmd.AddCommand(newSiteCommand(), newReleaseCommand(), newLinkCommand(), newForgetCommand(), newVerifyCommand(), newAdminLogCommand())
	cmd.AddCommand(newBanCommands()...)
	cmd.AddCommand(newRecoveryCommands()...)
	return cmd
}

// adminCommand makes a command that calls the grid with exactly args arguments.
func adminCommand(use, short string, args int, run func(*cobra.Command, *client.Client, []string) error) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(args)}
	return onGrid(cmd, func(c *client.Client, args []string) error { return run(cmd, c, args) })
}

func newInitCommand() *cobra.Command {
	var dir, name, address, out string
	cmd := &cobra.Command{
		Use:   "init --dir DIR --address HOST:PORT",
		Short: "Make a new grid, in the folder of its first matchmaker",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := os.Stat(out); !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s exists and may be another grid's; move it, or pass --save", out)
			}
			state, _, err := matchmaker.Init(dir, name, address, new(api.Layout))
			if err != nil {
				return err
			}
			cfg := matchmaker.AdminConfig(state, []string{address})
			if err := cfg.Save(out); err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "%s is the admin's credential; keep it safe. Next:\n  tess matchmaker --dir %s --advertise %s\n", out, dir, address)
			return nil
		},
	}
	f := cmd.Flags()
	f.StringVar(&dir, "dir", "", "the first matchmaker's new `folder`")
	f.StringVar(&address, "address", "", "the `HOST:PORT` at which others will reach it")
	f.StringVar(&name, "name", "matchmaker-0", "its name")
	f.StringVar(&out, "save", "client.yaml", "the `file` to write the admin's configuration to")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), cmd.MarkFlagRequired("address")))
	return cmd
}

func newApplyCommand() *cobra.Command {
	var dryRun bool
	cmd := adminCommand("apply grid.yaml", "Set the regions, sites, links, shares and limits of the running grid", 1,
		func(cmd *cobra.Command, c *client.Client, args []string) error {
			file, err := readGridFile(args[0])
			if err != nil {
				return err
			}
			resp, err := c.Admin.Apply(cmd.Context(), &api.ApplyRequest{Layout: file.layout(), DryRun: dryRun})
			if err != nil {
				return err
			}
			for _, change := range resp.Changes {
				fmt.Fprintln(cmd.OutOrStdout(), change)
			}
			if dryRun || len(resp.Changes) == 0 {
				fmt.Fprintln(cmd.ErrOrStderr(), "Nothing was changed.")
			}
			warnOfExposure(cmd, c)
			return nil
		})
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "print the changes and make none")
	return cmd
}

func newLayoutCommand() *cobra.Command {
	return adminCommand("layout", "Print the grid.yaml that is in force, with its defaults", 0,
		func(cmd *cobra.Command, c *client.Client, _ []string) error {
			d, err := c.Admin.GetDirectory(cmd.Context(), new(api.GetDirectoryRequest))
			if err != nil {
				return err
			}
			return printYAML(cmd, newGridFile(d.Layout))
		})
}

func printYAML(cmd *cobra.Command, v any) error {
	e := yaml.NewEncoder(cmd.OutOrStdout())
	e.SetIndent(2)
	return errors.Join(e.Encode(v), e.Close())
}

func newNodeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "node", Short: "Drain, resume or remove a server"}
	add := func(use, short string, state api.SetNodeStateRequest_State) {
		cmd.AddCommand(adminCommand(use, short, 1, func(cmd *cobra.Command, c *client.Client, args []string) error {
			_, err := c.Admin.SetNodeState(cmd.Context(), &api.SetNodeStateRequest{Name: args[0], State: state})
			return err
		}))
	}
	add("drain NAME", "Give a server nothing new, and let others take over what it holds", api.SetNodeStateRequest_STATE_DRAINING)
	add("resume NAME", "Undo a drain", api.SetNodeStateRequest_STATE_ACTIVE)
	add("remove NAME", "Take a server out of the grid and revoke its token", api.SetNodeStateRequest_STATE_REMOVED)
	return cmd
}

// publicConfig is a client.yaml with no token, naming the matchmakers that the grid has now.
func publicConfig(cmd *cobra.Command, c *client.Client) (client.Config, error) {
	own, err := client.LoadConfig(cmd.Flag("config").Value.String())
	if err != nil {
		return client.Config{}, err
	}
	d, err := c.Admin.GetDirectory(cmd.Context(), new(api.GetDirectoryRequest))
	return client.Config{Matchmakers: api.Addresses(d.Servers(api.Role_ROLE_MATCHMAKER, "")), CA: own.CA}, err
}

func newConfigCommand() *cobra.Command {
	return adminCommand("config", "Print a client.yaml without a token, for people who use `tess login`", 0,
		func(cmd *cobra.Command, c *client.Client, _ []string) error {
			cfg, err := publicConfig(cmd, c)
			if err != nil {
				return err
			}
			return printYAML(cmd, cfg)
		})
}

// warnOfExposure follows `admin apply`, which has succeeded whatever this finds.
func warnOfExposure(cmd *cobra.Command, c *client.Client) {
	d, _ := c.Admin.GetDirectory(cmd.Context(), new(api.GetDirectoryRequest))
	if text := placement.Exposure(d.Servers(api.Role_ROLE_STORE, "")); text != "" {
		note(cmd, "warning: %s", printable(text))
	}
}
