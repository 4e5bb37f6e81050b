// Package rootfile reads what tess must know of ROOT files: how many entries a tree has, whether a friend has its
// events, where each column lies, and how to hide the file's other objects from a range. It counts and compares Parquet files too, and finds their columns.
package rootfile

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

const (
	helperName   = "tess-rootfile"
	helperMemory = 2 << 30
	helperIdle   = 3 * time.Second
	maxRead      = 256 << 20
	// briefly is how long a helper may work on a question whose answer only saves time.
	briefly = 10 * time.Second
)

// BadFileError says why a file gives no answer. It is the fault of the file, or of the tree's name.
type BadFileError string

func (e BadFileError) Error() string { return string(e) }

// ErrTooMuch means that a file has used up a Reader's patience.
const ErrTooMuch = BadFileError("its description is too large")

// Fetch copies some of a file's bytes.
type Fetch func(w io.Writer, offset, length int64) error

// A File is one that a Reader's helper is to read.
type File struct {
	Size  int64
	Fetch Fetch
}

// A Reader reads in helper processes, so that no file can bring down its caller or leave it larger.
// Helpers end when they have had nothing to do for a moment. The zero value is ready, and safe for concurrent use.
type Reader struct {
	// If set, these take the place of helperMemory and briefly.
	Memory   int64
	Patience time.Duration

	mu   sync.Mutex
	idle []*helper
}

// A helper is sent a question. It replies with requests for bytes, each of which is answered, and then with the answer.
type (
	question struct {
		Size int64
		Tree string // to count

		// Each of these asks for something else.
		List, Number    bool
		Column          string // to number
		View            bool
		Shown           []string
		Locate          []selection
		Learn, Finished bool
		Chunks          bool
		Read            Ranges
	}
	reply struct {
		Offset, Length int64
		Entries        int64
		Trees          trees
		Numbering      numbering
		View           *View
		Total          string // see MetadataError
		Located        []Ranges
		Learned        selection
		Problem        string
	}
)

type helper struct {
	cmd    *exec.Cmd
	in     *gob.Encoder
	out    *gob.Decoder
	stderr bytes.Buffer
	expiry *time.Timer
}

// Count returns the number of entries in the named tree. An error is a BadFileError, or fetch's own, or the machine's.
func (rd *Reader) Count(ctx context.Context, size int64, tree string, fetch Fetch) (int64, error) {
	r, err := rd.ask(ctx, question{Size: size, Tree: tree}, fetch)
	return r.Entries, err
}

func (rd *Reader) ask(ctx context.Context, q question, fetch Fetch) (none reply, _ error) {
	h, err := rd.take()
	if err != nil {
		return none, fmt.Errorf("start reading a ROOT file: %w", err)
	}
	leave := context.AfterFunc(ctx, func() { _ = h.cmd.Process.Kill() })
	answer, err := h.ask(q, fetch)
	if !leave() || err != nil {
		h.end()
		if h.cmd.ProcessState.ExitCode() == 2 { // the Go runtime gave up, as it does when out of memory
			first, _, _ := bytes.Cut(h.stderr.Bytes(), []byte("\n"))
			return none, BadFileError(fmt.Sprintf("it is damaged: reading it ended in %q", first))
		}
		return none, errors.Join(context.Cause(ctx), err)
	}
	rd.keep(h)
	if answer.Problem != "" {
		return none, BadFileError(api.Clip(answer.Problem))
	}
	return answer, nil
}

// askBriefly gives up on a file that takes long to read, or has more than maxRead of descriptions. Waiting for its bytes does not count.
func (rd *Reader) askBriefly(ctx context.Context, q question, fetch Fetch) (reply, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	left, since, fetched := cmp.Or(rd.Patience, briefly), time.Now(), int64(0)
	timer := time.AfterFunc(left, func() { cancel(ErrTooMuch) })
	defer timer.Stop()
	return rd.ask(ctx, q, func(w io.Writer, offset, length int64) error {
		timer.Stop()
		if left, fetched = left-time.Since(since), fetched+length; left <= 0 || fetched > maxRead { // on a busy machine the timer may be late
			return ErrTooMuch
		}
		defer func() { since = time.Now(); timer.Reset(left) }()
		return fetch(w, offset, length)
	})
}

