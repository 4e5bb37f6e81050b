package delivery

import (
	"errors"
	"log/slog"
	"testing"

	"example.org/tess/internal/platform/crash"
)

func TestAPanicBesideThePlannerStartsItAgain(t *testing.T) {
	ctx := (&crash.Record{Log: slog.New(slog.DiscardHandler)}).Watch(t.Context())
	p := &planner{ctx: ctx, events: make(chan func())}
	p.aside(func() func() { panic("a bug") })
	if err := crash.Catch(ctx, func() error { (<-p.events)(); return nil }); !errors.Is(err, crash.ErrPanic) {
		t.Errorf("the planner's loop ends with %v", err)
	}
}
