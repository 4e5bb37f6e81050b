package remotetest

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A Tape stands before a server whose files that end in .tape must be recalled first, and answers the WLCG Tape REST API.
// The recall of one that ends in .lost.tape fails.
type Tape struct {
	Disk  http.Handler
	Mount time.Duration // how long a recall takes
	EOS   bool          // it tells onDisk, where dCache tells a state

	mu       sync.Mutex
	requests [][]string
	arrival  map[string]time.Time
	early    int
}

// Counts says how many recalls were asked for, and how often a file was asked for before it was on disk.
func (t *Tape) Counts() (recalls, early int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.requests), t.early
}

func (t *Tape) onDisk(path string) bool {
	arrival, asked := t.arrival[path]
	return !strings.HasSuffix(path, ".tape") || asked && time.Now().After(arrival) && !strings.HasSuffix(path, ".lost.tape")
}

func (t *Tape) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if code, answer := t.answer(r); code != 0 {
		w.WriteHeader(code)
		_ = json.NewEncoder(w).Encode(answer)
	} else {
		t.Disk.ServeHTTP(w, r)
	}
}

type object = map[string]any

func (t *Tape) answer(r *http.Request) (code int, _ any) {
	var asked struct {
		Paths []string
		Files []struct{ Path string }
	}
	strict := json.NewDecoder(r.Body)
	strict.DisallowUnknownFields()
	if r.Method == http.MethodPost && (r.Header.Get("Content-Type") != "application/json" || strict.Decode(&asked) != nil) {
		return http.StatusBadRequest, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	var files []object
	id, err := strconv.Atoi(strings.TrimPrefix(r.URL.Path, "/api/v1/tape/stage/"))
	switch call := r.Method + " " + r.URL.Path; {
	case call == "GET /.well-known/wlcg-tape-rest-api":
		uri := map[bool]string{false: "http://", true: "https://"}[r.TLS != nil] + r.Host + "/api/v1/tape"
		return http.StatusOK, object{"sitename": "mock", "endpoints": []object{{"uri": uri + "0", "version": "v0"}, {"uri": uri, "version": "v1"}}}
	case call == "POST /api/v1/tape/archiveinfo":
		for _, path := range asked.Paths {
			files = append(files, object{"path": path, "locality": map[bool]string{false: "TAPE", true: "DISK_AND_TAPE"}[t.onDisk(path)]})
		}
		return http.StatusOK, files
	case call == "POST /api/v1/tape/stage":
		if t.arrival == nil {
			t.arrival = map[string]time.Time{}
		}
		var paths []string
		for _, f := range asked.Files {
			paths, t.arrival[f.Path] = append(paths, f.Path), time.Now().Add(t.Mount)
		}
		t.requests = append(t.requests, paths)
		return http.StatusCreated, object{"requestId": strconv.Itoa(len(t.requests) - 1)}
	case err == nil:
		for _, path := range t.requests[id] {
			files = append(files, t.progress(path))
		}
		return http.StatusOK, object{"id": strconv.Itoa(id), "files": files}
	case r.Method == http.MethodGet && !t.onDisk(strings.ReplaceAll(r.URL.Path, "//", "/")):
		t.early++
		return http.StatusForbidden, nil
	}
	return 0, nil
}

func (t *Tape) progress(path string) object {
	switch {
	case strings.HasSuffix(path, ".lost.tape") && t.EOS:
		return object{"path": path, "onDisk": false, "error": "the tape is torn"}
	case strings.HasSuffix(path, ".lost.tape"):
		return object{"path": path, "state": "FAILED", "error": "the tape is torn"}
	case t.EOS:
		return object{"path": path, "onDisk": t.onDisk(path)}
	}
	return object{"path": path, "state": map[bool]string{false: "STARTED", true: "COMPLETED"}[t.onDisk(path)]}
}
