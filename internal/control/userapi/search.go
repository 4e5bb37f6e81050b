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

// A search is the words that a task or job must all have.
type search []string

func newSearch(text string) search {
	const mostWords = 16
	words := strings.Fields(strings.ToLower(text))
	return words[:min(len(words), mostWords)]
}

// finds reports whether each word is one of exact, or is in one of texts, or is a pattern that one fits.
func (s search) finds(exact, texts []string) bool {
	return !slices.ContainsFunc(s, func(word string) bool {
		return !slices.Contains(exact, word) && !slices.ContainsFunc(texts, func(text string) bool {
			text = strings.ToLower(text)
			return strings.Contains(text, word) || api.IsNamePattern(word) && api.NameFits(word, text)
		})
	})
}

func (s search) findsTask(r pebble.Reader, status *api.TaskStatus, byUser bool) (bool, error) {
	exact, texts := []string{strconv.FormatUint(status.GetTask(), 10)}, []string{status.GetName()}
	if status.GetRetryOf() == 0 {
		exact = append(exact, status.GetState())
	}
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
	if len(s) == 0 {
		return true
	}
	texts := slices.Concat(job.GetInputs(), job.GetArgs(), []string{job.GetDataset(), job.GetReason()})
	for name, value := range job.GetLabels() {
		texts = append(texts, name+"="+value)
	}
	return s.finds([]string{fmt.Sprint(job.GetJob()), fmt.Sprint(task, ".", job.GetJob()), job.GetState()}, texts)
}
