package rootfile

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"slices"
	"strings"

	"example.org/tess/api"
)

// A file's other objects, such as the tree with its sum of weights, describe the whole file. A program that is run for each range of
// entries would count them once for each. So a range after the first is given a View of the file, in which to read one can be seen.
//
// To drop the objects' keys would have `if "Runs" in file` take its other branch in silence. To watch their bytes would not do either:
// readers fetch ahead, and those bytes lie beside the tree's. So every key stays listed, and those of the hidden objects point to
// traps, far beyond the last real byte:
//
//	the file, with a few fields changed | new lists of keys | a gap | traps
//
// The invariant is that nothing but a hidden key leads to a trap. So whoever reads one has asked for a hidden object, or is copying the
// whole file. A trap holds zeros where its key promises compressed data, so a reader that gets them fails too.

const (
	// trapGap is far more than any reader or kernel fetches ahead.
	trapGap = 128 << 20
	// A key points to the middle of its trap, since a kernel reads around a mapped page. Beyond mostTraps, objects share them.
	trapSize  = 16 << 20
	mostTraps = 32
)

// A View is a file as a range after its first sees it.
type View struct {
	Original int64   // the file's size
	Patches  []Patch // in order. The last begins at Original, and has the new lists.
	Hidden   []string
}

// A Patch is bytes that take the place of a file's own.
type Patch struct {
	Offset int64
	Data   []byte
}

// View hides all of a file's objects but those that a pattern or the tree's name matches. It is nil if none are left to hide.
// Its errors are those of Count, or a MetadataError.
func (rd *Reader) View(ctx context.Context, f File, tree string, patterns []string) (*View, error) {
	r, err := rd.ask(ctx, question{Size: f.Size, Tree: tree, View: true, Shown: patterns}, f.Fetch)
	if r.Total != "" {
		return nil, MetadataError(api.Clip(r.Total))
	}
	return r.View, err
}

// Filled is how many of its bytes come before the gap.
func (v *View) Filled() int64 { return v.Original + int64(len(v.Patches[len(v.Patches)-1].Data)) }

// Traps is where those begin.
func (v *View) Traps() int64 { return (v.Filled()/trapSize+1)*trapSize + trapGap }

// Gap is an offset that is far from both the data and the traps.
func (v *View) Gap() int64 { return v.Traps() - trapGap/2 }

// Size is where they end.
func (v *View) Size() int64 { return v.Traps() + int64(min(len(v.Hidden), mostTraps))*trapSize }

func (v *View) trapOf(object int) int64 {
	return int64(object * min(len(v.Hidden), mostTraps) / len(v.Hidden))
}

// At lists the objects whose trap has an offset.
func (v *View) At(offset int64) (paths []string) {
	for i, name := range v.Hidden {
		if offset >= v.Traps() && v.trapOf(i) == (offset-v.Traps())/trapSize {
			paths = append(paths, name)
		}
	}
	return paths
}

// Copy writes some of the view's bytes, of which original has those that are the file's.
func (v *View) Copy(w io.Writer, offset, length int64, original Fetch) (err error) {
	end := offset + length
	for _, p := range v.Patches {
		if to := min(p.Offset, end); offset < to && err == nil {
			offset, err = to, original(w, offset, to-offset)
		}
		if to := min(p.Offset+int64(len(p.Data)), end); offset < to && err == nil {
			_, err = w.Write(p.Data[offset-p.Offset : to-p.Offset])
			offset = to
		}
	}
	for zeros := make([]byte, min(end-offset, 64<<10)); offset < end && err == nil; offset += int64(len(zeros)) {
		_, err = w.Write(zeros[:min(end-offset, int64(len(zeros)))])
	}
	return err
}

// A viewer gathers the folders of a file. It panics at what it cannot follow.
type viewer struct {
	read     func(offset, length int64) []byte
	size     int64
	tree     string
	patterns []string

	folders []*folder
	hidden  map[string][]*rawKey // by path: an object's cycles
	order   []string
}

func view(r io.ReaderAt, size int64, tree string, patterns []string) (v *View, total string, err error) {
	defer recoverAs(&err)
	if !isParquet(r, size) {
		v, err = viewOfROOT(r, size, tree, patterns)
		return v, "", err
	}
	f, err := readFooter(r, size)
	if err != nil {
		return nil, "", err
	}
	return nil, f.total(patterns), nil
}

