package courier

import (
	"io"
	"net/http"
	"time"

	"example.org/tess/internal/platform/liveness"
)

// ServeHTTP sends the object, or a range of it. A destination may take its time over each file, so what has come from one is sent at once.
func (o Object) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/octet-stream")
	var body io.ReadSeeker = o
	if at, recalled := o.Closer.(*reader); recalled {
		w.Header().Set(liveness.HaltingHeader, "1")
		w, body = flushing{w}, byFile{o.SectionReader, at}
	}
	http.ServeContent(w, r, "", time.Time{}, body)
}

// byFile ends each read where the parcel's head, or one of its files, does.
type byFile struct {
	io.ReadSeeker
	at *reader
}

func (b byFile) Read(p []byte) (int, error) {
	offset, _ := b.Seek(0, io.SeekCurrent) // cannot fail
	end := int64(len(b.at.manifest.Head()))
	if offset >= b.at.manifest.Size {
		return 0, io.EOF
	} else if offset >= end {
		f := b.at.fileAt(offset)
		end = f.Offset + f.Size
	}
	return b.ReadSeeker.Read(p[:min(int64(len(p)), end-offset)])
}

type flushing struct{ http.ResponseWriter }

func (f flushing) WriteHeader(status int) {
	f.ResponseWriter.WriteHeader(status)
	f.flush()
}

func (f flushing) Write(p []byte) (int, error) {
	defer f.flush()
	return f.ResponseWriter.Write(p)
}

func (f flushing) flush() { _ = http.NewResponseController(f.ResponseWriter).Flush() } // a striped answer flushes itself
