package stream

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"example.org/tess/api"
)

// joinBytes is how much of a response is written at once. Baskets are often small, and a write for each costs more than its bytes.
const joinBytes = 256 << 10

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
func (s *Server) respond(ctx context.Context, w http.ResponseWriter, out *response, req *http.Request, in *api.Input) error {
	size, h := in.GetFile().GetSize(), w.Header()
	etag := fmt.Sprintf(`"%x-%d"`, in.GetFile().Digest(), in.GetFile().GetRestore()) // a pool's workers keep events by it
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
		return s.respondParts(ctx, w, out, req, in, spans)
	}
	if status == http.StatusPartialContent {
		h.Set("Content-Range", spans[0].contentRange(size))
	}
	h.Set("Content-Length", strconv.FormatInt(spans[0].length(), 10))
	w.WriteHeader(status)
	if req.Method == http.MethodHead || size == 0 {
		return nil
	}
	out.run.touch(part{in, spans[0]})
	return out.run.extents.source.Copy(ctx, out, in, spans[0].start, spans[0].length())
}

func (s *Server) respondParts(ctx context.Context, w http.ResponseWriter, out *response, req *http.Request, in *api.Input, spans []span) error {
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

	parts := make([]part, len(spans))
	for i, s := range spans {
		parts[i] = part{in, s}
	}
	g := out.gather(parts, aheadBytes)
	defer g.close()
	return s.joining(out, func(w *bufio.Writer) error {
		err := g.send(ctx, w, func(i int) []byte { return []byte(head(spans[i])) })
		if err == nil {
			_, err = w.WriteString(tail)
		}
		return err
	})
}

// joining passes what write writes on to out, in large pieces.
func (s *Server) joining(out io.Writer, write func(*bufio.Writer) error) error {
	w, ok := s.writers.Get().(*bufio.Writer)
	if !ok {
		w = bufio.NewWriterSize(nil, joinBytes)
	}
	defer s.writers.Put(w)
	w.Reset(out)
	defer w.Reset(nil)
	if err := write(w); err != nil {
		return err
	}
	return w.Flush()
}
