package rootfile

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"go-hep.org/x/hep/groot/riofs"
	"go-hep.org/x/hep/groot/rtree"
)

// A program that copies another tree of its file, such as the one with the sum of weights, does so for each range.
// A name and a count do not show that: a range's own sums make a tree just like it. So the first numbers are compared too.

// sampled is how many numbers of each column are.
const sampled = 64

// A sample has the first numbers in each column of a tree, as far as those can be read. Unless only some
// columns are asked for, they are rounded to 32 bits, since a copy may be.
type sample map[string][]float64

// Only its name tells a sum from a number that every range may repeat, such as a run's or a cross-section.
var (
	namesWeights = regexp.MustCompile(`(?i)sum|weight|^sow`)
	namesSum     = regexp.MustCompile(`(?i)sum.*w|w.*sum|^sow|total.*weight`)
	namesCount   = regexp.MustCompile(`(?i)count|total|events|nevt|ngen|processed`)
	namesBooks   = regexp.MustCompile(`(?i)cuts|flow|sum|sow|weight|count|total|event|nevt|ngen|processed|norm|meta|info|book`)
	namesLabel   = regexp.MustCompile(`(?i)run|lumi|xs|cross|id$|year|era$|^is|mass|energy|number|version|factor|eff`)
)

func sameNumbers(a, b []float64) bool {
	both := min(len(a), len(b))
	return slices.EqualFunc(a[:both], b[:both], func(x, y float64) bool { return cmp.Compare(x, y) == 0 }) // NaN stands for NaN
}

// repeats reports whether a column has the numbers of another, and those are not all 0.
func repeats(values, original []float64) bool {
	return len(values) > 0 && sameNumbers(values, original) && slices.ContainsFunc(original, func(v float64) bool { return v != 0 })
}

// isCopyOf reports whether an object that is like another would count that one's numbers again.
func (t tree) isCopyOf(original tree) bool {
	ours, theirs, renamed := t.Sample, original.Sample, t.name() != original.name()
	if t.Summed && !original.Summed {
		return t.hasSumOf(original)
	} else if t.Summed {
		return isCopiedSum(ours[""], theirs[""], renamed)
	}
	const fewMore = 2
	if renamed && len(ours) > len(theirs)+fewMore { // rather events, each with its file's sum
		return false
	}
	differs := false
	for name, values := range ours {
		differs = differs || !sameNumbers(values, theirs[name])
	}
	for name, values := range theirs {
		// An array is passed over, since NanoAOD's hold ratios.
		isSum := int64(len(values)) == min(original.Entries, sampled) && (namesWeights.MatchString(name) || !differs && namesCount.MatchString(name))
		if (isSum || !renamed && !differs && !namesLabel.MatchString(name)) && repeats(ours[name], values) {
			return true
		}
		for other := range ours {
			if _, shared := theirs[other]; isSum && !shared && ours[name] == nil && repeats(ours[other], values) && slices.Max(values) != 1 {
				return true
			}
		}
	}
	// One that has columns of its own, and lacks some of the other's, may share no more than a run's number.
	return !renamed && !differs && (ours.within(theirs) || theirs.within(ours))
}

// hasSumOf reports whether a bin holds the total of one of a short tree's sums.
func (t tree) hasSumOf(original tree) bool {
	bins := t.Sample[""]
	for name, values := range original.Sample {
		var total float64
		for _, v := range values {
			total += v
		}
		isTotal := func(bin float64) bool { return math.Abs(bin-total) < 3e-7*math.Abs(total) } // each was rounded
		if int64(len(values)) == original.Entries && namesSum.MatchString(name) && !t.mayCount(total, original) && slices.ContainsFunc(bins[:min(len(bins), firstBins)], isTotal) {
			return true
		}
	}
	return false
}

