package api

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var versionAndGlob = regexp.MustCompile(`^([^@]+@\d+):(.+)$`)

// ParseSecondInput reads NAME=DATASET, NAME=DATASET@VERSION:GLOB, NAME=task:ID or NAME=task:ID:GLOB.
func ParseSecondInput(text string) (*SecondInput, error) {
	name, source, _ := strings.Cut(text, "=")
	s := &SecondInput{Name: strings.TrimSpace(name), Dataset: strings.TrimSpace(source)}
	if m := versionAndGlob.FindStringSubmatch(s.GetDataset()); m != nil {
		s.Dataset, s.Glob = m[1], m[2]
	} else if rest, ok := strings.CutPrefix(s.GetDataset(), "task:"); ok {
		id, glob, _ := strings.Cut(rest, ":")
		s.Task, _ = strconv.ParseUint(strings.TrimSpace(id), 10, 64)
		s.Dataset, s.Glob = "", glob
	}
	if s.GetName() == "" || s.GetDataset() == "" && s.GetTask() == 0 {
		return nil, fmt.Errorf("%q: write it like model=DATASET or model=task:17", text)
	}
	return s, nil
}

// Typed is s as ParseSecondInput reads it.
func (s *SecondInput) Typed() string {
	text := s.GetName() + "=" + s.GetDataset()
	if s.GetTask() != 0 {
		text += fmt.Sprint("task:", s.GetTask())
	}
	if s.GetGlob() != "" {
		text += ":" + s.GetGlob()
	}
	return text
}

// SecondInputs lists those of --with, and then those of --friend.
func (s *TaskSpec) SecondInputs() []*SecondInput { return slices.Concat(s.GetWith(), s.GetFriends()) }

// ListsFriends reports whether the user has paired the files of some friend.
func (s *TaskSpec) ListsFriends() bool {
	return slices.ContainsFunc(s.GetFriends(), func(f *SecondInput) bool { return len(f.GetPairs()) > 0 })
}

// Paired lists each of the binding's inputs, followed by its friends.
func (b *Binding) Paired() []*Input {
	if len(b.GetFriends()) == 0 {
		return b.GetInputs()
	}
	var all []*Input
	for i, in := range b.GetInputs() {
		all = append(all, in)
		for _, friends := range b.GetFriends() {
			all = append(all, friends.GetInputs()[i])
		}
	}
	return all
}

// Common lists the files that every step gets.
func (b *Binding) Common() (all []*Input) {
	for _, with := range b.GetWith() {
		all = append(all, with.GetInputs()...)
	}
	return all
}

// Data lists its inputs of all kinds.
func (b *Binding) Data() []*Input { return slices.Concat(b.Paired(), b.Common()) }

// Maker returns the job whose output the file is. The task, which may be a retry, is 0 if it is none's.
func (f *File) Maker() (task uint64, job uint32) {
	parts := strings.Split(f.GetObject(), "/")
	if parts[0] != "task" || len(parts) < 3 {
		return 0, 0
	}
	task, _ = strconv.ParseUint(parts[1], 10, 64)
	number, _ := strconv.ParseUint(parts[2], 10, 32)
	return task, uint32(number)
}

// Shown is a file's path, after the job that wrote it if it is an output.
func (f *File) Shown() string {
	if task, job := f.Maker(); task != 0 {
		return fmt.Sprintf("%d.%d/%s", task, job, f.GetPath())
	}
	return f.GetPath()
}
