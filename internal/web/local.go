package web

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"mime"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/client"
)

// `tess web` itself answers the requests that change something or move a job's files. So a matchmaker's page only reads, and carries no outputs.

func localRoutes() map[string]func(http.ResponseWriter, *http.Request, visit) error {
	return map[string]func(http.ResponseWriter, *http.Request, visit) error{"POST act": act, "GET file": download, "GET log": wholeLog}
}

func badRequest(format string, args ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, args...))
}

// act cancels or retries a task or a job, and leads back to its page.
func act(w http.ResponseWriter, r *http.Request, v visit) error {
	if err := r.ParseForm(); err != nil {
		return badRequest("%w", err)
	}
	v.query = r.PostForm
	task, taskErr := v.number("task", 64)
	job, jobErr := v.number("job", 32)
	if err := errors.Join(taskErr, jobErr); err != nil {
		return err
	}
	req, back := &api.ControlRequest{Action: v.query.Get("action"), Task: task, Key: v.query.Get("key"), Cancelled: v.query.Has("cancelled")}, fmt.Sprint("task?id=", task)
	if req.GetAction() != "cancel" && req.GetAction() != "retry" {
		return badRequest("the page can only cancel and retry")
	}
	if v.query.Has("job") {
		req.Jobs, back = []uint32{uint32(job)}, fmt.Sprintf("job?task=%d&job=%d", task, job)
	}
	if _, err := v.Control(r.Context(), req, nil); err != nil {
		return err
	}
	w.Header().Set("Location", back)
	w.WriteHeader(http.StatusSeeOther)
	return nil
}

// namedJob returns the job that the query names, and its task.
func (v visit) namedJob(ctx context.Context) (uint64, client.Job, error) {
	task, taskErr := v.number("task", 64)
	number, jobErr := v.number("job", 32)
	if err := errors.Join(taskErr, jobErr); err != nil {
		return 0, client.Job{}, err
	}
	job, err := v.Job(ctx, task, uint32(number))
	return task, job, err
}

// inert keeps a browser from running what a job wrote, or showing it in another site's page.
func inert(h http.Header, contentType string) {
	h.Set("Content-Type", contentType)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Content-Security-Policy", "sandbox; default-src 'none'; frame-ancestors 'none'")
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("Cache-Control", "no-store")
}

// An attachment sends its headers with its first bytes, so that a failure before those can still be a page.
type attachment struct {
	w     http.ResponseWriter
	name  string
	size  int64
	begun bool
}

func (a *attachment) Write(p []byte) (int, error) {
	if h := a.w.Header(); !a.begun {
		inert(h, "application/octet-stream")
		h.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": a.name}))
		h.Set("Content-Length", fmt.Sprint(a.size))
	}
	a.begun = true
	return a.w.Write(p)
}

// A relay passes a file on once, though it may be read several times from its start.
// Only the last reading is verified, so what earlier ones passed on must be the same in it.
type relay struct {
	w              io.Writer
	sent, read     int64
	ofSent, ofRead uint32 // their checksums
}

var errChanged = errors.New("the part that has been sent was damaged")

func (r *relay) Write(p []byte) (int, error) {
	old := p[:min(int64(len(p)), r.sent-r.read)]
	r.read, r.ofRead = r.read+int64(len(old)), crc32.Update(r.ofRead, crc32.IEEETable, old)
	fresh := p[len(old):]
	if len(fresh) == 0 {
		return len(p), nil
	} else if r.ofRead != r.ofSent {
		return 0, errChanged
	}
	r.sent, r.ofSent = r.sent+int64(len(fresh)), crc32.Update(r.ofSent, crc32.IEEETable, fresh)
	r.read, r.ofRead = r.sent, r.ofSent
	_, err := r.w.Write(fresh)
	return len(p), err
}

// resuming calls stream again for as long as it breaks off further on, as when a store dies.
func resuming(w io.Writer, stream func(io.Writer) error) error {
	for r := (&relay{w: w}); ; r.read, r.ofRead = 0, 0 {
		before := r.sent
		if err := stream(r); err == nil || r.sent == before {
			return err
		}
	}
}