// mayCount reports whether a range's own histogram may well have a number in a bin: a small whole one, or with weights of 1 the file's number
// of events, which a quarter of them reach with four objects each. One that keeps the books is not given that benefit.
func (t tree) mayCount(n float64, original tree) bool {
	const small, fewestBins = 1000, 3 + 2 // of a spectrum, with those beyond its ends
	keepsBooks := namesBooks.MatchString(t.name()) || len(t.Sample[""]) < fewestBins
	return n == 1 || n == math.Round(n) && !keepsBooks && (n < small || n == float64(original.longest))
}

// firstBins is where a histogram keeps a file's sums. Among all its bins, one might have that number by chance.
const firstBins = 4

// mayCopy reports whether an object could hold another's numbers.
func (t tree) mayCopy(original tree) bool {
	return t.like(original) || t.Summed && original.Entries <= sampled
}

// isCopiedSum compares two histograms' bins. Two ranges' own cannot both have all of the file's fullest bin,
// so that one shows a copy in which other bins have been filled.
func isCopiedSum(bins, original []float64, renamed bool) bool {
	if len(original) == 0 {
		return false
	}
	fullest := slices.Index(original, slices.MaxFunc(original, func(a, b float64) int { return cmp.Compare(max(a, -a), max(b, -b)) }))
	if fullest < 0 || fullest >= len(bins) || original[fullest] == 0 {
		return false
	}
	if renamed {
		return len(bins) == len(original) && sameNumbers(bins, original) && original[fullest] != 1
	}
	const first, notable = 1, 100 // the sum of squares that follows a sum of weights may be larger, but a spectrum's first bin may hold one event
	return bins[fullest] == original[fullest] || min(len(bins), len(original)) > first && original[first] >= notable && bins[first] == original[first]
}

// within reports whether another has each column in which s has numbers.
func (s sample) within(other sample) bool {
	for name, values := range s {
		if _, ok := other[name]; !ok && len(values) > 0 {
			return false
		}
	}
	return true
}

// eachObject visits the newest cycle of every object in a folder and below it, among the objects and folders that count.
func eachObject(dir riofs.Directory, prefix string, counts func(*riofs.Key) bool, visit func(path string, key *riofs.Key)) {
	const deepest = 16
	newest := map[string]*riofs.Key{}
	for _, key := range dir.Keys() {
		if found := newest[key.Name()]; counts(&key) && (found == nil || cycle(key) > cycle(*found)) {
			newest[key.Name()] = &key
		}
	}
	for _, name := range slices.Sorted(maps.Keys(newest)) {
		if key := newest[name]; key.ClassName() != folderClass {
			visit(prefix+name, key)
		} else if strings.Count(prefix, "/") < deepest {
			if inner, err := key.Object(); err == nil {
				eachObject(inner.(riofs.Directory), prefix+name+"/", counts, visit)
			}
		}
	}
}

// A File is one that a Reader's helper is to read.
type File struct {
	Size  int64
	Fetch Fetch
}

// Copies returns the paths of the trees and histograms of original that output holds whole, or whose sums it does.
// A file that is not ROOT's holds none.
func (rd *Reader) Copies(ctx context.Context, original, output File) (paths []string, err error) {
	list := func(f File, wanted []tree) []tree {
		var r reply
		if err == nil {
			r, err = rd.ask(ctx, question{Size: f.Size, List: true, Like: wanted}, f.Fetch)
		}
		if _, bad := errors.AsType[BadFileError](err); bad {
			err = nil
		}
		return r.Trees
	}
	if isROOT, err := output.isROOT(); !isROOT {
		return nil, err
	}
	made := list(output, nil)
	if len(made) == 0 {
		return nil, err
	}
	suspects := list(original, nil)
	var longest int64
	for _, t := range suspects {
		longest = max(longest, t.Entries)
	}
	made = slices.DeleteFunc(made, func(m tree) bool { // a part of one tree is no copy of another
		namesake := func(t tree) bool { return t.name() == m.name() }
		isRenamed := !slices.ContainsFunc(suspects, namesake)
		return !slices.ContainsFunc(suspects, func(t tree) bool { return m.mayCopy(t) && (isRenamed || namesake(t) || m.Summed != t.Summed) })
	})
	suspects = slices.DeleteFunc(suspects, func(t tree) bool { return !slices.ContainsFunc(made, func(m tree) bool { return m.mayCopy(t) }) })
	if len(suspects) == 0 {
		return nil, err
	}
	// Where no numbers can be read, nothing speaks against a copy.
	if withSamples := list(output, made); withSamples != nil {
		made = withSamples
	}
	if withSamples := list(original, suspects); withSamples != nil {
		suspects = withSamples
	}
	for _, t := range suspects {
		t.longest = longest
		if slices.ContainsFunc(made, func(m tree) bool { return m.mayCopy(t) && m.isCopyOf(t) }) {
			paths = append(paths, t.Path)
		}
	}
	return paths, err
}

