package packs

import (
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAStoreThatCannotWriteAPackSaysSo(t *testing.T) {
	const alone = "TESS_TEST_ALONE" // the limit is the whole process's
	if os.Getenv(alone) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), alone+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	s, err := Open(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Sync: func(*os.File) error { return nil }})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for problems, limit := range []uint64{2 * packSize, 1 << 20} {
		if err := unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}); err != nil {
			t.Fatal(err)
		}
		if err := s.Probe(); err != nil || len(s.Problems()) != problems {
			t.Errorf("with files of up to %d bytes its problems are %q: %v", limit, s.Problems(), err)
		}
	}
}
