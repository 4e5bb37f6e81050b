package job

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
)

// readData writes n bytes from offset `at` of the job's data, which is its spans end to end.
// They pass through a small buffer, since fresh memory costs more than hashing does.
func (p *program) readData(to io.Writer, at, n int64) error {
	if p.buffer == nil {
		p.buffer = make([]byte, 32<<10)
	}
	var wanted []Span
	for _, span := range p.Spans {
		if length := min(span.Length-at, n); length > 0 {
			wanted, n = append(wanted, Span{span.Input, span.Offset + at, length}), n-length
		}
		at = max(0, at-span.Length)
	}
	for len(wanted) > 0 { // in one request for each input, as ROOT and uproot ask
		input, count := wanted[0].Input, 1
		for count < min(len(wanted), mostRanges) && wanted[count].Input == input {
			count++
		}
		read := p.readFile
		if isURL(p.inputs[input]) {
			read = p.readURL
		}
		var err error
		if opening := p.takeOpening(input); len(opening) > 0 {
			err = read(io.Discard, p.inputs[input], opening)
		}
		if err == nil {
			err = read(to, p.inputs[input], wanted[:count])
		}
		if err != nil {
			return fmt.Errorf("read input %d: %w", input, err)
		}
		wanted = wanted[count:]
	}
	return nil
}

// takeOpening returns that of an input, the first time.
func (p *program) takeOpening(input int) (opening []Span) {
	p.Openings = slices.DeleteFunc(p.Openings, func(s Span) bool {
		if s.Input == input {
			opening = append(opening, s)
		}
		return s.Input == input
	})
	return opening
}

// mostRanges keeps a request's header short.
const mostRanges = 500

func (p *program) copy(to io.Writer, from io.Reader, length int64) error {
	n, err := io.CopyBuffer(to, io.LimitReader(from, length), p.buffer)
	if err == nil && n < length {
		return io.ErrUnexpectedEOF
	}
	return err
}

func isURL(input string) bool { return strings.HasPrefix(input, "http://") }

func (p *program) readFile(to io.Writer, path string, spans []Span) error {
	f, err := open(path, syscall.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	for i := 0; i < len(spans) && err == nil; i++ {
		err = p.copy(to, io.NewSectionReader(f, spans[i].Offset, spans[i].Length), spans[i].Length)
	}
	return err
}

// open is os.OpenFile without setting up Go's poller, which nothing here needs.
func open(path string, flags int) (*os.File, error) {
	fd, err := syscall.Open(path, flags, 0o644)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

// write makes a file of the text, padded to size.
func write(path, text string, size int) error {
	f, err := open(path, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = f.WriteString(text + strings.Repeat(" ", max(0, size-len(text))))
	return errors.Join(err, f.Close())
}

func dial(family int, address syscall.Sockaddr) (*os.File, error) {
	fd, err := syscall.Socket(family, syscall.SOCK_STREAM, 0)
	if err == nil {
		err = syscall.Connect(fd, address)
	}
	if err != nil {
		return nil, fmt.Errorf("connect: %w", err) // the process is about to end, and fd with it
	}
	return os.NewFile(uintptr(fd), "socket"), nil
}

// readURL asks the pilot's loopback server, in HTTP/1.0.
func (p *program) readURL(into io.Writer, url string, spans []Span) error {
	host, path, _ := strings.Cut(strings.TrimPrefix(url, "http://"), "/")
	var to syscall.SockaddrInet4
	if _, err := fmt.Sscanf(host, "%d.%d.%d.%d:%d", &to.Addr[0], &to.Addr[1], &to.Addr[2], &to.Addr[3], &to.Port); err != nil {
		return fmt.Errorf("%s is not an IPv4 address and port: %w", host, err)
	}
	conn, err := dial(syscall.AF_INET, &to)
	if err != nil {
		return err
	}
	defer conn.Close()
	ranges := make([]string, len(spans))
	for i, s := range spans {
		ranges[i] = fmt.Sprintf("%d-%d", s.Offset, s.Offset+s.Length-1)
	}
	if _, err := fmt.Fprintf(conn, "GET /%s HTTP/1.0\r\nHost: %s\r\nRange: bytes=%s\r\n\r\n", path, host, strings.Join(ranges, ",")); err != nil {
		return err
	}
	r := bufio.NewReader(conn)
	if line, err := r.ReadString('\n'); err != nil {
		return err
	} else if !strings.Contains(line, " 206 ") {
		return fmt.Errorf("the pilot answered %q", strings.TrimSpace(line))
	}
	for i, s := range spans {
		if err := skipTo(r, ranges[i]); err != nil {
			return err
		} else if err := p.copy(into, r, s.Length); err != nil {
			return err
		}
	}
	if len(spans) > 1 { // the last boundary
		_, err = io.Copy(io.Discard, r)
	}
	return err
}

// skipTo reads to the end of the next headers that name a range, whether the answer's or a part's. It must be the one given.
func skipTo(r *bufio.Reader, want string) error {
	for named := false; ; {
		line, err := r.ReadString('\n')
		got, is := strings.CutPrefix(strings.ToLower(line), "content-range: bytes ")
		switch named = named || is; {
		case err != nil:
			return err
		case is && !strings.HasPrefix(got, want+"/"):
			return fmt.Errorf("asked for bytes %s, and got %s", want, strings.TrimSpace(got))
		case named && line == "\r\n":
			return nil
		}
	}
}
