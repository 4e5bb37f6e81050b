package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/control/logtail"
	"example.org/tess/internal/control/matchmaker"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/durable"
)

// newRecoveryCommands lists the admin's commands for when matchmakers fail.
func newRecoveryCommands() []*cobra.Command {
	return []*cobra.Command{newBackupCommand(), newRestoreCommand(), newQuorumCommand()}
}

func newBackupCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the queue, the catalogue and the grid's secrets to a file",
		Long: "Save the queue, the catalogue and the grid's secrets to a file, while the grid runs.\n" +
			"Outputs stay in the stores. Whoever reads the file can act as an admin.",
		Args: wantArgs(1, 1),
	}
	open := clientFlag(cmd)
	cmd.Flags().StringVar(&dir, "dir", "", "read this stopped matchmaker's `folder` instead of asking the leader")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if dir != "" {
			return saveBackup(cmd, args[0], func(w io.Writer) error {
				poison, err := matchmaker.Salvage(dir, w)
				notePoison(cmd, poison)
				return err
			})
		}
		c, err := open()
		if err != nil {
			return err
		}
		defer c.Close()
		return downloadBackup(cmd, c, args[0])
	}
	return cmd
}

func downloadBackup(cmd *cobra.Command, c *client.Client, path string) error {
	for tries := 1; ; tries++ {
		// This call waits for a leader, and words a refusal.
		before, err := c.Admin.GetDirectory(cmd.Context(), new(api.GetDirectoryRequest))
		if err != nil {
			return err
		}
		err = saveBackup(cmd, path, func(w io.Writer) error { return matchmaker.Download(cmd.Context(), c, w) })
		if err == nil {
			noteBackup(cmd, c, before.GetKeyIds()[0])
		}
		if connect.CodeOf(err) != connect.CodeUnavailable || tries == 5 || dial.Pause(cmd.Context(), tries, time.Second) != nil {
			return err
		}
	}
}

// noteBackup fails nothing, since the backup is good either way.
func noteBackup(cmd *cobra.Command, c *client.Client, key uint32) {
	if _, err := c.Admin.NoteBackup(cmd.Context(), &api.NoteBackupRequest{KeyId: &key}); err != nil && connect.CodeOf(err) != connect.CodeUnimplemented {
		note(cmd, "The matchmakers could not be told of it, so they may report that a backup is overdue: %v", err)
	}
}

// saveBackup replaces path only with a backup that is whole and has been read back.
func saveBackup(cmd *cobra.Command, path string, write func(io.Writer) error) error {
	f, err := durable.Create(path, 0o600)
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", path, err)
	}
	defer f.Discard()
	if err := write(f); err != nil {
		return err
	}
	size, err := f.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	changed, err := replica.CheckBackup(io.NewSectionReader(f, 0, size))
	if err != nil {
		return err
	}
	if err := f.Commit(); err != nil {
		return err
	}
	note(cmd, "Saved %s to %s; the last change was at %s. It holds the grid's secrets: keep it safe.",
		humanBytes(size), path, humanTime(changed.UnixMilli()))
	return nil
}

