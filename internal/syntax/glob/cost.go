package glob

import (
	"errors"
	"fmt"
	"math"
	"strings"
)

// A match tries every pattern that the braces stand for, and copies the text at each pair on the way to it.
const (
	mostAlternatives = 1024
	mostCopied       = 4 << 20
)

// checkCost refuses a pattern that would take long to match. It counts, and expands nothing.
func checkCost(pattern string) error {
	alternatives, pairs := countBraces(pattern)
	switch {
	case alternatives > mostAlternatives:
		return fmt.Errorf("its braces stand for more than %d patterns", mostAlternatives)
	case alternatives*pairs*float64(len(pattern)) > mostCopied:
		return errors.New("it is too long for so many braces: use several shorter patterns")
	}
	return nil
}

// countBraces returns at most how many patterns the braces in one stand for, and how many pairs they are.
func countBraces(pattern string) (alternatives, pairs float64) {
	type group struct{ closed, current float64 } // the patterns before its last comma, and since
	open := []group{{current: 1}}
	inClass, doubtful := false, false
	for i := 0; i < len(pattern); i++ {
		c, last := pattern[i], len(open)-1
		inClass = c == '[' || inClass && c != ']'
		doubtful = doubtful || inClass && (c == '{' || c == '}')
		switch {
		case c == '\\':
			i++
		case c == '{':
			open, pairs = append(open, group{current: 1}), pairs+1
		case c == ',' && last > 0:
			open[last] = group{open[last].closed + open[last].current, 1}
		case c == '}' && last > 0:
			open[last-1].current *= open[last].closed + open[last].current
			open = open[:last]
		}
	}
	if doubtful { // the matcher takes such a brace for text in some places only, but no comma can do more than double the count
		return math.Exp2(float64(strings.Count(pattern, ","))), pairs
	}
	return open[0].current, pairs
}