// download sends one of a committed job's files. If it does not verify, the response falls short of its length.
func download(w http.ResponseWriter, r *http.Request, v visit) error {
	task, job, err := v.namedJob(r.Context())
	if err != nil {
		return err
	}
	files, err := v.StoredFiles(r.Context(), job, job.Result())
	at := slices.IndexFunc(files, func(f client.Output) bool { return f.Name == v.query.Get("name") })
	if at < 0 {
		return cmp.Or(inWords(err), badRequest("job %d.%d has no output %q", task, job.GetJob(), v.query.Get("name")))
	}
	to := &attachment{w: w, name: fmt.Sprintf("%d.%d-%s", task, job.GetJob(), strings.ReplaceAll(files[at].Name, "/", "-")), size: files[at].Size}
	if err = resuming(to, func(w io.Writer) error { return v.StreamFile(r.Context(), job, job.Result(), files[at].Name, w) }); err == nil {
		_, err = to.Write(nil)
	}
	if err != nil && to.begun {
		panic(http.ErrAbortHandler)
	}
	return inWords(err)
}

// inWords replaces the addresses in the error of stores that are down.
func inWords(err error) error {
	if connect.CodeOf(err) == connect.CodeUnavailable {
		return errors.New("the stores do not answer just now; the Grid page shows which are down")
	}
	return err
}

// wholeLog sends all that is kept of one log, as plain text.
func wholeLog(w http.ResponseWriter, r *http.Request, v visit) error {
	number, numberErr := v.number("attempt", 31)
	_, job, err := v.namedJob(r.Context())
	if err = cmp.Or(numberErr, err); err != nil {
		return err
	}
	attempt, err := job.Logged(int(number))
	if err != nil {
		return badRequest("%w", err)
	}
	logs, err := v.Logs(r.Context(), job, attempt)
	if err != nil {
		return err
	}
	if v.query.Get("name") == "stderr" {
		logs.Stdout = logs.Stderr
	}
	inert(w.Header(), "text/plain; charset=utf-8")
	_, _ = io.WriteString(w, plainText(logs.Stdout))
	return nil
}

// An action is a button that act answers.
type action struct {
	Action, Label, Key string
	Task               uint64
	Job                *uint32
	Cancelled          bool // a retry takes those too
}

// actions lists what can be done to a task that has these counts of jobs, or to one job of it.
func actions(s *api.TaskStatus, job *uint32) (all []action) {
	offer := func(verb, label string, jobs uint32, cancelled bool) {
		if label = fmt.Sprintf(label, grouped(int64(jobs))); jobs > 1 {
			label += "s"
		}
		if verb == "retry" && s.GetRetryOf() != 0 { // a later retry may have run them, so the original's page has that button
			return
		}
		// The key makes a second click on the same button harmless.
		all = append(all, action{verb, label, client.NewKey(), s.GetTask(), job, cancelled})
	}
	if s.GetFailed() > 0 {
		offer("retry", "Retry %s failed job", s.GetFailed(), false)
	}
	if s.GetCancelled() > 0 && s.GetFailed() > 0 {
		offer("retry", "Retry %s failed or cancelled job", s.GetFailed()+s.GetCancelled(), true)
	} else if s.GetCancelled() > 0 {
		offer("retry", "Retry %s cancelled job", s.GetCancelled(), true)
	}
	if unended := s.GetQueued() + s.GetRunning() + s.GetHeld(); unended > 0 {
		offer("cancel", "Cancel %s job", unended, false)
	}
	return all
}

func jobActions(task, retryOf uint64, job client.Job) []action {
	s := &api.TaskStatus{Task: task, RetryOf: retryOf}
	switch job.GetState() {
	case client.Failed:
		s.Failed = 1
	case client.Cancelled:
		s.Cancelled = 1
	case client.Running:
		s.Running = 1
	default:
		s.Queued = 1
	}
	return actions(s, new(job.GetJob()))
}
