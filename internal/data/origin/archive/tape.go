package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	tapeDiscovery = "/.well-known/wlcg-tape-rest-api"
	tapeBatch     = 500 // paths in one request: dCache's default limit
	// A recall is sent once no file has joined it for tapeQuiet, or its first has waited for tapeGather.
	tapeQuiet, tapeGather = 2 * time.Second, 30 * time.Second
	// tapeMemory is how long a file is read with no new question, and how long an API that has failed is left alone.
	tapeMemory = time.Minute
	// Reads of files on disk wait for tapeGlance at most. A recall's own requests may take tapePatience.
	tapeGlance, tapePatience = 5 * time.Second, 2 * time.Minute
	tapeFailures             = 10 // polls in a row, after which a recall is given up
	// A recall that is still under way after tapeOverdue is reported, and waited for.
	tapeOverdue = 24 * time.Hour
)

var errNoTapeAPI = errors.New("it has no tape API")

// unanswered is the error of a server that is away or busy.
type unanswered struct{ error }

func (u unanswered) Unwrap() error { return u.error }

// Tape brings files to disk in bulk, through the WLCG Tape REST API, if the archive's server announces one.
// It never fails a read: whatever goes wrong is reported, and the file is then asked for as if it were on disk.
// A nil Tape is that of an archive which can have none.
type Tape struct {
	server    *server
	looked    chan struct{} // closed after the first look for the API
	heard     atomic.Bool   // the server has answered a look
	endpoint  atomic.Pointer[url.URL]
	asked     chan *tapeFile // to be located
	wanted    chan *tapeFile // to be recalled
	ended     <-chan struct{}
	recalling atomic.Int64
	slow      atomic.Bool // to locate files, so that readers do not wait for that
	report    func(error)

	mu    sync.Mutex
	files map[string]*tapeFile
}

type tapeFile struct {
	path    string // on the server
	asked   time.Time
	located chan struct{} // closed once offline and placed are set
	offline bool
	placed  bool // the API has answered
	expiry  *time.Timer
	recall  sync.Once
	ready   chan struct{} // closed once its recall has ended
}

// TapeOf returns an archive's tape, which must be run.
func TapeOf(a Archive) *Tape {
	d, ok := webDAVOf(a)
	if !ok {
		return nil
	}
	return &Tape{server: d.server, looked: make(chan struct{}), asked: make(chan *tapeFile), wanted: make(chan *tapeFile), files: map[string]*tapeFile{}}
}

// Recalling counts the files that have been asked of the tape and have yet to come.
func (t *Tape) Recalling() int64 {
	if t == nil {
		return 0
	}
	return t.recalling.Load()
}

// Offline reports whether a file may be only on tape. It is for reads that can wait, since a door may recall whatever is read.
func (t *Tape) Offline(ctx context.Context, name string) bool {
	if t == nil {
		return false
	} else if !closed(ctx, t.looked) || !t.heard.Load() {
		return true
	}
	f := t.ask(name)
	return f != nil && (!closed(ctx, f.located) || f.offline || !f.placed)
}

// Await returns when a file may be read, or ctx ends.
func (t *Tape) Await(ctx context.Context, name string) {
	if f := t.locate(ctx, name); f != nil {
		f.recall.Do(func() { t.send(t.wanted, f) })
		closed(ctx, f.ready)
	}
}

func closed(ctx context.Context, c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	case <-ctx.Done():
		return false
	}
}

// send does not heed its caller's context, since others may be waiting for the same file.
func (t *Tape) send(to chan<- *tapeFile, f *tapeFile) {
	select {
	case to <- f:
	case <-t.ended:
	}
}

// ask has a file located, unless there is no API.
func (t *Tape) ask(name string) *tapeFile {
	if t.endpoint.Load() == nil {
		return nil
	}
	full := path.Clean(t.server.url(name).Path)
	t.mu.Lock()
	f, known := t.files[full]
	if !known {
		f = &tapeFile{path: full, asked: time.Now(), located: make(chan struct{}), ready: make(chan struct{})}
		t.files[full] = f
	}
	t.mu.Unlock()
	if !known {
		go t.send(t.asked, f)
	}
	return f
}

// locate returns the file if it is known to be only on tape.
func (t *Tape) locate(ctx context.Context, name string) *tapeFile {
	if t == nil || !closed(ctx, t.looked) {
		return nil
	}
	f := t.ask(name)
	if f == nil {
		return nil
	}
	glance, cancel := context.WithDeadline(ctx, f.asked.Add(tapeGlance))
	defer cancel()
	if !t.slow.Load() {
		closed(glance, f.located)
	}
	select {
	case <-f.located:
		if f.offline {
			return f
		}
	default: // if its read fails, the next one has the answer
		if ctx.Err() == nil {
			t.slow.Store(true)
			t.report(errors.New("it is slow to say where files are, so until it has, each is read as if it were on disk"))
		}
	}
	return nil
}

func (t *Tape) forget(f *tapeFile) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.files[f.path] == f {
		delete(t.files, f.path)
	}
}

