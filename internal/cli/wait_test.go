package cli

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/client"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/syntax/units"
)

func TestATimeoutIsNoFailureThoughTheGridNeverAnswered(t *testing.T) {
	gone, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	gone.Close()
	c := client.Over(nodetest.New(t, nil).Matchmaker.Dialer, func() []string { return []string{gone.Addr().String()} })
	cmd := &cobra.Command{}
	cmd.SetContext(t.Context())
	cmd.SetErr(io.Discard)
	if err := waitSince(cmd, c, 1, time.Now(), units.Duration(200*time.Millisecond)); exitCode(err) != exitLater {
		t.Errorf("exit %d: %v", exitCode(err), err)
	}
}
