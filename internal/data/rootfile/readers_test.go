package rootfile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/tess/api"
)

// A reading is what a real program did to get some columns.
type reading struct {
	Number, Reader, File, Tree string
	Columns                    []string
	read                       Ranges
}

// serve answers a request for some ranges, and returns them. ROOT's client cannot read the parts that net/http writes.
func serve(t *testing.T, w http.ResponseWriter, req *http.Request, path string) (ranges Ranges) {
	data, err := os.ReadFile(path)
	if err != nil {
		t.Error(err)
	}
	for text := range strings.SplitSeq(strings.TrimPrefix(req.Header.Get("Range"), "bytes="), ",") {
		var first, last int64
		if n, _ := fmt.Sscanf(text, "%d-%d", &first, &last); n == 2 {
			ranges = append(ranges, Range{first, min(last+1, int64(len(data)))})
		}
	}
	if len(ranges) < 2 {
		http.ServeContent(w, req, "", time.Time{}, bytes.NewReader(data))
		return ranges
	}
	var body bytes.Buffer
	for _, r := range ranges {
		fmt.Fprintf(&body, "\r\n--part\r\nContent-Range: bytes %d-%d/%d\r\n\r\n%s", r.Offset, r.End-1, len(data), data[r.Offset:r.End])
	}
	body.WriteString("\r\n--part--\r\n")
	w.Header().Set("Content-Type", "multipart/byteranges; boundary=part")
	w.Header().Set("Content-Length", strconv.Itoa(body.Len()))
	w.WriteHeader(http.StatusPartialContent)
	_, _ = body.WriteTo(w)
	return ranges
}

// realReadings runs testdata/readers.py against a server that notes what it is asked for.
func realReadings(t *testing.T) (readings []reading) {
	prefix := os.Getenv("HEP_PREFIX")
	if prefix == "" {
		t.Skip("set HEP_PREFIX to a conda environment with root and uproot")
	}
	var mu sync.Mutex
	asked := map[string]Ranges{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		number, file, _ := strings.Cut(req.URL.Path[1:], "/")
		served := serve(t, w, req, "/"+file)
		mu.Lock()
		defer mu.Unlock()
		asked[number] = append(asked[number], served...)
	}))
	var samples []string
	if dir := os.Getenv("HEP_SAMPLES"); dir != "" {
		samples, _ = filepath.Glob(filepath.Join(dir, "*.root"))
	}
	cmd := exec.CommandContext(t.Context(), filepath.Join(prefix, "bin/python"), append([]string{"testdata/readers.py", server.URL, t.TempDir()}, samples...)...)
	var stderr bytes.Buffer
	cmd.Env, cmd.Stderr = []string{"PATH=" + prefix + "/bin:/usr/bin:/bin", "HOME=" + t.TempDir()}, &stderr
	out, err := cmd.Output()
	server.Close()
	if err != nil {
		t.Fatalf("%v: %.4000s", err, &stderr)
	}
	for line := range bytes.Lines(out) {
		var r reading
		if err := json.Unmarshal(line, &r); err != nil {
			t.Fatalf("%v in %q", err, line)
		}
		r.read = asked[r.Number].Merge()
		readings = append(readings, r)
	}
	return readings
}

func TestRealReadersReadWhatIsLocatedAndTeachIt(t *testing.T) {
	var rd Reader
	for _, r := range realReadings(t) {
		name, file := fmt.Sprint(filepath.Base(r.File), " ", r.Tree, r.Columns, " ", r.Reader), fileOf(read(t, r.File))
		learned, err := rd.Learn(t.Context(), file, r.read, true)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		located, err := rd.Locate(t.Context(), file, []*api.Selection{api.NewSelection(r.Tree, r.Columns), learned})
		if err != nil {
			t.Errorf("%s: %v, having learnt %v", name, err, learned)
			continue
		}
		for i, how := range []string{"as named", fmt.Sprint("as learnt, ", learned)} {
			missed := slices.Concat(located[i], r.read).Merge().Bytes() - located[i].Bytes()
			t.Logf("%s: read %d, located %d and missed %d of %d bytes, %.200s", name, r.read.Bytes(), located[i].Bytes(), missed, file.Size, how)
			// Only learning can tell that Draw takes every first basket, and that RDataFrame takes an object whole.
			if missed > 0 && (i == 1 || r.Reader == "with_uproot" || r.Reader == "with_rdataframe" && filepath.Base(r.File) != "objects.root") {
				t.Errorf("%s: %d bytes that were read are not located, %.200s", name, missed, how)
			}
			// What uproot can do without is located too: counters, the classes' descriptions, and the start of an RNTuple's file.
			if spare := located[i].Bytes() - r.read.Bytes(); spare > r.read.Bytes()/4+rntupleBuffer {
				t.Errorf("%s: %d bytes are located in vain, %.200s", name, spare, how)
			}
		}
	}
}
