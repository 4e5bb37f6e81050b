package job

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
)

// readData writes n bytes from offset `at` of the job's data, which is its inputs' spans end to end.
// They pass through a small buffer, since fresh memory costs more than hashing does.
func (p *program) readData(to io.Writer, at, n int64) error {
	if p.buffer == nil {
		p.buffer = make([]byte, 32<<10)
	}
	for i, span := range p.Spans {
		if length := min(span[1]-at, n); length > 0 {
			read := p.readFile
			if isURL(p.inputs[i]) {
				read = p.readURL
			}
			if err := read(to, p.inputs[i], span[0]+at, length); err != nil {
				return fmt.Errorf("read input %d: %w", i, err)
			}
			n -= length
		}
		at = max(0, at-span[1])
	}
	return nil
}

func (p *program) copy(to io.Writer, from io.Reader, length int64) error {
	n, err := io.CopyBuffer(to, io.LimitReader(from, length), p.buffer)
	if err == nil && n < length {
		return io.ErrUnexpectedEOF
	}
	return err
}

func isURL(input string) bool { return strings.HasPrefix(input, "http://") }

func (p *program) readFile(to io.Writer, path string, offset, length int64) error {
	f, err := open(path, syscall.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	return p.copy(to, io.NewSectionReader(f, offset, length), length)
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
func (p *program) readURL(into io.Writer, url string, offset, length int64) error {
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
	if _, err := fmt.Fprintf(conn, "GET /%s HTTP/1.0\r\nHost: %s\r\nRange: bytes=%d-%d\r\n\r\n", path, host, offset, offset+length-1); err != nil {
		return err
	}
	r := bufio.NewReader(conn)
	line, err := r.ReadString('\n')
	if err == nil && !strings.Contains(line, " 206 ") {
		return fmt.Errorf("the pilot answered %q", strings.TrimSpace(line))
	}
	for err == nil && line != "\r\n" {
		line, err = r.ReadString('\n')
	}
	if err == nil {
		err = p.copy(into, r, length)
	}
	return err
}