// A tree is one that has entries, or else an object that merging adds up.
type tree struct {
	Path    string
	Entries int64
	Summed  bool     // it is a histogram or a TParameter, whose numbers are the column ""
	Columns []string // if set, only these of a TTree are sampled
	Sample  sample
	longest int64 // the most entries that a tree of its file has
}

func (t tree) name() string { return t.Path[strings.LastIndex(t.Path, "/")+1:] }

// like reports whether two objects are of one kind and have one count.
func (t tree) like(other tree) bool { return t.Entries == other.Entries && t.Summed == other.Summed }

var summedClass = regexp.MustCompile(`^(TH[123][DFIL]|TParameter<(int|float|double|long|Long64_t)>)$`)

// trees lists those of a file. If any are given, it lists only those, and with samples.
func trees(r io.ReaderAt, size int64, wanted []tree) (list []tree, err error) {
	defer recoverAs(&err)
	file, err := open(r, size)
	if err != nil {
		return nil, err
	}
	const mostSummed = 2000 // each of an output's is compared with each of an input's
	summed := 0
	counts := func(key *riofs.Key) bool {
		return isTree(*key) || key.ClassName() == folderClass || summedClass.MatchString(key.ClassName()) || isList(key.ClassName())
	}
	take := func(path string, read func(columns []string) sample) {
		if i := slices.IndexFunc(wanted, func(t tree) bool { return t.Path == path }); i >= 0 && (!wanted[i].Summed || summed < mostSummed) {
			wanted[i].Sample = read(wanted[i].Columns)
			list, summed = append(list, wanted[i]), summed+1
		}
	}
	member := func(path, class string, data []byte) {
		if wanted == nil {
			list = append(list, tree{Path: path, Summed: true})
		}
		take(path, func([]string) sample { return sample{"": rounded(summedNumbers(class, data))} })
	}
	eachObject(file, "", counts, func(path string, key *riofs.Key) {
		if isList(key.ClassName()) {
			if wanted == nil || slices.ContainsFunc(wanted, func(t tree) bool { return strings.HasPrefix(t.Path, path+"/") }) {
				eachSummedMember(file, key, path, member)
			}
			return
		} else if wanted != nil {
			take(path, func(columns []string) sample { return sampleOf(file, key, columns) })
			return
		}
		t := tree{Path: path, Summed: !isTree(*key)}
		func() {
			defer func() { _ = recover() }() // one that cannot be counted is passed over
			if !t.Summed {
				t.Entries, _ = countKey(file, key, path)
			}
		}()
		if t.Entries > 0 || t.Summed {
			list = append(list, t)
		}
	})
	return list, nil
}

