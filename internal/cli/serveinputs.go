//go:build linux

package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/stream"
)

// newServeInputsCommand serves the Python package's judge, which reads with its user's own rights what it is to repeat.
func newServeInputsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve-inputs TASK",
		Short: "Stream some of a task's inputs as a pilot does, until standard input ends",
		Long: `Each line of standard input is "JOB INPUT LATER", where LATER is true for the file as a range after its first sees it.
The answer is a line with the URLs of that input, under "", and of its friends, under their names.`,
		Args: wantArgs(1, 1), Hidden: true,
	}
	return onTarget(cmd, false, func(c *client.Client, t target, _ []string) error {
		ctx, fail := context.WithCancelCause(cmd.Context())
		defer fail(nil)
		s := &inputServer{client: c, task: t.task, fail: fail}
		defer s.streams.Close()
		go func() {
			for lines := bufio.NewScanner(cmd.InOrStdin()); lines.Scan() && ctx.Err() == nil; {
				if err := s.answer(ctx, cmd.OutOrStdout(), lines.Text()); err != nil {
					fail(err)
				}
			}
			fail(io.EOF)
		}()
		if <-ctx.Done(); context.Cause(ctx) != io.EOF { //nolint:errorlint // a read may fail with one that is wrapped
			return context.Cause(ctx)
		}
		return nil
	})
}

type inputServer struct {
	client  *client.Client
	task    uint64
	fail    func(error)
	streams stream.Server
	trees   rootfile.Reader
}

func (s *inputServer) answer(ctx context.Context, w io.Writer, line string) error {
	var number, input uint32
	var later bool
	if _, err := fmt.Sscan(line, &number, &input, &later); err != nil {
		return fmt.Errorf("read %q: %w", line, err)
	}
	job, err := s.client.Tasks.Rehearse(ctx, &api.RehearseRequest{Task: s.task, Job: number})
	if err != nil {
		return err
	}
	b := job.GetBinding()
	if int(input) >= len(b.GetInputs()) {
		return fmt.Errorf("job %d.%d has no input %d", s.task, number, input)
	}
	source := &viewedSource{caches: cacheclient.New(s.client.Dialer(), job.GetRegion(), job.GetDirectory), own: b.GetInputs()[input]}
	source.caches.GiveUp = time.Minute
	names, files := []string{""}, []*api.Input{source.own}
	for _, friend := range b.GetFriends() {
		names, files = append(names, friend.GetName()), append(files, friend.GetInputs()[input])
	}
	if later {
		file := rootfile.File{Size: source.own.GetFile().GetSize(), Fetch: source.original(ctx)}
		if source.view, err = s.trees.View(ctx, file, b.GetProgram().GetEntries(), b.GetProgram().GetAlsoRead()); err != nil {
			return err
		}
	}
	if source.view != nil {
		source.viewed = &api.Input{File: &api.File{Path: source.own.GetFile().GetPath(), Size: source.view.Size()}}
		files[0] = source.viewed
	}
	session, err := s.streams.Open(files, 0, source)
	if err != nil {
		return err
	}
	session.Begin(func(err error) {
		if _, isLeft := errors.AsType[stream.LeftError](err); !isLeft && !errors.Is(err, stream.ErrGaveUp) { // as by a reader that is ended
			s.fail(err)
		}
	})
	urls := map[string]string{}
	for i, name := range names {
		urls[name] = session.URL(i)
	}
	return printJSON(w, urls)
}

// viewedSource is a stream.Meter that counts nothing.
type viewedSource struct {
	caches      *cacheclient.Client
	own, viewed *api.Input
	view        *rootfile.View
}

func (s *viewedSource) original(ctx context.Context) rootfile.Fetch {
	return func(w io.Writer, offset, length int64) error { return s.caches.Copy(ctx, w, s.own, offset, length) }
}

func (s *viewedSource) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	if in == s.viewed {
		return s.view.Copy(w, offset, length, s.original(ctx))
	}
	return s.caches.Copy(ctx, w, in, offset, length)
}

func (s *viewedSource) Fetch(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	return s.Copy(ctx, w, in, offset, length)
}

func (*viewedSource) Stall() func()                           { return func() {} }
func (*viewedSource) Abandon(*api.Input, int64, int64, int64) {}
