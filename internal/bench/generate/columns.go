package generate

import (
	"cmp"
	_ "embed"
	"fmt"
	"math"
	"slices"
	"strings"

	"example.org/tess/internal/bench/scenario"
)

//go:embed nanoaod/columns.txt
var nanoAOD string

// NanoAOD returns the columns of a real file of simulated collisions, with their bytes in a cluster of 30 MB.
func NanoAOD() (columns []scenario.Column) {
	for line := range strings.Lines(nanoAOD) {
		var c scenario.Column
		if _, err := fmt.Sscan(line, &c.Name, &c.Bytes); err == nil { // the others are comments
			columns = append(columns, c)
		}
	}
	return columns
}

const realClusterBytes = 30e6

// collection is the kind of object that a column describes: Jet, for Jet_pt and nJet.
func collection(column string) string {
	name, _, _ := strings.Cut(column, "_")
	return strings.TrimPrefix(name, "n")
}

// addLayouts makes six, since samples differ in how many of each object an event has. The last two
// are of recorded collisions, which lack the generator's columns.
//
// A scaled file is smaller than a real cluster, but blocks are not scaled. So it has two clusters, and
// neighbouring columns are joined until a basket is as many blocks as a real one.
func (h *heavy) addLayouts() {
	cluster := min(realClusterBytes, h.fileBytes/2)
	joined := min(16, int(math.Round(realClusterBytes/cluster)))
	h.appeal = map[string]float64{}
	var columns []scenario.Column
	for group := range slices.Chunk(NanoAOD(), joined) {
		c := scenario.Column{Name: group[0].Name}
		for i, one := range group {
			if c.Bytes += one.Bytes; i == 0 || appeal(one.Name) > h.appeal[c.Name] {
				h.appeal[c.Name] = appeal(one.Name)
			}
		}
		h.appeal[c.Name] += h.rng.NormFloat64()
		columns = append(columns, c)
	}
	for i := range 6 {
		l, many, total := scenario.Layout{Name: fmt.Sprint("nano-", i)}, map[string]float64{}, 0.0
		for _, c := range columns {
			kind := collection(c.Name)
			if i >= 4 && (strings.HasPrefix(kind, "Gen") || strings.HasPrefix(kind, "LHE")) {
				continue
			} else if many[kind] == 0 {
				many[kind] = h.spread(0.4)
			}
			c.Bytes = int64(float64(c.Bytes) * many[kind])
			l.Columns, total = append(l.Columns, c), total+float64(c.Bytes)
		}
		for k, c := range l.Columns {
			l.Columns[k].Bytes = max(1, int64(float64(c.Bytes)*cluster/total))
		}
		h.Layouts = append(h.Layouts, l)
	}
}

// appeal is an assumption of how readily analyses read a column: the main objects, and their momenta, first.
func appeal(column string) (score float64) {
	if slices.Contains([]string{"Jet", "Muon", "Electron", "MET"}, collection(column)) {
		score++
	}
	if _, field, _ := strings.Cut(column, "_"); slices.Contains([]string{"", "pt", "eta", "phi", "mass", "charge"}, field) {
		score += 1.5
	}
	return score
}

// addColumnSet draws the columns of one task, to about a share of the layout. Tasks agree on what is
// popular, and each has objects and columns of its own.
func (h *heavy) addColumnSet(l *scenario.Layout, share float64) (name string, got float64) {
	type scored struct {
		scenario.Column
		score float64
	}
	var all []scored
	taste, total := map[string]float64{}, 0.0
	for _, c := range l.Columns {
		kind := collection(c.Name)
		if taste[kind] == 0 {
			taste[kind] = h.rng.NormFloat64()
		}
		all, total = append(all, scored{c, h.appeal[c.Name] + taste[kind] + h.rng.NormFloat64()}), total+float64(c.Bytes)
	}
	slices.SortStableFunc(all, func(a, b scored) int { return cmp.Compare(b.score, a.score) })
	set := scenario.ColumnSet{Name: fmt.Sprint("c", len(h.ColumnSets))}
	for _, c := range all {
		if part := float64(c.Bytes) / total; got < 0.97*share && got+part < 1.1*share {
			set.Columns, got = append(set.Columns, c.Name), got+part
		}
	}
	h.ColumnSets = append(h.ColumnSets, set)
	return set.Name, got
}