// summedNumbers returns the first bins of a histogram, or a number that stands for a TParameter's. It may panic.
func summedNumbers(class string, data []byte) (numbers []float64) {
	const mostBins = 4096
	const prime = 1<<24 - 3 // a float32 holds any remainder exactly
	order := binary.BigEndian
	if class == "TParameter<int>" || class == "TParameter<float>" { // which ends with its value
		return []float64{float64(order.Uint32(data[len(data)-4:]) % prime)}
	} else if strings.HasPrefix(class, "TParameter") {
		return []float64{float64(order.Uint64(data[len(data)-8:]) % prime)}
	}
	// After its length and version come a TH1 or the like, which starts with its own length, and a TArray.
	const head, lengthBits = 4 + 2, 1<<30 - 1
	array := data[head+4+order.Uint32(data[head:])&lengthBits:]
	count := min(order.Uint32(array), mostBins)
	bins := map[byte]any{'D': make([]float64, count), 'F': make([]float32, count), 'I': make([]int32, count), 'L': make([]int64, count)}[class[3]]
	if _, err := binary.Decode(array[4:], order, bins); err != nil {
		return nil
	}
	for i := range int(count) {
		numbers = appendNumbers(numbers, reflect.ValueOf(bins).Index(i))
	}
	return numbers
}

func sampleOf(file *riofs.File, key *riofs.Key, columns []string) (s sample) {
	s = sample{}
	if columns == nil {
		defer s.round()
	}
	defer func() { _ = recover() }() // it has what could be read
	if !isTree(*key) {
		const largest = 1 << 20
		if s[""] = nil; key.ObjLen() <= largest {
			data, _ := dataOf(file, key)
			s[""] = summedNumbers(key.ClassName(), data)
		}
		return s
	}
	if key.ClassName() == rntupleClass {
		_ = s.addRNTuple(file, key, columns) // likewise
		for name := range s {
			if s["n"+name] != nil { // what was an array's counter in a tree
				s["n"+name] = nil
			}
		}
		return s
	}
	object, _ := key.Object() // likewise
	t := object.(rtree.Tree)
	for _, branch := range t.Branches() {
		if columns == nil || slices.Contains(columns, branch.Name()) {
			s.addBranch(t, branch)
		}
	}
	for _, leaf := range t.Leaves() {
		if count := leaf.LeafCount(); count != nil {
			s[count.Name()] = nil // an RNTuple need have no such column
		}
	}
	return s
}

func (s sample) round() {
	for name, values := range s {
		s[name] = rounded(values)
	}
}

func rounded(values []float64) (short []float64) {
	for _, v := range values {
		short = append(short, float64(float32(v)))
	}
	return short
}

// addBranch adds a branch that holds a number or an array of them.
func (s sample) addBranch(t rtree.Tree, branch rtree.Branch) {
	defer func() { _ = recover() }() // groot does not know its class
	if len(branch.Leaves()) != 1 {
		return
	}
	leaf := branch.Leaves()[0]
	kind := leaf.Type()
	if leaf.LeafCount() != nil {
		kind = reflect.SliceOf(kind)
	} else if leaf.Len() > 1 {
		kind = reflect.ArrayOf(leaf.Len(), kind)
	}
	value := reflect.New(kind)
	reader, err := rtree.NewReader(t, []rtree.ReadVar{{Name: branch.Name(), Leaf: leaf.Name(), Value: value.Interface()}}, rtree.WithRange(0, min(t.Entries(), sampled)))
	if err != nil {
		return
	}
	defer reader.Close()
	var values []float64
	if reader.Read(func(rtree.RCtx) error { values = appendNumbers(values, value.Elem()); return nil }) == nil {
		s[branch.Name()] = values[:min(len(values), sampled)]
	}
}

// appendNumbers panics on anything but numbers.
func appendNumbers(values []float64, v reflect.Value) []float64 {
	if v.Kind() != reflect.Slice && v.Kind() != reflect.Array {
		return append(values, v.Convert(reflect.TypeFor[float64]()).Float())
	}
	for i := range min(v.Len(), sampled) {
		values = appendNumbers(values, v.Index(i))
	}
	return values
}