func viewOfROOT(r io.ReaderAt, size int64, tree string, patterns []string) (*View, error) {
	w := &viewer{read: section(r, size), size: size, tree: plainPath(tree), patterns: patterns, hidden: map[string][]*rawKey{}}
	header := w.read(0, headerSize)
	w.walk(topFolder(header), "", false)
	if len(w.order) == 0 {
		return nil, nil
	}
	v := &View{Original: size, Hidden: w.order}
	// The lists are as long wherever their keys point, so a first draft tells where the traps are.
	v.Patches = []Patch{{size, w.lists(nil)}}
	for i, name := range w.order {
		for _, key := range w.hidden[name] {
			key.Seek = v.Traps() + v.trapOf(i)*trapSize + trapSize/2
			key.Nbytes, key.ObjLen = int32(key.KeyLen)+64, max(key.ObjLen, 128)
		}
	}
	end := endField(header)
	if end.End-end.Offset == 4 && v.Filled() > math.MaxInt32 {
		return nil, errors.New("it is too large for the form of its header")
	}
	// uproot reads no list beyond the end that the header states.
	v.Patches = []Patch{{end.Offset, binary.BigEndian.AppendUint64(nil, uint64(v.Filled()))[8-(end.End-end.Offset):]}}
	lists := w.lists(func(p Patch) { v.Patches = append(v.Patches, p) })
	slices.SortFunc(v.Patches, func(a, b Patch) int { return int(a.Offset - b.Offset) })
	v.Patches = append(v.Patches, Patch{size, lists})
	for i, p := range v.Patches[1:] {
		if before := v.Patches[i]; before.Offset+int64(len(before.Data)) > p.Offset {
			panic("two of its folders overlap")
		}
	}
	return v, nil
}

// plainPath is a name such as /folder/Events;2 as the path of a key.
func plainPath(name string) string {
	parts := strings.FieldsFunc(name, func(r rune) bool { return r == '/' })
	for i := range parts {
		parts[i], _, _ = strings.Cut(parts[i], ";")
	}
	return strings.Join(parts, "/")
}

func matchesAny(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		matches, _ := path.Match(plainPath(pattern), name) // a bad pattern may still be a name
		return matches || plainPath(pattern) == name || pattern == name
	})
}

// walk notes what to hide in the folder whose record is at an offset. shown is set within one that the user has named.
func (w *viewer) walk(offset int64, prefix string, shown bool) {
	const deepest = 100
	if strings.Count(prefix, "/") > deepest {
		panic("its folders lead round in a ring")
	}
	f, hides := readFolder(offset, w.read), false
	for _, key := range f.keys {
		name := prefix + key.Name
		named := shown || matchesAny(w.patterns, name)
		switch {
		case key.isFolder():
			w.walk(key.Seek+int64(key.KeyLen), name+"/", named)
		case !named && name != w.tree && !w.isHarmless(key):
			if hides = true; w.hidden[name] == nil {
				w.order = append(w.order, name)
			}
			w.hidden[name] = append(w.hidden[name], key)
		}
	}
	if hides {
		w.folders = append(w.folders, f)
	}
}

// isHarmless reports whether an object is one that ROOT reads by itself to follow a tree's references,
// or a TParameter whose writer has said that merging keeps one of its values.
func (w *viewer) isHarmless(key *rawKey) bool {
	const maxMinFirstOrLast, bitsAt = 0xF << 17, 4 + 2 + 2 + 4
	if !strings.HasPrefix(key.Class, "TParameter<") || key.ObjLen != key.Nbytes-int32(key.KeyLen) { // ROOT compresses nothing so small
		return key.Class == "TProcessID"
	}
	return binary.BigEndian.Uint32(w.read(key.Seek+int64(key.KeyLen)+bitsAt, 4))&maxMinFirstOrLast != 0
}

// lists returns the folders' new lists of keys. moved, if set, gets the records that lead to them.
func (w *viewer) lists(moved func(Patch)) []byte {
	var all bytes.Buffer
	for _, f := range w.folders {
		list, record := f.movedTo(w.size + int64(all.Len()))
		if all.Write(list); all.Len() > maxRead {
			panic(fmt.Sprintf("its lists of keys have over %d bytes", maxRead))
		}
		if moved != nil {
			moved(record)
		}
	}
	return all.Bytes()
}
