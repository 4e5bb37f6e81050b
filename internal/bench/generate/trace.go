package generate

import (
	_ "embed"
	"slices"
	"strconv"
	"strings"
)

// panda/README.md credits these statistics of a real trace, and gives their limits.
var (
	//go:embed panda/lengths.csv
	lengthsCSV string
	//go:embed panda/task-spreads.csv
	spreadsCSV string
)

// quantiles is a distribution, as its values at some rising percentages from 0 to 100.
type quantiles struct{ percents, values []float64 }

// at interpolates the value at a place from 0 to 1.
func (q quantiles) at(place float64) float64 {
	i, _ := slices.BinarySearch(q.percents, 100*place)
	i = min(max(i, 1), len(q.percents)-1)
	return q.values[i-1] + (q.values[i]-q.values[i-1])*(100*place-q.percents[i-1])/(q.percents[i]-q.percents[i-1])
}

func numbers(line string) (row []float64) {
	for field := range strings.SplitSeq(line, ",") {
		v, _ := strconv.ParseFloat(strings.TrimPrefix(field, "p"), 64) // the files are fixed, and a test holds what they give
		row = append(row, v)
	}
	return row
}

// tracedLengths are the seconds of all of the trace's jobs.
func tracedLengths() (q quantiles) {
	for _, line := range strings.Fields(lengthsCSV)[1:] {
		row := numbers(line)
		q.percents, q.values = append(q.percents, row[0]), append(q.values, row[1])
	}
	return q
}

// tracedSpreads are equally common shapes of the lengths of a task's jobs.
func tracedSpreads() (shapes []quantiles) {
	lines := strings.Fields(spreadsCSV)
	for _, line := range lines[1:] {
		shapes = append(shapes, quantiles{numbers(lines[0]), numbers(line)})
	}
	return shapes
}
