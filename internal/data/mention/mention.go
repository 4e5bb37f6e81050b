// Package mention finds which of some texts a file holds, even if it is compressed or an archive.
package mention

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"compress/gzip"
	"context"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

const (
	deepest    = 8         // archives within archives
	largestZip = 256 << 20 // since one is read from its end, in memory
	block      = 32 << 10
	header     = 512
	zipMark    = "PK\x03\x04"
)

// Find returns the set of the texts that a file holds.
func Find(ctx context.Context, file io.Reader, texts ...string) (map[string]bool, error) {
	s := &search{ctx: ctx, texts: texts, found: map[string]bool{}}
	for _, text := range texts {
		s.overlap = max(s.overlap, len(text))
	}
	err := s.read(file, 0)
	return s.found, err
}

// A source repeats its first error, which must not pass for a flaw in an archive.
type source struct {
	ctx  context.Context
	file io.Reader
	err  error
}

func (s *source) Read(p []byte) (n int, _ error) {
	if s.err = cmp.Or(s.err, s.ctx.Err()); s.err == nil {
		n, s.err = s.file.Read(p)
	}
	return n, s.err
}

type search struct {
	ctx     context.Context
	texts   []string
	overlap int
	found   map[string]bool
}

// A sieve looks at all that is written to it.
type sieve struct {
	*search
	tail []byte
}

func (s *sieve) Write(p []byte) (int, error) {
	seam := append(s.tail, p[:min(len(p), s.overlap)]...) //nolint:gocritic // the tail is replaced below
	for _, text := range s.texts {
		if bytes.Contains(p, []byte(text)) || bytes.Contains(seam, []byte(text)) {
			s.found[text] = true
		}
	}
	if len(p) > s.overlap {
		seam = p
	}
	s.tail = bytes.Clone(seam[max(len(seam)-s.overlap, 0):])
	return len(p), nil
}

// read searches a stream both as it is and unpacked. Only the stream's own errors are returned.
func (s *search) read(stream io.Reader, depth int) error {
	seen := &sieve{search: s}
	r := bufio.NewReaderSize(io.TeeReader(&source{ctx: s.ctx, file: stream}, seen), block)
	if depth <= deepest {
		s.unpack(r, depth+1)
	}
	for {
		if _, err := r.Discard(block); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// unpack searches what can be read of an archive.
func (s *search) unpack(r *bufio.Reader, depth int) {
	const tarMark = 257
	head, _ := r.Peek(header) // the caller meets any error again
	begins := func(mark string) bool { return bytes.HasPrefix(head, []byte(mark)) }
	switch {
	case len(head) == header && bytes.HasPrefix(head[tarMark:], []byte("ustar")):
		members := tar.NewReader(r)
		for _, err := members.Next(); err == nil; _, err = members.Next() {
			_ = s.read(members, depth)
		}
	case begins("\x1f\x8b"):
		if inner, err := gzip.NewReader(r); err == nil {
			_ = s.read(inner, depth)
		}
	case begins("BZh"):
		_ = s.read(bzip2.NewReader(r), depth)
	case begins("\xfd7zXZ\x00"):
		if inner, err := xz.NewReader(r); err == nil {
			_ = s.read(inner, depth)
		}
	case begins("\x28\xb5\x2f\xfd"), len(head) > 3 && head[0]>>4 == 5 && string(head[1:4]) == "\x2a\x4d\x18": // or a frame to be skipped
		if inner, err := zstd.NewReader(r, zstd.WithDecoderConcurrency(1)); err == nil {
			defer inner.Close()
			_ = s.read(inner, depth)
		}
	case bytes.Contains(head, []byte(zipMark)): // a line for the shell may come first
		s.unzip(r, depth)
	}
}

func (s *search) unzip(r io.Reader, depth int) {
	all, _ := io.ReadAll(io.LimitReader(r, largestZip)) // the caller meets any error again
	archive, err := zip.NewReader(bytes.NewReader(all), int64(len(all)))
	if err != nil {
		return
	}
	for _, member := range archive.File {
		if inner, err := member.Open(); err == nil {
			_ = s.read(inner, depth)
			inner.Close()
		}
	}
}
