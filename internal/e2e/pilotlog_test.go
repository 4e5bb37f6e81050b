package e2e

import (
	"os"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestAPilotWhoseLogHasLostItsReaderWorks(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Pilots = 0
	g := gridtest.Start(t, shape)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	reader.Close()
	token := g.Run("admin", "token", "issue", "site", "r0-s0")
	cmd := g.Command(t.Context(), "pilot", "--join", token, "--dir", t.TempDir(), "--slots", "1", "--memory", "4GB", "--any-user", "--allow-unguarded")
	cmd.Stderr = writer
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	g.Run("submit", "--wait", "--", "sh", "-c", "test $TESS_ATTEMPT -gt 1") // a failure is logged
}
