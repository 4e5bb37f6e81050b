package userapi

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A search reads at most so many tasks, or so many jobs and inputs, for one page.
const (
	tasksSearched = 20_000
	itemsSearched = 200_000
	longestSearch = 1000 // in bytes
)

// A search has the meaning of a command line: a state's name selects by that alone, as --state does, and a pattern by a task's
// whole name. Any of several states will do, and any of several patterns. The other words must all be found.
type search struct {
	states, patterns []string
	words            []string // in lower case
}

func newTaskSearch(text string) search {
	return newSearch(text, api.IsNamePattern, queue.Queued, queue.Running, queue.Held, queue.Done, queue.Failed, queue.Cancelled)
}

// A job has no name, so a pattern is one of the words to find.
func newJobSearch(text string) search {
	return newSearch(text, func(string) bool { return false }, queue.Queued, queue.Running, queue.Held, queue.Committed, queue.Failed, queue.Cancelled)
}

func newSearch(text string, isPattern func(string) bool, states ...string) (s search) {
	const mostWords = 16
	words := strings.Fields(text)
	for _, word := range words[:min(len(words), mostWords)] {
		switch lower := strings.ToLower(word); {
		case slices.Contains(states, lower):
			s.states = append(s.states, lower)
		case isPattern(word):
			s.patterns = append(s.patterns, word)
		default:
			s.words = append(s.words, lower)
		}
	}
	return s
}

func (s search) allows(state string) bool {
	return len(s.states) == 0 || slices.Contains(s.states, state)
}

// finds reports whether each word is one of exact, or is in one of texts, or is a pattern that one fits.
func (s search) finds(exact, texts []string) bool {
	return !slices.ContainsFunc(s.words, func(word string) bool {
		return !slices.Contains(exact, word) && !slices.ContainsFunc(texts, func(text string) bool {
			text = strings.ToLower(text)
			return strings.Contains(text, word) || api.IsNamePattern(word) && api.NameFits(word, text)
		})
	})
}

func (s search) findsTask(r pebble.Reader, status *api.TaskStatus, byUser bool) (bool, error) {
	isNamed := len(s.patterns) == 0 || slices.ContainsFunc(s.patterns, func(p string) bool { return api.NameFits(p, status.GetName()) })
	selects := len(s.states)+len(s.patterns) > 0 // which leaves out retries, since the first task has the name and the state that count
	if !isNamed || !s.allows(status.GetState()) || selects && status.GetRetryOf() != 0 {
		return false, nil
	}
	exact, texts := []string{strconv.FormatUint(status.GetTask(), 10)}, []string{status.GetName()}
	if byUser {
		texts = append(texts, status.GetUser())
	}
	if s.finds(exact, texts) {
		return true, nil
	}
	v, err := queue.Read(r, status.GetTask())
	if err != nil {
		return false, err
	}
	texts = append(texts, v.Info.GetSpec().GetDatasets()...)
	for _, sweep := range v.Info.GetSpec().GetEach() {
		for _, value := range sweep.GetValues() {
			texts = append(texts, sweep.GetName()+"="+value)
		}
	}
	return s.finds(exact, texts), nil
}

func (s search) findsJob(task uint64, job *api.Job) bool {
	if isAllowed := s.allows(job.GetState()); !isAllowed || len(s.words) == 0 {
		return isAllowed
	}
	texts := slices.Concat(job.GetInputs(), job.GetArgs(), []string{job.GetDataset(), job.GetReason()})
	for name, value := range job.GetLabels() {
		texts = append(texts, name+"="+value)
	}
	return s.finds([]string{fmt.Sprint(job.GetJob()), fmt.Sprint(task, ".", job.GetJob())}, texts)
}