// Run serves until ctx ends.
func (t *Tape) Run(ctx context.Context, report func(error)) {
	if t == nil {
		return
	}
	t.ended, t.report = ctx.Done(), func(err error) {
		if ctx.Err() == nil {
			report(fmt.Errorf("the archive's tape API: %w", err))
		}
	}
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() { t.discover(ctx) })
	all.Go(func() { t.answer(ctx) })
	for ctx.Err() == nil {
		if files := gather(ctx, t.wanted, tapeQuiet); len(files) > 0 {
			all.Go(func() { t.recall(ctx, files) })
		}
	}
}

// gather waits for a file, and returns it with those that follow it at most quiet apart.
func gather(ctx context.Context, from <-chan *tapeFile, quiet time.Duration) map[string]*tapeFile {
	files := map[string]*tapeFile{}
	var paused, full <-chan time.Time
	for len(files) < tapeBatch {
		select {
		case f := <-from:
			if other := files[f.path]; other != nil { // it was forgotten in between
				go func() { closed(ctx, other.ready); f.finish() }()
				continue
			}
			if files[f.path], paused = f, time.After(quiet); full == nil {
				full = time.After(tapeGather / tapeQuiet * quiet)
			}
			continue
		case <-paused:
		case <-full:
		case <-ctx.Done():
		}
		break
	}
	return files
}

