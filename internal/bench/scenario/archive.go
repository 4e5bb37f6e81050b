package scenario

import "sync"

// An Archive finds a scenario's files, and the bytes of them that a job reads. It is safe for concurrent use.
type Archive struct {
	files   []File
	index   map[string]int32
	layouts map[string]*geometry
	sets    map[string][]string

	descriptions sync.Map // by file

	mu         sync.Mutex
	selections map[[2]string]*Selection // by set and layout
}

// Archive indexes the files, layouts and column sets as they are now.
func (s *Scenario) Archive() *Archive {
	a := &Archive{
		files: s.Files, index: make(map[string]int32, len(s.Files)),
		layouts: map[string]*geometry{}, sets: map[string][]string{}, selections: map[[2]string]*Selection{},
	}
	for i := range s.Files {
		a.index[s.Files[i].Name] = int32(i)
	}
	for _, l := range s.Layouts {
		a.layouts[l.Name] = measure(l)
	}
	for _, set := range s.ColumnSets {
		a.sets[set.Name] = set.Columns
	}
	return a
}

// Index is a file's position in Scenario.Files.
func (a *Archive) Index(name string) int32 { return a.index[name] }

// File returns nil for a name that is not listed.
func (a *Archive) File(name string) *File {
	if i, ok := a.index[name]; ok {
		return &a.files[i]
	}
	return nil
}

// Columns returns the names of those that the job reads, if it reads by column.
func (a *Archive) Columns(j *Job) []string { return a.sets[j.Columns] }

// Selection returns the columns of f that the job reads, or nil if it reads a span.
func (a *Archive) Selection(j *Job, f *File) *Selection {
	if j.Columns == "" {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	key := [2]string{j.Columns, f.Layout}
	if a.selections[key] == nil {
		a.selections[key] = a.layouts[f.Layout].pick(a.sets[j.Columns])
	}
	return a.selections[key]
}

// Extent is the job's data in one input: its span of the file, or else all of its baskets end to end, counted from 0.
func (a *Archive) Extent(j *Job, f *File) (offset, length int64) {
	if sel := a.Selection(j, f); sel != nil {
		return 0, sel.bytes(f.Size)
	}
	return j.Span(f.Size)
}

// A Range is some bytes of a file.
type Range struct{ Offset, Length int64 }

// Ranges says where in the file a part of the job's Extent lies, in order.
func (a *Archive) Ranges(j *Job, f *File, offset, length int64) []Range {
	if sel := a.Selection(j, f); sel != nil {
		return sel.ranges(f.Size, offset, length)
	} else if length == 0 {
		return nil
	}
	return []Range{{offset, length}}
}

// Reads is Ranges for all of the job's data in one input.
func (a *Archive) Reads(j *Job, f *File) []Range {
	offset, length := a.Extent(j, f)
	return a.Ranges(j, f, offset, length)
}