func newRestoreCommand() *cobra.Command {
	var dir, name, address, out string
	var from logtail.Options
	cmd := &cobra.Command{
		Use:   "restore FILE --dir DIR --address HOST:PORT",
		Short: "Make a first matchmaker's folder from a backup",
		Long: "Make a first matchmaker's folder from any backup of the grid, and from the log that the stores have kept since.\n" +
			"Stop every old matchmaker first. The stores must run, and caches and pilots may. The other matchmakers then join with empty folders.",
		Args: wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := os.Stat(out); out != "" && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s exists; give --save a new name", out)
			}
			if out != "" {
				trial, err := durable.Create(out, 0o600)
				if err != nil {
					return fmt.Errorf("cannot write %s: %w", out, err)
				}
				trial.Discard()
			}
			backup, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer backup.Close()
			state, found, err := matchmaker.Restore(cmd.Context(), dir, name, address, backup, from)
			if err != nil {
				return fmt.Errorf("restore %s: %w", args[0], err)
			}
			if out != "" {
				cfg := matchmaker.AdminConfig(state, api.Addresses(state.Directory.Servers(api.Role_ROLE_MATCHMAKER, "")))
				if err := cfg.Save(out); err != nil {
					return err
				}
			}
			notePoison(cmd, found.Poison)
			if found.Successor.GetSuccession().GetDrill() {
				note(cmd, "The backup can be restored. The grid's matchmakers are still at work and know more, so %s will never serve: delete it.\n"+
					"To go back to this backup, stop them all, and then restore again.", dir)
				return nil
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "%s Next:\n  tess matchmaker --dir %s --advertise %s\n"+
				"and then start the other matchmakers with empty folders.\n", describeRestore(found), dir, address)
			return nil
		},
	}
	f := cmd.Flags()
	f.StringVar(&dir, "dir", "", "the matchmaker's new `folder`")
	f.StringVar(&address, "address", "", "the `HOST:PORT` at which others will reach it; it may be a new one")
	f.StringVar(&name, "name", "matchmaker-0", "its name")
	f.StringVar(&out, "save", "", "also write a new admin's configuration to this `file`")
	f.StringSliceVar(&from.Addresses, "store", nil, "the `HOST:PORT` of a store, if the backup knows none that runs")
	f.StringSliceVar(&from.Without, "without", nil, "declare the store of this `NAME` lost, and do without its log, or without a server's word")
	f.BoolVar(&from.BackupOnly, "backup-only", false, "forget all that came after the backup; the stores must still answer")
	f.DurationVar(&from.Patience, "timeout", 15*time.Second, "how long to wait for a store")
	f.StringVar(&from.Proxy, "proxy", "", "an HTTP proxy's `URL`, for reaching the stores (default: HTTPS_PROXY)")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), cmd.MarkFlagRequired("address")))
	return cmd
}

func describeRestore(found *logtail.Recovered) string {
	const skipped = "so ids skip ahead, and jobs that were running run again."
	restored := fmt.Sprintf("Restored, with the log that %s has kept", found.From)
	if found.From == "" {
		restored = "Restored the backup, which is further on than the stores"
	}
	if last := found.Spent.LastMs; last > 0 && found.Whole { // which only the operator can hold against the grid's last work
		restored += ", whose queue last changed at " + time.UnixMilli(last).Format(time.DateTime+" MST")
	}
	claim := "nothing that anybody was told is lost."
	if found.LacksChanges {
		claim = "users have lost nothing, but the stores lack the last changes to the servers, keys or layout. " +
			"Repeat any admin's command which said that a restore would forget it."
	}
	shown := restored + ". The stores that have run since the last leader show that " + claim + " That holds unless they were removed or declared lost after " +
		time.UnixMilli(found.QuietMs).Format(time.DateTime+" MST") + ", when they last heard from it."
	switch {
	case found.Exact:
		return shown
	case found.Proven:
		return shown + " As one is lost, ids skip ahead all the same."
	case found.Whole:
		restored += ". Check that the grid's last work was then, since these stores are lost or have restarted, and may be on old folders: " + strings.Join(found.Unsure, ", ") + ". Ids skip ahead, so that none is given twice."
		if found.LacksChanges {
			restored += " The stores lack the last changes to the servers, keys or layout. Repeat any admin's command which said that a restore would forget it."
		}
		return restored
	case found.From != "":
		return restored + ". The grid may have gone further, " + skipped
	}
	return "Restored the backup alone. Whatever came after it is forgotten, " + skipped
}

func notePoison(cmd *cobra.Command, poison *replica.Poison) {
	if poison != nil {
		note(cmd, "This leaves out one entry and all after it, since %v. That is a bug in tess.", poison)
	}
}
