package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"
)

// progress is a bar that redraws itself on a terminal, and an occasional line in a log.
type progress struct {
	w       io.Writer
	width   int // of the terminal; 0 if there is none
	started time.Time
	shown   time.Time
	last    string
}

func newProgress(w io.Writer) *progress {
	p := &progress{w: w, started: time.Now(), shown: time.Now()}
	if f, ok := w.(*os.File); ok {
		p.width, _, _ = term.GetSize(int(f.Fd()))
	}
	return p
}

func (p *progress) show(done, total int, text string) {
	// A log gets a line every 2 s at first, and every 10 min by the end of a night.
	gap := min(max(2*time.Second, time.Since(p.started)/10), 10*time.Minute)
	if p.width > 0 {
		gap = 100 * time.Millisecond
	}
	if text == p.last || time.Since(p.shown) < gap {
		return
	}
	p.shown, p.last = time.Now(), text
	if p.width <= 0 {
		fmt.Fprintln(p.w, text)
		return
	}
	const cells = 24
	full := min(cells, cells*done/max(total, 1))
	fmt.Fprintf(p.w, "\r%.*s\x1b[K", p.width-1, strings.Repeat("█", full)+strings.Repeat("░", cells-full)+" "+text)
}

// clear removes the bar, so that something else can be printed.
func (p *progress) clear() {
	if p.width > 0 && p.last != "" {
		fmt.Fprint(p.w, "\r\x1b[K")
		p.last = ""
	}
}
