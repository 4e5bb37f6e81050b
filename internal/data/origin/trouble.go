package origin

import (
	"fmt"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/origin/archive"
	"example.org/tess/internal/platform/node"
)

const (
	// A replica that was set aside is refused unread for this many leases, or until its archive shows that it has changed.
	asideLeases = 5
	// It is reported until it is found good, or has not been asked for in this many.
	reportLeases = 1440
	mostAside    = 100_000
	// An archive is reported once it has answered nothing for reportSilence, though it is waited for much longer.
	reportSilence = 30 * time.Second
)

type verdict struct {
	err error
	at  time.Time
	// unreported says that a user's list may be what is wrong.
	unreported bool
	of         archive.Entry // the replica as it was found, or only its size
}

// trouble is what an origin has found wrong. It is kept in memory only, since it can be found again.
type trouble struct {
	node *node.Node

	mu         sync.Mutex
	aside      map[string]verdict // by key
	latest     verdict            // of the failures that may pass
	ofTape     verdict            // which the reads that fail because of it must not hide
	asked      int                // calls that wait for the archive
	quietSince time.Time
	mentioned  time.Time
}

// asking notes a call that waits for the archive. Call ended when it does, and say whether the archive answered.
func (t *trouble) asking() (ended func(answered bool)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.asked++
	if t.asked == 1 {
		t.quietSince = time.Now()
	}
	return func(answered bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.asked--
		if answered {
			t.quietSince = time.Now()
		}
	}
}

// setAside returns the error that sends a cache to another origin.
func (t *trouble) setAside(file *api.File, as archive.Entry, fault string, report bool) error {
	t.node.Log.Warn("set a replica aside", "path", file.GetPath(), "fault", fault)
	err := fmt.Errorf("%q at origin %s %s: %w", file.GetPath(), t.node.Name, fault, content.ErrUnavailable)
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.aside) < mostAside {
		t.aside[key(file)] = verdict{err, time.Now(), !report, as}
	}
	return err
}

func (t *trouble) standing(file *api.File) verdict {
	t.mu.Lock()
	defer t.mu.Unlock()
	if v, ok := t.aside[key(file)]; ok && time.Since(v.at) < asideLeases*t.node.Directory().Lease() {
		return v
	}
	return verdict{}
}

// doubts reports whether a replica has been set aside, and not found good since.
func (t *trouble) doubts(file *api.File) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, ok := t.aside[key(file)]
	return ok
}

func (t *trouble) acquit(file *api.File) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.aside, key(file))
}

// note reports err for a lease, and returns it.
func (t *trouble) note(err error) error {
	t.noteIn(&t.latest, err)
	return err
}

func (t *trouble) noteOfTape(err error) { t.noteIn(&t.ofTape, err) }

func (t *trouble) noteIn(latest *verdict, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(latest.at) > t.node.Directory().Lease() {
		t.node.Log.Warn(err.Error())
	}
	*latest = verdict{err: err, at: time.Now()}
}

// mention logs err, at most once a lease, and returns it. It is not reported, since the origin may be sound.
func (t *trouble) mention(err error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.mentioned) > t.node.Directory().Lease() {
		t.node.Log.Warn(err.Error())
		t.mentioned = time.Now()
	}
	return err
}

func (t *trouble) count() (reported int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, v := range t.aside {
		if !v.unreported {
			reported++
		}
	}
	return reported
}

func (t *trouble) problems() (problems []string) {
	lease := t.node.Directory().Lease()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, v := range []verdict{t.ofTape, t.latest} {
		if time.Since(v.at) < lease {
			problems = append(problems, v.err.Error())
		}
	}
	if quiet := time.Since(t.quietSince); t.asked > 0 && quiet > reportSilence {
		problems = append(problems, fmt.Sprintf("the archive has sent nothing for %v; requests that wait for it: %d", quiet.Round(reportSilence), t.asked))
	}
	var newest verdict
	reported := 0
	for key, v := range t.aside {
		switch age := time.Since(v.at); {
		case age > reportLeases*lease, v.unreported && age > asideLeases*lease:
			delete(t.aside, key)
		case !v.unreported:
			reported++
			if v.at.After(newest.at) {
				newest = v
			}
		}
	}
	if reported > 0 {
		problems = append(problems, fmt.Sprintf("bad replicas set aside: %d, all named in its log; the latest: %v", reported, newest.err))
	}
	return problems
}
