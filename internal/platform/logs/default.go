package logs

import (
	"log"
	"os"
	"os/signal"
	"syscall"
)

// GuardDefault does for slog's default logger what New does, and leaves its lines in their form.
func GuardDefault() {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	log.SetOutput(&writer{out: os.Stderr})
}
