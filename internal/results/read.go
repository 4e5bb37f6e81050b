package results

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
)

// EachJob calls fn with every job of a manifest that a Writer has made.
func EachJob(manifest io.Reader, fn func(Job) error) error {
	for text := bufio.NewReader(manifest); ; {
		line, err := text.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && bytes.HasPrefix(line, []byte(`{"job":`)) {
			var job Job
			if err = json.Unmarshal(bytes.TrimRight(line, ",\n"), &job); err == nil {
				err = fn(job)
			}
		}
		if err != nil {
			return err
		}
	}
}

// Removed reports whether a job of a whole task's manifest had lost its outputs by the time that that was written.
func (j Job) Removed() bool { return j.State == committed && j.MadeBy == 0 }
