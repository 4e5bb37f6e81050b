package fault

import (
	"fmt"
	"log/slog"
	"runtime/debug"

	"example.org/tess/internal/platform/crash"
)

// Catch returns work's error, or a failure for its panic, which is also a crash.ErrPanic.
// That costs the job a try: its cause may lie in the job, and would then follow it from machine to machine.
func Catch(work func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			slog.Error("an attempt has crashed; please report this bug", "panic", p, "stack", string(debug.Stack()))
			err = fmt.Errorf("%w: %w", crash.ErrPanic, Blame("%v", p))
		}
	}()
	return work()
}
