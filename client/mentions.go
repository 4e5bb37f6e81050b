package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/data/mention"
)

// mentions returns the Upload.Mentions of a task's sent files. The tree may be nil.
func (t *tree) mentions(ctx context.Context, spec *api.TaskSpec) (found map[string]string, err error) {
	if t == nil || !spec.GetReuse() {
		return found, nil
	}
	return t.search(ctx)
}

// search returns the Upload.Mentions of a tree, with an entry too for each of the other texts that a file holds.
func (t *tree) search(ctx context.Context, others ...string) (map[string]string, error) {
	found, texts := map[string]string{api.Searched: "."}, append([]string{api.TaskVariable, api.JobVariable, api.StepVariable}, others...)
	for _, file := range slices.Sorted(maps.Keys(t.entries)) {
		if !t.entries[file].IsFile() {
			continue
		}
		var held map[string]bool
		if err := t.entries[file].Read(func(r filetree.Contents) (err error) {
			held, err = mention.Find(ctx, r, texts...)
			return err
		}); err != nil {
			return nil, err
		}
		for text := range held {
			if text == mention.Sealed {
				delete(found, api.Searched)
			} else {
				found[text] = cmp.Or(found[text], mentioned(file))
			}
		}
	}
	return found, nil
}

// addMentions adds those of a bundle's other files.
func addMentions(all, others map[string]string) {
	searched := all[api.Searched] != "" && others[api.Searched] != ""
	if maps.Copy(all, others); !searched {
		delete(all, api.Searched)
	}
}

// mentioned is a file's name as a message can hold it.
func mentioned(file string) string { return string(bytes.ToValidUTF8([]byte(file), []byte("?"))) }

// mentionWarnings says why less is reused than the sender may expect.
func mentionWarnings(mentions map[string]string) []string {
	if file := mentions[api.TaskVariable]; file != "" {
		return []string{fmt.Sprintf("nothing is reused, since %q names %s, which is never the same in two tasks", file, api.TaskVariable)}
	}
	for _, name := range []string{api.JobVariable, api.StepVariable} {
		if file := mentions[name]; file != "" {
			return []string{fmt.Sprintf("a job reuses only jobs of its own number, since %q names %s", file, name)}
		}
	}
	return nil
}
