package outputs

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"unicode"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/local"
)

// Log keeps what a job prints on one stream, over all its steps. Past its limit
// it keeps the start and the end. It is safe for concurrent use.
type Log struct {
	name             string
	spool            *Spool
	echo             io.Writer
	HeadMax, tailMax int64

	mu   sync.Mutex
	data []byte   // the head, until it outgrows memory
	file *os.File // the head after that
	LogMark
	err error
	old []*os.File // earlier heads, which snapshots may still read
}

// LogMark is a moment in a log. The head only grows, so its length stands for it.
type LogMark struct {
	head    int64
	sum     local.Summer // of the head
	tail    []byte       // at most tailMax of its last bytes count
	Written int64
}

// NewLog keeps up to limit bytes. echo, if set, gets all that is written.
func NewLog(name string, spool *Spool, limit int64, echo io.Writer) *Log {
	limit = cmp.Or(limit, 10e6)
	tail := min(limit/10, api.MaxLogTail)
	return &Log{name: name, spool: spool, echo: echo, HeadMax: limit - tail, tailMax: tail}
}

func (l *Log) Write(p []byte) (int, error) {
	if l.echo != nil {
		_, _ = l.echo.Write(p) // a closed terminal does not fail the job
	}
	return l.Keep(p)
}

// Keep is Write with no echo.
func (l *Log) Keep(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Written += int64(len(p))
	n := min(int64(len(p)), l.HeadMax-l.head)
	if n > 0 && l.err == nil {
		l.err = l.grow(p[:n])
	}
	l.tail = append(l.tail, p[n:]...)
	if int64(len(l.tail)) > 2*l.tailMax {
		l.tail = slices.Clone(l.keptTail())
	}
	return len(p), nil
}

func (l *Log) grow(p []byte) error {
	_, _ = l.sum.Write(p) // cannot fail
	if l.file == nil && l.head+int64(len(p)) <= smallFile {
		l.data = append(l.data[:l.head], p...)
		l.head += int64(len(p))
		return nil
	}
	if l.file == nil {
		path, err := l.spool.NewPath()
		if err != nil {
			return err
		}
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		if _, err := file.Write(l.data[:l.head]); err != nil {
			file.Close()
			return err
		}
		l.file, l.data = file, nil
	}
	n, err := l.file.WriteAt(p, l.head)
	l.head += int64(n)
	return err
}

func (l *Log) keptTail() []byte { return l.tail[max(int64(len(l.tail))-l.tailMax, 0):] }

func (l *Log) headReader() io.ReaderAt {
	if l.file != nil {
		return l.file
	}
	return bytes.NewReader(l.data[:l.head])
}

// checkedHead returns a function that reads the head as it is now, and fails if that has changed on the disk.
func (l *Log) checkedHead() func() io.Reader {
	head, length, sums := l.headReader(), l.head, l.sum.Sums()
	return func() io.Reader { return sums.Checked(io.NewSectionReader(head, 0, length), l.name) }
}

// Failed reports whether output was lost to a fault of the disk.
func (l *Log) Failed() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return fmt.Errorf("keep %s: %w", l.name, l.err)
	}
	return nil
}

// Snapshot is the log as it is now. It stays good unless the log is rewound to before it.
func (l *Log) Snapshot() parcel.Source {
	l.mu.Lock()
	defer l.mu.Unlock()
	head, end := l.checkedHead(), l.keptTail()
	if l.Written > l.head+int64(len(end)) {
		end = append([]byte(api.LogCut), end...)
	}
	return parcel.Source{Name: l.name, Open: func() (io.ReadCloser, error) {
		return io.NopCloser(io.MultiReader(head(), bytes.NewReader(end))), nil
	}}
}

// Seam marks where a program starts again from a state that the log may not match.
func (l *Log) Seam() {
	if l.Mark().Written > 0 {
		_, _ = l.Write([]byte(api.LogSeam)) // a log keeps its own error
	}
}

// ByRun is Snapshot, cut at its seams.
func (l *Log) ByRun() ([]parcel.Source, error) {
	const mostRuns = 999
	r, _ := l.Snapshot().Open() // which cannot fail, and holds nothing
	text, err := io.ReadAll(r)
	runs := bytes.SplitN(text, []byte(api.LogSeam), mostRuns)
	if len(runs) == 1 {
		return []parcel.Source{l.Snapshot()}, err
	}
	var sources []parcel.Source
	for i, run := range runs {
		sources = append(sources, parcel.Bytes(api.LogOfRun(l.name, i+1), run))
	}
	return sources, err
}

// Piece returns some of what follows the offset from, skipping what has been left out.
func (l *Log) Piece(from int64) *api.LogPiece {
	const most = 128 << 10
	l.mu.Lock()
	defer l.mu.Unlock()
	from = min(max(from, 0), l.Written)
	if from < l.head {
		data := make([]byte, min(l.head-from, most))
		n, _ := l.headReader().ReadAt(data, from) // the attempt may have just been closed
		return &api.LogPiece{Data: data[:n], Next: from + int64(n)}
	}
	data := l.keptTail()
	data = data[max(int64(len(data))-(l.Written-from), 0):]
	n := min(len(data), most)
	return &api.LogPiece{Data: slices.Clone(data[:n]), Next: l.Written - int64(len(data)-n)}
}

// LastLine returns the start of the last line, not blank, written after the offset, with nothing in it that could steer a terminal.
func (l *Log) LastLine(after int64) string {
	const lookBack, most = 4096, 200
	end := l.Mark().Written
	var text []byte
	for from := max(after, end-lookBack); from < end; {
		piece := l.Piece(from)
		if len(piece.GetData()) == 0 {
			break
		}
		text, from = append(text, piece.GetData()...), piece.GetNext()
	}
	text = bytes.TrimSpace(text)
	line := slices.DeleteFunc(bytes.Runes(text[bytes.LastIndexAny(text, "\r\n")+1:]), func(r rune) bool { return !unicode.IsPrint(r) })
	return strings.TrimSpace(string(line[:min(len(line), most)]))
}

// Mark returns the present moment.
func (l *Log) Mark() LogMark {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.LogMark
}

// Rewind forgets what was written since the mark.
func (l *Log) Rewind(to LogMark) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.LogMark = to
}

// Truncate keeps only the first bytes that were written. Unlike rewind it leaves every snapshot good.
func (l *Log) Truncate(length int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case length >= l.Written:
	case length > l.head && l.Written > l.HeadMax+l.tailMax: // its end has been lost, and it stays cut
		l.tail = nil
	case length > l.head:
		l.tail, l.Written = slices.Clone(l.tail[:length-l.head]), length
	default:
		head := l.checkedHead()()
		if l.file != nil {
			l.old = append(l.old, l.file)
		}
		l.data, l.file, l.LogMark = nil, nil, LogMark{Written: length}
		_, err := io.Copy(local.WriterFunc(func(p []byte) (int, error) { return len(p), l.grow(p[:min(int64(len(p)), length-l.head)]) }), head)
		l.err = cmp.Or(l.err, err)
	}
}

// Close ends the log and its snapshots.
func (l *Log) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.file != nil {
		l.file.Close()
	}
	for _, f := range l.old {
		f.Close()
	}
}
