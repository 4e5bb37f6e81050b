package job

import (
	"context"
	"io"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
)

// panicking is a source that panics at files of one name.
type panicking struct{ *machine }

func (p panicking) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	if in.GetFile().GetPath() == "fatal" {
		panic("on purpose")
	}
	return p.machine.Copy(ctx, w, in, offset, length)
}

// Bug 7101.
func TestAPanicFailsOnlyItsAttempt(t *testing.T) {
	const reason = "a bug in tess has caused a panic: on purpose"
	m := newMachine(t, func(_ *sandbox.Config, cfg *Config) { cfg.Source = panicking{cfg.Source.(*machine)} })
	job := func(name, data string) *api.Binding {
		b := shell(`cat $1`, "{input}")
		b.Inputs, b.MaySkip, b.Tries = []*api.Input{m.input(name, data)}, 1, lastTry // the file is not to be left out
		return b
	}
	m.run(job("fatal", "small")).ends(failed, reason)
	m.run(job("fatal", strings.Repeat("in ranges", 4<<20))).ends(failed, reason)
	m.runWith(job("sound", "data"), Options{Admit: func() { panic("on purpose") }}).ends(failed, reason)
	m.runWith(job("sound", "data"), Options{Ended: func() { panic("on purpose") }}).ends(failed, reason)
	if m.runner.cfg.Sandboxes.Fuse() == nil {
		b := job("fatal", "streamed")
		b.Program.SetStreaming(api.StreamAs_STREAM_AS_FILE)
		m.run(b).ends(failed, reason)
	}
	saving := shell(`[ $1 = 0 ] || sleep 60`, "{slice}")
	saving.Program.Slices, m.onSave = 2, func(context.Context) error { panic("on purpose") }
	m.run(saving).ends(failed, reason)
	m.run(job("sound", "data")).gives(map[string]string{"stdout": "data"})
}
