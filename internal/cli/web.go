package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/web"
)

func newWebCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "web",
		Short: "Open the grid's web page",
		Long: `Open the grid's web page in a browser, logged in as you: your tasks, their failures, logs and outputs, the regions and the datasets.
It can also cancel and retry.

The browser reaches it through this command, at a secret loopback address that is printed, until Ctrl-C.
From a remote login, choose a --port and forward it: ssh -L PORT:127.0.0.1:PORT.`,
		Args: wantArgs(0, 0),
	}
	port := cmd.Flags().Uint16("port", 0, "listen on this loopback `PORT` (default any free one)")
	noBrowser := cmd.Flags().Bool("no-browser", false, "only print the address")
	return onGrid(cmd, func(c *client.Client, _ []string) error {
		if _, err := c.Tasks.ListTasks(cmd.Context(), &api.ListTasksRequest{Limit: 1}); err != nil {
			return err
		}
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", *port))
		if err != nil {
			return err
		}
		proxy, path := web.Proxy(c)
		address := "http://" + listener.Addr().String() + path
		fmt.Fprintln(cmd.OutOrStdout(), address)
		if !*noBrowser {
			defer openBrowser(cmd, address)()
		}
		note(cmd, "Ctrl-C closes the page.")
		server := &http.Server{Handler: proxy, ReadHeaderTimeout: time.Minute}
		defer context.AfterFunc(cmd.Context(), func() { server.Close() })()
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
}

// openBrowser goes by way of a private file, because other users can read a program's arguments.
func openBrowser(cmd *cobra.Command, address string) (cleanUp func()) {
	f, err := os.CreateTemp("", "tess-web-*.html")
	if err == nil {
		_, err = fmt.Fprintf(f, `<meta http-equiv="refresh" content="0; url=%s">`, address)
		cleanUp = func() { os.Remove(f.Name()) }
		if err = errors.Join(err, f.Close()); err == nil {
			err = exec.Command(opener, f.Name()).Start()
		}
	} else {
		cleanUp = func() {}
	}
	if err != nil {
		note(cmd, "Open that address in a browser; none could be started from here.")
	}
	return cleanUp
}
