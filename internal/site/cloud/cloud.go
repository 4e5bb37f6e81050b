// Package cloud waits for a cloud's word that it is taking this machine back.
//
// Each vendor publishes that on a metadata service that only the machine can
// reach. Nothing here is asked unless the operator has named the vendor.
//
// A vendor has a source for each kind of notice, such as a preemption or
// maintenance. Each is watched by itself, so that one which hangs or fails
// hides no other, and the first notice counts.
package cloud

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"time"
)

// pollEvery is the pause between questions. Azure asks for about this, since it gives only 30 s.
const pollEvery = time.Second

// Watcher watches one vendor's metadata service.
type Watcher struct {
	moved   *url.URL // nil for the vendor's usual address
	base    string
	client  *http.Client
	sources []source
	pause   time.Duration
	meter   meter
}

type source interface {
	// look returns how long the machine has left, if it has been given notice.
	look(ctx context.Context, w *Watcher) (left time.Duration, noticed bool, err error)
}

// New returns a watcher for "aws", "gcp" or "azure". An empty address is the vendor's usual one.
func New(name, address string) (*Watcher, error) {
	// The service is reached directly, whatever proxy the rest of the pilot uses.
	w := &Watcher{base: "http://169.254.169.254", client: &http.Client{Transport: &http.Transport{}}, pause: pollEvery, meter: newMeter()}
	switch name {
	case "aws":
		w.sources = []source{&awsSpot{}, &awsMaintenance{}}
	case "gcp":
		w.base = "http://metadata.google.internal"
		w.sources = []source{
			&gcp{key: "preempted", ending: "TRUE", notice: 30 * time.Second},
			// Machines with GPUs get longer, but the value does not say how long.
			&gcp{key: "maintenance-event", ending: "TERMINATE_ON_HOST_MAINTENANCE", notice: time.Minute},
		}
	case "azure":
		w.sources = []source{&azure{}}
	default:
		return nil, fmt.Errorf("unknown cloud %q: use aws, gcp or azure", name)
	}
	w.base = strings.TrimSuffix(cmp.Or(address, w.base), "/")
	u, err := url.Parse(w.base)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
		return nil, fmt.Errorf("the metadata address %q is not of the form http://HOST[:PORT]", address)
	}
	if address != "" {
		w.moved = u
	}
	return w, nil
}

// Moved returns where the service listens, if New was given an address.
func (w *Watcher) Moved(ctx context.Context) (all []netip.AddrPort, err error) {
	if w.moved == nil {
		return nil, nil
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", cmp.Or(w.moved.Port(), w.moved.Scheme))
	if err != nil {
		return nil, err
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", w.moved.Hostname())
	for _, address := range addresses {
		all = append(all, netip.AddrPortFrom(address, uint16(port)))
	}
	return all, err
}

// Wait returns the time at which the machine will be taken, once that is known, or ctx's error.
func (w *Watcher) Wait(ctx context.Context) (time.Time, error) {
	defer w.client.CloseIdleConnections()
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ends := make(chan time.Time, len(w.sources))
	for _, s := range w.sources {
		watching.Go(func() { w.watch(ctx, s, ends) })
	}
	select {
	case end := <-ends:
		return end, nil
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	}
}

// watch sends at most one notice.
func (w *Watcher) watch(ctx context.Context, s source, ends chan<- time.Time) {
	for failing := false; ; {
		left, noticed, err := s.look(ctx, w)
		if noticed {
			ends <- time.Now().Add(left)
			return
		}
		if err != nil && !failing && ctx.Err() == nil {
			slog.Warn("cannot watch for the cloud's notice; still trying", "error", err)
		}
		failing = err != nil
		select {
		case <-time.After(w.pause):
		case <-ctx.Done():
			return
		}
	}
}

type answer struct {
	status int
	header http.Header
	body   []byte
}

// ask makes one request with one header, unless its value is empty. Any status but 200 comes with an error.
func (w *Watcher) ask(ctx context.Context, timeout time.Duration, method, path, header, value string) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, w.base+path, nil)
	if err != nil {
		return answer{}, err
	}
	if value != "" {
		req.Header.Set(header, value)
	}
	resp, err := w.client.Do(req)
	if err != nil {
		return answer{}, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, 1<<20))
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answered %s", req.URL, resp.Status)
	}
	return answer{resp.StatusCode, resp.Header, body}, err
}

// now is the time by the service's own clock, in case this machine's is wrong.
// Dates are cut to seconds, so up to a second more may have passed.
func (a answer) now() time.Time {
	if now, err := http.ParseTime(a.header.Get("Date")); err == nil {
		return now.Add(time.Second)
	}
	return time.Now()
}

func (a answer) until(t time.Time) time.Duration { return max(t.Sub(a.now()), leastNotice) }

// leastNotice is what a pilot takes when its notice came late or names no time.
const leastNotice = 2 * time.Second
