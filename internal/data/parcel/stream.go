package parcel

import (
	"bufio"
	"io"
)

// Gaps up to this size are cheaper to read through than to ask again.
const maxSkip = 256 << 10

// Stream reads a remote parcel forwards, with as few requests as it can.
type Stream struct {
	// Open returns the parcel's bytes from an offset to its end.
	Open func(offset int64) (io.ReadCloser, error)

	body   io.ReadCloser
	buffer *bufio.Reader
	at     int64 // the offset of buffer's next byte
	want   int64 // the offset of Read's next byte
}

// From moves the stream to an offset. It suits [Manifest.Unpack].
func (s *Stream) From(offset int64) io.Reader {
	s.want = offset
	return s
}

func (s *Stream) Read(p []byte) (int, error) {
	if gap := s.want - s.at; s.body == nil || gap < 0 || gap > maxSkip {
		_ = s.Close()
		body, err := s.Open(s.want)
		if err != nil {
			return 0, err
		}
		s.body, s.buffer, s.at = body, bufio.NewReader(body), s.want
	}
	skipped, err := s.buffer.Discard(int(s.want - s.at))
	s.at += int64(skipped)
	if err != nil {
		return 0, err
	}
	n, err := s.buffer.Read(p)
	s.at += int64(n)
	s.want = s.at
	return n, err
}

// Close ends the request under way, if any.
func (s *Stream) Close() error {
	if s.body == nil {
		return nil
	}
	defer func() { s.body = nil }()
	return s.body.Close()
}

// Offset is how far into the parcel the stream has read.
func (s *Stream) Offset() int64 { return s.at }
