package job

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
)

// readData fills part from offset `at` of the job's data, which is its inputs' spans end to end.
func readData(inputs []string, spans [][2]int64, at int64, part []byte) error {
	for i, span := range spans {
		if n := min(span[1]-at, int64(len(part))); n > 0 {
			read := readFile
			if isURL(inputs[i]) {
				read = readURL
			}
			if err := read(inputs[i], span[0]+at, part[:n]); err != nil {
				return fmt.Errorf("read input %d: %w", i, err)
			}
			part = part[n:]
		}
		at = max(0, at-span[1])
	}
	return nil
}

func isURL(input string) bool { return strings.HasPrefix(input, "http://") }

func readFile(path string, offset int64, into []byte) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.ReadAt(into, offset)
	return err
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
func readURL(url string, offset int64, into []byte) error {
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
	if _, err := fmt.Fprintf(conn, "GET /%s HTTP/1.0\r\nHost: %s\r\nRange: bytes=%d-%d\r\n\r\n", path, host, offset, offset+int64(len(into))-1); err != nil {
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
		_, err = io.ReadFull(r, into)
	}
	return err
}
