package stream

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

const (
	// A multi-range request is fetched as groups of neighbouring ranges, each of at
	// most groupBytes, with groupsAhead of them in flight.
	groupBytes  = 1 << 20
	groupsAhead = 8
	joinBytes   = 256 << 10
)

// span is the bytes from start up to, and not including, end.
type span struct{ start, end int64 }

func (s span) length() int64 { return s.end - s.start }

func (s span) contentRange(size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", s.start, s.end-1, size)
}

// parseRanges returns the satisfiable ranges of a Range header, in the order asked.
func parseRanges(header string, size int64) (spans []span, ok bool) {
	list, ok := strings.CutPrefix(header, "bytes=")
	if !ok {
		return nil, false
	}
	for item := range strings.SplitSeq(list, ",") {
		item = strings.TrimSpace(item)
		if item == "" {
			continue
		}
		from, to, dash := strings.Cut(item, "-")
		first, errFirst := strconv.ParseUint(from, 10, 63)
		last, errLast := strconv.ParseUint(to, 10, 63)
		var s span
		switch {
		case from == "" && errLast == nil:
			s = span{max(size-int64(last), 0), size}
		case errFirst == nil && dash && to == "":
			s = span{int64(first), size}
		case errFirst == nil && errLast == nil:
			s = span{int64(first), min(int64(last), size-1) + 1}
		default:
			return nil, false
		}
		if s.length() > 0 {
			spans = append(spans, s)
		}
	}
	return spans, true
}

// respond sets w's headers and writes the body to out. It is not http.ServeContent
// because ROOT's default reader needs Content-Range to be each part's last header.
func (s *Server) respond(ctx context.Context, w http.ResponseWriter, out io.Writer, req *http.Request, in *api.Input, source Source) error {
	size, h := in.GetFile().GetSize(), w.Header()
	etag := fmt.Sprintf(`"%x"`, in.GetFile().Digest())
	h.Set("Accept-Ranges", "bytes")
	h.Set("ETag", etag)
	h.Set("Content-Type", "application/octet-stream")
	spans, status := []span{{0, size}}, http.StatusOK
	if asked, condition := req.Header.Get("Range"), req.Header.Get("If-Range"); asked != "" && (condition == "" || condition == etag) {
		// A whole file in answer to a malformed range would be taken for that range.
		var ok bool
		if spans, ok = parseRanges(asked, size); !ok || len(spans) == 0 {
			h.Set("Content-Range", fmt.Sprintf("bytes */%d", size))
			w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
			return nil
		}
		status = http.StatusPartialContent
	}
	if len(spans) > 1 {
		return s.respondParts(ctx, w, out, req, in, source, spans)
	}
	if status == http.StatusPartialContent {
		h.Set("Content-Range", spans[0].contentRange(size))
	}
	h.Set("Content-Length", strconv.FormatInt(spans[0].length(), 10))
	w.WriteHeader(status)
	if req.Method == http.MethodHead || size == 0 {
		return nil
	}
	return source.Copy(ctx, out, in, spans[0].start, spans[0].length())
}

func (s *Server) respondParts(ctx context.Context, w http.ResponseWriter, out io.Writer, req *http.Request, in *api.Input, source Source, spans []span) error {
	boundary := rand.Text()
	head := func(s span) string {
		return "\r\n--" + boundary + "\r\nContent-Type: application/octet-stream\r\nContent-Range: " + s.contentRange(in.GetFile().GetSize()) + "\r\n\r\n"
	}
	tail := "\r\n--" + boundary + "--\r\n"
	length := int64(len(tail))
	for _, s := range spans {
		length += int64(len(head(s))) + s.length()
	}
	w.Header().Set("Content-Type", "multipart/byteranges; boundary="+boundary)
	w.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	w.WriteHeader(http.StatusPartialContent)
	if req.Method == http.MethodHead {
		return nil
	}

	var fetching sync.WaitGroup
	defer fetching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	groups := groupSpans(spans)
	// Baskets are often small, and a write for each costs more than its bytes.
	joined := bufio.NewWriterSize(out, int(min(length, joinBytes)))
	started := 0
	for i, g := range groups {
		for ; started < min(i+groupsAhead, len(groups)); started++ {
			if next := groups[started]; next.length() <= groupBytes {
				next.fetched, next.data = make(chan error, 1), s.buffer()
				fetching.Go(func() {
					next.data.Grow(int(next.length()))
					next.fetched <- source.Copy(ctx, next.data, in, next.start, next.length())
				})
			}
		}
		if err := g.send(ctx, joined, in, source, head); err != nil {
			return err
		}
		if g.data != nil {
			s.buffers.Put(g.data)
		}
		groups[i] = nil
	}
	_, _ = joined.WriteString(tail) // Flush returns its error
	return joined.Flush()
}

func (s *Server) buffer() *bytes.Buffer {
	if b, ok := s.buffers.Get().(*bytes.Buffer); ok {
		b.Reset()
		return b
	}
	return new(bytes.Buffer)
}

// group is ranges that are fetched together, or one that is too long to hold in memory.
type group struct {
	span
	parts   []span
	data    *bytes.Buffer
	fetched chan error // nil for a long range
}

// groupSpans joins consecutive ranges where that fetches no block that none of them touches.
func groupSpans(spans []span) []*group {
	var groups []*group
	var g *group
	for _, s := range spans {
		if g == nil || s.start < g.start || s.start/content.BlockSize > (g.end-1)/content.BlockSize+1 || max(s.end, g.end)-g.start > groupBytes {
			g = &group{span: s}
			groups = append(groups, g)
		}
		g.end = max(g.end, s.end)
		g.parts = append(g.parts, s)
	}
	return groups
}

func (g *group) send(ctx context.Context, out io.Writer, in *api.Input, source Source, head func(span) string) error {
	if g.fetched == nil {
		if _, err := io.WriteString(out, head(g.span)); err != nil {
			return err
		}
		return source.Copy(ctx, out, in, g.start, g.length())
	}
	if err := <-g.fetched; err != nil {
		return err
	}
	for _, s := range g.parts {
		if _, err := io.WriteString(out, head(s)); err != nil {
			return err
		}
		if _, err := out.Write(g.data.Bytes()[s.start-g.start : s.end-g.start]); err != nil {
			return err
		}
	}
	return nil
}
