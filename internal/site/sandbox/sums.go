package sandbox

import (
	"io/fs"
	"os"

	"example.org/tess/internal/site/trace"
)

const sumsFolder = "/.sums"

func (c *Sandbox) sums() string { return c.dir + sumsFolder }

// CheckReads has traced programs' reads of an input held to its sums, until stop is called.
// A program that is running already is checked only if this was called before it began, for any input.
func (c *Sandbox) CheckReads(input string, sums trace.BlockSums) (stop func(), _ error) {
	if !c.Traces() {
		return func() {}, nil
	}
	name, err := trace.SumsName(input)
	if err != nil {
		return nil, err
	}
	c.summed.Store(true)
	name = c.sums() + "/" + name
	if err := os.WriteFile(name, sums, 0o644); err != nil {
		return nil, err
	}
	info, err := os.Stat(name)
	c.sumFiles.Store(name, info)
	return func() {
		c.sumFiles.Delete(name)
		_ = os.Remove(name)
	}, err
}

// hasSums reports whether the tracer can still find those of a name as they were written. It takes a file that has none for no input.
func (c *Sandbox) hasSums(name string) bool {
	name = c.sums() + "/" + name
	stored, _ := c.sumFiles.Load(name)
	was, _ := stored.(fs.FileInfo)
	now, err := os.Stat(name)
	return was != nil && err == nil && now.Size() == was.Size() && now.ModTime().Equal(was.ModTime())
}
