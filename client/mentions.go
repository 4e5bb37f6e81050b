package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
)

// mentionsBlock is how much of a file is searched at once.
const mentionsBlock = 1 << 20

// mentions returns the Upload.Mentions of a task's sent files. The tree may be nil.
func (t *tree) mentions(ctx context.Context, spec *api.TaskSpec) (found map[string]string, err error) {
	if t == nil || !spec.GetReuse() {
		return found, nil
	}
	return t.search(ctx)
}

func (t *tree) search(ctx context.Context) (found map[string]string, err error) {
	const overlap = 64 // which is longer than any name
	found, buffer := map[string]string{}, make([]byte, mentionsBlock+overlap)
	for _, file := range slices.Sorted(maps.Keys(t.entries)) {
		if !t.entries[file].IsFile() || err != nil {
			continue
		}
		err = t.entries[file].Read(func(r filetree.Contents) error {
			for at := int64(0); ; at += mentionsBlock {
				n, err := r.ReadAt(buffer, at)
				for _, name := range []string{api.TaskVariable, api.JobVariable, api.StepVariable} {
					if found[name] == "" && bytes.Contains(buffer[:n], []byte(name)) {
						found[name] = mentioned(file)
					}
				}
				if errors.Is(err, io.EOF) {
					return nil
				} else if err := cmp.Or(err, ctx.Err()); err != nil {
					return err
				}
			}
		})
	}
	return found, err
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