func (rd *Reader) take() (*helper, error) {
	rd.mu.Lock()
	defer rd.mu.Unlock()
	if last := len(rd.idle) - 1; last >= 0 {
		h := rd.idle[last]
		rd.idle = rd.idle[:last]
		h.expiry.Stop()
		return h, nil
	}
	env := []string{"GOMAXPROCS=1", fmt.Sprint("GOMEMLIMIT=", cmp.Or(rd.Memory, helperMemory)/2)} // it collects garbage from half on
	h := &helper{cmd: &exec.Cmd{Path: "/proc/self/exe", Args: []string{helperName}, Env: env}}
	h.cmd.Stderr, h.cmd.SysProcAttr = &h.stderr, &unix.SysProcAttr{Setsid: true}
	in, inErr := h.cmd.StdinPipe()
	out, outErr := h.cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	h.in, h.out = gob.NewEncoder(in), gob.NewDecoder(out)
	return h, h.cmd.Start()
}

func (rd *Reader) keep(h *helper) {
	rd.mu.Lock()
	defer rd.mu.Unlock()
	rd.idle = append(rd.idle, h)
	h.expiry = time.AfterFunc(helperIdle, func() {
		rd.mu.Lock()
		defer rd.mu.Unlock()
		if i := slices.Index(rd.idle, h); i >= 0 {
			rd.idle = slices.Delete(rd.idle, i, i+1)
			go h.end()
		}
	})
}

func (h *helper) ask(q question, fetch Fetch) (reply, error) {
	for next := any(q); ; {
		var r reply
		if err := h.in.Encode(next); err != nil {
			return r, fmt.Errorf("read a ROOT file: %w", err)
		}
		if err := h.out.Decode(&r); err != nil {
			return r, fmt.Errorf("read a ROOT file: %w", err)
		}
		if r.Length == 0 {
			return r, nil
		}
		var data bytes.Buffer
		if err := fetch(&data, r.Offset, r.Length); err != nil {
			return r, err
		}
		next = data.Bytes()
	}
}

func (h *helper) end() {
	_ = h.cmd.Process.Kill()
	_ = h.cmd.Wait()
}

// A copy of the binary started as a helper never reaches main. It ends when its caller does.
func init() { //nolint:gochecknoinits // see above
	if len(os.Args) != 1 || os.Args[0] != helperName {
		return
	}
	memory := 2 * uint64(debug.SetMemoryLimit(-1))
	_ = unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: memory, Max: memory}) // it may be lower already
	for in, out := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout); ; {
		var q question
		var r reply
		var err error
		exitIf(in.Decode(&q))
		switch file := (&remote{in: in, out: out, size: q.Size}); {
		case q.List:
			r.Trees, err = listTrees(file, q.Size, q.Tree)
		case q.Number:
			r.Numbering, err = number(file, q.Size, q.Tree, q.Column)
		case q.View:
			r.View, r.Total, err = view(file, q.Size, q.Tree, q.Shown)
		case q.Locate != nil:
			r.Located, err = locate(file, q.Size, q.Locate)
		case q.Chunks:
			r.Located, err = chunks(file, q.Size, q.Read)
		case q.Learn:
			r.Learned, err = learn(file, q.Size, q.Read, q.Finished)
		default:
			r.Entries, err = count(file, q.Size, q.Tree)
		}
		if err != nil {
			r.Problem = err.Error()
		}
		exitIf(out.Encode(r))
	}
}

func exitIf(callerGone error) {
	if callerGone != nil {
		os.Exit(0)
	}
}

// remote is the file as a helper reads it: in whole blocks of the caches, of which it keeps the last.
type remote struct {
	in     *gob.Decoder
	out    *gob.Encoder
	size   int64
	offset int64
	data   []byte
}

// ReadAt is asked only for bytes within the file.
func (r *remote) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) > maxRead {
		return 0, fmt.Errorf("it has a record of %d bytes", len(p))
	}
	if end := offset + int64(len(p)); len(p) == 0 {
		return 0, nil
	} else if offset < r.offset || end > r.offset+int64(len(r.data)) {
		r.offset = offset - offset%content.BlockSize
		end = min((end+content.BlockSize-1)/content.BlockSize*content.BlockSize, r.size)
		exitIf(r.out.Encode(reply{Offset: r.offset, Length: end - r.offset}))
		exitIf(r.in.Decode(&r.data))
	}
	return copy(p, r.data[offset-r.offset:]), nil
}
