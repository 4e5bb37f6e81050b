//go:build linux

package cli

import (
	"context"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/internal/data/origin"
	"example.org/tess/internal/data/origin/archive"
	"example.org/tess/internal/data/origin/rucio"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/syntax/units"
)

func newOriginCommand() *cobra.Command {
	options := node.Options{Copies: origin.Folders()}
	var where archive.Config
	var cfg origin.Config
	var spool, hashRate units.Size
	var rucioFile string
	open := func() (err error) {
		if cfg.Archive, err = archive.Open(where); err == nil && rucioFile != "" {
			cfg.Rucio, err = rucio.Open(rucioFile, where)
		}
		return err
	}
	cmd := newRoleCommand(api.Role_ROLE_ORIGIN, "Serve an archive to the caches", &options, func(ctx context.Context, n *node.Node) error {
		where.Dial, where.Roster = n.Dialer.DialContext, filepath.Join(n.Dir, "data-servers")
		if err := open(); err != nil {
			return err
		}
		if !where.Remote() {
			cfg.Folder = where.Location
		}
		return origin.Run(ctx, n, cfg)
	})
	cmd.Use += " --archive LOCATION"
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		cfg.SpoolSize, cfg.HashRate = int64(spool), float64(hashRate)
		if where.Remote() && !cmd.Flags().Changed("spool-size") {
			cfg.SpoolSize = origin.DefaultSpool
		}
		if where.Location == "" {
			return usagef("say where the files are with --archive")
		}
		if !cmd.Flags().Changed("hash-ahead") {
			// It spares the night a reading of every cold file whole, which more than doubles it. It is off for S3, where each byte read may be
			// billed: turn it on where that is free. See journal/trees-by-day.md.
			cfg.HashAhead = !strings.HasPrefix(where.Location, "s3+")
		}
		if err := open(); err != nil || where.Remote() { // before the join, which may wait
			return err
		}
		return origin.CheckApart(options.Dir, where.Location)
	}
	f := cmd.Flags()
	f.StringVar(&where.Location, "archive", "", "the archive's `location`: a folder, http(s)://HOST/PATH, or s3+https://HOST/BUCKET/PREFIX?region=us-east-1")
	f.StringVar(&where.Credentials, "archive-credentials", "", "a `file` with the server's bearer token, or with an S3 access key and secret key; read again for each request")
	f.StringVar(&where.CA, "archive-ca", "", "a `file` or folder of PEM certificates to trust for the archive's server, such as /etc/grid-security/certificates (default: the system's)")
	f.StringVar(&where.Cert, "archive-cert", "", "a `file` with an X.509 proxy, or a certificate and its key, to show the server; read again when it changes")
	f.StringVar(&where.OAuth, "archive-oauth", "", "a YAML `file` with the token_url, client_id, client_secret, scope and audience by which to get and renew bearer tokens")
	f.StringVar(&rucioFile, "rucio", "", "a YAML `file` with Rucio's url, an account, and the rse that this archive is, so that users can add rucio:SCOPE:NAME")
	f.BoolVar(&cfg.HashAhead, "hash-ahead", false, "read each file once before jobs need it, while readers leave the archive free, to make its hash tree (default: true, except for S3)")
	f.Var(&hashRate, "hash-rate", "the most bytes of files that --hash-ahead hashes in a second (default: what the archive gives)")
	f.Var(&spool, "spool-size", "disk in --dir for copies of the files just hashed, so that the archive sends them once (default: a quarter of what is free, at most 200GB; none for a folder)")
	f.StringVar(&cfg.AccessLog, "access-log", "", "a `file` that gets a JSON line for each run of blocks sent")
	return cmd
}
