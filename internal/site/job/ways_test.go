package job

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

func needFuse(t *testing.T, m *machine) {
	if why := m.runner.cfg.Sandboxes.Fuse(); why != nil {
		t.Skip(why)
	}
}

func streaming(b *api.Binding, as api.StreamAs, inputs ...*api.Input) *api.Binding {
	b.Program.SetStreaming(as)
	b.Inputs = inputs
	return b
}

func TestStreamedFilesHaveTheSamePathsWithAndWithoutFuse(t *testing.T) {
	t.Parallel()
	for name, lacks := range map[string]bool{"fuse": false, "copies": true} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, noStallCounts, func(box *sandbox.Config, _ *Config) { box.NoFuse = lacks })
			if !lacks {
				needFuse(t, m)
			}
			b := streaming(shell(`echo ${1##*/in/} $(find "${1%/*/*/*}" -type f -printf %P) $(wc -c <"$1") $(tail -c 2 "$1")`, "{input}"), api.StreamAs_STREAM_AS_FILE,
				m.input("x/a", strings.Repeat("A", 10<<20)), nil, m.input("empty", ""))
			for _, data := range []string{"BC", "DEF"} { // the second has the first's sandbox, and another file of the same name
				b.Inputs[1] = m.input("y/a", data)
				second := fmt.Sprint(len(data), " ", data[len(data)-2:])
				o := m.run(b)
				o.gives(map[string]string{"stdout": "streamed/0/a streamed/0/a 10485760 AA\nstreamed/1/a streamed/1/a " + second + "\nstreamed/2/empty streamed/2/empty 0\n"})
				if read := o.GetUsage().GetReadBytes(); read > 1<<20 != lacks {
					t.Errorf("%d bytes were fetched", read)
				}
			}
		})
	}
}

func TestAProgramThatStaysUpGetsEachJobsOwnStreamedFile(t *testing.T) {
	m := newMachine(t, noStallCounts)
	needFuse(t, m)
	b := staying(m, `cat "$input" >out`)
	for _, data := range []string{"first", "2nd"} {
		m.run(streaming(b, api.StreamAs_STREAM_AS_FILE, m.input("a", data))).gives(map[string]string{"out": data})
	}
}

// late is a source that gives nothing until some time after its first request.
type late struct {
	*machine
	by    time.Duration
	until time.Time
}

func (l *late) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	l.mu.Lock()
	if l.until.IsZero() {
		l.until = time.Now().Add(l.by)
	}
	l.mu.Unlock()
	select {
	case <-time.After(time.Until(l.until)):
		return l.machine.Copy(ctx, w, in, offset, length)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// withheld is a source that gives nothing until a context has ended.
type withheld struct {
	*machine
	until context.Context
}

func (h withheld) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	select {
	case <-h.until.Done():
		return h.machine.Copy(ctx, w, in, offset, length)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Each reader gives up after LIMIT seconds and says "over", and the script around it then exits 0.
func TestNoWayOfStreamingCommitsAShortAnswer(t *testing.T) {
	t.Parallel()
	const goesOn = `XRD_TIMEOUTRESOLUTION=1 python -c 'import os, sys, time; from XRootD import client; f = client.File(); f.open(sys.argv[1])
os.write(1, f.read(0, 99, timeout=int(sys.argv[2]))[1]); os.write(2, b"over"); time.sleep(2); f.close()' $1 $LIMIT`
	hep := os.Getenv("HEP_PREFIX")
	for name, way := range map[string]struct {
		as     api.StreamAs
		script string
	}{
		"curl":   {api.StreamAs_STREAM_AS_HTTP, `curl -s --max-time $LIMIT $1`},
		"cat":    {api.StreamAs_STREAM_AS_FILE, `timeout $LIMIT cat $1`},
		"xrdcp":  {api.StreamAs_STREAM_AS_ROOT, `timeout $LIMIT xrdcp -s $1 -`},
		"python": {api.StreamAs_STREAM_AS_ROOT, goesOn},
	} {
		t.Run(name, func(t *testing.T) {
			needCurl(t)
			if way.as == api.StreamAs_STREAM_AS_ROOT && hep == "" {
				t.Skip("set HEP_PREFIX to a conda environment with xrootd")
			}
			m := newMachine(t, func(box *sandbox.Config, _ *Config) { box.Mounts = strings.Fields(hep) })
			if way.as == api.StreamAs_STREAM_AS_FILE {
				needFuse(t, m)
			}
			b := streaming(shell(way.script+" | wc -c; echo over >&2", "{input}"), way.as, m.input("a", "0123456789"))
			// A freeze of this process rightly spoils any run, so it counts only in the one that is to be spoilt.
			run := func(limit string, source stream.Source, freezeSlack time.Duration, opts Options) outcome {
				b.Program.Env = map[string]string{"LIMIT": limit, "PATH": hep + "/bin:/usr/bin:/bin"}
				m.runner.cfg.Source, m.runner.streams.FreezeSlack = source, freezeSlack
				return m.runWith(b, opts)
			}
			run("600", &late{machine: m, by: 3 * time.Second}, time.Hour, Options{}).gives(map[string]string{"stdout": "10\n"})
			reading, over := context.WithCancel(t.Context())
			defer over()
			warms := func(bool) { over() } // a run that a freeze has spoilt is ended before it can say so
			run("5", withheld{m, reading}, 0, Options{Fetching: warms, Stderr: local.WriterFunc(func(p []byte) (int, error) {
				if strings.Contains(string(p), "over") {
					over()
				}
				return len(p), nil
			})}).ends(machineAtFault, "gave up on a read")
			m.mu.Lock()
			clear(m.files)
			m.mu.Unlock()
			run("600", m, time.Hour, Options{}).ends(api.Outcome_OUTCOME_INPUT_UNAVAILABLE, "")
		})
	}
}

// The deadline is not the reader's, which takes its bytes when they come.
func TestNamingColumnsNeverChangesAResult(t *testing.T) {
	m := newMachine(t)
	needFuse(t, m)
	b := shell(`head -c 10 $1 | timeout $LIMIT cat | wc -c`, "{input}")
	b.Program.Columns, b.Inputs = []string{"x"}, []*api.Input{m.input("a", strings.Repeat("A", 4<<20))}
	run := func(attempt uint32, limit string) outcome {
		b.Id.Attempt, b.Program.Env = attempt, map[string]string{"LIMIT": limit}
		m.runner.cfg.Source = &late{machine: m, by: 3 * time.Second}
		return m.finish(m.runner.NewAttempt(b, Options{}))
	}
	run(1, "1").ends(machineAtFault, "kept it waiting")
	again := run(2, "600")
	again.gives(map[string]string{"stdout": "10\n"})
	if read := again.GetUsage().GetReadBytes(); read < 4<<20 {
		t.Errorf("the next attempt fetched %d bytes, and no copy", read)
	}
}
