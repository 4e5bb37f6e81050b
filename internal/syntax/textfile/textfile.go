// Package textfile reads the files that people write by hand, so that they give the same result
// however they were saved: with a byte-order mark, as UTF-16, or with any kind of line end.
package textfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.org/tess/internal/syntax/units"
)

const (
	// MaxSize bounds a file that is read whole.
	MaxSize = 64 * units.MiB
	// MaxLine bounds one line.
	MaxLine = 16 * units.MiB
)

// Line is one line of text, without its line end.
type Line struct {
	Number int // from 1
	Text   string
}

// Read returns a file's text as UTF-8, with "\n" after every line.
func Read(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := ReadAll(f)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

// ReadAll is Read for a stream.
func ReadAll(r io.Reader) ([]byte, error) {
	var text []byte
	for line, err := range rawLines(r) {
		if err != nil {
			return nil, err
		}
		text = append(append(text, line.Text...), '\n')
		if len(text) > int(MaxSize) {
			return nil, fmt.Errorf("larger than the limit of %s", MaxSize)
		}
	}
	return text, nil
}

// Lines streams a list of any length. It trims the spaces around each line and skips blank lines.
func Lines(r io.Reader) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		for line, err := range rawLines(r) {
			line.Text = strings.TrimSpace(line.Text)
			if (err != nil || line.Text != "") && !yield(line, err) {
				return
			}
		}
	}
}

func rawLines(r io.Reader) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		scanner := bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
		scanner.Buffer(nil, int(MaxLine))
		scanner.Split(lineSplitter())
		number := 1
		for ; scanner.Scan(); number++ {
			if raw := scanner.Bytes(); !utf8.Valid(raw) || bytes.IndexByte(raw, 0) >= 0 {
				yield(Line{}, fmt.Errorf("line %d is not UTF-8 text: save the file as UTF-8", number))
				return
			}
			if !yield(Line{number, scanner.Text()}, nil) {
				return
			}
		}
		if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
			yield(Line{}, fmt.Errorf("line %d is longer than the limit of %s", number, MaxLine))
		} else if err != nil {
			yield(Line{}, err)
		}
	}
}

// lineSplitter ends a line at LF, CRLF or a lone CR. It does not search a long line's start again as more of it comes.
func lineSplitter() bufio.SplitFunc {
	searched := 0
	return func(data []byte, atEOF bool) (advance int, token []byte, err error) {
		if !atEOF && !bytes.ContainsAny(data[searched:], "\r\n") {
			searched = len(data)
			return 0, nil, nil
		}
		searched = 0
		if i := bytes.IndexAny(data, "\r\n"); i >= 0 && data[i] == '\r' && i+1 < len(data) && data[i+1] != '\n' {
			return i + 1, data[:i], nil
		}
		return bufio.ScanLines(data, atEOF)
	}
}
