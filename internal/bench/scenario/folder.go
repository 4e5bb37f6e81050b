package scenario

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A Label is a name or seed, which a folder may write as a string or a number.
// A number keeps its digits exactly, since seeds are hashed as text.
type Label string

// UnmarshalJSON implements json.Unmarshaler.
func (l *Label) UnmarshalJSON(b []byte) error {
	if b[0] == '"' || b[0] == 'n' {
		return json.Unmarshal(b, (*string)(l))
	}
	return json.Unmarshal(b, (*json.Number)(l))
}

// Load reads and validates a folder. Only topology.json, files.jsonl and jobs.jsonl must be there.
// It takes bounds.json at its word, so whoever scores a run uses bound.Load.
func Load(dir string) (*Scenario, error) {
	s := &Scenario{}
	at := func(name string) string { return filepath.Join(dir, name) }
	optional := func(err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	if err := ReadJSON(at("topology.json"), &s.Topology); err != nil {
		return nil, err
	}
	err := errors.Join(
		optional(ReadJSON(at("bounds.json"), &s.Bounds)),
		ReadLines(at("files.jsonl"), File{}, &s.Files),
		ReadLines(at("jobs.jsonl"), Job{Fraction: 1, Cores: 1}, &s.Jobs),
		optional(ReadLines(at("layouts.jsonl"), Layout{}, &s.Layouts)),
		optional(ReadLines(at("columns.jsonl"), ColumnSet{}, &s.ColumnSets)),
		optional(ReadLines(at("warm.jsonl"), Warm{}, &s.Warm)),
		optional(ReadLines(at("events.jsonl"), Event{}, &s.Events)),
	)
	if err != nil {
		return nil, err
	}
	if err := s.Validate(); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", dir, err)
	}
	s.SortEvents()
	return s, nil
}

// SortEvents puts the events in time order, keeping the order of simultaneous ones.
func (s *Scenario) SortEvents() {
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.TimeS, b.TimeS) })
}

// Save writes the scenario as a folder.
func (s *Scenario) Save(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	at := func(name string) string { return filepath.Join(dir, name) }
	if len(s.Layouts) > 0 {
		if err := errors.Join(WriteLines(at("layouts.jsonl"), s.Layouts), WriteLines(at("columns.jsonl"), s.ColumnSets)); err != nil {
			return err
		}
	}
	return errors.Join(
		WriteJSON(at("topology.json"), s.Topology),
		WriteJSON(at("bounds.json"), s.Bounds),
		WriteLines(at("files.jsonl"), s.Files),
		WriteLines(at("warm.jsonl"), s.Warm),
		WriteLines(at("jobs.jsonl"), s.Jobs),
		WriteLines(at("events.jsonl"), s.Events),
	)
}

// readText also unpacks a file named *.gz.
func readText(path string) ([]byte, error) {
	b, err := os.ReadFile(path)
	if err == nil && strings.HasSuffix(path, ".gz") {
		var r io.Reader
		if r, err = gzip.NewReader(bytes.NewReader(b)); err == nil {
			b, err = io.ReadAll(r)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return bytes.TrimPrefix(b, []byte("\ufeff")), err
}

// decode is json.Unmarshal, but takes a whole number however it is written: 5e8 or 4.0.
func decode(b []byte, v any) error {
	err := json.Unmarshal(b, v)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); !ok || !strings.HasPrefix(wrong.Value, "number ") {
		return err
	}
	plain := regexp.MustCompile(`"(\\.|[^"\\])*"|\d+(\.\d+)?([eE][-+]?\d+)?`).ReplaceAllFunc(b, func(token []byte) []byte {
		if f, err := strconv.ParseFloat(string(token), 64); err == nil && bytes.ContainsAny(token, ".eE") {
			return strconv.AppendFloat(nil, f, 'f', -1, 64)
		}
		return token
	})
	return json.Unmarshal(plain, v)
}

// ReadJSON reads a file that holds one JSON value.
func ReadJSON(path string, v any) error {
	b, err := readText(path)
	if err != nil {
		return err
	}
	if err := decode(b, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// ErrCutShort says that all of a file was read but its last line, which is unfinished.
var ErrCutShort = errors.New("the file ends in the middle of a line")

// ReadLines appends a file's JSON objects, one a line, to out. Keys that a line
// leaves out keep their value in defaults.
func ReadLines[T any](path string, defaults T, out *[]T) error {
	b, err := readText(path)
	if err != nil {
		return err
	}
	n := 0
	for line := range bytes.Lines(b) {
		n++
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		v := defaults
		if err := decode(line, &v); err != nil {
			if !bytes.HasSuffix(line, []byte("\n")) {
				err = fmt.Errorf("%w: %w", ErrCutShort, err)
			}
			return fmt.Errorf("%s, line %d: %w", path, n, err)
		}
		*out = append(*out, v)
	}
	return nil
}

// WriteJSON writes one indented JSON value.
func WriteJSON(path string, v any) error {
	b, err := json.MarshalIndent(v, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(b, '\n'), 0o644)
}

// WriteLines writes one JSON object a line.
func WriteLines[T any](path string, values []T) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(f)
	enc := json.NewEncoder(w)
	for i := range values {
		if err := enc.Encode(&values[i]); err != nil {
			return errors.Join(err, f.Close())
		}
	}
	return errors.Join(w.Flush(), f.Close())
}
