package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/client"
	"example.org/tess/internal/datafiles"
)

// newServeFilesCommand serves the Python package's tess://.
func newServeFilesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "serve-files", Short: "Serve datasets on a private socket, which is printed, until standard input ends", Args: wantArgs(0, 0), Hidden: true}
	return onGrid(cmd, func(c *client.Client, _ []string) error {
		dir, err := os.MkdirTemp("/tmp", "tess-files-") // $TMPDIR may be too long for a socket
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		listener, err := net.Listen("unix", filepath.Join(dir, "socket"))
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), listener.Addr())
		server := &http.Server{Handler: datafiles.New(c, errorText), ReadHeaderTimeout: time.Minute}
		go func() {
			_, _ = io.Copy(io.Discard, cmd.InOrStdin()) // an error ends it too
			server.Close()
		}()
		defer context.AfterFunc(cmd.Context(), func() { server.Close() })()
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
}
