package sandbox

import (
	"os"

	"example.org/tess/internal/site/trace"
)

const sumsFolder = "/.sums"

func (c *Sandbox) sums() string { return c.dir + sumsFolder }

// CheckReads has traced programs' reads of an input held to its trace.SumBlocks, until stop is called.
// A program that is running already is checked only if this was called before it began, for any input.
func (c *Sandbox) CheckReads(input string, sums []byte) (stop func(), _ error) {
	if !c.Traces() {
		return func() {}, nil
	}
	name, err := trace.SumsName(input)
	if err != nil {
		return nil, err
	}
	c.summed.Store(true)
	name = c.sums() + "/" + name
	return func() { _ = os.Remove(name) }, os.WriteFile(name, sums, 0o644)
}
