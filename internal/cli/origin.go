package cli

import (
	"context"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/internal/data/origin"
	"example.org/tess/internal/data/origin/archive"
	"example.org/tess/internal/node"
)

func newOriginCommand() *cobra.Command {
	var options node.Options
	var where archive.Config
	var cfg origin.Config
	cmd := newRoleCommand(api.Role_ROLE_ORIGIN, "Serve an archive to the caches", &options, func(ctx context.Context, n *node.Node) (err error) {
		where.Dial = n.Dialer.DialContext
		if cfg.Archive, err = archive.Open(where); err != nil {
			return err
		}
		return origin.Run(ctx, n, cfg)
	})
	cmd.Use += " --archive LOCATION"
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if where.Location == "" {
			return usagef("say where the files are with --archive")
		}
		_, err := archive.Open(where) // before the join, which may wait
		return err
	}
	f := cmd.Flags()
	f.StringVar(&where.Location, "archive", "", "the archive's `location`: a folder, http(s)://HOST/PATH, or s3+https://HOST/BUCKET/PREFIX?region=us-east-1")
	f.StringVar(&where.Credentials, "archive-credentials", "", "a `file` with the server's bearer token, or with an S3 access key and secret key; read again for each request")
	f.StringVar(&where.CA, "archive-ca", "", "a `file` of PEM certificates to trust for the archive's server (default: the system's)")
	f.StringVar(&cfg.AccessLog, "access-log", "", "a `file` that gets a JSON line for each run of blocks sent")
	return cmd
}