// discover keeps looking, since the server may be down at first, and a site may add or move its API.
func (t *Tape) discover(ctx context.Context) {
	looked := sync.OnceFunc(func() { close(t.looked) })
	defer time.AfterFunc(tapeQuiet, looked).Stop()
	for {
		rest := time.Hour
		endpoint, err := t.findEndpoint(ctx)
		if err == nil || errors.Is(err, errNoTapeAPI) {
			t.endpoint.Store(endpoint)
		} else {
			rest = tapeMemory
		}
		if !errors.As(err, new(unanswered)) {
			t.heard.Store(true)
		}
		looked()
		if !sleep(ctx, rest) {
			return
		}
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

func (t *Tape) findEndpoint(ctx context.Context) (*url.URL, error) {
	var site struct {
		Endpoints []struct{ URI, Version string }
	}
	base := t.server.base
	err := t.call(ctx, &url.URL{Scheme: base.Scheme, Host: base.Host, Path: tapeDiscovery}, nil, &site)
	if errors.Is(err, ErrMissing) {
		return nil, errNoTapeAPI
	} else if err != nil {
		return nil, err
	}
	for _, e := range site.Endpoints {
		if u, err := url.Parse(e.URI); err == nil && e.Version == "v1" && (u.Scheme == "https" || u.Scheme == base.Scheme) {
			return u, nil
		}
	}
	if len(site.Endpoints) > 0 {
		t.report(errors.New("the server announces none of version v1 that is as safe as the archive's URL"))
	}
	return nil, errNoTapeAPI
}

// call posts a question, or with none gets u.
func (t *Tape) call(ctx context.Context, u *url.URL, question, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, tapePatience)
	defer cancel()
	method, header, body := http.MethodGet, http.Header{"Accept": {"application/json"}}, io.Reader(nil)
	if question != nil {
		text, err := json.Marshal(question)
		if err != nil {
			return err
		}
		method, header["Content-Type"], body = http.MethodPost, header["Accept"], bytes.NewReader(text)
	}
	resp, err := t.server.do(ctx, method, u, header, body)
	if err != nil {
		return unanswered{err}
	}
	defer resp.Body.Close()
	if busy(resp) {
		return unanswered{t.server.refusal(u.Path, resp)}
	} else if resp.StatusCode/100 != 2 {
		return t.server.refusal(u.Path, resp)
	}
	return json.NewDecoder(io.LimitReader(resp.Body, 64<<20)).Decode(answer)
}

// answer finds out where files are. Those that are asked for during one request share the next.
func (t *Tape) answer(ctx context.Context) {
	for failed := (time.Time{}); ctx.Err() == nil; {
		files := gather(ctx, t.asked, time.Millisecond)
		began := time.Now()
		if endpoint := t.endpoint.Load(); endpoint != nil && time.Since(failed) > tapeMemory {
			left, err := inParts(files, func(some map[string]*tapeFile) error { return t.askWhere(ctx, endpoint, some) })
			if err != nil {
				t.report(fmt.Errorf("cannot ask where files are, so each is read as if it were on disk: %w", err))
			}
			if len(left) == len(files) {
				failed = time.Now()
			}
		}
		t.slow.Store(time.Since(began) > tapeGlance)
		for _, f := range files {
			f.expiry = time.AfterFunc(tapeMemory, func() { t.forget(f) })
			close(f.located)
		}
	}
}

func (t *Tape) askWhere(ctx context.Context, endpoint *url.URL, files map[string]*tapeFile) error {
	var places []struct{ Path, Locality string }
	err := t.call(ctx, endpoint.JoinPath("archiveinfo"), map[string]any{"paths": slices.Sorted(maps.Keys(files))}, &places)
	for _, place := range places {
		if f := files[path.Clean(place.Path)]; f != nil {
			f.offline = strings.EqualFold(place.Locality, "TAPE")
		}
	}
	for _, f := range files {
		f.placed = err == nil
	}
	return err
}

// inParts makes a request about some files. One that fails is halved, since a server may refuse it for its size or for one of its paths,
// and has no fixed way to say so. It gives up after tapePatience, or once a few single files have failed in a row. It returns those that are left.
func inParts(files map[string]*tapeFile, request func(map[string]*tapeFile) error) (left map[string]*tapeFile, failure error) {
	const mostSingles = 3
	left = maps.Clone(files)
	parts := [][]string{slices.Sorted(maps.Keys(files))}
	for singles, moved := 0, time.Now(); len(left) > 0 && len(parts) > 0 && singles < mostSingles && time.Since(moved) < tapePatience; {
		paths, some := parts[0], map[string]*tapeFile{}
		for _, name := range paths {
			some[name] = files[name]
		}
		switch err := request(some); {
		case err == nil:
			singles, moved, parts = 0, time.Now(), parts[1:]
			for _, name := range paths {
				delete(left, name)
			}
		case len(paths) == 1:
			singles, failure, parts = singles+1, err, parts[1:]
			slices.Reverse(parts) // its neighbours are the likeliest to fail too
		default:
			failure, parts = err, slices.Replace(parts, 0, 1, paths[:len(paths)/2], paths[len(paths)/2:])
		}
	}
	if len(left) == 0 {
		return nil, nil
	}
	return left, failure
}

func (f *tapeFile) finish() {
	f.expiry.Reset(tapeMemory)
	close(f.ready)
}

// recall asks for some files, in one request if the server takes that, and lets each be read as soon as it has come.
func (t *Tape) recall(ctx context.Context, files map[string]*tapeFile) {
	t.recalling.Add(int64(len(files)))
	var requests sync.WaitGroup
	defer requests.Wait()
	refused, err := inParts(files, func(some map[string]*tapeFile) error {
		request, err := t.stage(ctx, some)
		if err == nil {
			requests.Go(func() { t.giveUp(some, t.follow(ctx, request, some)) })
		}
		return err
	})
	t.giveUp(refused, err)
}

// giveUp lets the files that have not come be read all the same.
func (t *Tape) giveUp(files map[string]*tapeFile, err error) {
	if err != nil {
		t.report(fmt.Errorf("cannot recall files, so each is read as if it were on disk: %w", err))
	}
	t.recalling.Add(-int64(len(files)))
	for _, f := range files {
		f.finish()
	}
}

// follow takes each file out of files as its recall ends.
func (t *Tape) follow(ctx context.Context, request *url.URL, files map[string]*tapeFile) (err error) {
	finish := func(f *tapeFile) {
		delete(files, f.path)
		t.recalling.Add(-1)
		f.finish()
	}
	for began, failures := time.Now(), 0; err == nil && len(files) > 0 && sleep(ctx, min(max(time.Since(began)/10, time.Second), tapeMemory)); {
		if took := time.Since(began); took > tapeOverdue {
			t.report(fmt.Errorf("%d files have yet to come, %.0f hours after they were recalled", len(files), took.Hours()))
		}
		if err = t.poll(ctx, request, files, finish); err == nil {
			failures = 0
		} else if failures++; failures < tapeFailures {
			err = nil
		}
	}
	return err
}

// poll calls finish with each of the files whose recall has ended.
func (t *Tape) poll(ctx context.Context, request *url.URL, files map[string]*tapeFile, finish func(*tapeFile)) error {
	var progress struct {
		Files []struct {
			Path, State, Error string
			OnDisk             bool
		}
	}
	if err := t.call(ctx, request, nil, &progress); err != nil {
		return err
	}
	coming := false
	for _, p := range progress.Files {
		switch f := files[path.Clean(p.Path)]; {
		case f == nil:
		case p.OnDisk, p.State == "COMPLETED": // a server may tell either
			finish(f)
		case p.Error == "" && slices.Contains([]string{"", "SUBMITTED", "STARTED"}, p.State):
			coming = true
		default:
			t.report(fmt.Errorf("the recall of %q has failed: %.200q", p.Path, strings.TrimSpace(p.State+" "+p.Error)))
			finish(f)
		}
	}
	if len(files) > 0 && !coming {
		return errors.New("a request has lost some of its files")
	}
	return nil
}

// stage returns the URL of a new request.
func (t *Tape) stage(ctx context.Context, files map[string]*tapeFile) (*url.URL, error) {
	var wanted []map[string]string
	for _, name := range slices.Sorted(maps.Keys(files)) {
		files[name].expiry.Stop()
		wanted = append(wanted, map[string]string{"path": name})
	}
	endpoint := t.endpoint.Load()
	if endpoint == nil {
		return nil, errNoTapeAPI
	}
	var made struct{ RequestID string }
	err := t.call(ctx, endpoint.JoinPath("stage"), map[string]any{"files": wanted}, &made)
	if err == nil && made.RequestID == "" {
		err = errors.New("the answer has no requestId")
	}
	return endpoint.JoinPath("stage", url.PathEscape(made.RequestID)), err
}
