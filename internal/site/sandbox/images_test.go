package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/autosave"
)

func TestAProgramDoesNotSeeThePauseOfAnImage(t *testing.T) {
	const pause = time.Second
	t.Parallel()
	h := newHost(t, Config{})
	if err := h.Saving(); err != nil {
		t.Skip(err)
	}
	box, err := h.Acquire(Tenant{Images: true})
	must(t, err)
	defer h.Release(box)
	images, err := NewImages("")
	must(t, err)
	defer images.Close()
	printed, stdout := io.Pipe()
	cmd, began := script("date +%s%N; until [ -e gate ]; do sleep 0.01; done; date +%s%N", stdout), time.Now()
	cmd.Images = images
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		_, err := box.Run(t.Context(), cmd)
		_ = stdout.CloseWithError(err)
	})
	defer printed.Close()
	var before, after time.Duration
	_, err = fmt.Fscanln(printed, &before)
	for taken := false; err == nil && !taken && time.Since(began) < time.Minute; { // a new process may have a file of /proc open
		_, _, declined := images.Take(t.TempDir(), func([]autosave.Connection) ([][]byte, error) { time.Sleep(pause); return nil, nil })
		taken = declined == nil
	}
	must(t, cmp.Or(err, os.WriteFile(box.Work()+"/gate", nil, 0o644)))
	if _, err := fmt.Fscanln(printed, &after); err != nil || after < before || after-before > time.Since(began)-pause+50*time.Millisecond {
		t.Errorf("it saw %v go by, of %v (%v)", after-before, time.Since(began), err)
	}
}

func TestAResumedProgramCountsTheCoresOfItsFirstMachine(t *testing.T) {
	t.Parallel()
	h := newHost(t, Config{})
	if err := h.Saving(); err != nil {
		t.Skip(err)
	}
	from, counts := "", [2]int{}
	for i := range counts {
		box, err := h.Acquire(Tenant{Images: true})
		must(t, err)
		defer h.Release(box)
		must(t, box.Ready())
		if i > 0 {
			var own, one unix.CPUSet
			must(t, cmp.Or(unix.SchedGetaffinity(0, &own), os.WriteFile(box.Inputs()+"/gate", nil, 0o644)))
			for core := 0; one.Count() == 0; core++ {
				if own.IsSet(core) {
					one.Set(core)
				}
			}
			must(t, unix.SchedSetaffinity(box.supervisor.Pid, &one))
		}
		images, err := NewImages(from)
		must(t, err)
		defer images.Close()
		printed, stdout := io.Pipe()
		cmd := script("nproc; until [ -e ../in/gate ]; do sleep 0.01; done; nproc", stdout)
		cmd.Images = images
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			result, err := box.Run(ctx, cmd)
			_ = stdout.CloseWithError(cmp.Or(err, errors.New(result.Refused)))
		})
		_, err = fmt.Fscanln(printed, &counts[i])
		for tries := 0; i == 0 && from == "" && tries < 100; tries++ {
			dir := t.TempDir()
			if _, _, declined := images.Take(dir, func([]autosave.Connection) ([][]byte, error) { return nil, nil }); declined == nil {
				from = dir
			}
		}
		cancel()
		_ = printed.Close()
		running.Wait()
		must(t, err)
	}
	if counts[0] != counts[1] {
		t.Error("it counted", counts)
	}
}

// BenchmarkImage gives the pause for an image of 2 GB that are not zeros, and the time to resume one.
func BenchmarkImage(b *testing.B) {
	const program = `import sys, time; held = b"x" * 2_000_000_000; print(flush=True)
while True: time.sleep(0.01); print(flush=True)`
	host := newHost(b, Config{})
	var pauses, starts time.Duration
	for from, round := "", 0; round <= b.N; round++ {
		box, err := host.Acquire(Tenant{Images: true})
		images, imagesErr := NewImages(from)
		if err != nil || imagesErr != nil {
			b.Fatal(err, imagesErr)
		}
		ctx, cancel := context.WithCancel(b.Context())
		printed, stdout := io.Pipe()
		ended, began := make(chan Result), time.Now()
		go func() {
			result, _ := box.Run(ctx, Command{Args: []string{"/usr/bin/python3", "-c", program}, Stdout: stdout, Stderr: os.Stderr, Images: images})
			_ = stdout.Close()
			ended <- result
		}()
		if _, err := printed.Read(make([]byte, 1)); err != nil {
			b.Fatal(<-ended)
		}
		_, start := printed.Close(), time.Since(began)
		_ = os.RemoveAll(from)
		from = b.TempDir()
		_, pause, err := images.Take(from, func([]autosave.Connection) ([][]byte, error) { return nil, nil })
		if err != nil {
			b.Fatal(err)
		} else if round > 0 {
			pauses, starts = pauses+pause, starts+start
		}
		cancel()
		<-ended
		images.Close()
		host.Discard(box)
	}
	b.ReportMetric(pauses.Seconds()/float64(b.N), "s/pause")
	b.ReportMetric(starts.Seconds()/float64(b.N), "s/resume")
}
