package job

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
)

// readData fills part from offset `at` of the job's data, which is its inputs' spans end to end.
func readData(inputs []string, spans [][2]int64, at int64, part []byte) error {
	for i, span := range spans {
		if n := min(span[1]-at, int64(len(part))); n > 0 {
			read := readFile
			if strings.HasPrefix(inputs[i], "http://") {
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

func readFile(path string, offset int64, into []byte) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.ReadAt(into, offset)
	return err
}

// readURL speaks HTTP/1.0 itself: importing net/http would put most of the
// binary's initialisation before every start of this program.
func readURL(url string, offset int64, into []byte) error {
	host, path, _ := strings.Cut(strings.TrimPrefix(url, "http://"), "/")
	conn, err := net.Dial("tcp", host) //nolint:noctx // The process ends to cancel it.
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
